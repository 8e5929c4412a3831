package public

import (
	"testing"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/node/nodetest"
	"meridian.example/meridian/internal/testutil"
)

func TestBacklogMovesTheNextSubmissionToASpareConnection(t *testing.T) {
	active, standby := newReadyWorker(), newReadyWorker()
	workers, first, dialCount := []*workerRecord{active, standby}, active.connection, 0
	dial := func(w *workerRecord) *connection {
		dialCount++
		return &connection{Connection: new(nodetest.Connection), worker: w, isWelcomed: true}
	}
	for _, pendingBytes := range []uint64{maxDelayedBytes, maxDelayedBytes + 1} {
		first.Connection = mockSendQueue{state: node.SendState{PendingBytes: pendingBytes}}
		active.recordBacklog()
		replaceSpare(workers, 0, dial)
		active.exchangeConnections()
		testutil.RequireEqual(t, "connections are exchanged", active.spare == first, pendingBytes > maxDelayedBytes)
	}
	testutil.RequireEqual(t, "active worker is the same", selectActive(workers, 0) == active, true)
	testutil.RequireEqual(t, "first connection is open", first.isOpen(), true)

	active.hasBacklog = true
	active.exchangeConnections()
	testutil.RequireEqual(t, "a spare with a backlog stays the spare", active.spare == first, true)

	first.Connection = new(nodetest.Connection)
	active.penaltyEnd = 1
	replaceSpare(workers, 0, dial)
	testutil.RequireEqual(t, "a suspect has a spare", active.spare != nil, false)
	testutil.RequireEqual(t, "dials", dialCount, 1)
}

func TestNewIncarnationEndsBothConnectionsToOneWorker(t *testing.T) {
	paired, single := newReadyWorker(), newReadyWorker()
	paired.connection.Connection, paired.spare = new(nodetest.Connection), &connection{Connection: new(nodetest.Connection)}
	pool := workerPool{incarnation: 1}
	pool.workers[0] = []*workerRecord{paired, single}
	pool.setIncarnation(1)
	testutil.RequireEqual(t, "has both connections", paired.connection != nil && paired.spare != nil, true)
	pool.setIncarnation(2)
	testutil.RequireEqual(t, "has a connection", paired.connection != nil || paired.spare != nil, false)
	testutil.RequireEqual(t, "the other worker is connected", single.isConnected(), true)
}
