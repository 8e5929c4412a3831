package replica

import (
	"testing"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/consensus"
	"meridian.example/meridian/ledger"
)

// A replica that recovered the decision of height 7 may have voted at height 8 too.
func TestReplyReportsLostDiskAtTheNextHeight(t *testing.T) {
	storage := &Storage{isInitialized: true, state: durableState{Consensus: consensus.State{Height: 7, MayHaveLeftHeight: true, HasLostDisk: true}}}
	for tipHeight, expected := range map[uint64]bool{6: true, 7: true, 8: false} {
		r := &Replica{Options: Options{Storage: storage}, tip: ledger.Tip{Height: tipHeight}}
		r.HandleRecoveryRequest(ledger.ServerID{}, &protocol.RecoveryRequest{})
		output, _ := r.TakeOutput()
		if reply := output.Messages[0].Message.RecoveryReply; reply.State.HasLostDisk != expected {
			t.Errorf("HasLostDisk is %t at height %d, expected %t", reply.State.HasLostDisk, reply.Height, expected)
		}
	}
}
