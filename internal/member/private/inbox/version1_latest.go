package inbox

import (
	"errors"

	"meridian.example/meridian/internal/storage/framing"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

// ReadLatestVersion1Entry returns an entry of the newest record with a readable block in an
// inbox of version 1, or nil. It modifies no file.
func ReadLatestVersion1Entry(directory vfs.FS, blocks *store.Store) (*ledger.Entry, error) {
	file, err := directory.Open(version1SequenceName)
	if err != nil {
		return nil, vfs.IgnoreNotExist(err)
	}
	defer file.Close()
	size, err := file.Size()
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
	}
	return nil, err
}
