package public

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/testutil"
)

type mockSendQueue struct {
	node.Connection
	state node.SendState
}

func (q mockSendQueue) GetSendState() node.SendState { return q.state }

func TestOnlyLastingSilenceOfTheKernelMakesAnAnswerOverdue(t *testing.T) {
	const now = time.Minute
	silent := node.SendState{PendingBytes: 1, SilentDuration: 800 * time.Millisecond}
	for name, test := range map[string]struct {
		edit         func(*connection, *node.SendState)
		isResponsive bool
	}{
		"cut off":         {func(*connection, *node.SendState) {}, false},
		"accepted before": {func(c *connection, _ *node.SendState) { c.isAccepted = true }, false},
		"acknowledged":    {func(_ *connection, s *node.SendState) { s.PendingBytes = 0 }, true},
		"retransmission":  {func(_ *connection, s *node.SendState) { s.SilentDuration = 600 * time.Millisecond }, true},
		"long path":       {func(_ *connection, s *node.SendState) { s.MinRoundTrip = 300 * time.Millisecond }, true},
		"idle until now":  {func(c *connection, _ *node.SendState) { c.pendingTime = now - time.Millisecond }, true},
		"failover grace":  {func(c *connection, _ *node.SendState) { c.graceEnd = now + 1 }, true},
	} {
		for _, roundDuration := range []time.Duration{time.Second / 4, time.Second} {
			c, state := newReadyWorker().connection, silent
			c.unansweredCount, c.pendingTime, c.answerDeadline = 1, now-time.Second, now+time.Second
			test.edit(c, &state)
			c.Connection = mockSendQueue{state: state}
			c.checkReachability(now, roundDuration)
			testutil.RequireEqual(t, name+": isResponsive with rounds of "+roundDuration.String(), c.isResponsive(now), test.isResponsive)
		}
	}
}

func TestSlowServersCauseOneFailoverWithinTheGrace(t *testing.T) {
	s := newFixture(t)
	s.runUntilHeight(10, s.processIgnoringErrors)
	roundDuration := s.Ledger.Tip.Configuration.Parameters.RoundDuration
	// sendUnansweredPart returns the worker of group 0 that gets the late part one round later.
	sendUnansweredPart := func(w *workerRecord) *workerRecord {
		c, shares := w.connection, new(roundShares)
		c.unansweredCount, c.answerDeadline = 1, s.Host.Now()+c.getAnswerTimeout(s.Ledger.Tip.Configuration.Parameters, 0, s.Host.Now())
		c.isAccepted = false
		defer func() { c.unansweredCount = 0 }()
		shares.earlyConnections[0] = c
		s.Host.Elapsed += roundDuration
		return s.links.selectLateWorkers(shares, pathEstimate{}, s.Host.Now())[0]
	}
	preferred, standby := s.links.pool.workers[0][0], s.links.pool.workers[0][1]
	testutil.RequireEqual(t, "worker after a late report", sendUnansweredPart(preferred).server.Name, standby.server.Name)
	testutil.RequireEqual(t, "worker of the next early part", s.links.pool.selectActiveWorkers(s.Host.Now())[0].server.Name, standby.server.Name)
	for range graceRounds {
		testutil.RequireEqual(t, "worker within the grace", sendUnansweredPart(standby).server.Name, standby.server.Name)
	}
	testutil.RequireEqual(t, "worker after the grace", sendUnansweredPart(standby).server.Name, preferred.server.Name)
}
