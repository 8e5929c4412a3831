package member

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/member/private/writer"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/node/nodetest"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// The scripted ledger resizes its frames at these heights. The second block reaches
// the member only by catch-up.
const firstChangeHeight, secondChangeHeight = 10, 90

// scriptedLedger plays all servers of one member, and records what they observe.
type scriptedLedger struct {
	*Member
	t      *testing.T
	host   *nodetest.Host
	disk   *memfs.FS
	blocks *ledgertest.Chain
	trace  []string
}

func newScriptedLedger(t *testing.T) *scriptedLedger {
	s := &scriptedLedger{t: t, disk: memfs.New(1), blocks: ledgertest.New(ledgertest.Options{}).NewChain()}
	s.host = &nodetest.Host{StartTime: s.blocks.Genesis.Configuration.StartTime}
	options := newOfflineOptions(s.blocks, s.disk)
	options.Keyring.SigningKeys = []ed25519.PrivateKey{s.blocks.Members[0].SigningKey}
	options.Host, options.Random, options.RetainBlocks = s.host, rand.NewChaCha8([32]byte{}), 0
	s.Member = must.Get(Open(options))
	return s
}

// runUntilHeight calls runPrivateWork after every Tick until the ledger has height.
func (s *scriptedLedger) runUntilHeight(height uint64, runPrivateWork func()) {
	for deadline := s.host.Elapsed + time.Hour; s.blocks.Tip.Height < height; runPrivateWork() {
		if s.host.Elapsed > deadline {
			s.t.Fatalf("the member stopped submitting at height %d", s.blocks.Tip.Height)
		}
		dialCount := len(s.host.Dialed)
		delay := must.Get(s.Tick())
		for _, connection := range s.host.Dialed[dialCount:] {
			s.trace = append(s.trace, fmt.Sprint(s.host.Elapsed, " dial ", connection.Endpoint.Address))
			for _, isConfirmed := range []bool{false, true} {
				welcome := protocol.Welcome{SendTime: s.host.WallTime().UnixNano(), Height: s.blocks.Tip.Height, IsConfirmed: isConfirmed}
				s.deliverFrame(connection, protocol.KindWelcome, protocol.EncodeHeader(welcome))
			}
		}
		for index, connection := range s.host.Dialed {
			for _, frame := range connection.Sent {
				s.trace = append(s.trace, fmt.Sprintf("%v %d %d %x %d", s.host.Elapsed, index, frame.Kind, frame.Prefix, frame.Size()))
				s.answerFrame(connection, frame)
			}
			connection.Sent = nil
		}
		s.host.Elapsed += max(delay, time.Microsecond)
	}
}

func (s *scriptedLedger) processIgnoringErrors() { _ = s.Process() }

func (s *scriptedLedger) deliverFrame(connection *nodetest.Connection, kind node.Kind, body []byte) {
	testutil.RequireSuccess(s.t, connection.DeliverFrame(kind, body))
}

func (s *scriptedLedger) answerFrame(connection *nodetest.Connection, frame node.Frame) {
	if frame.Kind == protocol.KindBlockRequest {
		var request protocol.BlockRequest
		testutil.RequireSuccess(s.t, codec.Unmarshal(frame.Body, &request))
		response := protocol.BlockResponse{Height: s.blocks.Tip.Height}
		for _, block := range s.blocks.Blocks[request.FromHeight-1:] {
			response.Blocks = append(response.Blocks, must.Get(block.MarshalBinary()))
		}
		s.deliverFrame(connection, protocol.KindBlockResponse, codec.Marshal(&response))
		return
	}
	header, _, err := protocol.DecodeHeader[protocol.SubmissionHeader](frame.Prefix)
	testutil.RequireSuccess(s.t, err)
	block, now := s.certifyRound(header.Round), s.host.WallTime().UnixNano()
	summary, payload := must.Get(block.Summarize().MarshalBinary()), must.Get(block.MarshalBinary())
	report := protocol.Report{
		SendTime: now, ArrivalTime: now, Height: block.Header.Height, SubmissionRound: header.Round, Round: header.Round, Outcome: protocol.OutcomeAccepted,
	}
	s.deliverFrame(connection, protocol.KindSummary, append(protocol.EncodeHeader(report), protocol.PadBody(summary, 4+len(summary))...))
	if block.Header.Height == secondChangeHeight {
		payload = nil
	}
	if header.NeedsPayload {
		s.deliverFrame(connection, protocol.KindPayload, protocol.PadBody(payload, 4+len(payload)))
	}
}

func (s *scriptedLedger) certifyRound(round uint64) *ledger.Block {
	tip := s.blocks.Tip
	if round == tip.Round {
		return s.blocks.Blocks[tip.Height-1]
	}
	var change *ledger.Change
	if height := tip.Height + 1; height == firstChangeHeight || height == secondChangeHeight {
		parameters := tip.Configuration.Parameters
		parameters.CellCount++
		change = s.blocks.SignChange(tip.Configuration, &ledger.Change{Parameters: &parameters})
	}
	return s.blocks.CommitBlock(ledgertest.BuildBlock(tip, round, ledgertest.NewEntries(fmt.Sprint("round ", round), 2, 100), change))
}

// hangLedgerSync runs up to the first change, whose fsync then blocks until the result is called.
func (s *scriptedLedger) hangLedgerSync() (resumeDisk func()) {
	s.runUntilHeight(firstChangeHeight-1, s.processIgnoringErrors)
	s.runUntilHeight(firstChangeHeight, s.processWriter)
	hanging, resumed := make(chan struct{}, 1), make(chan struct{})
	s.disk.SetInjector(func(call memfs.Call) memfs.Fault {
		if call.Operation == memfs.OperationSync && strings.HasPrefix(call.Path, "ledger/") {
			sendSignal(hanging)
			<-resumed
		}
		return memfs.FaultNone
	})
	var storage sync.WaitGroup
	storage.Go(func() { must.Succeed(s.processLedger()) })
	<-hanging
	return func() {
		close(resumed)
		storage.Wait()
	}
}

func (s *scriptedLedger) requireStorageAlarm(expected bool) {
	s.t.Helper()
	health := s.GetHealth()
	testutil.RequireEqual(s.t, "storage alarm", slices.ContainsFunc(health.Alarms, func(a Alarm) bool { return a.Kind == AlarmStorage }), expected)
	testutil.RequireEqual(s.t, "IsCatchingUp", health.IsCatchingUp, expected)
	testutil.RequireEqual(s.t, "MayLackBlocks", health.MayLackBlocks, expected)
}

func (s *scriptedLedger) requireCompleteStore() {
	s.t.Helper()
	for _, expected := range s.blocks.Blocks {
		actual, err := s.Store().ReadBlock(expected.Header.Height)
		testutil.RequireSuccess(s.t, err)
		testutil.RequireEqual(s.t, "stored block", string(must.Get(actual.MarshalBinary())), string(must.Get(expected.MarshalBinary())))
	}
	testutil.RequireEqual(s.t, "tip of the writer", s.buildView().Tip.Hash, s.blocks.Tip.Hash)
	s.requireStorageAlarm(false)
}

func TestTrafficIsIndependentOfTheDisk(t *testing.T) {
	const faultEndHeight, finalHeight = 120, 125
	healthy := newScriptedLedger(t)
	healthy.runUntilHeight(finalHeight, func() { testutil.RequireSuccess(t, healthy.Process()) })
	for name, injectFault := range map[string]func(*scriptedLedger) (runPrivateWork, endFault func()){
		"hanging fsync": func(s *scriptedLedger) (func(), func()) { return s.processWriter, s.hangLedgerSync() },
		"hanging disk":  func(*scriptedLedger) (func(), func()) { return func() {}, func() {} },
		"full disk": func(s *scriptedLedger) (func(), func()) {
			s.disk.SetCapacity(5000)
			return s.processIgnoringErrors, func() { s.disk.SetCapacity(memfs.Unlimited) }
		},
		"failing disk": func(s *scriptedLedger) (func(), func()) {
			s.disk.SetInjector(func(memfs.Call) memfs.Fault { return memfs.FaultLost })
			return s.processIgnoringErrors, func() { s.disk.SetInjector(nil) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScriptedLedger(t)
			runPrivateWork, endFault := injectFault(s)
			s.runUntilHeight(faultEndHeight, runPrivateWork)
			s.requireStorageAlarm(true)
			testutil.RequireEqual(t, "the health has the latest configuration", s.GetHealth().Configuration == s.blocks.Tip.Configuration, true)
			endFault()
			s.runUntilHeight(finalHeight, s.processIgnoringErrors)
			s.requireCompleteStore()
			for index := range min(len(s.trace), len(healthy.trace)) {
				testutil.RequireEqual(t, "event", s.trace[index], healthy.trace[index])
			}
			testutil.RequireEqual(t, "event count", len(s.trace), len(healthy.trace))
		})
	}
}

func TestEntriesAreSentWhileTheLedgerSyncHangs(t *testing.T) {
	s := newScriptedLedger(t)
	defer s.hangLedgerSync()()
	s.runUntilHeight(100, s.processWriter)
	id := must.Get(s.Writer().Submit([]writer.Request{must.Get(s.Writer().NewEntryRequest([]byte("a"), "", ""))}))[0].ID
	s.runUntilHeight(105, s.processWriter)
	testutil.RequireEqual(t, "state", must.Get(s.Writer().GetStatus(id)).State, writer.StateSubmitted)
}

func TestDroppedBlocksAreFetchedAgain(t *testing.T) {
	const maxBlockCount = 5
	s := newScriptedLedger(t)
	s.chain.queue.maxSize = maxBlockCount * blockOverhead
	processAndCheck := func() {
		view := s.buildView()
		if storeHeight := s.Store().Tip().Height; storeHeight+uint64(len(view.Summaries)) < view.Tip.Height || len(s.chain.queue.blocks) > maxBlockCount {
			t.Fatalf("the store has height %d, the queue %d blocks, and the writer %d summaries up to %d", storeHeight, len(s.chain.queue.blocks), len(view.Summaries), view.Tip.Height)
		}
		s.processIgnoringErrors()
	}
	s.disk.SetCapacity(5000)
	s.runUntilHeight(100, processAndCheck)
	testutil.RequireEqual(t, "tip of the public half", s.chain.getState().tip.Hash, s.blocks.Tip.Hash)
	s.disk.SetCapacity(memfs.Unlimited)
	s.runUntilHeight(110, processAndCheck)
	s.requireCompleteStore()
}

func TestAnyFailedDiskCallIsRetried(t *testing.T) {
	for _, fault := range []memfs.Fault{memfs.FaultWriteback, memfs.FaultApplied} {
		for skipCount, callCount := 0, 1; skipCount < callCount; skipCount++ {
			s := newScriptedLedger(t)
			startCount := s.disk.GetUsage().CallCount
			s.disk.FailCall(skipCount, fault)
			s.runUntilHeight(firstChangeHeight, s.processIgnoringErrors)
			callCount = s.disk.GetUsage().CallCount - startCount
			s.disk.SetInjector(nil)
			s.runUntilHeight(firstChangeHeight+3, s.processIgnoringErrors)
			s.requireCompleteStore()
			s.disk.CloseFiles()
			options := newOfflineOptions(s.blocks, s.disk)
			testutil.RequireEqual(t, "height after a restart", must.Get(Open(options)).Store().Tip().Height, s.blocks.Tip.Height)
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
		m := must.Get(Open(newOfflineOptions(blocks, disk)))
		testutil.RequireSuccess(t, m.chain.addBlock(block))
		testutil.RequireEqual(t, "the configuration is shared", m.chain.getState().tip.Configuration == blocks.Tip.Configuration, true)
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
		members.Go(func() { must.Succeed(m.processLedger()) })
	}
}

func TestFailedOffsetPageDelaysNeitherBlocksNorTheSyncOfAChange(t *testing.T) {
	const pageEndHeight = 64
	s := newScriptedLedger(t)
	s.disk.SetInjector(func(call memfs.Call) memfs.Fault {
		if strings.HasSuffix(call.Path, ".offsets") {
			return memfs.FaultLost
		}
		return memfs.FaultNone
	})
	for range pageEndHeight - 1 {
		s.blocks.AppendBlock()
	}
	s.blocks.AppendChange(&ledger.Change{Revoke: []string{"member-3"}})
	s.blocks.AppendBlock()
	for _, block := range s.blocks.Blocks {
		testutil.RequireSuccess(t, s.chain.addBlock(block))
	}
	if err := s.chain.flush(); err == nil || s.Store().Tip().Height != s.blocks.Tip.Height {
		t.Errorf("flush ended at height %d with error %v, expected %d and an error", s.Store().Tip().Height, err, s.blocks.Tip.Height)
	}
	s.disk.SetInjector(nil)
	s.disk.LosePower()
	restarted := must.Get(Open(newOfflineOptions(s.blocks, s.disk)))
	testutil.RequireEqual(t, "configuration after a power loss", restarted.Store().Tip().Configuration.Sequence, 1)
}

// API requests that waited for a stopped process can run before its next Tick.
func TestResumedProcessMayLackBlocks(t *testing.T) {
	s := newScriptedLedger(t)
	s.runUntilHeight(5, s.processIgnoringErrors)
	testutil.RequireEqual(t, "MayLackBlocks", s.GetHealth().MayLackBlocks, false)
	s.host.Elapsed += time.Hour
	testutil.RequireEqual(t, "MayLackBlocks after an hour without a report", s.GetHealth().MayLackBlocks, true)
}

func TestSuspensionCountsUntilALaterSubmissionIsAccepted(t *testing.T) {
	s := newScriptedLedger(t)
	s.runUntilHeight(5, s.processIgnoringErrors)
	s.host.StartTime = s.host.StartTime.Add(time.Hour)
	for range 4 {
		testutil.RequireEqual(t, "SuspendedDuration", s.GetHealth().SuspendedDuration, time.Hour)
		testutil.RequireEqual(t, "MayLackBlocks", s.GetHealth().MayLackBlocks, true)
		s.links.health.sentRoundCount++
		s.links.history = append(s.links.history, submission{})
		s.links.checkSuspension()
	}
	s.runUntilHeight(15, s.processIgnoringErrors)
	testutil.RequireEqual(t, "SuspendedDuration after new blocks", s.GetHealth().SuspendedDuration, 0)
}

func TestSlowDiskRaisesTheStorageAlarm(t *testing.T) {
	s := newScriptedLedger(t)
	s.runUntilHeight(1, s.processIgnoringErrors)
	for height := uint64(2); !slices.ContainsFunc(s.GetHealth().Alarms, func(a Alarm) bool { return a.Kind == AlarmStorage }); height++ {
		testutil.RequireEqual(t, "the alarm is overdue", height > 20, false)
		if height%2 == 1 {
			next, _ := s.chain.advanceQueue()
			testutil.RequireSuccess(t, s.Store().AppendWithIDs(next.block, next.summary.EntryIDs, next.tip))
		}
		testutil.RequireSuccess(t, s.chain.addBlock(s.certifyRound(s.blocks.Tip.Round+2)))
		s.links.checkStorage(s.chain.getState())
	}
}
