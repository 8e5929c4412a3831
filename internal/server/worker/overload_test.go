package worker

import (
	"testing"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/testutil"
)

func TestOverduePartsSlowStripesOnlyIfManyMembersSendThem(t *testing.T) {
	f := newFanoutFixture()
	for member := range uint32(3) {
		f.submitters[member], _ = f.openSession(member)
	}
	isSpreadAfterPartsOf := func(member uint32) bool {
		for range 10 {
			session, _ := f.openSession(member)
			must.Succeed(session.HandleFrame(protocol.KindLatePart, protocol.EncodeHeader(protocol.SubmissionHeader{})))
		}
		f.updateOverload(minOverloadGap)
		return f.overload.spreadDuration > 0
	}
	testutil.RequireEqual(t, "stripes are spread for one of three members", isSpreadAfterPartsOf(0), false)
	testutil.RequireEqual(t, "stripes are spread for two", isSpreadAfterPartsOf(1), true)
}
