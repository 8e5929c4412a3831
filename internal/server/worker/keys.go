package worker

import (
	"slices"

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
		key := w.findMemberKey(number)
		isNew = key.Hint != protocol.KeysHint{} && key != w.keys.sent.Find(sequence, number)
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

// sendKeys follows the first welcome. The caller holds the worker's mutex.
func (s *Session) sendKeys() {
	if frame := s.worker.keys.frame; frame != nil {
		s.worker.ReserveLink(len(frame))
		s.connection.Send(node.Frame{Kind: protocol.KindSessionKeys, Body: frame})
	}
}
