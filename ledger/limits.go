package ledger

import (
	"cmp"
	"fmt"
	"time"
)

// Limits of [Configuration.CheckLimits].
const (
	// minActiveMemberCount is the smallest roster whose minimum anonymity set exceeds 1.
	minActiveMemberCount = 2
	// MaxConnectedMemberCount bounds the active and pending members, and so the lists
	// of members that servers exchange.
	MaxConnectedMemberCount = 1 << 16
	// Below minUsableCapacity the members' own decoy entries overflow the table.
	minUsableCapacity   = 10
	maxUsableCapacity   = 800
	maxUsableCellCount  = 2048
	minCellsPerAttempt  = 2
	maxServerInputSize  = 1 << 30 // per round and per second
	maxAttemptRate      = 2560    // per second
	minDeadlineFraction = 10      // of a round, between send_window and submission_deadline
)

// Sizes of the round protocol. The tests of this package compare them with the encodings.
const (
	cellSize                                  = 1152
	minTableCellCount, maxProjectionCellCount = 8, 4096
	// maxFixedSubmissionSize bounds the headers and the count proof of a submission.
	maxFixedSubmissionSize = 1024
)

// GetTableCellCount returns the cells of a projection, which are a multiple of 8. The configurations
// of earlier releases can have other values of CellCount, which it rounds up.
func (p Parameters) GetTableCellCount() int {
	return min(max(1, (p.CellCount+minTableCellCount-1)/minTableCellCount)*minTableCellCount, maxProjectionCellCount)
}

// CheckNewCellCount refuses a CellCount that GetTableCellCount would round.
func (p Parameters) CheckNewCellCount() error {
	if count := p.GetTableCellCount(); count != p.CellCount {
		return fmt.Errorf("cell_count is %d, expected a multiple of %d up to %d, such as %d", p.CellCount, minTableCellCount, maxProjectionCellCount, count)
	}
	return nil
}

// getKeySize returns the size of a DPF key. Per cell, three consecutive projections add two seeds
// and the control bytes, one seed, and nothing.
func (p Parameters) getKeySize() int {
	return 64 + p.GetTableCellCount()*((32+(p.WriteCount+7)/8)*((p.ProjectionCount+2)/3)+16*((p.ProjectionCount+1)/3))
}

// getShareSize bounds what a member sends to one group in a round.
func (p Parameters) getShareSize() int64 {
	return int64(maxFixedSubmissionSize + p.ProjectionCount*(cellSize+16)*p.WriteCount + p.getKeySize())
}

// GetMaxUploadSize bounds the bytes that one member sends to all groups in a round.
func (c *Configuration) GetMaxUploadSize() int64 { return GroupCount * c.Parameters.getShareSize() }

// getServerInputSize returns the bytes that the aggregator of a group of serverCount servers
// receives and holds in a round after one of them has failed.
func (c *Configuration) getServerInputSize(serverCount int) int64 {
	p := c.Parameters
	submissionsSize := int64(c.CountActiveMembers()) * p.getShareSize()
	return submissionsSize/int64(serverCount-1) + int64(serverCount)*int64(cellSize*p.ProjectionCount*p.GetTableCellCount())
}

// CheckLimits checks that nodes can run a valid configuration: that its frames, memory
// and work per round are bounded and that its tables decode. It applies to a new genesis
// and to the result of a new change. Verification does not apply it, because a saved
// chain must stay valid under every later release.
func (c *Configuration) CheckLimits() error {
	p := c.Parameters
	attemptCount, cellCount := p.GetAttemptCount(), p.ProjectionCount*p.CellCount
	scale := func(rate int64, duration time.Duration) int64 { return rate * duration.Milliseconds() / 1000 }
	cappedDuration := min(p.RoundDuration, time.Second)
	err := cmp.Or(
		checkRange("active member count", c.CountActiveMembers(), minActiveMemberCount, MaxConnectedMemberCount),
		checkRange("count of active and pending members", len(c.listUnrevokedMembers()), 0, MaxConnectedMemberCount),
		checkRange("submission_deadline", p.SubmissionDeadline, p.SendWindow+p.RoundDuration/minDeadlineFraction, p.RoundDuration*4/5),
		checkRange("round_capacity", p.RoundCapacity, minUsableCapacity, maxUsableCapacity),
		checkRange(fmt.Sprintf("for round_capacity %d, projection_count * cell_count", p.RoundCapacity),
			cellCount, minCellsPerAttempt*attemptCount, maxUsableCellCount),
		checkCost("a table's attempt count", int64(attemptCount), scale(maxAttemptRate, p.RoundDuration), "raise round_duration or lower round_capacity"),
	)
	for index := range c.Groups {
		group := &c.Groups[index]
		err = cmp.Or(err, checkCost(fmt.Sprintf("the input in bytes of a server of group %q", group.Name),
			c.getServerInputSize(len(group.Replicas)+len(group.Workers)), scale(maxServerInputSize, cappedDuration), "add workers or lower cell_count"))
	}
	return err
}

func checkCost(name string, cost, limit int64, remedy string) error {
	if cost > limit {
		return fmt.Errorf("%s is %d per round, expected at most %d: %s", name, cost, limit, remedy)
	}
	return nil
}

// CheckNewChange checks a change that no block holds yet: it must apply to c, and its
// result must pass CheckLimits.
func (c *Configuration) CheckNewChange(change *Change) error {
	next, err := c.Apply(change, c.StartRound)
	if err != nil {
		return err
	}
	if err := next.CheckLimits(); err != nil {
		return fmt.Errorf("configuration after the change cannot run: %w", err)
	}
	return nil
}
