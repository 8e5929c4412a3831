package replication

import (
	"errors"
	"fmt"
	"io/fs"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/storage/datadir"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
)

// FileName is the file with a machine's promise and slot.
const FileName = datadir.ReplicationName

type storedState struct {
	_ struct{} `cbor:",toarray"`
	// Epoch is the machine's promise.
	Epoch uint64
	Slot  slot
	// IsComplete means that the machine has all that it has stored as one of MachineCount, if the file still has FileIdentity.
	IsComplete   bool
	MachineCount int
	FileIdentity string
}

// stateFile opens its file again after a failed write.
type stateFile struct {
	directory    vfs.FS
	readIdentity func(name string) (string, error)
	file         *store.StateFile
	identity     string
}

func (f *stateFile) openFile() (data []byte, err error) {
	if f.file, data, err = store.OpenStateFile(f.directory, FileName); err == nil && f.readIdentity != nil {
		f.identity, err = f.readIdentity(FileName)
	}
	if err != nil {
		return nil, errors.Join(err, f.close())
	}
	return data, nil
}

func decodeState(data []byte) (state storedState, err error) {
	if data != nil {
		if err := codec.Unmarshal(data, &state); err != nil {
			return state, fmt.Errorf("file %q: %w", FileName, err)
		}
	}
	return state, nil
}

func (f *stateFile) loadState(machineCount int) (storedState, error) {
	data, err := f.openFile()
	if err != nil {
		return storedState{}, err
	}
	state, err := decodeState(data)
	if err != nil {
		return state, errors.Join(err, f.close())
	}
	state.IsComplete = state.IsComplete && state.MachineCount == machineCount && state.FileIdentity == f.identity
	return state, nil
}

func (f *stateFile) saveState(state *storedState) (err error) {
	if f.file == nil {
		_, err = f.openFile()
	}
	if state.FileIdentity = f.identity; err == nil {
		err = f.file.Save(codec.Marshal(state))
	}
	if err != nil {
		return errors.Join(fmt.Errorf("write file %q: %w", FileName, err), f.close())
	}
	return nil
}

func (f *stateFile) close() (err error) {
	if f.file != nil {
		f.file, err = nil, f.file.Close()
	}
	return err
}

// Retire prepares a former replica for running by itself. It passes the slot's delta, which may have been
// acknowledged, to merge, and removes the file. Without the file it does nothing.
func Retire(directory vfs.FS, merge func(delta []byte) error) error {
	data, err := store.ReadStateFile(directory, FileName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	state, err := decodeState(data)
	if err == nil && len(state.Slot.Delta) > 0 {
		err = merge(state.Slot.Delta)
	}
	if err == nil {
		err = directory.Remove(FileName)
	}
	if err != nil {
		return err
	}
	return directory.Sync()
}
