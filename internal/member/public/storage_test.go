package public

import (
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// hangLedgerSync runs up to the first change, whose fsync then blocks until the result is called.
func (s *fixture) hangLedgerSync() (resumeDisk func()) {
	s.runUntilHeight(firstChangeHeight-1, s.processIgnoringErrors)
	s.runUntilHeight(firstChangeHeight, func() {})
	hanging, resumed := make(chan struct{}, 1), make(chan struct{})
	s.disk.SetInjector(func(call memfs.Call) memfs.Fault {
		if call.Operation == memfs.OperationSync && strings.HasPrefix(call.Path, "ledger/") {
			sendSignal(hanging)
			<-resumed
		}
		return memfs.FaultNone
	})
	var storage sync.WaitGroup
	storage.Go(func() { must.Succeed(s.ProcessLedger()) })
	<-hanging
	return func() {
		close(resumed)
		storage.Wait()
	}
}

func (s *fixture) requireStorageAlarm(expected bool) {
	s.t.Helper()
	health := s.GetHealth()
	testutil.RequireEqual(s.t, "storage alarm", s.hasAlarm(AlarmStorage), expected)
	testutil.RequireEqual(s.t, "IsCatchingUp", health.IsCatchingUp, expected)
}

func (s *fixture) requireCompleteStore() {
	s.t.Helper()
	for _, expected := range s.Ledger.Blocks {
		actual, err := s.Store().ReadBlock(expected.Header.Height)
		testutil.RequireSuccess(s.t, err)
		testutil.RequireEqual(s.t, "stored block", string(must.Get(actual.MarshalBinary())), string(must.Get(expected.MarshalBinary())))
	}
	testutil.RequireEqual(s.t, "tip of the writer", s.getView().Tip.Hash, s.Ledger.Tip.Hash)
	s.requireStorageAlarm(false)
}

func TestTrafficIsIndependentOfTheDisk(t *testing.T) {
	const faultEndHeight, finalHeight = 120, 125
	healthy := newChangingFixture(t)
	healthy.runUntilHeight(finalHeight, func() { testutil.RequireSuccess(t, healthy.ProcessLedger()) })
	for name, injectFault := range map[string]func(*fixture) (runPrivateWork, endFault func()){
		"hanging fsync": func(s *fixture) (func(), func()) { return func() {}, s.hangLedgerSync() },
		"hanging disk":  func(*fixture) (func(), func()) { return func() {}, func() {} },
		"full disk": func(s *fixture) (func(), func()) {
			s.disk.SetCapacity(5000)
			return s.processIgnoringErrors, func() { s.disk.SetCapacity(memfs.Unlimited) }
		},
		"failing disk": func(s *fixture) (func(), func()) {
			s.disk.SetInjector(func(memfs.Call) memfs.Fault { return memfs.FaultLost })
			return s.processIgnoringErrors, func() { s.disk.SetInjector(nil) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newChangingFixture(t)
			runPrivateWork, endFault := injectFault(s)
			s.runUntilHeight(faultEndHeight, runPrivateWork)
			s.requireStorageAlarm(true)
			testutil.RequireEqual(t, "the view has the latest configuration", s.getView().Tip.Configuration == s.Ledger.Tip.Configuration, true)
			endFault()
			s.runUntilHeight(finalHeight, s.processIgnoringErrors)
			s.requireCompleteStore()
			for index := range min(len(s.Trace), len(healthy.Trace)) {
				testutil.RequireEqual(t, "event", s.Trace[index], healthy.Trace[index])
			}
			testutil.RequireEqual(t, "event count", len(s.Trace), len(healthy.Trace))
		})
	}
}

func TestDroppedBlocksAreFetchedAgain(t *testing.T) {
	const maxBlockCount = 5
	s := newChangingFixture(t)
	s.chain.queue.maxSize = maxBlockCount * blockOverhead
	processAndCheck := func() {
		view := s.getView()
		if storeHeight := s.Store().Tip().Height; storeHeight+uint64(len(view.Summaries)) < view.Tip.Height || len(s.chain.queue.blocks) > maxBlockCount {
			t.Fatalf("the store has height %d, the queue %d blocks, and the writer %d summaries up to %d", storeHeight, len(s.chain.queue.blocks), len(view.Summaries), view.Tip.Height)
		}
		s.processIgnoringErrors()
	}
	s.disk.SetCapacity(5000)
	s.runUntilHeight(100, processAndCheck)
	testutil.RequireEqual(t, "tip of the public half", s.chain.getState().tip.Hash, s.Ledger.Tip.Hash)
	s.disk.SetCapacity(memfs.Unlimited)
	s.runUntilHeight(110, processAndCheck)
	s.requireCompleteStore()
}

func TestAnyFailedDiskCallIsRetried(t *testing.T) {
	for _, fault := range []memfs.Fault{memfs.FaultWriteback, memfs.FaultApplied} {
		for skipCount, callCount := 0, 1; skipCount < callCount; skipCount++ {
			s := newChangingFixture(t)
			startCount := s.disk.GetUsage().CallCount
			s.disk.FailCall(skipCount, fault)
			s.runUntilHeight(firstChangeHeight, s.processIgnoringErrors)
			callCount = s.disk.GetUsage().CallCount - startCount
			s.disk.SetInjector(nil)
			s.runUntilHeight(firstChangeHeight+3, s.processIgnoringErrors)
			s.requireCompleteStore()
			s.disk.CloseFiles()
			options := newOptions(s.Ledger, s.disk)
			testutil.RequireEqual(t, "height after a restart", must.Get(Open(options)).Store().Tip().Height, s.Ledger.Tip.Height)
		}
	}
}

func TestMembersOfOneProcessShareTheCostOfAChange(t *testing.T) {
	blocks := ledgertest.New(ledgertest.Options{}).NewChain()
	block := blocks.AppendChange(&ledger.Change{Revoke: []string{"member-3"}})
	var syncCount atomic.Int64
	var members sync.WaitGroup
	defer members.Wait()
	for range 4 * cap(syncSemaphore) {
		disk := memfs.New(1)
		n := must.Get(Open(newOptions(blocks, disk)))
		testutil.RequireSuccess(t, n.chain.addBlock(block))
		testutil.RequireEqual(t, "the configuration is shared", n.chain.getState().tip.Configuration == blocks.Tip.Configuration, true)
		disk.SetInjector(func(call memfs.Call) memfs.Fault {
			if call.Operation == memfs.OperationSync {
				defer syncCount.Add(-1)
				if count := int(syncCount.Add(1)); count > cap(syncSemaphore) {
					t.Errorf("%d syncs are concurrent, expected at most %d", count, cap(syncSemaphore))
				}
				time.Sleep(10 * time.Millisecond)
			}
			return memfs.FaultNone
		})
		members.Go(func() { must.Succeed(n.ProcessLedger()) })
	}
}

func TestFailedOffsetPageDelaysNeitherBlocksNorTheSyncOfAChange(t *testing.T) {
	const pageEndHeight = 64
	s := newChangingFixture(t)
	s.disk.SetInjector(func(call memfs.Call) memfs.Fault {
		if strings.HasSuffix(call.Path, ".offsets") {
			return memfs.FaultLost
		}
		return memfs.FaultNone
	})
	for range pageEndHeight - 1 {
		s.Ledger.AppendBlock()
	}
	s.Ledger.AppendChange(&ledger.Change{Revoke: []string{"member-3"}})
	s.Ledger.AppendBlock()
	for _, block := range s.Ledger.Blocks {
		testutil.RequireSuccess(t, s.chain.addBlock(block))
	}
	if err := s.chain.flush(); err == nil || s.Store().Tip().Height != s.Ledger.Tip.Height {
		t.Errorf("flush ended at height %d with error %v, expected %d and an error", s.Store().Tip().Height, err, s.Ledger.Tip.Height)
	}
	s.disk.SetInjector(nil)
	s.disk.LosePower()
	restarted := must.Get(Open(newOptions(s.Ledger, s.disk)))
	testutil.RequireEqual(t, "configuration after a power loss", restarted.Store().Tip().Configuration.Sequence, 1)
}

func TestSlowDiskRaisesTheStorageAlarm(t *testing.T) {
	s := newChangingFixture(t)
	s.runUntilHeight(1, s.processIgnoringErrors)
	for height := uint64(2); !s.hasAlarm(AlarmStorage); height++ {
		testutil.RequireEqual(t, "the alarm is overdue", height > 20, false)
		if height%2 == 1 {
			next, _ := s.chain.advanceQueue()
			testutil.RequireSuccess(t, s.Store().Append(next.block, next.tip))
			s.chain.storeTip.Store(&next.tip)
		}
		testutil.RequireSuccess(t, s.chain.addBlock(s.CertifyRound(s.Ledger.Tip.Round+2)))
		s.links.maintain(s.chain.getState())
	}
}

func TestConfigurationChangeSurvivesPowerLoss(t *testing.T) {
	for seed := range uint64(8) {
		chain, disk := ledgertest.New(ledgertest.Options{}).NewChain(), memfs.New(seed)
		n, err := Open(newOptions(chain, disk))
		testutil.RequireSuccess(t, err)
		testutil.RequireSuccess(t, errors.Join(n.chain.addBlock(chain.AppendChange(&ledger.Change{Revoke: []string{"member-3"}})), n.chain.flush()))
		disk.LosePower()
		n, err = Open(newOptions(chain, disk))
		testutil.RequireSuccess(t, err)
		testutil.RequireEqual(t, "height after the power loss", n.Store().Tip().Height, 1)
	}
}

// The prune limit stays at 0, as it does while an archive cannot read the damaged block.
func TestShortLedgerCopyIsScannedAtTheFullRateAfterAStart(t *testing.T) {
	const blockCount = scanBlockCount - 10
	chain, disk := ledgertest.New(ledgertest.Options{}).NewChain(), memfs.New(1)
	options := newOptions(chain, disk)
	options.RetainBlocks, options.GetPruneLimit = 8, func() uint64 { return 0 }
	n := must.Get(Open(options))
	for range blockCount {
		testutil.RequireSuccess(t, errors.Join(n.chain.addBlock(chain.AppendBlock()), n.chain.flush()))
	}
	testutil.RequireSuccess(t, n.Close())
	n = must.Get(Open(options))
	testutil.RequireEqual(t, "the blocks are scrubbed before the first scan", n.Store().HasScrubbedInitialBlocks(), false)
	n.chain.isScanDue.Store(true)
	testutil.RequireSuccess(t, n.chain.scanBlocks())
	testutil.RequireEqual(t, "the blocks are scrubbed after it", n.Store().HasScrubbedInitialBlocks(), true)
}
