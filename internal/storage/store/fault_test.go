package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

// workload opens a store at initialHeight and appends up to finalHeight.
type workload struct {
	options                    Options
	initialHeight, finalHeight uint64
	// syncInterval is the number of blocks between Sync calls, or 0 for none.
	syncInterval uint64
}

// Together the workloads cross transitions, offset pages, segment boundaries,
// pruning and an index flush.
var workloads = map[string]workload{
	"new replica":      {Options{}, 0, 8, 1},
	"replica":          {Options{RetainBlocks: 328}, 62, 87, 1},
	"replica catch-up": {Options{RetainBlocks: 48}, 0, 48, 24},
	"member":           {Options{RetainBlocks: 16, IndexEntries: true}, 160, 180, 0},
	"archiving member": {Options{IndexEntries: true, Checkpoint: getChain().GetCheckpoint(160)}, 170, 178, 0},
}

// progress is what a workload's calls acknowledged.
type progress struct {
	store                        *Store
	appendedHeight, syncedHeight uint64
}

func (w workload) runAppends(disk *memfs.FS, p *progress) (err error) {
	*p = progress{appendedHeight: w.initialHeight, syncedHeight: w.initialHeight}
	w.options.Genesis = getChain().Genesis
	if p.store, err = Open(disk, w.options); err != nil {
		return err
	}
	for p.appendedHeight < w.finalHeight {
		if err := appendNextBlock(p.store); err != nil {
			return err
		}
		if p.appendedHeight++; w.syncInterval != 0 && p.appendedHeight%w.syncInterval == 0 {
			if err := p.store.Sync(); err != nil {
				return err
			}
			p.syncedHeight = p.appendedHeight
		}
	}
	return nil
}

// checkRecovery requires that the blocks up to intactHeight need no repair, that
// no answer is wrong, and that the store can be repaired and extended.
func (w workload) checkRecovery(t *testing.T, disk *memfs.FS, intactHeight uint64) {
	t.Helper()
	s := openStore(t, disk, w.options)
	for height := s.FirstHeight(); height <= intactHeight; height++ {
		if _, err := s.ReadBlock(height); err != nil {
			t.Fatalf("acknowledged block %d is lost: %v", height, err)
		}
	}
	if w.syncInterval != 0 {
		testutil.RequireEqual(t, "first height", s.FirstHeight(), 1)
	}
	checkAnswers(t, s)
	appendBlocks(t, s, w.finalHeight+1)
	repairStore(t, s)
}

func (w workload) checkPowerLoss(t *testing.T, disk *memfs.FS, p progress) {
	t.Helper()
	disk.LosePower()
	if w.syncInterval == 0 && w.options.RetainBlocks > 0 {
		p.syncedHeight = 0 // Unsynced pruning may remove synced blocks.
	}
	w.checkRecovery(t, disk, p.syncedHeight)
}

func forEachWorkload(t *testing.T, runTest func(*testing.T, workload, *memfs.FS)) {
	t.Parallel()
	for name, w := range workloads {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			original := memfs.New(1)
			if w.initialHeight > 0 {
				original = createDisk(t, w.options, w.initialHeight)
			}
			runTest(t, w, original)
		})
	}
}

func isReadOperation(operation memfs.Operation) bool {
	return slices.Contains([]memfs.Operation{memfs.OperationOpen, memfs.OperationRead, memfs.OperationSize, memfs.OperationList}, operation)
}

func TestPowerLossBeforeEveryCall(t *testing.T) {
	forEachWorkload(t, func(t *testing.T, w workload, disk *memfs.FS) {
		var p progress
		disk.SetInjector(func(call memfs.Call) memfs.Fault {
			if isReadOperation(call.Operation) {
				return memfs.FaultNone // The next call sees the same disk.
			}
			for variant := range 4 {
				clone := disk.Clone()
				clone.SetSeed(uint64(4*call.Index + variant))
				w.checkPowerLoss(t, clone, p)
			}
			return memfs.FaultNone
		})
		testutil.RequireSuccess(t, w.runAppends(disk, &p))
		disk.SetInjector(nil)
		w.checkPowerLoss(t, disk, p)
	})
}

func TestFailureOfEveryCall(t *testing.T) {
	forEachWorkload(t, func(t *testing.T, w workload, original *memfs.FS) {
		for _, fault := range []memfs.Fault{memfs.FaultWriteback, memfs.FaultApplied} {
			for callIndex := 0; ; callIndex++ {
				disk, p := original.Clone(), progress{}
				var failedOperation memfs.Operation
				disk.SetSeed(uint64(callIndex))
				disk.SetInjector(func(call memfs.Call) memfs.Fault {
					if call.Index != callIndex {
						return memfs.FaultNone
					}
					failedOperation = call.Operation
					return fault
				})
				err := w.runAppends(disk, &p)
				if failedOperation == "" {
					testutil.RequireSuccess(t, err)
					break
				}
				if fault == memfs.FaultApplied && isReadOperation(failedOperation) {
					continue // Both faults have the same effect on a read.
				}
				if failedOperation == memfs.OperationWrite || failedOperation == memfs.OperationSync || failedOperation == memfs.OperationSyncDirectory {
					requireError(t, err, memfs.ErrInjected)
					requireRefusal(t, p.store)
				}
				w.checkRecovery(t, disk.Clone(), p.syncedHeight)
				w.checkPowerLoss(t, disk, p)
			}
		}
	})
}

// requireRefusal accepts nil, the result of a failed Open.
func requireRefusal(t *testing.T, s *Store) {
	t.Helper()
	if s != nil {
		requireError(t, appendNextBlock(s), ErrFailed)
		requireError(t, s.Sync(), ErrFailed)
	}
}

func TestFullDisk(t *testing.T) {
	forEachWorkload(t, func(t *testing.T, w workload, original *memfs.FS) {
		for freeSize := int64(0); freeSize < 7000; freeSize += 307 {
			disk, p := original.Clone(), progress{}
			disk.SetCapacity(disk.GetUsage().ByteCount + freeSize)
			requireError(t, w.runAppends(disk, &p), syscall.ENOSPC)
			disk.SetCapacity(memfs.Unlimited)
			requireRefusal(t, p.store)
			w.checkRecovery(t, disk, p.appendedHeight)
		}
	})
}

func TestDescriptorExhaustionIsRetryable(t *testing.T) {
	forEachWorkload(t, func(t *testing.T, w workload, original *memfs.FS) {
		for seed := range uint64(10) {
			disk, random := original.Clone(), rand.New(rand.NewPCG(seed, 0))
			s := openStore(t, disk, w.options)
			disk.SetInjector(func(call memfs.Call) memfs.Fault {
				if (call.Operation == memfs.OperationOpen || call.Operation == memfs.OperationCreate) && random.IntN(3) == 0 {
					return memfs.FaultNoDescriptors
				}
				return memfs.FaultNone
			})
			for s.Tip().Height < w.finalHeight {
				if err := appendNextBlock(s); err != nil && (errors.Is(err, ErrFailed) || !errors.Is(err, syscall.EMFILE)) {
					t.Fatal(err)
				}
				heights, err := s.Scrub(2)
				testutil.RequireEqual(t, "scrub result", fmt.Sprint(heights, err), "[] <nil>")
			}
			disk.SetInjector(nil)
			testutil.RequireSuccess(t, s.Sync())
			disk.LosePower()
			w.checkRecovery(t, disk, w.finalHeight)
		}
	})
}

func TestSyncCoversBlocksOfEarlierProcess(t *testing.T) {
	w := workloads["replica catch-up"]
	for seed := range uint64(20) {
		disk := memfs.New(seed)
		s := openStore(t, disk, w.options)
		appendBlocks(t, s, 10)
		testutil.RequireSuccess(t, s.Sync())
		appendBlocks(t, s, 47)
		if seed%2 == 0 {
			disk.FailCall(0, memfs.FaultWriteback)
			requireError(t, s.Sync(), ErrFailed)
		}
		disk.CloseFiles()
		s = openStore(t, disk, w.options)
		testutil.RequireSuccess(t, s.Sync())
		w.checkPowerLoss(t, disk, progress{syncedHeight: s.Tip().Height})
	}
}

// Truncation after a failed fsync removes neither the blocks of an earlier process nor
// those of an earlier segment.
func TestOpenIgnoresBlocksThatOnlyTheCacheHolds(t *testing.T) {
	disk, options := memfs.New(1), Options{DiscardsCache: true}
	s := openStore(t, disk, options)
	appendBlocks(t, s, 10)
	testutil.RequireSuccess(t, s.Sync())
	appendBlocks(t, s, 12)
	disk.CloseFiles()
	s = openStore(t, disk, options)
	disk.FailCall(0, memfs.FaultWriteback)
	requireError(t, s.Sync(), ErrFailed)
	disk.CloseFiles()
	s = openStore(t, disk, options)
	appendBlocks(t, s, 14)
	testutil.RequireSuccess(t, s.Sync())
	disk.LosePower()
	s = openStore(t, disk, options)
	testutil.RequireEqual(t, "height", s.Tip().Height, 14)
	testutil.RequireEqual(t, "damaged block count", checkAnswers(t, s), 0)
}

func TestFailedSyncAfterRepairKeepsSyncedBlocks(t *testing.T) {
	disk := createDisk(t, Options{}, 10)
	s := openStore(t, disk, Options{})
	appendBlocks(t, s, 12)
	flipFrameBit(t, disk, getChain().Blocks[7], 100)
	repairStore(t, s)
	testutil.RequireSuccess(t, errors.Join(s.Sync(), appendNextBlock(s)))
	disk.FailCall(0, memfs.FaultWriteback)
	requireError(t, s.Sync(), ErrFailed)
	testutil.RequireEqual(t, "height", openStore(t, disk, Options{}).Tip().Height, 12)
}

func TestRepeatedPowerLossWithoutSync(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		disk, random := memfs.New(seed), rand.New(rand.NewPCG(seed, 0))
		for range 6 {
			s := openStore(t, disk, Options{IndexEntries: true, RetainBlocks: []uint64{0, 16, 300}[random.IntN(3)]})
			checkAnswers(t, s)
			repairStore(t, s)
			appendBlocks(t, s, s.Tip().Height+random.Uint64N(66))
			disk.LosePower()
			disk.FlipRandomBit()
		}
	}
}
