package adversary

import (
	"testing"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/test/internal/lockstep"
)

func TestSilentReplicasCostOneRoundAndNoCatchUp(t *testing.T) {
	t.Parallel()
	const memberCount = 6
	c := lockstep.Start(t, lockstep.Options{MemberCount: memberCount})
	c.RunRounds(3)
	// The servers detect the failure in time for the next round, and the members do not.
	failureTime := c.GetInstant(c.GetRound()+1, 40)
	c.FilterSent(func(f *lockstep.Frame) {
		f.IsDropped = c.GetTime().After(failureTime) && (f.From.IsServer && f.From.Server.Index == 0 || f.To.IsServer && f.To.Server.Index == 0)
		if f.Kind == protocol.KindBlockRequest && !f.From.IsServer {
			t.Errorf("member %d sent a block request, expected its standby to resend the missed block", f.From.Member)
		}
	})
	c.RunUntil(3, "a block lacks the members of the silent replicas", func() bool {
		return c.ReadLatestBlock().Header.ParticipantCount < memberCount
	})
	for range 6 {
		c.RunRounds(1)
		header := c.ReadLatestBlock().Header
		testutil.RequireEqual(t, "participant count", header.ParticipantCount, memberCount)
		for _, m := range c.Members {
			testutil.RequireEqual(t, "height of a member", m.Store().Tip().Height, header.Height)
		}
	}
}
