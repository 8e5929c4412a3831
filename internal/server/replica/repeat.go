package replica

import (
	"slices"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

// repeatKey identifies the messages of one height to one replica that can replace each other.
type repeatKey struct {
	recipient             ledger.ServerID
	isConsensus, hasValue bool
}

// sendHeightMessage sends message to recipients. If isRepeat is true, it leaves out each one that
// has not echoed a heartbeat since the previous such message. That message is then still in
// transit, and on a congested link its copies would delay it without bound.
func (r *Replica) sendHeightMessage(h *height, message *protocol.HeightMessage, isRepeat bool, recipients []ledger.ServerID) {
	c := message.Consensus
	key := repeatKey{isConsensus: c != nil, hasValue: c != nil && (c.Proposal != nil || c.Lock != nil || c.Decision != nil)}
	recipients = slices.DeleteFunc(recipients, func(id ledger.ServerID) bool {
		key.recipient = id
		return id == r.identity.Self || isRepeat && r.GetEchoTime(id) < h.sendTimes[key]
	})
	for _, key.recipient = range recipients {
		h.sendTimes[key] = r.Host.Now()
	}
	message.Height = r.tip.Height + 1
	r.send(&protocol.Message{Height: message}, recipients...)
}
