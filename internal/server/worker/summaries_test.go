package worker

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/delivery"
	"meridian.example/meridian/internal/testutil"
)

func TestSummariesWithKeysFollowTheLinkRateAheadOfStripes(t *testing.T) {
	queue, first, last, other := stripeQueue{linkRate: testLinkRate}, new(recordingConnection), new(recordingConnection), new(recordingConnection)
	long, short := node.Frame{Kind: protocol.KindSummary, Body: testStripe}, node.Frame{Kind: protocol.KindSummary}
	queue.addStripe(classRegular, pendingStripe{connection: other, body: testStripe})
	for range 100 {
		queue.addSummary(first, long, true, 0)
	}
	queue.addSummary(last, long, true, 0)
	queue.addSummary(last, short, false, 0)
	queue.addSummary(other, short, false, 0)
	now := time.Duration(0)
	for ; now < queue.getDuration(50*testStripeSize); now += burstInterval {
		testutil.RequireEqual(t, "has pending frames", queue.sendDueStripes(now), true)
	}
	testutil.RequireEqual(t, "summaries sent in the link time of 50", len(first.frames), 51)
	testutil.RequireEqual(t, "frames behind a pending summary", len(last.frames), 0)
	testutil.RequireEqual(t, "frames of a connection with a short summary and a stripe", len(other.frames), 1)
	for queue.sendDueStripes(now) {
		now += burstInterval
	}
	testutil.RequireEqual(t, "size of the first of two summaries", len(last.frames[0].Body), testStripeSize)
	testutil.RequireEqual(t, "frames in all", len(first.frames)+len(last.frames)+len(other.frames), 104)
}

// distantConnection appends its round trip to order for each stripe.
type distantConnection struct {
	recordingConnection
	roundTrip time.Duration
	order     *[]time.Duration
}

func (c *distantConnection) GetSendState() node.SendState {
	return node.SendState{MinRoundTrip: c.roundTrip}
}

func (c *distantConnection) Send(frames ...node.Frame) {
	if frames[0].Kind == protocol.KindStripe {
		*c.order = append(*c.order, c.roundTrip)
	}
}

func TestDistantMemberGetsItsContentFirst(t *testing.T) {
	f := newFanoutFixture()
	f.options.Clock.Adjust(time.Second)
	var order []time.Duration
	// Both members take their content from this worker, and the distant one submits later.
	for _, roundTrip := range []time.Duration{30 * time.Millisecond, 250 * time.Millisecond} {
		member := uint32(roundTrip / (200 * time.Millisecond))
		session := f.OpenSession(member, f.chain.Tip.Configuration.Members[member].PublicKey, &distantConnection{roundTrip: roundTrip, order: &order})
		header := protocol.SubmissionHeader{Round: 1, ConfigurationSequence: protocol.ProbeSequence, Stripe: delivery.Stripe{Count: 3}}
		testutil.RequireSuccess(t, session.HandleFrame(protocol.KindLatePart, protocol.EncodeHeader(header)))
		f.options.Clock.Adjust(100 * time.Millisecond)
	}
	f.certifyRound()
	testutil.RequireEqual(t, "round trips of the recipients", [2]time.Duration(order), [2]time.Duration{250 * time.Millisecond, 30 * time.Millisecond})
}
