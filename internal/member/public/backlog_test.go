package public

import (
	"testing"

	"meridian.example/meridian/internal/node"
)

type fixedSendQueue struct {
	node.Connection
	isAcknowledged bool
}

func (q fixedSendQueue) GetSendState() node.SendState {
	if q.isAcknowledged {
		return node.SendState{}
	}
	return node.SendState{PendingBytes: 2 * maxDelayedBytes}
}

func TestBacklogOnALossyPathActivatesTheStandby(t *testing.T) {
	preferred, standby := newReadyWorker(), newReadyWorker()
	for _, step := range []struct {
		hasLoss, isAcknowledged bool
		expected                *workerRecord
	}{{false, false, preferred}, {true, false, standby}, {true, true, preferred}} {
		preferred.connection.Connection = fixedSendQueue{isAcknowledged: step.isAcknowledged}
		preferred.connection.recordBacklog(pathEstimate{hasLoss: step.hasLoss})
		if selectActive([]*workerRecord{preferred, standby}, 0) != step.expected {
			t.Errorf("the wrong worker is active with hasLoss = %t and isAcknowledged = %t", step.hasLoss, step.isAcknowledged)
		}
	}
}
