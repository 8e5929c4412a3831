package store

import (
	"errors"
	"fmt"
	"sort"
	"syscall"

	"meridian.example/meridian/internal/storage/framing"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

// ReadBlock returns the block of height, or ErrNotFound, ErrPruned or ErrCorrupt.
func (s *Store) ReadBlock(height uint64) (*ledger.Block, error) {
	block, err := s.loadBlock(height)
	return block, s.classifyReadError(height, err)
}

// ReadSummary is ReadBlock followed by Block.Summarize, but copies no payload.
func (s *Store) ReadSummary(height uint64) (summary *ledger.Summary, err error) {
	err = s.useEncoded(height, func(encoded []byte) error {
		block := new(ledger.Block)
		if err := checkDecoded(block, height, block.UnmarshalBinaryNoCopy(encoded)); err != nil {
			return err
		}
		summary = block.Summarize()
		return nil
	})
	return summary, s.classifyReadError(height, err)
}

// ReadEncoded returns the encodings of consecutive blocks from height from: the
// first, and then as many as fit maxBytes in total. It stops before a block that
// it cannot read, and fails like ReadBlock if that is the first. The result is
// empty if from is above the tip.
func (s *Store) ReadEncoded(from uint64, maxBytes int) ([][]byte, error) {
	reader := blockReader{store: s}
	defer reader.closeFile()
	var blocks [][]byte
	for height, tipHeight := from, s.Tip().Height; height <= tipHeight; height++ {
		encoded, err := reader.readEncoded(height, nil)
		if err = s.classifyReadError(height, err); err != nil && height == from {
			return nil, err
		}
		if maxBytes -= len(encoded); encoded == nil || maxBytes < 0 && height > from {
			break
		}
		blocks = append(blocks, encoded)
	}
	return blocks, nil
}

// loadBlock is ReadBlock with unclassified errors.
func (s *Store) loadBlock(height uint64) (block *ledger.Block, err error) {
	err = s.useEncoded(height, func(encoded []byte) (err error) {
		block, err = decodeBlock(encoded, height)
		return err
	})
	return block, err
}

// useEncoded passes the encoding of the block of height to use, which must not retain it.
func (s *Store) useEncoded(height uint64, use func(encoded []byte) error) error {
	reader := blockReader{store: s}
	defer reader.closeFile()
	buffer := bufferPool.Get().(*[]byte)
	defer bufferPool.Put(buffer)
	encoded, err := reader.readEncoded(height, *buffer)
	if err != nil {
		return err
	}
	*buffer = encoded
	return use(encoded)
}

func decodeBlock(encoded []byte, height uint64) (*ledger.Block, error) {
	block := new(ledger.Block)
	if err := checkDecoded(block, height, block.UnmarshalBinary(encoded)); err != nil {
		return nil, err
	}
	return block, nil
}

// checkDecoded takes the result of decoding the stored block of height.
func checkDecoded(block *ledger.Block, height uint64, decodeErr error) error {
	if decodeErr != nil {
		return fmt.Errorf("%w: %w", framing.ErrCorrupt, decodeErr)
	}
	return checkSequence(block.Header.Height, height)
}

func (s *Store) classifyReadError(height uint64, err error) error {
	return s.classifyError(height, err, !s.options.HasPrivateReads)
}

// classifyError converts damage, including an unreadable sector, to ErrCorrupt. If
// isReported, it also queues the damage for the next Scrub.
func (s *Store) classifyError(height uint64, err error, isReported bool) error {
	if !isDamage(err) && !errors.Is(err, syscall.EIO) {
		return err
	}
	if s.refresh != nil {
		s.refresh()
	}
	if _, err := s.findSegment(height); err != nil {
		return err // The segment was pruned during the read.
	}
	if isReported {
		s.queueDamage(height, err)
	}
	return fmt.Errorf("%w: height %d: %w", ErrCorrupt, height, err)
}

func (s *Store) findSegment(height uint64) (segment, error) {
	c := s.published.Load()
	if height == 0 || height > c.tip.Height {
		return segment{}, fmt.Errorf("%w: height is %d, the tip is at %d", ErrNotFound, height, c.tip.Height)
	}
	if height < c.firstHeight {
		return segment{}, fmt.Errorf("%w: height is %d, the store starts at %d", ErrPruned, height, c.firstHeight)
	}
	return c.segments[sort.Search(len(c.segments), func(index int) bool { return c.segments[index].last >= height })], nil
}

// blockReader reads frames without holding a lock. Consecutive heights share an
// open file and need no offset lookup.
type blockReader struct {
	store      *Store
	segment    segment
	file       vfs.File
	nextHeight uint64
	nextOffset int64
}

func (r *blockReader) readEncoded(height uint64, buffer []byte) ([]byte, error) {
	g, err := r.store.findSegment(height)
	if err != nil {
		return nil, err
	}
	if g != r.segment {
		r.closeFile()
		if r.file, err = r.store.directory.Open(r.store.getSegmentName(g, blocksSuffix)); err != nil {
			return nil, &damagedHeaderError{g.first, err}
		}
		r.segment = g
	}
	offset := r.nextOffset
	if height != r.nextHeight {
		if offset, err = r.store.findOffset(g, r.file, height); err != nil {
			return nil, err
		}
	}
	stored, err := BlockFormat.ReadAt(r.file, offset, buffer)
	if err == nil {
		err = checkSequence(stored.Sequence, height)
	}
	if isDamage(err) && height == r.nextHeight {
		// Recovery can leave unused bytes between two frames.
		r.nextHeight = 0
		return r.readEncoded(height, buffer)
	}
	if err != nil {
		return nil, err
	}
	r.nextHeight, r.nextOffset = height+1, stored.End()
	return stored.Payload, nil
}

func (r *blockReader) closeFile() {
	if r.file != nil {
		r.file.Close()
	}
	*r = blockReader{store: r.store}
}
