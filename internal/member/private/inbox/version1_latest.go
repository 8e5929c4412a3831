package inbox

import (
	"cmp"
	"errors"

	"meridian.example/meridian/internal/storage/framing"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

// ErrLedgerBehind reports that a retry can succeed once the ledger copy has grown.
var ErrLedgerBehind = errors.New("the node has yet to fetch the blocks that show the owner of this directory")

// ReadLatestVersion1Entry returns an entry of the newest record with a readable block in an
// inbox of version 1, or nil. If only blocks above the tip of blocks can have one, it returns
// ErrLedgerBehind. It modifies no file.
func ReadLatestVersion1Entry(directory vfs.FS, blocks *store.Store) (*ledger.Entry, error) {
	file, err := directory.Open(version1SequenceName)
	if err != nil {
		return nil, vfs.IgnoreNotExist(err)
	}
	defer file.Close()
	size, err := file.Size()
	var behindErr error
	for count := size / (framing.HeaderSize + version1DeliverySize); count > 0; count-- {
		delivery, err := version1Inbox{directory}.readDelivery(count - 1)
		if err != nil {
			continue
		}
		block, err := blocks.ReadBlock(delivery.Height)
		if err == nil && int(delivery.Index) < len(block.Entries) {
			return &block.Entries[delivery.Index], nil
		}
		if errors.Is(err, store.ErrPruned) {
			break
		}
		if delivery.Height > blocks.Tip().Height {
			behindErr = ErrLedgerBehind
		}
	}
	return nil, cmp.Or(err, behindErr)
}
