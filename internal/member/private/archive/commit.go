package archive

import (
	"fmt"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

// Coverage says which blocks an archive has been filled from.
type Coverage struct {
	_ struct{} `cbor:",toarray"`
	// The scan went from FirstHeight to Height; both are 0 before it starts.
	FirstHeight, Height uint64
	// MissedHeight and LastMissedHeight are the first and the last block between those that
	// were pruned before they were scanned, or 0.
	MissedHeight, LastMissedHeight uint64
}

// state is the content of the commit file. Whatever follows LogSize in the log is left from
// an interrupted transaction, and is overwritten.
type state struct {
	_        struct{} `cbor:",toarray"`
	Version  uint8
	LedgerID ledger.Hash
	IsSent   bool
	Coverage Coverage
	LogSize  int64
}

// commitFile holds the state. It is not safe for concurrent use.
type commitFile struct {
	directory vfs.FS
	file      *store.StateFile
	// saved is the content of the file, unless isUncertain.
	saved       state
	isUncertain bool
}

// loadState opens the file and reports whether it has a state. That must agree with expected
// in version, ledger and direction.
func (c *commitFile) loadState(expected state) (isFound bool, err error) {
	var data []byte
	c.file, data, err = store.OpenStateFile(c.directory, CommitFileName)
	if err != nil || data == nil {
		return false, err
	}
	err = codec.Unmarshal(data, &c.saved)
	switch {
	case err != nil:
		return false, fmt.Errorf("archive is not in format version %d: %w", FormatVersion, err)
	case c.saved.Version != expected.Version:
		return false, fmt.Errorf("archive has format version %d, expected %d", c.saved.Version, expected.Version)
	case c.saved.LedgerID != expected.LedgerID:
		return false, fmt.Errorf("archive belongs to ledger %s, expected %s", c.saved.LedgerID, expected.LedgerID)
	case c.saved.IsSent != expected.IsSent:
		return false, fmt.Errorf("archive holds sent records: %t, expected %t", c.saved.IsSent, expected.IsSent)
	case c.saved.LogSize < 0:
		return false, fmt.Errorf("archive has log size %d, expected at least 0", c.saved.LogSize)
	}
	return true, nil
}

func (c *commitFile) saveState(next state) error {
	if c.isUncertain {
		// A state file refuses every write after a failed one until it is reopened.
		reopened, _, err := store.OpenStateFile(c.directory, CommitFileName)
		if err != nil {
			return err
		}
		_ = c.file.Close()
		c.file = reopened
	}
	err := c.file.Save(codec.Marshal(next))
	c.isUncertain = err != nil
	if err == nil {
		c.saved = next
	}
	return err
}
