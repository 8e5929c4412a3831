package archive

import (
	"fmt"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

// commitVersion is the version of the commit file. Version 2 recorded only unscanned blocks,
// version 3 neither a hash nor incomplete blocks, version 4 no UnknownEntryBlock, and version 5 none of the fields after that.
const commitVersion = 6

// state is the content of the commit file. Whatever follows LogSize in the log is left from
// an interrupted transaction, and is overwritten.
type state struct {
	_        struct{} `cbor:",toarray"`
	Version  uint8
	LedgerID ledger.Hash
	IsSent   bool
	Coverage Coverage
	LogSize  int64
	// UnknownEntryBlock is no longer used.
	UnknownEntryBlock Gap
	// HoldsOffset is that of the latest storedHolds, or 0.
	HoldsOffset int64
	Features    features
	// IsPurgeCommitted means that the log is the file purgedLogFileName, if that exists.
	IsPurgeCommitted bool
}

func newState(options Options) state {
	return state{Version: commitVersion, LedgerID: options.Ledger.Tip().LedgerID, IsSent: options.IsSent}
}

type version2State struct {
	_        struct{} `cbor:",toarray"`
	Version  uint8
	LedgerID ledger.Hash
	IsSent   bool
	Coverage struct {
		_                                                   struct{} `cbor:",toarray"`
		FirstHeight, Height, MissedHeight, LastMissedHeight uint64
	}
	LogSize int64
}

type version3State struct {
	_        struct{} `cbor:",toarray"`
	Version  uint8
	LedgerID ledger.Hash
	IsSent   bool
	Coverage struct {
		_                   struct{} `cbor:",toarray"`
		FirstHeight, Height uint64
		Gaps                [GapExpiredPartial]Gap
	}
	LogSize int64
}

type version4State struct {
	_        struct{} `cbor:",toarray"`
	Version  uint8
	LedgerID ledger.Hash
	IsSent   bool
	Coverage Coverage
	LogSize  int64
}

type version5State struct {
	_                 struct{} `cbor:",toarray"`
	Version           uint8
	LedgerID          ledger.Hash
	IsSent            bool
	Coverage          Coverage
	LogSize           int64
	UnknownEntryBlock Gap
}

func decodeVersion2State(data []byte) (old version2State, isVersion2 bool) {
	err := codec.Unmarshal(data, &old)
	return old, err == nil && old.Version == 2
}

func decodeVersion3State(data []byte) (old version3State, isVersion3 bool) {
	err := codec.Unmarshal(data, &old)
	return old, err == nil && old.Version == 3
}

// decodeState also converts versions 2 to 5.
func decodeState(data []byte) (decoded state, _ error) {
	if old, isVersion2 := decodeVersion2State(data); isVersion2 {
		coverage := Coverage{FirstHeight: old.Coverage.FirstHeight, Height: old.Coverage.Height}
		coverage.Gaps[GapInitial].Extend(Gap{FirstHeight: 1, LastHeight: max(coverage.FirstHeight, 1) - 1})
		coverage.Gaps[GapPruned].Extend(Gap{FirstHeight: old.Coverage.MissedHeight, LastHeight: old.Coverage.LastMissedHeight})
		return state{Version: commitVersion, LedgerID: old.LedgerID, IsSent: old.IsSent, Coverage: coverage, LogSize: old.LogSize}, nil
	}
	if previous, isVersion3 := decodeVersion3State(data); isVersion3 {
		coverage := Coverage{FirstHeight: previous.Coverage.FirstHeight, Height: previous.Coverage.Height}
		copy(coverage.Gaps[:], previous.Coverage.Gaps[:])
		coverage.Gaps[GapExpiredPartial], coverage.Gaps[GapPartial] = coverage.Gaps[GapPartial], Gap{}
		return state{Version: commitVersion, LedgerID: previous.LedgerID, IsSent: previous.IsSent, Coverage: coverage, LogSize: previous.LogSize}, nil
	}
	if old := new(version4State); codec.Unmarshal(data, old) == nil && old.Version == 4 {
		return state{Version: commitVersion, LedgerID: old.LedgerID, IsSent: old.IsSent, Coverage: old.Coverage, LogSize: old.LogSize}, nil
	}
	if old := new(version5State); codec.Unmarshal(data, old) == nil && old.Version == 5 {
		return state{Version: commitVersion, LedgerID: old.LedgerID, IsSent: old.IsSent, Coverage: old.Coverage, LogSize: old.LogSize}, nil
	}
	if err := codec.Unmarshal(data, &decoded); err != nil {
		return decoded, fmt.Errorf("archive's file %q is not in format version 2 to %d: %w", CommitFileName, commitVersion, err)
	}
	if decoded.Version != commitVersion {
		return decoded, fmt.Errorf("archive's file %q has format version %d, expected 2 to %d", CommitFileName, decoded.Version, commitVersion)
	}
	return decoded, nil
}

// commitFile holds the state. It is not safe for concurrent use.
type commitFile struct {
	directory vfs.FS
	file      *store.StateFile
	// saved is the content of the file, unless isUncertain.
	saved       state
	isUncertain bool
	// isReleased means that the file still has format version 2 or 3.
	isReleased bool
}

// HasReleasedCommit reports whether the commit file has format version 2, which lacks GapOutbox, or 3, which may be its conversion.
// Only the writing goroutine calls it.
func (a *Archive) HasReleasedCommit() bool { return a.commit.isReleased }

func (c *commitFile) openFile() (*store.StateFile, []byte, error) {
	if err := zeroBadSectors(c.directory, CommitFileName); err != nil {
		return nil, nil, err
	}
	return store.OpenStateFile(c.directory, CommitFileName)
}

// loadState opens the file and reports whether it has a state. That must agree with expected
// in ledger and direction.
func (c *commitFile) loadState(expected state) (isFound bool, err error) {
	var data []byte
	c.file, data, err = c.openFile()
	if err != nil || data == nil {
		return false, err
	}
	_, isVersion2 := decodeVersion2State(data)
	_, isVersion3 := decodeVersion3State(data)
	c.isReleased = isVersion2 || isVersion3
	c.saved, err = decodeState(data)
	switch {
	case err != nil:
		return false, err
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
		reopened, _, err := c.openFile()
		if err != nil {
			return err
		}
		_ = c.file.Close()
		c.file = reopened
	}
	err := c.file.Save(codec.Marshal(next))
	c.isUncertain = err != nil
	if err == nil {
		c.saved, c.isReleased = next, false
	}
	return err
}
