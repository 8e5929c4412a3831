package public

import (
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"time"

	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/ledger"
)

const (
	// A height bound is valid for boundLifetimeRounds used rounds plus boundLifetimeMargin.
	// That covers the wait for the next report, and one failover.
	boundLifetimeRounds = 3
	boundLifetimeMargin = 2 * time.Second
	// boundCount is the number of bounds kept per group. The store lags the newest ones.
	boundCount = 4
	// maxTransitCount is the number of certified blocks that a node may lack while they arrive.
	maxTransitCount = 2
	allGroups       = 1<<ledger.GroupCount - 1
)

// instant is a reading of both local clocks. The monotonic one stops while the machine is
// suspended, and the wall clock can be set back, so an age is the larger of both differences.
type instant struct{ monotonic, wall time.Duration }

func readInstant(clock node.Clock) instant {
	return instant{clock.Now(), time.Duration(clock.WallTime().UnixNano())}
}

func (i instant) add(delay time.Duration) instant {
	return instant{i.monotonic + delay, i.wall + delay}
}

// isWithin reports whether i is set, and at most maxAge before now.
func (i instant) isWithin(maxAge time.Duration, now instant) bool {
	return i != instant{} && max(now.monotonic-i.monotonic, now.wall-i.wall) <= maxAge
}

// heightBound is a group's statement that no block above height was certified before time.
// The time derives from when the member asked, so an answer that waited in a socket is old.
type heightBound struct {
	height uint64
	// knownHeight is height, or one less if the worker has seen no certificate for that block.
	knownHeight uint64
	time        instant
	// sendTime is when the submission left that the statement answers, or 0 if it answers none. The
	// statement relies on no replica's status from before statusTime. Both are monotonic.
	sendTime, statusTime time.Duration
	// arrivalTime is the group's ledger time at which that submission arrived.
	arrivalTime time.Time
}

// groupReport is what one group has recently said about the ledger.
type groupReport struct {
	// bounds are newest first. Only a worker that hears a quorum of its group states one.
	bounds [boundCount]heightBound
	// pausedGroups is from the latest report, which was made at time.
	pausedGroups uint8
	time         instant
}

type groupReports [ledger.GroupCount]groupReport

// addBound keeps the newest bound that storeHeight satisfies, however many follow it.
func (r *groupReport) addBound(bound heightBound, storeHeight uint64) {
	if bound.time.monotonic < r.bounds[0].time.monotonic {
		return
	}
	shifted := r.bounds[:]
	if last := boundCount - 1; slices.IndexFunc(shifted, func(b heightBound) bool { return b.time != instant{} && b.height <= storeHeight }) == last {
		shifted = shifted[:last]
	}
	copy(shifted[1:], shifted)
	shifted[0] = bound
}

// ReadBarrier is the instant from which a reader expects to see every saved block. The zero
// value accepts the lack of blocks that are in transit, and of one whose certification a pause
// has interrupted.
type ReadBarrier struct{ time time.Duration }

// heightQuery asks whether a chain of height is current. Its times are monotonic.
type heightQuery struct {
	height uint64
	// barrierTime is that of a ReadBarrier.
	barrierTime time.Duration
	// nextRoundTime is the ledger time at which the round after that of the block at height starts.
	nextRoundTime time.Time
	// A bound from before resumeTime confirms nothing, because the node has not listened since.
	resumeTime time.Duration
	// A group that has stated no bound since overdueTime confirms nothing, because it is cut off.
	overdueTime time.Duration
}

// confirmsHeight reports whether bound, which is one of r.bounds, answers query with yes.
func (r *groupReport) confirmsHeight(bound heightBound, query heightQuery) bool {
	newest := r.bounds[0]
	if newest.time.monotonic < query.overdueTime || newest.knownHeight > query.height+maxTransitCount || bound.time.monotonic < query.resumeTime {
		return false
	}
	if query.barrierTime == 0 {
		return bound.knownHeight <= query.height
	}
	// Local clocks can stop and ledger time can step back, so only the answer to a later submission
	// passes a barrier. Older statuses of replicas suffice for it if no later round had begun.
	return bound.height <= query.height && bound.sendTime > query.barrierTime &&
		(bound.statusTime >= query.barrierTime || bound.arrivalTime.Before(query.nextRoundTime))
}

// isConfirmed answers query from the bounds that are at most lifetime old. Two groups must
// confirm it, so that one can neither cause nor prevent the result. One suffices if the others
// have no quorum by its report, and state no bound themselves.
func (r *groupReports) isConfirmed(query heightQuery, lifetime time.Duration, now instant) bool {
	var stating, confirming, paused uint8
	for group := range r {
		for _, bound := range r[group].bounds {
			if !bound.time.isWithin(lifetime, now) {
				continue
			}
			stating |= 1 << group
			if r[group].confirmsHeight(bound, query) {
				confirming, paused = confirming|1<<group, r[group].pausedGroups
			}
		}
	}
	return bits.OnesCount8(confirming) > 1 || confirming == stating && confirming|paused == allGroups
}

// getClaimedHeight returns the highest height among the groups' newest bounds.
func (r *groupReports) getClaimedHeight() (height uint64) {
	for group := range r {
		height = max(height, r[group].bounds[0].height)
	}
	return height
}

// getPausedGroups returns the groups that lack a quorum by at least half of the recent reports.
func (r *groupReports) getPausedGroups(lifetime time.Duration, now instant) (paused uint8) {
	for group := range ledger.GroupCount {
		reportCount, voteCount := 0, 0
		for reporter := range r {
			if r[reporter].time.isWithin(lifetime, now) {
				reportCount++
				voteCount += int(r[reporter].pausedGroups >> group & 1)
			}
		}
		if voteCount > 0 && 2*voteCount >= reportCount {
			paused |= 1 << group
		}
	}
	return paused
}

func (s *chainState) getBoundLifetime() time.Duration {
	return time.Duration(boundLifetimeRounds*s.getInterval())*s.tip.Configuration.Parameters.RoundDuration + boundLifetimeMargin
}

// GetCurrentTip returns the verified tip. The error matches mailbox.ErrBehind unless the
// groups have confirmed within the last few rounds that no later block exists, which they
// also do while the ledger is paused. A failover between workers does not cause that error.
func (n *Node) GetCurrentTip() (ledger.Tip, error) {
	state := n.chain.getState()
	return state.tip, n.checkHeight(state, heightQuery{height: state.tip.Height})
}

// NewReadBarrier returns the barrier of a read that starts now.
func (n *Node) NewReadBarrier() ReadBarrier {
	return ReadBarrier{time: n.options.Host.Now()}
}

// CheckCaughtUp is GetCurrentTip for the store. It also fails if the groups' reports are
// overdue, and until reports on a submission after barrier show that the store has every earlier block.
func (n *Node) CheckCaughtUp(barrier ReadBarrier) error {
	return n.checkBarrier(n.chain.getState(), n.chain.storeTip.Load(), barrier)
}

// CheckTipCurrent is CheckCaughtUp for the tip of GetCurrentTip, which the store may not have reached.
func (n *Node) CheckTipCurrent(barrier ReadBarrier) error {
	state := n.chain.getState()
	return n.checkBarrier(state, &state.tip, barrier)
}

func (n *Node) checkBarrier(state *chainState, tip *ledger.Tip, barrier ReadBarrier) error {
	return n.checkHeight(state, heightQuery{
		height: tip.Height, barrierTime: barrier.time, nextRoundTime: tip.Configuration.RoundStart(tip.Round + 1),
		overdueTime: n.getOverdueSendTime(state, n.options.Host.Now()),
	})
}

func (n *Node) checkHeight(state *chainState, query heightQuery) error {
	if fork := n.chain.witness.GetFork(); fork != nil {
		return fmt.Errorf("%w: %s", mailbox.ErrBehind, fork)
	}
	if trustedHeight := n.options.Genesis.GetTrustedHeight(); query.height < trustedHeight {
		return fmt.Errorf("%w: it is at height %d, and its trusted checkpoint has height %d", mailbox.ErrBehind, query.height, trustedHeight)
	}
	links, now := n.links.state.Load(), readInstant(n.options.Host)
	query.resumeTime = n.getResumeTime(state, now.monotonic)
	if links.reports.isConfirmed(query, state.getBoundLifetime(), now) {
		return nil
	}
	return fmt.Errorf("%w: %s", mailbox.ErrBehind, links.describeLag(state, query.height))
}

func (s *linkState) describeLag(state *chainState, height uint64) string {
	if state.identity.key == nil {
		return state.identity.getAlarm().Message
	}
	if claimedHeight := max(state.tip.Height, s.reports.getClaimedHeight()); claimedHeight > height {
		return fmt.Sprintf("it is at height %d of %d", height, claimedHeight)
	}
	causes := []string{fmt.Sprintf("too few groups have recently confirmed that height %d is the latest", height)}
	return strings.Join(append(causes, describeUnreachableGroups(s.groups)...), "; ")
}
