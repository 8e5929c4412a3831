// Package cold keeps the blocks below a replica's window in a directory or in S3-compatible storage.
//
// An object holds a fixed range of heights, so every replica derives the same keys and several can share
// a bucket. Every read verifies the blocks against the replica's own chain. docs/storage.md specifies the format.
package cold

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"sync"
	"syscall"
	"time"

	"meridian.example/meridian/internal/storage/framing"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/ledger"
)

const (
	// ObjectSpan is the number of blocks of an object. Object n has the heights n*ObjectSpan+1 to (n+1)*ObjectSpan.
	ObjectSpan = 32
	// objectsPerDirectory bounds the size of a listing.
	objectsPerDirectory = 1 << 15
	transferTimeout     = time.Minute
	// maxConcurrentReadCount bounds the objects that Verify holds in memory.
	maxConcurrentReadCount = 8
)

// ErrDamaged reports an object that is missing or is not a part of the chain. Any other error of a read may be transient.
var ErrDamaged = errors.New("archived object is missing or damaged")

// GetObjectIndex returns the object that holds height, which is at least 1.
func GetObjectIndex(height uint64) uint64 { return (height - 1) / ObjectSpan }

func getFirstHeight(index uint64) uint64 { return index*ObjectSpan + 1 }
func getLastHeight(index uint64) uint64  { return (index + 1) * ObjectSpan }

// Archive is a bucket together with the chain that its objects must belong to. It is safe for concurrent use.
type Archive struct {
	Bucket Bucket
	Window *store.Store
}

// CountObjects returns the number of objects that have a block below the window.
func (a Archive) CountObjects() uint64 { return (a.Window.FirstHeight() + ObjectSpan - 2) / ObjectSpan }

func (a Archive) getDirectoryName(index uint64) string {
	ledgerID := a.Window.Genesis().LedgerID()
	return fmt.Sprintf("v1-%x-%012d", ledgerID[:8], getFirstHeight(index-index%objectsPerDirectory))
}

// ListDirectories returns the directories that can hold blocks up to the tip.
func (a Archive) ListDirectories() (names []string) {
	for index := uint64(0); getFirstHeight(index) <= a.Window.Tip().Height; index += objectsPerDirectory {
		names = append(names, a.getDirectoryName(index))
	}
	return names
}

func (a Archive) getKey(index uint64) string {
	return path.Join(a.getDirectoryName(index), fmt.Sprintf("%012d-%012d.blocks", getFirstHeight(index), getLastHeight(index)))
}

// object is the verified content of one key.
type object struct {
	blocks []*ledger.Block
	// encodings[i] is that of blocks[i], and shares its memory.
	encodings [][]byte
}

// appendBlock verifies encoded as the next block of the object with index.
func (o *object) appendBlock(window *store.Store, index uint64, encoded []byte) error {
	block, height := new(ledger.Block), getFirstHeight(index)+uint64(len(o.blocks))
	if err := block.UnmarshalBinaryNoCopy(encoded); err != nil {
		return fmt.Errorf("block %d: %w", height, err)
	}
	if block.Header.Height != height {
		return fmt.Errorf("a block has height %d, expected %d", block.Header.Height, height)
	}
	if count := len(o.blocks); count > 0 && block.Header.PreviousHash != o.blocks[count-1].Header.Hash() {
		return fmt.Errorf("block %d does not extend block %d", height, height-1)
	}
	if err := window.VerifyEarlierBlock(block); err != nil {
		return err
	}
	o.blocks, o.encodings = append(o.blocks, block), append(o.encodings, encoded)
	return nil
}

// readObject reads one frame at a time, so a false object costs no more memory than a true one.
func (a Archive) readObject(ctx context.Context, index uint64) (*object, error) {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	key := a.getKey(index)
	body, err := a.Bucket.Open(ctx, key)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %s does not exist", ErrDamaged, key)
	} else if err != nil {
		return nil, fmt.Errorf("read %s: %w", key, err)
	}
	defer body.Close()
	result, input := new(object), bufio.NewReader(body)
	for range ObjectSpan {
		encoded, err := readFrame(input)
		if err != nil && !errors.Is(err, framing.ErrCorrupt) && !errors.Is(err, io.ErrUnexpectedEOF) && !errors.Is(err, io.EOF) && !errors.Is(err, syscall.EIO) {
			return nil, fmt.Errorf("read %s: %w", key, err)
		}
		if err == nil {
			err = result.appendBlock(a.Window, index, encoded)
		}
		if err != nil {
			return nil, fmt.Errorf("%w: %s: %w", ErrDamaged, key, err)
		}
	}
	return result, nil
}

func readFrame(input *bufio.Reader) (payload []byte, _ error) {
	start, err := input.Peek(framing.HeaderSize)
	if err != nil {
		return nil, err
	}
	header, err := store.BlockFormat.ParseHeader(start)
	if err != nil {
		return nil, err
	}
	data := make([]byte, framing.HeaderSize+header.PayloadSize)
	if _, err := io.ReadFull(input, data); err != nil {
		return nil, err
	}
	frame, err := store.BlockFormat.Decode(data)
	return frame.Payload, err
}

// writeObject succeeds only if it has read the same blocks back.
func (a Archive) writeObject(ctx context.Context, index uint64, content *object) error {
	size := 0
	for _, encoded := range content.encodings {
		size += framing.HeaderSize + len(encoded)
	}
	data := make([]byte, 0, size)
	for offset, encoded := range content.encodings {
		data = store.BlockFormat.Append(data, getFirstHeight(index)+uint64(offset), encoded)
	}
	putContext, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	if err := a.Bucket.Put(putContext, a.getKey(index), data); err != nil {
		return fmt.Errorf("write %s: %w", a.getKey(index), err)
	}
	stored, err := a.readObject(ctx, index)
	if err == nil && stored.blocks[ObjectSpan-1].Header != content.blocks[ObjectSpan-1].Header {
		err = fmt.Errorf("%w: %s has other blocks than were written", ErrDamaged, a.getKey(index))
	}
	return err
}

// ReadBlocks returns the verified blocks of the object that holds height, from that height on.
func (a Archive) ReadBlocks(ctx context.Context, height uint64) ([]*ledger.Block, error) {
	content, err := a.readObject(ctx, GetObjectIndex(height))
	if err != nil {
		return nil, err
	}
	return content.blocks[(height-1)%ObjectSpan:], nil
}

// objectRead is the result of one readObject.
type objectRead struct {
	content *object
	err     error
}

// readObjects concurrently reads one or more objects from firstIndex on. They end before a change of the configuration,
// because the window replays all changes to return to an earlier one.
func (a Archive) readObjects(ctx context.Context, firstIndex uint64) []objectRead {
	countChanges := func(height uint64) int { return len(a.Window.GetTransitions(height)) }
	count := min(maxConcurrentReadCount, a.CountObjects()-firstIndex)
	for count > 1 && countChanges(getLastHeight(firstIndex+count-1)) > countChanges(getFirstHeight(firstIndex)-1) {
		count--
	}
	reads := make([]objectRead, count)
	var readers sync.WaitGroup
	for offset := range count {
		readers.Go(func() { reads[offset].content, reads[offset].err = a.readObject(ctx, firstIndex+offset) })
	}
	readers.Wait()
	return reads
}

// Verify checks every object below the window, and that they form one chain from the genesis to the window.
// It fails if the bucket is unreachable.
func (a Archive) Verify(ctx context.Context) (report store.Report, _ error) {
	report.FirstHeight = 1
	previousHash, isPreviousKnown := a.Window.Genesis().LedgerID(), true
	var reads []objectRead
	for index := uint64(0); index < a.CountObjects(); index, reads = index+1, reads[1:] {
		if len(reads) == 0 {
			reads = a.readObjects(ctx, index)
		}
		content, err := reads[0].content, reads[0].err
		if err == nil && isPreviousKnown && content.blocks[0].Header.PreviousHash != previousHash {
			err = fmt.Errorf("%w: %s does not extend the previous object", ErrDamaged, a.getKey(index))
		}
		report.Height, isPreviousKnown = getLastHeight(index), err == nil
		if errors.Is(err, ErrDamaged) {
			report.AddDamage(getFirstHeight(index), getLastHeight(index), err)
			continue
		} else if err != nil {
			return report, err
		}
		for _, block := range content.blocks {
			report.BlockCount, report.EntryCount = report.BlockCount+1, report.EntryCount+uint64(len(block.Entries))
		}
		previousHash = content.blocks[ObjectSpan-1].Header.Hash()
		report.Hash = previousHash
	}
	return report, ctx.Err()
}
