package witness

import (
	"encoding/json"
	"fmt"
	"strings"

	"meridian.example/meridian/internal/storage/vfs"
)

const (
	filePrefix, fileSuffix = "fork-", ".json"
	// acceptedSuffix is what an operator appends to the name of a fork's file.
	acceptedSuffix = ".accepted"
)

// Fork is evidence of two certified hashes for the height of First. Second has that
// height and another hash, or the next height and another previous hash. If First has a change, Second
// may also be any later header of the configuration that it ended.
type Fork struct {
	_      struct{}        `cbor:",toarray"`
	First  CertifiedHeader `json:"first"`
	Second CertifiedHeader `json:"second"`
}

// findFork returns the fork that a and b would prove if both are certified, or nil.
func findFork(a, b *CertifiedHeader) *Fork {
	if a.Header.Height > b.Header.Height {
		a, b = b, a
	}
	distance := b.Header.Height - a.Header.Height
	if distance == 0 && a.Header.Hash() != b.Header.Hash() || distance == 1 && a.Header.Hash() != b.Header.PreviousHash ||
		distance > 0 && a.Header.HasChange() && a.Header.ConfigurationHash == b.Header.ConfigurationHash {
		return &Fork{First: *a, Second: *b}
	}
	return nil
}

// getFileName returns the name of the fork's file in a data directory.
func (f *Fork) getFileName() string {
	return fmt.Sprintf("%s%d%s", filePrefix, f.First.Header.Height, fileSuffix)
}

// String returns the text of the alarm.
func (f *Fork) String() string {
	secondHash := f.Second.Header.PreviousHash
	if f.Second.Header.Height == f.First.Header.Height {
		secondHash = f.Second.Header.Hash()
	}
	conflict := fmt.Sprintf("height %d has the certified hashes %s and %s", f.First.Header.Height, f.First.Header.Hash(), secondHash)
	if f.Second.Header.Height > f.First.Header.Height+1 {
		conflict = fmt.Sprintf("block %d is certified under the configuration that block %d replaced", f.Second.Header.Height, f.First.Header.Height)
	}
	return fmt.Sprintf("the ledger has forked, and this node has stopped: %s. Send %s from data_dir to the three operators", conflict, f.getFileName())
}

// forkFileVersion is the format version of forkFile.
const forkFileVersion = 1

type forkFile struct {
	Version int `json:"version"`
	Fork
}

// save durably writes the fork to directory.
func (f *Fork) save(directory vfs.FS) error {
	data, err := json.MarshalIndent(forkFile{forkFileVersion, *f}, "", "  ")
	if err == nil {
		err = vfs.ReplaceFile(directory, f.getFileName(), append(data, '\n'))
	}
	if err != nil {
		return fmt.Errorf("save %s: %w", f.getFileName(), err)
	}
	return nil
}

// readFork returns nil for a damaged file. It proves nothing, and stopped peers send their evidence again.
func readFork(directory vfs.FS, name string) (*Fork, error) {
	data, err := vfs.ReadFile(directory, name)
	if err != nil {
		return nil, err
	}
	var file forkFile
	isIntact := json.Unmarshal(data, &file) == nil
	if file.Version > forkFileVersion {
		return nil, fmt.Errorf("format version is %d, and this release reads version %d", file.Version, forkFileVersion)
	}
	if !isIntact {
		return nil, nil
	}
	return &file.Fork, nil
}

// LoadForks adds the forks that are saved in directory. It precedes all other calls.
func (m *Monitor) LoadForks(directory vfs.FS) error {
	names, err := directory.List()
	if err != nil {
		return err
	}
	for _, name := range names {
		baseName, isAccepted := strings.CutSuffix(name, acceptedSuffix)
		if !strings.HasPrefix(baseName, filePrefix) || !strings.HasSuffix(baseName, fileSuffix) {
			continue
		}
		fork, err := readFork(directory, name)
		if err != nil {
			return fmt.Errorf("read the fork evidence %s: %w", name, err)
		}
		if fork != nil {
			m.forks = append(m.forks, knownFork{fork, isAccepted})
		}
	}
	m.selectFork()
	m.savedFork = m.GetFork()
	return nil
}

// SaveFork saves the fork that stops the node, if there is one and it is not saved yet.
// Calls are sequential.
func (m *Monitor) SaveFork(directory vfs.FS) error {
	fork := m.GetFork()
	if fork == nil || fork == m.savedFork {
		return nil
	}
	if err := fork.save(directory); err != nil {
		return err
	}
	m.savedFork = fork
	return nil
}
