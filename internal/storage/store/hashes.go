package store

// The prefixes of block hashes that outlast pruning, so that a pruned copy can still tell its branch from another.

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"strings"
	"syscall"

	"meridian.example/meridian/internal/storage/framing"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

const (
	hashesSuffix   = ".hashes"
	hashesPerFile  = 1 << 20
	hashPrefixSize = 8
	hashRecordSize = hashPrefixSize + crc32.Size
	// maxHashReadCount bounds the blocks whose headers one Append reads.
	maxHashReadCount = 256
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

// writeHashRecord precedes the write of the block at tip. It does not sync, since completeHashRecords replaces a lost record.
func (s *Store) writeHashRecord(tip ledger.Tip) error {
	if !s.options.KeepsHashes {
		return nil
	}
	write := func(tip ledger.Tip) error {
		name, offset := s.locateHashRecord(tip.Height)
		return vfs.WriteFileAt(s.directory, name, encodeHashRecord(tip.Height, tip.Hash[:hashPrefixSize]), offset)
	}
	if tip.Height == s.firstHeight && s.tip.Height > 0 { // s.tip is the checkpoint after which the store starts.
		if err := write(s.tip); err != nil {
			return err
		}
	}
	return write(tip)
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

// hashCursor is the progress of completeHashRecords in one pruned segment.
type hashCursor struct {
	segment    segment
	nextHeight uint64
}

// completeHashRecords precedes each step of the removal of the named file. It writes some of the records
// that its blocks lack, because an earlier release stored them or a power loss dropped the record.
// After an I/O error they stay unknown, since only the removal can free a full disk.
func (s *Store) completeHashRecords(name string) (isComplete bool) {
	g, isSegment := s.parseSegmentName(name, blocksSuffix)
	if !isSegment || !s.options.KeepsHashes {
		return true
	}
	cursor := &s.hashCursor
	if cursor.segment != g {
		*cursor = hashCursor{g, g.first}
	}
	if cursor.nextHeight <= g.last {
		// One call stays within one file of records.
		endHeight := min(g.last+1, cursor.nextHeight-cursor.nextHeight%hashesPerFile+hashesPerFile)
		nextHeight, err := s.writeMissingHashRecords(g, cursor.nextHeight, endHeight)
		if err == nil {
			cursor.nextHeight = nextHeight
		} else if !isOutOfDescriptors(err) {
			cursor.nextHeight = endHeight
		}
	}
	return cursor.nextHeight > g.last
}

// writeMissingHashRecords durably writes up to maxHashReadCount records of g, from height to below endHeight.
func (s *Store) writeMissingHashRecords(g segment, height, endHeight uint64) (nextHeight uint64, _ error) {
	name, firstOffset := s.locateHashRecord(height)
	recordFile, err := s.directory.OpenOrCreate(name)
	if err != nil {
		return 0, err
	}
	defer recordFile.Close()
	blockFile, err := s.directory.Open(s.getSegmentName(g, blocksSuffix))
	if err != nil {
		return 0, err
	}
	defer blockFile.Close()
	records, readCount := make([]byte, (endHeight-height)*hashRecordSize), 0
	_, _ = recordFile.ReadAt(records, firstOffset) // Unread records are invalid.
	size := 0
	for ; height < endHeight && readCount < maxHashReadCount; height, size = height+1, size+hashRecordSize {
		if record := records[size:][:hashRecordSize]; !isValidHashRecord(height, record) {
			readCount++
			if hash, err := s.readBlockHash(g, blockFile, height); err == nil {
				copy(record, encodeHashRecord(height, hash[:hashPrefixSize]))
			}
		}
	}
	if readCount == 0 {
		return height, nil
	}
	return height, cmp.Or(writeDurably(recordFile, records[:size], firstOffset), s.directory.Sync())
}

// readBlockHash reads the whole frame only if the next block's header does not confirm the hash.
func (s *Store) readBlockHash(g segment, file vfs.File, height uint64) (ledger.Hash, error) {
	readHeader := func(height uint64) (header ledger.Header, offset int64, err error) {
		frame := make([]byte, framing.HeaderSize+ledger.HeaderSize)
		if offset, err = s.findOffset(g, file, height); err == nil {
			err = framing.ReadFullAt(file, frame, offset)
		}
		if err == nil {
			header, err = DecodeBlockHeader(frame)
		}
		return header, offset, cmp.Or(err, checkSequence(header.Height, height))
	}
	header, offset, err := readHeader(height)
	if err != nil {
		return ledger.Hash{}, err
	}
	if height < g.last {
		if next, _, err := readHeader(height + 1); err == nil && next.PreviousHash == header.Hash() {
			return next.PreviousHash, nil
		}
	}
	_, err = BlockFormat.ReadAt(file, offset, nil)
	return header.Hash(), err
}

func isValidHashRecord(height uint64, record []byte) bool {
	return bytes.Equal(record, encodeHashRecord(height, record[:hashPrefixSize]))
}

// ComparePrunedHash reports whether the pruned block of height had hash. isKnown is false if no
// store with Options.KeepsHashes appended or removed that block, or if its record is damaged.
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
	isKnown = isValidHashRecord(height, record)
	return isKnown && bytes.HasPrefix(hash[:], record[:hashPrefixSize]), isKnown, nil
}
