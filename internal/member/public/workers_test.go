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

func TestActiveWorkerChangesAfterSilenceOrMiss(t *testing.T) {
	preferred, standby := newReadyWorker(), newReadyWorker()
	workers := []*workerRecord{preferred, standby, {}}
	if selectActive(workers, 0) != preferred {
		t.Error("the preferred worker is not active")
	}
	preferred.connection.unansweredCount = 1
	if selectActive(workers, 0) != standby {
		t.Error("a silent worker stays active")
	}
	preferred.connection.unansweredCount = 0
	preferred.recordMiss(0, time.Second)
	if selectActive(workers, time.Second) != standby {
		t.Error("a blamed worker stays active")
	}
	if selectActive(workers, minAvoidRounds*time.Second) != preferred {
		t.Error("the member does not return to its preferred worker")
	}
}

func TestRepeatedMissesReplaceTheConnection(t *testing.T) {
	workers := []*workerRecord{newReadyWorker(), newReadyWorker(), {}}
	for range disconnectMissLevel {
		if !slices.Equal(selectConnected(workers, 0), workers[:2]) {
			t.Fatalf("a worker at miss level %d lost its connection", workers[0].missLevel)
		}
		workers[0].recordMiss(0, time.Second)
	}
	if !slices.Equal(selectConnected(workers, 0), workers[1:]) {
		t.Error("a repeatedly blamed worker keeps its connection")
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
	blamed.recordMiss(0, time.Second)
	unhealthy := []*workerRecord{{}, {connection: &connection{}}, silent, blamed}
	if hasHealthyConnection(unhealthy, 0) {
		t.Error("a missing, unwelcomed, silent or blamed connection defers the standby")
	}
	if !hasHealthyConnection(append(unhealthy, waiting), 0) {
		t.Error("a connection with one outstanding submission does not defer the standby")
	}
}

func TestAcceptanceExcusesOneUnansweredSubmission(t *testing.T) {
	preferred, standby := newReadyWorker(), newReadyWorker()
	preferred.connection.sentRound = 7
	preferred.recordAcceptance(7)
	for unansweredCount, expected := range map[int]*workerRecord{1: preferred, 2: standby} {
		preferred.connection.unansweredCount = unansweredCount
		if selectActive([]*workerRecord{preferred, standby}, 0) != expected {
			t.Errorf("the wrong worker is active after %d unanswered submissions", unansweredCount)
		}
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
		failed.connection.sendSubmission(node.Frame{}, 1, now)
		failed.connection.HandleClose(nil)
		if l.pool.closeSuspectStandbys(now); !active.isReady() || standby.isReady() == expected {
			t.Errorf("after a failure %v past the last answer, isReady is %t for the active worker and %t for the standby", now-answerTime, active.isReady(), standby.isReady())
		}
	}
}

func TestWorkerStaysActiveUntilItsOldestReportIsOverdue(t *testing.T) {
	preferred, standby := newReadyWorker(), newReadyWorker()
	preferred.connection.unansweredCount, preferred.connection.answerDeadline = 2, time.Second
	for now, expected := range map[time.Duration]*workerRecord{time.Second - 1: preferred, time.Second: standby} {
		if selectActive([]*workerRecord{preferred, standby}, now) != expected {
			t.Errorf("the wrong worker is active at %v, with a report due at 1s", now)
		}
	}
}
