package store

import (
	"fmt"
	"slices"
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/storage/framing"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestBitFlipInEveryByte(t *testing.T) {
	t.Parallel()
	original := createDisk(t, Options{}, 3)
	for index, expectedHeights := range []string{"[1]", "[2]", "[]"} {
		block := getChain().Blocks[index]
		for byteIndex := range encodeFrame(t, block) {
			disk := original.Clone()
			flipFrameBit(t, disk, block, byteIndex)
			s := openStore(t, disk, Options{})
			testutil.RequireEqual(t, "readable block count", int(s.Tip().Height)-checkAnswers(t, s), 2)
			heights, err := s.Scrub(3)
			testutil.RequireSuccess(t, err)
			testutil.RequireEqual(t, "damaged heights", fmt.Sprint(heights), expectedHeights)
		}
	}
}

func TestBitFlipAffectsOneBlock(t *testing.T) {
	t.Parallel()
	options := Options{RetainBlocks: 400}
	original := createDisk(t, options, 180)
	for _, height := range []uint64{1, 45, 64, 65, 100, 101, 164, 165, 166, 179} {
		// One byte of each header field, and one of the payload.
		for _, byteIndex := range []int{0, 2, 3, 6, 15, 16, 20, framing.HeaderSize} {
			disk := original.Clone()
			flipFrameBit(t, disk, getChain().Blocks[height-1], byteIndex)
			s := openStore(t, disk, options)
			testutil.RequireEqual(t, "height", s.Tip().Height, 180)
			appendBlocks(t, s, 210)
			testutil.RequireEqual(t, "repaired heights", fmt.Sprint(repairStore(t, s)), fmt.Sprint([]uint64{height}))
		}
	}
}

func TestDerivedFilesAreRebuilt(t *testing.T) {
	t.Parallel()
	options := Options{RetainBlocks: 400, IndexEntries: true}
	original := createDisk(t, options, 190)
	for _, path := range slices.Concat(listPaths(original, offsetsSuffix), listPaths(original, ".transitions"), listPaths(original, ".run")) {
		for bitIndex := int64(0); ; bitIndex += 29 + bitIndex/4 {
			disk := original.Clone()
			if disk.FlipBit(path, bitIndex) != nil {
				break
			}
			s := openStore(t, disk, options)
			testutil.RequireEqual(t, "height", s.Tip().Height, 190)
			testutil.RequireEqual(t, "repaired count", len(repairStore(t, s)), 0)
		}
	}
}

func TestMissingFiles(t *testing.T) {
	t.Parallel()
	options := Options{RetainBlocks: 280, IndexEntries: true}
	original := createDisk(t, options, 150)
	segments := listPaths(original, blocksSuffix)
	for name, test := range map[string]struct {
		paths                 []string
		height, repairedCount int
	}{
		"first segment":            {segments[:1], 150, 70},
		"middle segment":           {segments[1:2], 150, 70},
		"last segment":             {segments[2:], 140, 0},
		"segments and offsets":     {append(listPaths(original, offsetsSuffix), segments[:2]...), 150, 140},
		"offsets":                  {listPaths(original, offsetsSuffix), 150, 0},
		"transitions":              {listPaths(original, ".transitions"), 150, 0},
		"transition and its block": {append(listPaths(original, ".transitions"), segments[1]), 70, 0},
		"markers":                  {append(listPaths(original, firstSuffix), listPaths(original, syncedSuffix)...), 150, 0},
	} {
		t.Run(name, func(t *testing.T) {
			disk := original.Clone()
			for _, path := range test.paths {
				testutil.RequireSuccess(t, disk.Remove(path))
			}
			s := openStore(t, disk, options)
			testutil.RequireEqual(t, "height", int(s.Tip().Height), test.height)
			testutil.RequireEqual(t, "damaged block count", checkAnswers(t, s), test.repairedCount)
			appendBlocks(t, s, 220)
			testutil.RequireEqual(t, "repaired count", len(repairStore(t, s)), test.repairedCount)
			testutil.RequireEqual(t, "damaged block count after reopening", checkAnswers(t, openStore(t, disk, options)), 0)
		})
	}
}

func TestActiveSegmentDeletedWhileOpen(t *testing.T) {
	disk := createDisk(t, Options{}, 20)
	s := openStore(t, disk, Options{})
	testutil.RequireSuccess(t, disk.Remove(listPaths(disk, blocksSuffix)[0]))
	testutil.RequireEqual(t, "repaired count", len(repairStore(t, s)), 20)
	appendBlocks(t, s, 30)
	testutil.RequireSuccess(t, s.Sync())
	disk.LosePower()
	testutil.RequireEqual(t, "height", openStore(t, disk, Options{}).Tip().Height, 30)
}

func TestScrubRestoresPrunedTransitions(t *testing.T) {
	options := Options{RetainBlocks: 16}
	disk := createDisk(t, options, 80)
	s, paths := openStore(t, disk, options), listPaths(disk, ".transitions")
	testutil.RequireSuccess(t, disk.FlipBit(paths[0], 500))
	repairStore(t, s)
	testutil.RequireSuccess(t, disk.FlipBit(paths[1], 500))
	testutil.RequireEqual(t, "height", openStore(t, disk, options).Tip().Height, 80)
}

func TestScrubStartsWithRecentBlocksAndCoversAll(t *testing.T) {
	disk := memfs.New(1)
	s := openStore(t, disk, Options{})
	generator := newBlockGenerator(s.Tip(), 0, 0)
	const blockCount = maxSegmentSpan + 500
	for height := 1; height <= blockCount; height++ {
		block, tip := generator.generateBlock()
		testutil.RequireSuccess(t, s.Append(block, tip))
		if height == 1 || height == maxSegmentSpan {
			flipFrameBit(t, disk, block, 50)
		}
	}
	s = openStore(t, disk, Options{})
	heights, err := s.Scrub(recentBlockCount)
	testutil.RequireEqual(t, "result", fmt.Sprint(heights, err), "[16384] <nil>")
	heights, err = s.Scrub(blockCount)
	testutil.RequireEqual(t, "result", fmt.Sprint(heights, err), "[1 16384] <nil>")
}

func TestFrameInsidePayloadIsNotServed(t *testing.T) {
	chain := getChain().NewChain()
	chain.AppendBlock()
	imitation := ledgertest.BuildBlock(chain.Tip, 99, nil, nil)
	imitation.Certificate = chain.Blocks[0].Certificate
	chain.AppendBlock(ledger.Entry{Payload: encodeFrame(t, imitation)})
	chain.AppendBlock()
	chain.AppendBlock(ledger.Entry{Payload: encodeFrame(t, chain.Blocks[2])})
	chain.AppendBlock()
	disk := memfs.New(1)
	s := openStore(t, disk, Options{})
	for index, block := range chain.Blocks {
		testutil.RequireSuccess(t, s.Append(block, chain.Tips[index]))
		damaged := disk.Clone()
		flipFrameBit(t, damaged, block, 5)
		testutil.RequireEqual(t, "height after damage to the last header", openStore(t, damaged, Options{}).Tip().Height, uint64(index))
	}
	for _, block := range chain.Blocks[1:4] {
		flipFrameBit(t, disk, block, 5)
	}
	s = openStore(t, disk, Options{})
	heights, err := s.Scrub(5)
	testutil.RequireEqual(t, "result", fmt.Sprint(heights, err), "[2 3 4] <nil>")
	requireError(t, s.Repair(chain.Blocks[3]), ErrCorrupt)
	for _, block := range chain.Blocks[1:4] {
		testutil.RequireSuccess(t, s.Repair(block))
	}
	report, err := s.Verify(t.Context())
	testutil.RequireSuccess(t, err)
	testutil.RequireEqual(t, "valid block count", report.BlockCount, 5)
}

var blockAlterations = map[string]func(*ledger.Block){
	"payload":   func(b *ledger.Block) { b.Entries[0].Payload[0]++ },
	"header":    func(b *ledger.Block) { b.Header.ParticipantCount++ },
	"signature": func(b *ledger.Block) { b.Certificate[0].Signature[0]++ },
	"change":    func(b *ledger.Block) { b.Change.BaseHash[0]++ },
	"superseded configuration": func(b *ledger.Block) {
		configuration := getChain().Genesis.Configuration
		b.Header.ConfigurationHash = configuration.Hash()
		b.Certificate = getChain().CertifyDigest(configuration, b.Header.Hash())
	},
	"previous hash": func(b *ledger.Block) {
		b.Header.PreviousHash[0]++
		b.Certificate = getChain().CertifyDigest(getChain().Genesis.Configuration, b.Header.Hash())
	},
}

func TestAlteredBlockIsRefusedByRepairAndVerify(t *testing.T) {
	for name, alterBlock := range blockAlterations {
		t.Run(name, func(t *testing.T) {
			disk := createDisk(t, Options{Checkpoint: getChain().GetCheckpoint(44)}, 100)
			s := openStore(t, disk, Options{})
			altered, err := s.ReadBlock(45)
			testutil.RequireSuccess(t, err)
			alterBlock(altered)
			flipFrameBit(t, disk, getChain().Blocks[44], 30)
			testutil.RequireEqual(t, "refusal", s.Repair(altered) != nil, true)
			testutil.RequireEqual(t, "damaged block count", checkAnswers(t, s), 1)

			testutil.RequireSuccess(t, vfs.WriteFileAt(disk, listPaths(disk, blocksSuffix)[0], encodeFrame(t, altered), 0))
			report, err := s.Verify(t.Context())
			expectedHeight := uint64(45)
			if name == "previous hash" {
				expectedHeight++ // The block is certified, so only its successor's link fails.
			}
			if err != nil || len(report.Damage) != 1 || report.Damage[0].FirstHeight != expectedHeight {
				t.Fatalf("report is %+v with error %v, expected damage at height %d", report, err, expectedHeight)
			}
			testutil.RequireSuccess(t, s.Repair(getChain().Blocks[44]))
			disk.LosePower()
			report, err = openStore(t, disk, Options{}).Verify(t.Context())
			testutil.RequireSuccess(t, err)
			testutil.RequireEqual(t, "valid block count", report.BlockCount, 56)
		})
	}
}

func TestTornTailAtEveryLength(t *testing.T) {
	original := createDisk(t, Options{}, 3)
	name := listPaths(original, blocksSuffix)[0]
	data := readFile(t, original, name)
	expectedHeight, intactSize := uint64(0), 0
	for size := range data {
		if size == intactSize+len(encodeFrame(t, getChain().Blocks[expectedHeight])) {
			expectedHeight, intactSize = expectedHeight+1, size
		}
		disk := original.Clone()
		testutil.RequireSuccess(t, vfs.WriteFile(disk, name, data[:size]))
		_, err := OpenReadOnly(disk, getChain().Genesis)
		testutil.RequireSuccess(t, err)
		testutil.RequireEqual(t, "size after OpenReadOnly", len(readFile(t, disk, name)), size)
		s := openStore(t, disk, Options{})
		testutil.RequireEqual(t, "height", s.Tip().Height, expectedHeight)
		testutil.RequireEqual(t, "size after Open", int(disk.GetUsage().ByteCount), intactSize)
		appendBlocks(t, s, 4)
		testutil.RequireEqual(t, "damaged block count", checkAnswers(t, s), 0)
	}
}
