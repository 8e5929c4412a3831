package worker

import (
	"fmt"
	"testing"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/delivery"
	"meridian.example/meridian/internal/testutil"
)

func (f fanoutFixture) newContent() *sharedContent {
	return newSharedContent(f.chain.Tip.Configuration.Parameters, 1, []byte("content"))
}

func (f fanoutFixture) countPendingStripes() (counts [classCount]int) {
	for class, pending := range f.fanout.stripes.pending {
		counts[class] = len(pending)
	}
	return counts
}

func TestStripeQuotaCoversAllConnectionsOfAMember(t *testing.T) {
	f := newFanoutFixture()
	content := f.newContent()
	requestTwice := func(member uint32) {
		session, _ := f.openSession(member)
		session.header.Stripe = delivery.Stripe{Count: 3}
		session.queueStripe(content, classRegular)
		session.queueStripe(content, classRegular)
	}
	requestTwice(0)
	testutil.RequireEqual(t, "stripes for one connection", f.countPendingStripes(), [classCount]int{1, 0})
	for range 2 * maxCopyCount {
		requestTwice(0)
	}
	testutil.RequireEqual(t, "stripes for many connections", f.countPendingStripes(), [classCount]int{1, maxCopyCount - 1})
	requestTwice(1)
	testutil.RequireEqual(t, "stripes with a second member", f.countPendingStripes(), [classCount]int{2, maxCopyCount - 1})
}

func TestOnlyRequestsOfAnHonestMemberAreRegular(t *testing.T) {
	for _, test := range []struct {
		stripeCount    uint8
		preferenceRank int
		isContentGroup bool
		expected       stripeClass
	}{
		{1, 0, true, classRegular}, {1, 1, true, classRegular}, {1, 2, true, classSurplus}, {1, 0, false, classSurplus},
		{3, 2, false, classRegular}, {3, 3, true, classSurplus},
	} {
		f, member := newFanoutFixture(), uint32(0)
		for (protocol.GetContentGroup(member, f.identity.Configuration) == f.identity.Self.Group) != test.isContentGroup {
			member++
		}
		session, _ := f.openSession(member)
		session.header.Stripe.Count, session.preferenceRank = test.stripeCount, test.preferenceRank
		session.queueStripe(f.newContent(), classRegular)
		testutil.RequireEqual(t, fmt.Sprintf("stripes of the expected class for %+v", test), f.countPendingStripes()[test.expected], 1)
	}
}

func TestStripesOfBlocksThatTheMemberHasAreDropped(t *testing.T) {
	f, header := newFanoutFixture(), protocol.SubmissionHeader{Stripe: delivery.Stripe{Count: 1}}
	f.options.RequestStripes = func() {} // The link sends nothing.
	session, connection := f.openSession(0)
	for range 3 {
		f.beginRound(session, header)
		f.certifyRound()
	}
	header.Height = 2
	f.beginRound(session, header)
	connection.frames = nil
	f.SendStripes()
	testutil.RequireEqual(t, "stripes of the blocks 1 to 3 for a member at height 2", len(connection.frames), 1)
}
