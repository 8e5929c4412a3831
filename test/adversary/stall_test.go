package adversary

import (
	"fmt"
	"testing"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/test/internal/lockstep"
)

func TestOverdueMemberKeepsItsWorkersAndNeedsNoCatchUp(t *testing.T) {
	t.Parallel()
	const memberCount = 6
	c := lockstep.Start(t, lockstep.Options{MemberCount: memberCount})
	c.RunRounds(3)
	listWorkers := func() (names []string) {
		for _, group := range c.Members[0].GetHealth().Groups {
			names = append(names, group.Worker)
		}
		return names
	}
	initialWorkers, stalledRound := listWorkers(), c.GetRound()+2
	startTime, endTime := c.GetInstant(stalledRound-1, 95), c.GetInstant(stalledRound, 80)
	c.FilterSent(func(f *lockstep.Frame) {
		if f.From.IsServer {
			return
		}
		if f.Kind == protocol.KindBlockRequest {
			t.Errorf("member %d sent a block request, expected its worker to resend the missed block", f.From.Member)
		}
		if f.IsDropped = f.From.Member == 0 && c.GetTime().After(startTime) && c.GetTime().Before(endTime); f.IsDropped {
			c.Schedule(endTime, f.Send)
		}
	})
	c.RunUntil(4, "a block lacks the overdue member", func() bool { return c.ReadLatestBlock().Header.ParticipantCount < memberCount })
	for range 4 {
		c.RunRounds(1)
		header := c.ReadLatestBlock().Header
		testutil.RequireEqual(t, "participant count", header.ParticipantCount, memberCount)
		testutil.RequireEqual(t, "height of the overdue member", c.Members[0].Store().Tip().Height, header.Height)
		testutil.RequireEqual(t, "workers", fmt.Sprint(listWorkers()), fmt.Sprint(initialWorkers))
	}
}

func TestEmptyDiskOnShortChainOpensNoGap(t *testing.T) {
	t.Parallel()
	c := lockstep.Start(t, lockstep.Options{MemberCount: 6})
	c.Members[0].Stop()
	c.Members[0].Directory = memfs.New(0)
	c.StartMember(0)
	c.FilterSent(func(f *lockstep.Frame) {
		// Without its worker's contents, the member must ask a replica.
		f.IsDropped = !f.To.IsServer && f.To.Member == 0 && f.Kind == protocol.KindStripe
		var response protocol.BlockResponse
		if !f.To.IsServer && f.Kind == protocol.KindBlockResponse && codec.Unmarshal(f.Body, &response) == nil && response.Checkpoint != nil {
			t.Errorf("the member got a checkpoint of height %d, expected the blocks", response.Height)
		}
	})
	c.RunUntil(4, "the member has stored block 1", func() bool { return c.Members[0].Store().Tip().Height > 0 })
}
