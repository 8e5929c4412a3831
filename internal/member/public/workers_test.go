package public

import (
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/node/nodetest"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

func newReadyWorker() *workerRecord {
	w := new(workerRecord)
	w.connection = &connection{worker: w, isWelcomed: true}
	return w
}

func TestActiveWorkerChangesAfterATimeoutOrAPenalty(t *testing.T) {
	preferred, standby := newReadyWorker(), newReadyWorker()
	workers := []*workerRecord{preferred, standby, {}}
	if selectActive(workers, 0) != preferred {
		t.Error("the preferred worker is not active")
	}
	preferred.connection.unansweredCount, preferred.connection.isOverdue = 1, true
	if selectActive(workers, 0) != standby {
		t.Error("a silent worker stays active")
	}
	preferred.connection.isOverdue = false
	for _, roundCount := range []time.Duration{minSuspicionRounds, 2 * minSuspicionRounds} {
		preferred.addPenalty(0, time.Second)
		if selectActive(workers, roundCount*time.Second-1) != standby {
			t.Errorf("a blamed worker is active within %d rounds", roundCount)
		}
		if selectActive(workers, roundCount*time.Second) != preferred {
			t.Errorf("the member has not returned to its preferred worker after %d rounds", roundCount)
		}
	}
}

func TestSuspectIsReplacedAsAConnection(t *testing.T) {
	workers := []*workerRecord{newReadyWorker(), newReadyWorker(), {}}
	workers[0].addPenalty(0, time.Second)
	if !slices.Equal(selectConnected(workers, 0), workers[1:]) {
		t.Error("a suspect keeps its connection")
	}
	if !slices.Equal(selectConnected(workers, minSuspicionRounds*time.Second), workers[:2]) {
		t.Error("a worker has no connection after its suspicion")
	}
}

func TestCutOffMemberTriesEveryWorker(t *testing.T) {
	workers := make([]*workerRecord, 30)
	for index := range workers {
		workers[index] = &workerRecord{failureCount: 1}
	}
	for range len(workers) / protocol.ConnectionsPerGroup {
		for _, w := range selectConnected(workers, 0) {
			w.failureCount++
		}
	}
	if index := slices.IndexFunc(workers, func(w *workerRecord) bool { return w.failureCount != 2 }); index >= 0 {
		t.Errorf("worker %d was dialed %d times, expected once", index, workers[index].failureCount-1)
	}
}

func TestOnlyAHealthyConnectionDefersTheStandby(t *testing.T) {
	waiting, silent, blamed := newReadyWorker(), newReadyWorker(), newReadyWorker()
	waiting.connection.unansweredCount, silent.connection.unansweredCount = 1, 2
	blamed.addPenalty(0, time.Second)
	unhealthy := []*workerRecord{{}, {connection: &connection{}}, silent, blamed}
	if hasReadyWorker(unhealthy, 0) {
		t.Error("a missing, unwelcomed, silent or blamed connection defers the standby")
	}
	if !hasReadyWorker(append(unhealthy, waiting), 0) {
		t.Error("a connection with one outstanding submission does not defer the standby")
	}
}

func TestHalfOpenStandbyEndsTheOtherIdleConnections(t *testing.T) {
	const now = time.Minute
	for answerTime, expected := range map[time.Duration]bool{0: true, now - time.Second: false} {
		s := newFixture(t)
		l := s.links
		s.Host.Elapsed = now
		failed, active, standby := newReadyWorker(), newReadyWorker(), newReadyWorker()
		l.pool.workers = [ledger.GroupCount][]*workerRecord{{failed}, {active, standby}}
		for _, w := range slices.Concat(l.pool.workers[:]...) {
			w.connection.Connection, w.connection.links, w.connection.worker = new(nodetest.Connection), l, w
		}
		failed.connection.answerTime, active.connection.answerTime = answerTime, now
		failed.connection.sendSubmission(node.Frame{}, 1, 0, now)
		failed.connection.HandleClose(nil)
		if l.pool.closeSuspectStandbys(now); !active.isConnected() || standby.isConnected() == expected {
			t.Errorf("after a failure %v past the last answer, isReady is %t for the active worker and %t for the standby", now-answerTime, active.isConnected(), standby.isConnected())
		}
	}
}
