package public

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

type mockSendQueue struct {
	node.Connection
	state node.SendState
}

func (q mockSendQueue) GetSendState() node.SendState { return q.state }

func TestOnlyLastingSilenceOfTheKernelIsUnreachability(t *testing.T) {
	const now = time.Minute
	silent := node.SendState{PendingBytes: 1, SilentDuration: 800 * time.Millisecond}
	for name, test := range map[string]struct {
		edit     func(*connection, *node.SendState)
		expected bool
	}{
		"cut off":         {func(*connection, *node.SendState) {}, true},
		"accepted before": {func(c *connection, _ *node.SendState) { c.isExcused = true }, true},
		"acknowledged":    {func(_ *connection, s *node.SendState) { s.PendingBytes = 0 }, false},
		"retransmission":  {func(_ *connection, s *node.SendState) { s.SilentDuration = 600 * time.Millisecond }, false},
		"long path":       {func(_ *connection, s *node.SendState) { s.MinRoundTrip = 300 * time.Millisecond }, false},
		"idle until now":  {func(c *connection, _ *node.SendState) { c.pendingTime = now - time.Millisecond }, false},
		"slow before":     {func(c *connection, _ *node.SendState) { c.extraTimeout = time.Second }, false},
	} {
		for _, roundDuration := range []time.Duration{time.Second / 4, time.Second} {
			c, state := newReadyWorker().connection, silent
			c.unansweredCount, c.pendingTime = 1, now-time.Second
			test.edit(c, &state)
			c.Connection = mockSendQueue{state: state}
			testutil.RequireEqual(t, name+": isUnreachable with rounds of "+roundDuration.String(), c.isUnreachable(now, roundDuration), test.expected)
		}
	}
}

// submitAndWait sends count late parts a round apart to the active worker of group 0, and waits for delay
// after the first. It returns the worker that is active then, before the answer arrives.
func (s *fixture) submitAndWait(count int, delay time.Duration, isExcused bool) *workerRecord {
	l, startTime := s.links, s.Host.Elapsed
	w := l.pool.selectActiveWorkers(s.Host.Now())[0]
	round := l.history.listLatest(1)[0].Round + 1
	l.history.addSubmission(submittedRound{RoundTraffic: RoundTraffic{Round: round}, workers: [ledger.GroupCount]*workerRecord{w}})
	for index := range count {
		s.Host.Elapsed = startTime + time.Duration(index)*time.Second
		w.connection.sendSubmission(node.Frame{}, round, 0, s.Host.Now())
	}
	s.Host.Elapsed, w.connection.isExcused = startTime+delay, isExcused
	l.reviewWorkers(false)
	defer w.connection.recordReport(true, s.Host.Now())
	return l.pool.selectActiveWorkers(s.Host.Now())[0]
}

func TestReportIsOverdueAtItsDeadlineUnlessAnotherGroupExcusesIt(t *testing.T) {
	deadline := protocol.GetReportDeadline(ledger.DefaultParameters()) + time.Second/16
	for name, test := range map[string]struct {
		count             int
		delay             time.Duration
		isExcused, isLeft bool
	}{
		"before the deadline": {1, deadline - 1, false, false},
		"at the deadline":     {1, deadline, false, true},
		"excused":             {1, deadline, true, false},
		"second submission":   {2, time.Second, true, true},
	} {
		s := newFixture(t)
		s.runUntilHeight(10, s.processIgnoringErrors)
		testutil.RequireEqual(t, name+": worker is left", s.submitAndWait(test.count, test.delay, test.isExcused) != s.links.pool.workers[0][0], test.isLeft)
	}
}

func TestSlowServersCauseOneFailover(t *testing.T) {
	s := newFixture(t)
	s.runUntilHeight(10, s.processIgnoringErrors)
	preferred, standby := s.links.pool.workers[0][0], s.links.pool.workers[0][1]
	testutil.RequireEqual(t, "worker after a late report", s.submitAndWait(1, 2*time.Second, false).server.Name, standby.server.Name)
	for range 32 {
		active := s.links.pool.selectActiveWorkers(s.Host.Now())[0]
		penaltyEnd := active.penaltyEnd
		s.submitAndWait(1, 2*time.Second, false)
		if active.penaltyEnd != penaltyEnd {
			t.Fatalf("an equally late report has made %s suspect", active.server.Name)
		}
	}
	for range 64 {
		s.submitAndWait(1, time.Second/4, false)
	}
	testutil.RequireEqual(t, "worker after timely reports", s.links.pool.selectActiveWorkers(s.Host.Now())[0].server.Name, preferred.server.Name)
	testutil.RequireEqual(t, "worker after another late report", s.submitAndWait(1, time.Second, false).server.Name, standby.server.Name)
}
