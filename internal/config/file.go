// Package config reads and writes the files of one node or operator: settings,
// keyrings, the genesis and checkpoints.
package config

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"

	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

const (
	publicFileMode fs.FileMode = 0o644
	secretFileMode fs.FileMode = 0o600
)

// ReadTextFile is ReadText for the file at path.
func ReadTextFile(path string, maxSize int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := ReadText(file, maxSize)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return text, nil
}

// LoadDocument reads one of the JSON formats of package ledger.
func LoadDocument[T any, P interface {
	*T
	json.Unmarshaler
}](path string) (*T, error) {
	text, err := ReadTextFile(path, ledger.MaxDocumentSize)
	if err != nil {
		return nil, err
	}
	document := new(T)
	if err := P(document).UnmarshalJSON(text); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return document, nil
}

// SaveDocument atomically writes a public document as indented JSON.
func SaveDocument(path string, document any) error { return saveJSON(path, document, publicFileMode) }

func saveJSON(path string, value any, mode fs.FileMode) error {
	text, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return vfs.WriteFileAtomically(path, append(text, '\n'), mode)
}

// LoadGenesis reads and validates a genesis file. The result accepts successions.
func LoadGenesis(path string, successions ...ledger.Hash) (*ledger.Genesis, error) {
	genesis, err := LoadDocument[ledger.Genesis](path)
	if err != nil {
		return nil, err
	}
	return genesis.WithSuccessions(successions...), nil
}

// SaveGenesis validates genesis and writes it atomically.
func SaveGenesis(path string, genesis *ledger.Genesis) error { return SaveDocument(path, genesis) }

// LoadCheckpoint reads a checkpoint file without verifying it.
func LoadCheckpoint(path string) (*ledger.Checkpoint, error) {
	return LoadDocument[ledger.Checkpoint](path)
}

// LoadStrictJSON decodes the file at path into value. It refuses unknown fields
// and trailing data.
func LoadStrictJSON(path string, maxSize int64, value any) error {
	text, err := ReadTextFile(path, maxSize)
	if err != nil {
		return err
	}
	if err = json.Unmarshal(text, new(json.RawMessage)); err == nil {
		decoder := json.NewDecoder(bytes.NewReader(text))
		decoder.DisallowUnknownFields()
		err = decoder.Decode(value)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
