package public

import (
	"errors"
	"testing"
	"time"

	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/member/membertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

func newCurrentFixture(t *testing.T) *fixture {
	s := newFixture(t)
	s.runRounds(8)
	s.requireCaughtUp(true)
	return s
}

func (s *fixture) requireCaughtUp(expected bool) {
	s.t.Helper()
	_, tipErr := s.GetCurrentTip()
	for _, err := range []error{tipErr, s.CheckCaughtUp(ReadBarrier{})} {
		if (err == nil) != expected || err != nil && !errors.Is(err, mailbox.ErrBehind) {
			s.t.Fatalf("the error is %v at height %d of %d, expected caught up = %t", err, s.Store().Tip().Height, s.Ledger.Tip.Height, expected)
		}
	}
	testutil.RequireEqual(s.t, "IsCatchingUp", s.GetHealth().IsCatchingUp, !expected)
}

// skipRounds lets the ledger certify blocks without the member.
func (s *fixture) skipRounds(roundCount int) {
	for range roundCount {
		s.Host.Elapsed += s.Ledger.Tip.Configuration.Parameters.RoundDuration
		s.CertifyRound(s.Ledger.Tip.Configuration.RoundAt(s.Host.WallTime()) - 1)
	}
}

// The first check precedes the next Tick, like a request that waited for a frozen process.
func TestNodeThatFellBehindAnswersOnlyOnceItHasCaughtUp(t *testing.T) {
	for name, fallBehind := range map[string]func(*fixture){
		"frozen process": func(s *fixture) { s.skipRounds(60) },
		"short freeze":   func(s *fixture) { s.skipRounds(2) },
		"stopped disk":   func(s *fixture) { s.skipRounds(60); s.startNode(s.options.Keys[0]) },
		"one block":      func(s *fixture) { s.skipRounds(2); s.startNode(s.options.Keys[0]) },
		"empty disk":     func(s *fixture) { s.disk = memfs.New(2); s.startNode(s.options.Keys[0]) },
		"partition": func(s *fixture) {
			s.Groups = [...]membertest.Group{{IsSilent: true}, {IsSilent: true}, {IsSilent: true}}
			s.runRounds(6)
			s.skipRounds(1)
			clear(s.Groups[:])
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newCurrentFixture(t)
			fallBehind(s)
			savedHeight := s.Ledger.Tip.Height
			s.requireCaughtUp(false)
			for deadline := s.Host.Elapsed + 10*time.Second; s.CheckCaughtUp(ReadBarrier{}) != nil; s.processIgnoringErrors() {
				testutil.RequireEqual(t, "catch-up is overdue", s.Host.Elapsed > deadline, false)
				s.RunTick(s.Tick)
				if tip, err := s.GetCurrentTip(); err == nil && tip.Height < savedHeight {
					t.Fatalf("the current tip has height %d, expected at least %d", tip.Height, savedHeight)
				}
			}
			testutil.RequireEqual(t, "the store has the saved blocks", s.Store().Tip().Height >= savedHeight, true)
		})
	}
}

func TestSuspendedMachineIsBehindUntilItAsksAgain(t *testing.T) {
	s := newCurrentFixture(t)
	s.Host.StartTime = s.Host.StartTime.Add(time.Hour)
	s.requireCaughtUp(false)
	// These reports waited in the sockets.
	sent := s.links.history.listLatest(1)[0]
	for _, w := range sent.workers {
		report := protocol.Report{Round: sent.Round, SubmissionRound: sent.Round, Height: s.Ledger.Tip.Height, SendTime: int64(time.Hour)}
		testutil.RequireSuccess(t, w.connection.HandleFrame(protocol.KindSummary, protocol.EncodeHeader(report)))
	}
	s.requireCaughtUp(false)
	s.runRounds(3)
	s.requireCaughtUp(true)
}

func TestPausedLedgerLeavesTheNodeCaughtUp(t *testing.T) {
	for pausedGroups, expected := range map[uint8]bool{0b010: true, 0b110: true, 0b111: false} {
		for _, isRestarted := range []bool{false, true} {
			s := newCurrentFixture(t)
			s.PausedGroups, s.Groups[1].IsSilent = pausedGroups, true
			if isRestarted {
				s.startNode(s.options.Keys[0])
			}
			s.runRounds(10)
			s.requireCaughtUp(expected)
			health := s.GetHealth()
			s.requireAlarm(AlarmPaused, "group "+health.Groups[1].Name)
			for group := range health.Groups {
				testutil.RequireEqual(t, "IsPaused", health.IsPaused && health.Groups[group].IsPaused, pausedGroups&(1<<group) != 0)
			}
			s.PausedGroups, s.Groups[1].IsSilent = 0, false
			s.runRounds(3)
			testutil.RequireEqual(t, "IsPaused after the pause", s.GetHealth().IsPaused || s.hasAlarm(AlarmPaused), false)
		}
	}
}

func TestOneGroupNeitherPreventsNorCausesCatchingUp(t *testing.T) {
	s := newCurrentFixture(t)
	s.Groups[0].EditReport = func(report *protocol.Report) { report.Height, report.PausedGroups = 1000, 0b110 }
	s.runRounds(8)
	s.requireCaughtUp(true)
	testutil.RequireEqual(t, "IsPaused", s.GetHealth().IsPaused, false)
	s.Groups = [...]membertest.Group{{}, {IsSilent: true}, {IsSilent: true}}
	s.runRounds(8)
	s.requireCaughtUp(false)
}

func TestReadBarrierWaitsForTheLatestRound(t *testing.T) {
	s := newCurrentFixture(t)
	s.runUntilHeight(s.Ledger.Tip.Height+maxTransitCount, func() {})
	barrier := s.NewReadBarrier()
	s.requireCaughtUp(true)
	testutil.RequireErrorContains(t, s.CheckCaughtUp(barrier), mailbox.ErrBehind.Error())
	s.PausedGroups = 1
	s.runRounds(3)
	testutil.RequireSuccess(t, s.CheckCaughtUp(barrier))
	testutil.RequireEqual(t, "stored height", s.Store().Tip().Height, s.Ledger.Tip.Height)
}

func TestPauseAfterSigningStopsReadsButNotSealing(t *testing.T) {
	s := newCurrentFixture(t)
	s.PausedGroups, s.Groups[1].IsSilent = 0b010, true
	for group := range s.Groups {
		s.Groups[group].EditReport = func(report *protocol.Report) { report.IsNextBlockSigned = s.PausedGroups != 0 }
	}
	s.runRounds(10)
	barrier := s.NewReadBarrier()
	s.runRounds(3)
	s.requireCaughtUp(true)
	testutil.RequireErrorContains(t, s.CheckCaughtUp(barrier), mailbox.ErrBehind.Error())
	s.PausedGroups, s.Groups[1].IsSilent = 0, false
	s.runRounds(3)
	testutil.RequireSuccess(t, s.CheckCaughtUp(barrier))
}

// measureStaleTime returns how long the node goes on reporting that it has caught up without savedHeight.
func (s *fixture) measureStaleTime(savedHeight uint64) time.Duration {
	const step = 10 * time.Millisecond
	startTime := s.Host.Elapsed
	for s.CheckCaughtUp(ReadBarrier{}) == nil && s.Store().Tip().Height < savedHeight {
		s.RunTick(func() (time.Duration, error) {
			delay, err := s.Tick()
			return min(delay, step), err
		})
		s.processIgnoringErrors()
	}
	return s.Host.Elapsed - startTime
}

// Neither clock of a virtual machine need advance while it is paused, so only the network shows the pause.
func TestMachineThatResumesWithOldClocksNoticesAtItsNextSubmission(t *testing.T) {
	for isSilent, maxStaleTime := range map[bool]time.Duration{false: 1100 * time.Millisecond, true: 2400 * time.Millisecond} {
		s := newCurrentFixture(t)
		for range 60 {
			s.CertifyRound(s.Ledger.Tip.Round + 1)
		}
		s.WithholdsGap, s.Groups = true, [...]membertest.Group{{IsSilent: isSilent}, {IsSilent: isSilent}, {IsSilent: isSilent}}
		if staleTime := s.measureStaleTime(s.Ledger.Tip.Height); staleTime > maxStaleTime {
			t.Errorf("with isSilent = %t, the node claimed to have caught up for %v, expected at most %v", isSilent, staleTime, maxStaleTime)
		}
	}
}

func TestDistantMemberStaysCaughtUpThroughAVoidRound(t *testing.T) {
	const roundTripTime = 250 * time.Millisecond
	s := newCurrentFixture(t)
	s.Groups = [...]membertest.Group{{IsSilent: true}, {IsSilent: true}, {IsSilent: true}}
	for sentCount := s.GetHealth().SentRoundCount; s.GetHealth().SentRoundCount == sentCount; {
		s.RunTick(s.Tick)
	}
	sendTime := s.links.history.listLatest(1)[0].sendTime.monotonic
	s.measureStaleTime(s.Ledger.Tip.Height + 1)
	if fillerDelay := protocol.GetReportDeadline(s.Ledger.Tip.Configuration.Parameters) + roundTripTime; s.Host.Elapsed-sendTime <= fillerDelay {
		t.Errorf("the node waited %v for the reports, expected more than %v", s.Host.Elapsed-sendTime, fillerDelay)
	}
	_, err := s.GetCurrentTip()
	testutil.RequireSuccess(t, err)
}

func TestReportsConfirmTheHeightWithoutASecondWelcome(t *testing.T) {
	s := newCurrentFixture(t)
	s.PausedGroups, s.Groups[1].IsSilent = 0b010, true
	for _, dialed := range s.Host.Dialed {
		if c, isWorker := dialed.Handler.(*connection); isWorker {
			c.isConfirmed = false
		}
	}
	s.runRounds(10)
	s.requireCaughtUp(true)
}

func TestNodeBelowItsTrustedCheckpointIsBehind(t *testing.T) {
	s, later := newCurrentFixture(t), newFixture(t)
	later.runRounds(12)
	s.options.Genesis = must.Get(s.Ledger.Genesis.WithTrustedCheckpoint(later.Ledger.GetCheckpoint(later.Ledger.Tip.Height)))
	s.requireCaughtUp(false)
	s.runRounds(5)
	s.requireCaughtUp(true)
}

func TestGroupsThatDenyAStoredBlockConfirmNoRead(t *testing.T) {
	s := newCurrentFixture(t)
	s.startNode(s.options.Keys[0])
	barrier := s.NewReadBarrier()
	s.runRoundsWithGroups(8, membertest.Group{EditReport: func(report *protocol.Report) { report.Height = 1 }})
	testutil.RequireErrorContains(t, s.CheckCaughtUp(barrier), mailbox.ErrBehind.Error())
}

// runShortTick is RunTick with a step of at most 10 ms, followed by the disk's work.
func (s *fixture) runShortTick() {
	s.RunTick(func() (time.Duration, error) {
		delay, err := s.Tick()
		return min(delay, 10*time.Millisecond), err
	})
	s.processIgnoringErrors()
}

// Blocks are certified while neither the node's clocks nor ledger time advance. The node sees that
// after the pause of a virtual machine, and after a backward step of ledger time of any size.
func TestReadSeesBlocksThatNoClockIndicates(t *testing.T) {
	for _, missedCount := range []int{1, 60} {
		for phase := time.Duration(0); phase < time.Second; phase += 100 * time.Millisecond {
			s := newCurrentFixture(t)
			for endTime := s.Host.Elapsed + phase; s.Host.Elapsed < endTime; {
				s.runShortTick()
			}
			for range missedCount {
				s.CertifyRound(s.Ledger.Tip.Round + 1)
			}
			barrier, savedHeight := s.NewReadBarrier(), s.Ledger.Tip.Height
			for deadline := s.Host.Elapsed + 5*time.Second; s.CheckCaughtUp(barrier) != nil; s.runShortTick() {
				testutil.RequireEqual(t, "the read is overdue", s.Host.Elapsed > deadline, false)
			}
			if height := s.Store().Tip().Height; height < savedHeight {
				t.Errorf("a read at phase %v passes its barrier at height %d, expected at least %d", phase, height, savedHeight)
			}
		}
	}
}

func TestReadWaitsOnlyForTheBlockOfTheNextSubmission(t *testing.T) {
	s := newCurrentFixture(t)
	var barrier ReadBarrier
	for range 4 {
		for height := s.Ledger.Tip.Height + 1; s.Store().Tip().Height < height; {
			s.runShortTick()
		}
		testutil.RequireSuccess(t, s.CheckCaughtUp(barrier))
		barrier = s.NewReadBarrier()
	}
}
