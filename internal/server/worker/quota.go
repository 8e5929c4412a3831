package worker

import (
	"slices"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/delivery"
	"meridian.example/meridian/ledger"
)

// maxCopyCount bounds the stripes of one content for one member, over all its connections. An
// honest member gets a second one after a failover, and a second process with its key a third.
const maxCopyCount = 3

// sharedContent is a content with its recipients. The worker's mutex guards it.
type sharedContent struct {
	*delivery.Content
	round      uint64
	copyCounts map[uint32]uint8
}

func newSharedContent(parameters ledger.Parameters, round uint64, data []byte) *sharedContent {
	return &sharedContent{Content: delivery.NewContent(parameters, round, data), round: round, copyCounts: map[uint32]uint8{}}
}

type queuedStripe struct {
	contentID delivery.ContentID
	stripe    delivery.Stripe
}

// queueStripe queues the session's stripe of content, unless it has done so before. Whatever a
// member asks for beyond its usual share is surplus, and delays nobody else.
func (s *Session) queueStripe(content *sharedContent, class stripeClass) {
	w, queued, copyCount := s.worker, queuedStripe{content.ID, s.header.Stripe}, content.copyCounts[s.member]
	if queued.stripe.Count == 0 || copyCount == maxCopyCount || slices.Contains(s.queuedStripes, queued) {
		return
	}
	if copyCount > 0 || !s.isUsualRequest() {
		class = classSurplus
	}
	s.queuedStripes, content.copyCounts[s.member] = appendBounded(s.queuedStripes, queued), copyCount+1
	w.fanout.stripes.addStripe(class, pendingStripe{
		connection: s.connection, content: content, round: content.round, body: content.EncodeStripe(queued.stripe),
	})
}

// isUsualRequest reports whether an honest member asks this worker for the session's stripe
// while at most one server of the group has failed.
func (s *Session) isUsualRequest() bool {
	if s.header.Stripe.Count >= ledger.GroupCount {
		return s.preferenceRank <= protocol.ConnectionsPerGroup
	}
	identity := s.worker.identity
	return s.preferenceRank <= 1 && protocol.GetContentGroup(s.member, identity.Configuration) == identity.Self.Group
}
