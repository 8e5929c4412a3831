package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// getChain returns 400 blocks with changes at the heights 5, 45, 85 and 165. The
// blocks 161 to 173 are full, and the others have height%13 entries.
var getChain = sync.OnceValue(func() *ledgertest.Chain {
	chain := ledgertest.New(ledgertest.Options{}).NewChain()
	chain.Version1Height = 66
	for height := 1; height <= 400; height++ {
		entryCount := height % 13
		if height > 160 && height <= 173 {
			entryCount = 80
		}
		entries := ledgertest.NewEntries(fmt.Sprint(height), entryCount, 16)
		if !slices.Contains([]int{5, 45, 85, 165}, height) {
			chain.AppendBlock(entries...)
			continue
		}
		member, _ := chain.NewMember(fmt.Sprintf("admitted-%d", height), 0)
		chain.AppendChange(&ledger.Change{Admit: []ledger.Member{member}}, entries...)
	}
	return chain
})

func requireError(t testing.TB, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

func openStore(t testing.TB, directory vfs.FS, options Options) *Store {
	t.Helper()
	if options.Genesis == nil {
		options.Genesis = getChain().Genesis
	}
	s, err := Open(directory, options)
	testutil.RequireSuccess(t, err)
	return s
}

func appendNextBlock(s *Store) error {
	index := s.Tip().Height
	return appendAndIndex(s, getChain().Blocks[index], getChain().Tips[index])
}

func appendAndIndex(s *Store, block *ledger.Block, tip ledger.Tip) error {
	if err := s.Append(block, tip); err != nil {
		return err
	}
	// An unreadable block only suspends the index.
	if _, err := s.UpdateIndex(); errors.Is(err, ErrFailed) {
		return err
	}
	return nil
}

func appendBlocks(t testing.TB, s *Store, lastHeight uint64) {
	t.Helper()
	for s.Tip().Height < lastHeight {
		testutil.RequireSuccess(t, appendNextBlock(s))
	}
}

// createDisk returns the disk of a synced and closed store.
func createDisk(t testing.TB, options Options, lastHeight uint64) *memfs.FS {
	t.Helper()
	disk := memfs.New(1)
	s := openStore(t, disk, options)
	appendBlocks(t, s, lastHeight)
	testutil.RequireSuccess(t, errors.Join(s.Sync(), s.Close()))
	return disk
}

func listPaths(disk *memfs.FS, suffix string) (paths []string) {
	for _, path := range disk.ListPaths() {
		if strings.HasSuffix(path, suffix) {
			paths = append(paths, path)
		}
	}
	return paths
}

func readFile(t testing.TB, directory vfs.FS, name string) []byte {
	t.Helper()
	data, err := vfs.ReadFile(directory, name)
	testutil.RequireSuccess(t, err)
	return data
}

func encodeFrame(t testing.TB, block *ledger.Block) []byte {
	frame, err := appendBlockFrame(nil, BlockFormat, block)
	if err != nil {
		t.Fatal(err)
	}
	return frame
}

// flipFrameBit flips a bit of the byte at byteIndex of the stored frame of block.
func flipFrameBit(t testing.TB, disk *memfs.FS, block *ledger.Block, byteIndex int) {
	t.Helper()
	for _, path := range listPaths(disk, blocksSuffix) {
		if offset := bytes.Index(readFile(t, disk, path), encodeFrame(t, block)); offset >= 0 {
			testutil.RequireSuccess(t, disk.FlipBit(path, int64(8*(offset+byteIndex)+byteIndex%8)))
			return
		}
	}
	t.Fatalf("no segment holds block %d", block.Header.Height)
}

// checkAnswers compares every answer of s with the chain. It accepts ErrCorrupt,
// and returns the number of blocks that report it.
func checkAnswers(t testing.TB, s *Store) (damagedCount int) {
	t.Helper()
	chain, tip := getChain(), s.Tip()
	if tip.Height > 0 {
		expected := chain.Tips[tip.Height-1]
		testutil.RequireEqual(t, "configuration hash", tip.Configuration.Hash(), expected.Configuration.Hash())
		tip.Configuration = expected.Configuration
		testutil.RequireEqual(t, "tip", tip, expected)
	}
	testutil.RequireEqual(t, "transition count", len(s.GetTransitions(tip.Height+100)), len(chain.GetTransitions(tip.Height)))
	var lookupErr error
	for _, expected := range chain.Blocks[s.FirstHeight()-1 : tip.Height] {
		header := expected.Header
		if block, err := s.ReadBlock(header.Height); errors.Is(err, ErrCorrupt) {
			damagedCount++
		} else if err != nil || !bytes.Equal(encodeFrame(t, block), encodeFrame(t, expected)) {
			t.Fatalf("block %d differs from the appended one, error %v", header.Height, err)
		}
		if index := len(expected.Entries) - 1; index >= 0 && s.options.IndexEntries {
			location, isFound, err := s.FindEntry(expected.Entries[index].ID())
			if errors.Is(err, ErrCorrupt) {
				lookupErr = err
			} else if !isFound || location != (Location{header.Height, header.Round, index}) {
				t.Fatalf("entry %d of block %d has location %v, error %v", index, header.Height, location, err)
			}
		}
	}
	if damagedCount == 0 {
		testutil.RequireSuccess(t, lookupErr)
	}
	return damagedCount
}

// repairStore repairs what one scrub cycle reports, and requires an intact store.
func repairStore(t testing.TB, s *Store) (repairedHeights []uint64) {
	t.Helper()
	repairedHeights, err := s.Scrub(len(getChain().Blocks))
	testutil.RequireSuccess(t, err)
	for _, height := range repairedHeights {
		testutil.RequireSuccess(t, s.Repair(getChain().Blocks[height-1]))
	}
	testutil.RequireEqual(t, "damaged block count after repair", checkAnswers(t, s), 0)
	return repairedHeights
}
