package outbox

// A log cannot show that it has lost its end, or that it is an old copy. A second file therefore
// counts the acknowledged changes, and names its own identity in the file system.

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"sync/atomic"
	"syscall"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/storage/datadir"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
)

const acknowledgedFileName = datadir.AcknowledgedName

// firstCountedVersion is the first format version whose log has this file.
const firstCountedVersion = 4

type acknowledgedState struct {
	_            struct{} `cbor:",toarray"`
	FileIdentity string
	// ChangeCount is at most counters.ChangeCount of the log's durable part.
	ChangeCount  uint64
	IsIncomplete bool
}

// acknowledgedFile belongs to the goroutine that set isWriting, except for isIncomplete and isCopy.
type acknowledgedFile struct {
	directory    vfs.FS
	readIdentity func(name string) (string, error)
	// file is nil before the first save, and after a failed one.
	file         *store.StateFile
	state        acknowledgedState
	exists       bool
	isIncomplete atomic.Bool
	// isCopy means that state.FileIdentity is that of another file. It is kept until ClearIncomplete.
	isCopy atomic.Bool
}

// loadState keeps the state only if it is intact.
func (a *acknowledgedFile) loadState() error {
	data, err := store.ReadStateFile(a.directory, acknowledgedFileName)
	// An unreadable file is replaced like a missing one, and the outbox then counts as incomplete.
	a.exists = !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.EIO)
	if !a.exists {
		return nil
	} else if err != nil {
		return err
	}
	if codec.Unmarshal(data, &a.state) != nil {
		a.state = acknowledgedState{IsIncomplete: true}
	} else if a.readIdentity != nil {
		identity, err := a.readIdentity(acknowledgedFileName)
		if err != nil {
			return err
		}
		a.isCopy.Store(identity != a.state.FileIdentity)
	}
	a.isIncomplete.Store(a.state.IsIncomplete)
	return nil
}

// createFile is atomic, because an empty file would mean a restored outbox.
func (a *acknowledgedFile) createFile() error {
	if a.exists {
		return nil
	}
	const temporaryName = acknowledgedFileName + vfs.TemporarySuffix
	if err := vfs.IgnoreNotExist(a.directory.Remove(temporaryName)); err != nil {
		return err
	}
	err := a.saveState(temporaryName, false)
	if err == nil {
		err = cmp.Or(a.directory.Rename(temporaryName, acknowledgedFileName), a.directory.Sync())
	}
	if err != nil {
		return errors.Join(err, a.closeFile())
	}
	a.exists = true
	return nil
}

func (a *acknowledgedFile) saveState(name string, shouldClear bool) (err error) {
	needsIdentity := a.readIdentity != nil && (shouldClear || a.file == nil && !a.isCopy.Load())
	if a.file == nil {
		a.file, _, err = store.OpenStateFile(a.directory, name)
	}
	if err == nil && needsIdentity {
		a.state.FileIdentity, err = a.readIdentity(name)
	}
	if err == nil {
		a.state.IsIncomplete = !shouldClear && a.isIncomplete.Load()
		err = a.file.Save(codec.Marshal(&a.state))
	}
	if err != nil {
		return errors.Join(err, a.closeFile())
	}
	return nil
}

// saveCount follows the fsync of the log. After a failure the changes are durable all the same, and
// the old count remains a lower bound.
func (a *acknowledgedFile) saveCount(changeCount uint64) {
	if changeCount > a.state.ChangeCount {
		a.state.ChangeCount = changeCount
		_ = a.saveState(acknowledgedFileName, false)
	}
}

func (a *acknowledgedFile) closeFile() (err error) {
	if a.file != nil {
		a.file, err = nil, a.file.Close()
	}
	return err
}

// loadFiles replays the log, and compares it with the count, which a running node raises after it.
func (o *Outbox) loadFiles() error {
	a := &o.acknowledged
	a.directory, a.readIdentity = o.options.FS, o.options.ReadFileIdentity
	if err := a.loadState(); err != nil {
		return err
	}
	if err := o.replayLog(); err != nil {
		return err
	}
	if o.counters.ChangeCount < a.state.ChangeCount {
		return fmt.Errorf("file %q has %d of %d acknowledged transactions: %w; to continue with the remaining ones, delete file %q",
			logFileName, o.counters.ChangeCount, a.state.ChangeCount, ErrDamaged, acknowledgedFileName)
	}
	if !a.exists && o.reader.format.Version >= firstCountedVersion {
		a.isIncomplete.Store(true)
	}
	return nil
}

// IsIncomplete reports whether the outbox was restored or copied, or has lost transactions, since
// the last ClearIncomplete. It may then lack submissions that an earlier process has saved.
func (o *Outbox) IsIncomplete() bool {
	return o.acknowledged.isIncomplete.Load() || o.acknowledged.isCopy.Load()
}

// IsIntactCopy reports whether IsIncomplete holds only because the files were copied, as in a move.
func (o *Outbox) IsIntactCopy() bool {
	return !o.acknowledged.isIncomplete.Load() && o.acknowledged.isCopy.Load()
}

// ClearIncomplete is for a caller that has durably recorded the result of IsIncomplete.
func (o *Outbox) ClearIncomplete() error {
	o.beginWrite(nil)
	defer o.endWrite(nil)
	if o.isClosed {
		return ErrClosed
	}
	a := &o.acknowledged
	err := a.createFile()
	if err == nil {
		err = a.saveState(acknowledgedFileName, true)
	}
	if err != nil {
		return fmt.Errorf("write outbox file %q: %w", acknowledgedFileName, err)
	}
	a.isCopy.Store(false)
	a.isIncomplete.Store(false)
	return nil
}
