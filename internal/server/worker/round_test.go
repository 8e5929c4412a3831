package worker

import (
	"log/slog"
	"testing"
	"time"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/clock"
	"meridian.example/meridian/internal/protocol/submission"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// constantClock is a node.Clock that does not advance.
type constantClock struct{ wallTime time.Time }

func (constantClock) Now() time.Duration    { return time.Second }
func (c constantClock) WallTime() time.Time { return c.wallTime }

func startWorker(fixture *ledgertest.Fixture, ledgerClock *clock.Clock, send protocol.SendFunc) *Worker {
	w := New(Options{
		Host: constantClock{}, Clock: ledgerClock, Recorder: telemetry.NewRecorder(slog.New(slog.DiscardHandler), ledgerClock), Send: send,
		GetAggregator: func(uint8, uint64) (ledger.ServerID, bool) { return ledger.ServerID{}, true },
	})
	w.Configure(protocol.FindIdentity(fixture.Genesis.Tip(), fixture.ServerKeys[0]), 0)
	return w
}

func TestWorkerClosesRoundsAfterRoundNumberFalls(t *testing.T) {
	fixture := ledgertest.New(ledgertest.Options{})
	chain, genesis := fixture.NewChain(), fixture.Genesis.Configuration
	chain.AppendChange(&ledger.Change{Parameters: new(genesis.Parameters.WithRoundDuration(2 * time.Second))})
	for name, lowerRound := range map[string]func(*Worker){
		"longer rounds": func(w *Worker) { w.Configure(protocol.FindIdentity(chain.Tip, fixture.ServerKeys[0]), 1) },
		"backward step": func(w *Worker) { w.options.Clock.Adjust(-time.Hour / 2) },
	} {
		t.Run(name, func(t *testing.T) {
			ledgerClock, listedRound := clock.New(constantClock{genesis.StartTime.Add(time.Hour)}), uint64(0)
			w := startWorker(fixture, ledgerClock, func(message *protocol.Message, _ ...ledger.ServerID) { listedRound = message.AuditList.Round })
			lowerRound(w)
			for range 25 {
				ledgerClock.Adjust(100 * time.Millisecond)
				w.Tick()
			}
			if expected := w.identity.Configuration.RoundAt(ledgerClock.Now()); listedRound != expected {
				t.Errorf("latest audit list has round %d, expected %d", listedRound, expected)
			}
		})
	}
}

func TestWorkerIgnoresVerdictForAnotherList(t *testing.T) {
	fixture := ledgertest.New(ledgertest.Options{})
	ledgerClock := clock.New(constantClock{fixture.Genesis.Configuration.StartTime})
	var list *protocol.AuditList
	w := startWorker(fixture, ledgerClock, func(message *protocol.Message, _ ...ledger.ServerID) { list = message.AuditList })
	ledgerClock.Adjust(1500 * time.Millisecond)
	w.Tick()
	verdict := &protocol.Verdict{Round: list.Round, Outcomes: []byte{byte(protocol.OutcomeAccepted)}}
	if err := w.HandleVerdict(ledger.ServerID{}, verdict); err != nil {
		t.Errorf("verdict for another list gives %v, expected it to be ignored", err)
	}
	verdict.ListSignature = list.Signature
	for _, sender := range []ledger.ServerID{{Group: 1}, {Index: 1}} {
		if err := w.HandleVerdict(sender, verdict); err != nil {
			t.Errorf("verdict from %s, which did not get the list, gives %v, expected it to be ignored", sender, err)
		}
	}
	if w.HandleVerdict(ledger.ServerID{}, verdict) == nil {
		t.Error("verdict with one outcome for an empty list gives no error")
	}
}

func TestStallAfterTheDeadlineKeepsAnIncompleteRoundOpen(t *testing.T) {
	fixture := ledgertest.New(ledgertest.Options{})
	configuration := fixture.Genesis.Configuration
	deadline, interval := configuration.RoundStart(5).Add(configuration.Parameters.SubmissionDeadline), configuration.Parameters.ReleaseInterval
	w := New(Options{})
	w.identity = protocol.FindIdentity(fixture.Genesis.Tip(), fixture.ServerKeys[0])
	w.collector = submission.NewCollector(0)
	r := w.getRound(5)
	for member := range uint32(100) {
		r.members[member], r.arrivalTime, r.arrivedCount = memberState{hasLatePart: true}, deadline, 100
	}
	for _, test := range []struct {
		missingCount int
		gap          time.Duration
		expected     bool
	}{{2, interval / 4, false}, {2, interval, true}, {3, interval, false}, {3, 2 * interval, true}} {
		for member := range uint32(test.missingCount) {
			r.members[100+member] = memberState{}
		}
		if actual := w.isRoundDue(5, deadline.Add(test.gap)); actual != test.expected {
			t.Errorf("with %d members missing and a gap of %v the round is due: %t, expected %t", test.missingCount, test.gap, actual, test.expected)
		}
	}
}

func TestStartingWorkerListsTheRoundInCollection(t *testing.T) {
	fixture := ledgertest.New(ledgertest.Options{})
	configuration, listedRound := fixture.Genesis.Configuration, uint64(0)
	ledgerClock := clock.New(constantClock{configuration.RoundStart(5).Add(configuration.Parameters.SubmissionDeadline - 1)})
	w := startWorker(fixture, ledgerClock, func(message *protocol.Message, _ ...ledger.ServerID) { listedRound = message.AuditList.Round })
	if w.Tick(); listedRound != 5 {
		t.Errorf("first audit list has round %d, expected 5", listedRound)
	}
}

func TestTickDoesNotWaitForABacklog(t *testing.T) {
	fixture := ledgertest.New(ledgertest.Options{})
	ledgerClock, listCount := clock.New(constantClock{fixture.Genesis.Configuration.StartTime}), 0
	w := startWorker(fixture, ledgerClock, func(*protocol.Message, ...ledger.ServerID) { listCount++ })
	ledgerClock.Adjust(1700 * time.Millisecond)
	backlogged := w.getRound(w.identity.Configuration.RoundAt(ledgerClock.Now()))
	backlogged.hasBacklog = func() bool { return true }
	w.Tick()
	testutil.RequireEqual(t, "lists during the backlog", listCount, 0)
	backlogged.hasBacklog = backlogged.collection.HasBacklog
	w.Tick()
	w.Tick()
	testutil.RequireEqual(t, "lists after the backlog", listCount, 1)
}
