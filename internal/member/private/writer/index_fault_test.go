package writer

import (
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/datadir"
	"meridian.example/meridian/internal/storage/hashindex"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

func TestTransientIndexErrorChangesNoOutcome(t *testing.T) {
	t.Parallel()
	for operation, fault := range map[memfs.Operation]memfs.Fault{memfs.OperationRead: memfs.FaultLost, memfs.OperationList: memfs.FaultNoDescriptors} {
		t.Run(string(operation), func(t *testing.T) {
			h, disk := newArchiveHarness(t), memfs.New(2)
			must.Get(h.writer.Cancel(h.submitAll(mixedBatch[2])[0]))
			h.runRounds(2)
			h.retainBlocks = 4
			h.loseDerivedData(nil)
			h.restartMember(disk)
			h.pruneBlocks()
			if operation == memfs.OperationRead { // Its failed lookup would end ReleaseBlocks early in the other case.
				queuedID := h.submitAll(mixedBatch[3])[0]
				defer h.expectState(queuedID, StateSaved, "")
			}
			h.requireSuccess(h.sent.Close())
			disk.SetInjector(func(call memfs.Call) memfs.Fault {
				if call.Operation == operation && strings.Contains(call.Path, prunedDirectoryName) {
					return fault
				}
				return memfs.FaultNone
			})
			h.view.BarrierRound = h.view.NextRound
			h.requireSuccess(h.openWriter())
			_, _ = h.writer.ReleaseBlocks(h.store.Tip().Height)
			testutil.RequireEqual(t, "horizon during the fault", h.writer.coverage.getEffective().PrunedHorizon, 0)
			_, submitErr := h.writer.Submit(mixedBatch[2:3])
			testutil.RequireEqual(t, "whether Submit fails during the fault", submitErr != nil, true)
			disk.SetInjector(nil)
			h.advanceWriter()
			h.runRounds(10)
			h.saveAll(mixedBatch[0])
			h.expectFinalRepetition(mixedBatch[2], StateCancelled)
		})
	}
}

func TestBadSectorOfAnIndexCountsAsDamage(t *testing.T) {
	t.Parallel()
	for _, directoryName := range []string{prunedDirectoryName, datadir.PermanentIndexName} {
		t.Run(directoryName, func(t *testing.T) {
			h, disk := newArchiveHarness(t), memfs.New(2)
			must.Get(h.writer.Cancel(h.submitAll(mixedBatch[2])[0]))
			h.runRounds(2)
			h.retainBlocks = 4
			h.loseDerivedData(nil)
			h.restartMember(disk)
			h.pruneBlocks()
			h.requireSuccess(h.sent.Close())
			paths := disk.ListPaths()
			badPath := paths[slices.IndexFunc(paths, func(path string) bool {
				return strings.Contains(path, directoryName) && strings.HasSuffix(path, ".run")
			})]
			disk.SetInjector(func(call memfs.Call) memfs.Fault {
				if call.Operation == memfs.OperationRead && call.Path == badPath {
					return memfs.FaultLost
				}
				return memfs.FaultNone
			})
			h.view.BarrierRound = h.view.NextRound
			h.requireSuccess(h.openWriter())
			_, err := h.writer.Submit(mixedBatch[:1])
			testutil.RequireEqual(t, "whether Submit fails at first", err != nil, true)
			h.view.NextRound += 60
			h.runRounds(80) // beyond clientClockTolerance
			h.saveAll(stateTime(mixedBatch[1], h.getTime()))
			_, _ = h.writer.Submit(mixedBatch[2:3]) // It is refused or cancelled, depending on the lost file.
			h.runRounds(10)
			h.expectInbox(h.chain.Members[1])
		})
	}
}

func TestLaterBlocksDoNotHideARunThatAMergeDiscarded(t *testing.T) {
	t.Parallel()
	const runCount = 4
	disk := memfs.New(1)
	index := newPrunedIndex(disk, 0)
	for height := range uint64(runCount) {
		testutil.RequireSuccess(t, index.addEntries(nil, height+1))
		testutil.RequireSuccess(t, index.useIndex((*hashindex.Index).Sync))
	}
	testutil.RequireSuccess(t, disk.FlipBit(disk.ListPaths()[1], 1000))
	_ = index.addEntries(nil, runCount+1)
	_ = index.addEntries(nil, runCount+2)
	testutil.RequireSuccess(t, index.useIndex((*hashindex.Index).Sync))
	testutil.RequireEqual(t, "height after a restart", must.Get(newPrunedIndex(disk, 0).getHeight()), 1)
}
