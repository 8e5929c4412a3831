package store

// The prefixes of block hashes that outlast pruning, so that a pruned copy can still tell its branch from another.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"strings"
	"syscall"

	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

const (
	hashesSuffix   = ".hashes"
	hashesPerFile  = 1 << 20
	hashPrefixSize = 8
	hashRecordSize = hashPrefixSize + crc32.Size
)

func (s *Store) locateHashRecord(height uint64) (name string, offset int64) {
	index := height % hashesPerFile
	return fmt.Sprintf("%s%012d%s", s.prefix, height-index, hashesSuffix), int64(index * hashRecordSize)
}

func (s *Store) isHashesName(name string) bool {
	expected, _ := s.locateHashRecord(parseHeight(strings.TrimSuffix(strings.TrimPrefix(name, s.prefix), hashesSuffix)))
	return name == expected
}

func encodeHashRecord(height uint64, prefix []byte) []byte {
	checksum := crc32.ChecksumIEEE(append(binary.BigEndian.AppendUint64(nil, height), prefix...))
	return binary.BigEndian.AppendUint32(bytes.Clone(prefix), checksum)
}

// writeHashRecord precedes the write of the block at tip. It does not sync, since a lost record only reads as unknown.
func (s *Store) writeHashRecord(tip ledger.Tip) error {
	if !s.options.KeepsHashes {
		return nil
	}
	name, offset := s.locateHashRecord(tip.Height)
	return vfs.WriteFileAt(s.directory, name, encodeHashRecord(tip.Height, tip.Hash[:hashPrefixSize]), offset)
}

// copyHashRecords copies the records that source has from firstHeight to below endHeight.
func (s *Store) copyHashRecords(source *Store, firstHeight, endHeight uint64) error {
	for height := firstHeight; height < endHeight; height += hashesPerFile - height%hashesPerFile {
		sourceName, offset := source.locateHashRecord(height)
		records, err := vfs.ReadFile(source.directory, sourceName)
		// An unreadable file only leaves its hashes unknown.
		if endOffset := min(int64(len(records)), offset+int64((endHeight-height)*hashRecordSize)); err == nil && offset < endOffset {
			name, _ := s.locateHashRecord(height)
			if err := vfs.WriteFileAt(s.directory, name, records[offset:endOffset], offset); err != nil {
				return err
			}
		}
	}
	return nil
}

// ComparePrunedHash reports whether the pruned block of height had hash. isKnown is false if no
// store with Options.KeepsHashes appended that block, or if its record is damaged.
func (s *Store) ComparePrunedHash(height uint64, hash ledger.Hash) (isEqual, isKnown bool, _ error) {
	name, offset := s.locateHashRecord(height)
	file, err := s.directory.Open(name)
	if err != nil {
		return false, false, vfs.IgnoreNotExist(err)
	}
	defer file.Close()
	record := make([]byte, hashRecordSize)
	if _, err := file.ReadAt(record, offset); err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, syscall.EIO) {
		return false, false, fmt.Errorf("read the hash of block %d: %w", height, err)
	}
	isKnown = bytes.Equal(record, encodeHashRecord(height, record[:hashPrefixSize]))
	return isKnown && bytes.HasPrefix(hash[:], record[:hashPrefixSize]), isKnown, nil
}
