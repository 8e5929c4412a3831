package devnet

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"meridian.example/meridian/client"
)

const requestTimeout = 2 * time.Second

// GetHeight returns the member's verified height.
func (m *Member) GetHeight(ctx context.Context) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	status, err := m.Client.GetStatus(ctx)
	return status.Height, err
}

// GetRole returns client.RoleNone if the machine does not answer.
func (m *Member) GetRole(ctx context.Context) client.Role {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	health, err := m.Client.GetHealth(ctx)
	if err != nil {
		return client.RoleNone
	}
	return health.Role
}

// WaitUntilReady waits until every running member has verified a new block and
// every running swarm has reported the same. It fails if a node fails meanwhile.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	members, swarms := c.listMemberNodes(), slices.Clone(c.Swarms)
	initialHeights := make(map[*Member]uint64)
	hasAdvanced := func(member *Member) bool {
		height, err := member.GetHeight(ctx)
		if _, isKnown := initialHeights[member]; err == nil && !isKnown {
			initialHeights[member] = height
		}
		return height > initialHeights[member] && (!slices.Contains(c.Machines, member) || member.GetRole(ctx) != client.RoleNone)
	}
	err := c.ListProcesses().WaitUntil(ctx, func() bool {
		members = slices.DeleteFunc(members, func(member *Member) bool { return !member.IsRunning() || hasAdvanced(member) })
		swarms = slices.DeleteFunc(swarms, func(swarm *Process) bool {
			return !swarm.IsRunning() || FileExists(GetReadyPath(filepath.Join(c.Directory, swarm.Name)))
		})
		return len(members)+len(swarms) == 0
	})
	if err != nil {
		return fmt.Errorf("%d members and %d swarms in %s have not verified a block: %w", len(members), len(swarms), c.Directory, err)
	}
	return nil
}

func (m *Member) readBlock(ctx context.Context, height uint64) (client.Block, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	for block, err := range m.Client.FollowBlocks(ctx, client.BlockQuery{FromHeight: height, IsReadableOnly: true}) {
		return block, err
	}
	return client.Block{}, context.DeadlineExceeded
}

// WatchBlocks passes each block from the current height on, with its readable entries, to
// handleBlock until ctx ends. It reads from any member that answers; the cluster must have one.
func (c *Cluster) WatchBlocks(ctx context.Context, handleBlock func(client.Block)) {
	var nextHeight uint64
	for index := 0; SleepUntil(ctx, time.Now().Add(2*pollInterval)) == nil; index++ {
		member := c.Members[index%len(c.Members)]
		height, err := member.GetHeight(ctx)
		if err != nil {
			continue
		}
		// After a slow call of handleBlock, the members may have pruned nextHeight.
		if nextHeight == 0 || nextHeight+minMemberRetainBlocks < height {
			nextHeight = max(height, 1)
		}
		for ; nextHeight <= height; nextHeight++ {
			block, err := member.readBlock(ctx, nextHeight)
			if err != nil {
				break
			}
			handleBlock(block)
		}
	}
}
