package worker

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

// sessionKeys is what the replicas of the worker's group have announced under its configuration.
type sessionKeys struct {
	announcements map[ledger.ServerID]*protocol.KeyAnnouncement
	// sent is nil, or what every session has been sent as frame. The worker's mutex guards frame.
	sent    *protocol.MemberKeys
	frame   []byte
	limiter protocol.KeyChangeLimiter
}

// HandleKeyAnnouncement records the valid announcement of sender, a replica of this group.
func (w *Worker) HandleKeyAnnouncement(sender ledger.ServerID, announcement *protocol.KeyAnnouncement) {
	w.keys.announcements[sender] = announcement
	if w.identity != nil {
		if aggregator, _ := w.options.GetAggregator(sender.Group, w.identity.Configuration.RoundAt(w.options.Clock.Now())); sender == aggregator {
			w.sendChangedKeys(protocol.MemberKeyCount)
		}
	}
}

// findKey returns the key of the group's aggregator in round number, and the digest of all three keys, or zeros.
func (w *Worker) findKey(number uint64) (attempt.SessionKey, attempt.Digest) {
	aggregator, isElected := w.options.GetAggregator(w.identity.Self.Group, number)
	if announcement := w.keys.announcements[aggregator]; isElected && announcement != nil && announcement.ConfigurationSequence == w.identity.Configuration.Sequence {
		return announcement.Find(number)
	}
	return attempt.SessionKey{}, attempt.Digest{}
}

func (w *Worker) findMemberKey(number uint64) protocol.MemberKey {
	key, digest := w.findKey(number)
	return protocol.MemberKey{PublicKey: key.PublicKey, Hint: protocol.KeysHint(digest[:])}
}

// sendKeys follows a change of the aggregator.
func (w *Worker) sendKeys() { w.sendChangedKeys(protocol.NearRoundCount) }

// sendChangedKeys tells all members at once if one of checkedCount rounds from the current one on
// is open and has three keys, and they lack its key or its hint.
func (w *Worker) sendChangedKeys(checkedCount uint64) {
	if w.identity == nil {
		return
	}
	sequence, current, isNew := w.identity.Configuration.Sequence, w.identity.Configuration.RoundAt(w.options.Clock.Now()), false
	for number := max(current, w.closedRound+1); !isNew && number < current+checkedCount; number++ {
		key, sent := w.findMemberKey(number), w.keys.sent.Find(sequence, number)
		isNew = key.Hint != protocol.KeysHint{} && key != sent && (sent.Hint == protocol.KeysHint{} || w.isReplacementDue(number))
	}
	if !isNew || !w.keys.limiter.AllowChange(current) {
		return
	}
	next := &protocol.MemberKeys{ConfigurationSequence: sequence, FirstRound: current}
	for offset := range next.Keys {
		next.Keys[offset] = w.findMemberKey(current + uint64(offset))
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.keys.sent, w.keys.frame = next, slices.Clip(next.Encode())
	for _, session := range w.sessions {
		session.sendKeys()
	}
}

// keyDeliveryDuration covers a tick, the link's queue and the path to a distant member.
const keyDeliveryDuration = 400 * time.Millisecond

// isReplacementDue reports whether other keys for round number must leave now. Until then, one frame can
// take the planned changes of all groups. A frame for each would queue behind the block, and count as a slow link.
func (w *Worker) isReplacementDue(number uint64) bool {
	configuration := w.identity.Configuration
	lead := protocol.GetMaxSendLead(configuration.Parameters) + protocol.GetKeyMargin(configuration.Parameters) + keyDeliveryDuration
	return configuration.RoundAt(w.options.Clock.Now().Add(lead)) >= number
}

// sendKeys follows the first welcome. The caller holds the worker's mutex.
func (s *Session) sendKeys() {
	if frame := s.worker.keys.frame; frame != nil {
		s.worker.ReserveLink(len(frame))
		s.connection.Send(node.Frame{Kind: protocol.KindSessionKeys, Body: frame})
	}
}
