package public

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

func TestLatePartFollowsEarlyPartUnlessWorkerFails(t *testing.T) {
	preferred, standby := newReadyWorker(), newReadyWorker()
	c := standby.connection
	c.worker = standby
	if !c.canCompleteSubmission(preferred, pathEstimate{}, 0) {
		t.Error("the member returns to its preferred worker between the parts of a submission")
	}
	c.isOverdue = true
	if c.canCompleteSubmission(preferred, pathEstimate{}, 0) {
		t.Error("a silent worker gets the late part")
	}
	c.isOverdue = false
	standby.addPenalty(0, time.Second)
	if c.canCompleteSubmission(preferred, pathEstimate{}, 0) {
		t.Error("a blamed worker gets the late part on a short path")
	}
}

// The lead moves only when early parts are prepared, which must therefore precede the late parts.
func TestEarlyPartsPrecedeShrinkingLead(t *testing.T) {
	parameters := ledger.DefaultParameters()
	lead := protocol.GetMaxSendLead(parameters)
	for position := range uint32(1024) {
		if offsets := computeSendOffsets(parameters, 1, pathEstimate{}, lead, 0, position<<22); offsets.earlyLead <= lead+parameters.SendWindow {
			t.Fatalf("position %d has earlyLead %v, expected over a send window more than the lead of %v", position, offsets.earlyLead, lead)
		}
	}
}
