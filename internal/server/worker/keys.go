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
	sent  *protocol.MemberKeys
	frame []byte
}

// HandleKeyAnnouncement records the valid announcement of sender, a replica of this group.
func (w *Worker) HandleKeyAnnouncement(sender ledger.ServerID, announcement *protocol.KeyAnnouncement) {
	w.keys.announcements[sender] = announcement
	w.sendKeys()
}

// findKey returns the key of the group's aggregator in round number, and the digest of all three keys, or zeros.
func (w *Worker) findKey(number uint64) (attempt.SessionKey, attempt.Digest) {
	aggregator, isElected := w.options.GetAggregator(w.identity.Self.Group, number)
	if announcement := w.keys.announcements[aggregator]; isElected && announcement != nil && announcement.ConfigurationSequence == w.identity.Configuration.Sequence {
		return announcement.Find(number)
	}
	return attempt.SessionKey{}, attempt.Digest{}
}

// sendKeys tells all members at once if a coming round has three keys, and they lack its key or its hint.
func (w *Worker) sendKeys() {
	if w.identity == nil {
		return
	}
	configuration := w.identity.Configuration
	next, isNew := &protocol.MemberKeys{ConfigurationSequence: configuration.Sequence, FirstRound: configuration.RoundAt(w.options.Clock.Now())}, false
	for offset := range next.Keys {
		number := next.FirstRound + uint64(offset)
		key, digest := w.findKey(number)
		next.Keys[offset] = protocol.MemberKey{PublicKey: key.PublicKey, Hint: protocol.KeysHint(digest[:])}
		isNew = isNew || digest != attempt.Digest{} && number > w.closedRound && next.Keys[offset] != w.keys.sent.Find(configuration.Sequence, number)
	}
	if !isNew {
		return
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
