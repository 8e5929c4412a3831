// Package hold decides how many of a member's queued entries may be sent, so that
// backlogs neither overflow a table nor show which member has just returned.
//
// A round is bad if it is void, overflowed, damaged or missed by this member. After one,
// the queued entries are held, and each gains debt for the bad rounds since its own
// submission. Every good round lowers the debt by 0.6, and an entry is released as its debt
// ends. Whatever the pattern of bad rounds, a round thus carries at most 0.6 rounds of earlier
// arrivals. Repeated outages and unused rounds change the order to first in, first out.
// docs/outbox.md specifies the rule.
//
// The package performs no I/O and reads no clock.
package hold

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/admission"
	"meridian.example/meridian/ledger"
)

// Participation tells whether a block's round accepted this member's share.
type Participation uint8

// The values of Participation.
const (
	ParticipationUnknown Participation = iota // not yet reported
	ParticipationAccepted
	ParticipationMissed
	ParticipationStale   // accepted, but the member could send no attempt, as when blocks are withheld
	ParticipationDelayed // accepted, but the block did not arrive in time for the next round to carry a backlog
)

// QueueID names a list of entries that are sent in order. The rule releases a number of
// them, and the caller sends the oldest.
type QueueID uint64

// DecoyQueue is the queue of the member's own decoys.
const DecoyQueue QueueID = 0

// Arrival describes entries that were submitted together.
type Arrival struct {
	Queue QueueID
	// Round is the first round for which the entries could have been sent.
	Round uint64
	// Count is at most math.MaxInt16.
	Count   int
	IsBatch bool
}

// cohort counts the queued entries of one Arrival.
type cohort struct {
	round                 uint64
	readyCount, heldCount int16
	// The held entries are spread evenly over the last heldDebt of the cohort's debt.
	heldDebt uint16
	// spanDebt is the time, in units of debt, whose arrivals the queued entries stand for. It is 0
	// for entries that are spread over their whole debt: batches and bursts.
	spanDebt uint8
	// delayRounds is the number of rounds, the current one included, until held entries are released.
	delayRounds uint8
}

// Rule is one member's hold rule. It is not safe for concurrent use.
type Rule struct {
	generator *rand.Rand
	state     State
	queues    map[QueueID][]cohort
	// unapplied is the outage, if any, whose entries the next StartRound holds.
	unapplied    outage
	startedRound uint64
	// pendingRounds have been started, and have no outcome yet. They ascend.
	pendingRounds []uint64
	// skippedRounds have no outcome yet, and their entries are not ready.
	skippedRounds         []roundRange
	isStartedRoundSkipped bool
	// firstArrivalRound is the lowest round of any Arrival so far.
	firstArrivalRound uint64
	// extraCredit, in [0, 1), accumulates the member's share of extraReleaseRate.
	extraCredit float64
	rosterSize  int
	// isDamaged describes the latest table.
	isDamaged bool
	// StartRound has yet to act on a header if hasNewOutcome, and on a higher debt if hasNewDebt.
	hasNewOutcome, hasNewDebt bool
}

// NewRule returns a rule without entries. state is zero or a result of GetState, in which
// case the caller adds the queued entries again before any other call.
func NewRule(generator *rand.Rand, state State) *Rule {
	state.Outage.RoundCount, state.Outage.CountShift = state.Outage.RoundCount<<state.Outage.CountShift, 0
	return &Rule{generator: generator, state: state, queues: map[QueueID][]cohort{}, extraCredit: generator.Float64(), firstArrivalRound: math.MaxUint64}
}

// GetState returns the durable state. Later calls do not change the result.
func (r *Rule) GetState() State { return r.state }

// AddEntries queues entries. They are ready unless their round already has a debt, or FIFO order is in force.
func (r *Rule) AddEntries(arrival Arrival) {
	if arrival.Count == 0 {
		return
	}
	r.firstArrivalRound = min(r.firstArrivalRound, arrival.Round)
	added := cohort{round: arrival.Round, readyCount: int16(arrival.Count)}
	if !arrival.IsBatch {
		added.spanDebt = badRoundDebt
	}
	if r.state.fifo.isActive() && !arrival.IsBatch {
		added.holdEntries(0, 0)
		r.hasNewOutcome = true // the started round may have some of the slots of added
	} else if debt := r.state.getDebt(arrival.Round); debt > 0 {
		added.holdEntries(debt, 0)
		r.hasNewDebt = true
	}
	r.queues[arrival.Queue] = append(r.queues[arrival.Queue], added)
}

// RemoveEntries drops count sent entries of queue, ready ones first.
func (r *Rule) RemoveEntries(queue QueueID, count int) {
	count = r.subtractEntries(queue, count, getReadyCounter)
	r.subtractEntries(queue, count, getHeldCounter)
}

// WithdrawEntries drops count unsent entries of queue that were submitted for round, with their debt. If
// older entries have used their release, it drops held ones first, so that no later entry inherits a debt.
func (r *Rule) WithdrawEntries(queue QueueID, round uint64, count int) {
	for _, getCounter := range []func(*cohort) *int16{getHeldCounter, getReadyCounter} {
		count = r.subtractEntries(queue, count, func(c *cohort) *int16 {
			if c.round != round {
				return nil
			}
			return getCounter(c)
		})
	}
	r.RemoveEntries(queue, r.subtractEntries(queue, count, getHeldCounter))
}

func getReadyCounter(c *cohort) *int16 { return &c.readyCount }
func getHeldCounter(c *cohort) *int16  { return &c.heldCount }

// subtractEntries takes count from the counters of the cohorts of queue, and returns what they lacked.
// getCounter returns nil to skip a cohort.
func (r *Rule) subtractEntries(queue QueueID, count int, getCounter func(*cohort) *int16) (remainingCount int) {
	if count == 0 {
		return 0
	}
	cohorts := r.queues[queue]
	for index := 0; index < len(cohorts) && count > 0; index++ {
		if counter := getCounter(&cohorts[index]); counter != nil {
			removedCount := min(int(*counter), count)
			*counter, count = *counter-int16(removedCount), count-removedCount
		}
	}
	r.queues[queue] = slices.DeleteFunc(cohorts, func(c cohort) bool { return c.readyCount+c.heldCount == 0 })
	if len(r.queues[queue]) == 0 {
		delete(r.queues, queue)
	}
	return count
}

// CountReady returns the number of entries of queue that may be sent or in flight.
func (r *Rule) CountReady(queue QueueID) int {
	count := 0
	for _, counted := range r.queues[queue] {
		if !r.isSkipped(counted.round) || r.state.fifo.isActive() {
			count += int(counted.readyCount)
		}
	}
	return count
}

// ObserveBlock counts the outcome of a block, and of the rounds since the last observed
// one: they are void, or missed if the caller has skipped blocks. It returns false if the
// outcome depends on an unknown participation; the caller then repeats the call later.
func (r *Rule) ObserveBlock(header *ledger.Header, participation Participation, parameters *ledger.Parameters) bool {
	if header.Height <= r.state.Height {
		return true
	}
	r.state.hasSmallTable = parameters.RoundCapacity < minDrainCapacity
	if participation != ParticipationUnknown && participation != ParticipationMissed && r.isSkipped(header.Round) {
		participation = ParticipationStale
	}
	gapCause, absenceCause := causeVoid, causeMissed
	if participation == ParticipationStale {
		absenceCause = causeStale
	}
	if header.Height > r.state.Height+1 {
		gapCause = absenceCause
	}
	if header.Height == 1 { // the time before the first block is no outage
		r.state.Round = header.Round - 1
	}
	lastBadRound := r.FindLastVoidRound(header.Round)
	switch {
	case gapCause == causeVoid && header.Round > protocol.GetAttemptWindowEnd(parameters.RoundDuration, r.state.Round, r.state.namedRounds):
		lastBadRound = header.Round // no member could send attempts in this round
	case gapCause != causeVoid || !r.state.fifo.isActive() && r.isSkipped(header.Round-1):
		lastBadRound = header.Round - 1
	}
	r.state.isPaced = admission.IsPaced(header.Gap, header.NamedRounds)
	r.countBadRounds(lastBadRound, gapCause)
	r.state.Height, r.isDamaged, r.hasNewOutcome = header.Height-1, header.Table == ledger.TableDamaged, true

	switch {
	case header.Round == r.state.Round:
	case header.Table == ledger.TableOverflowed || r.isDamaged && !admission.AllowsRetries(*parameters, header):
		r.countBadRounds(header.Round, causeSpoiled)
		if o := &r.state.Outage; header.EntryCount > 0 {
			o.partialRoundCount = min(o.partialRoundCount+1, o.RoundCount)
		}
	case header.Table == ledger.TableAbsent:
		r.countBadRounds(header.Round, causeVoid)
	case participation == ParticipationUnknown:
		return false
	case participation == ParticipationDelayed || participation == ParticipationMissed && r.precedesBacklog(header.Round):
		r.countGoodRound(header.Round, 0)
	case participation != ParticipationAccepted:
		r.countBadRounds(header.Round, absenceCause)
	default:
		r.countGoodRound(header.Round, r.getCredit())
	}
	r.state.addHeader(header)
	return true
}

// FindLastVoidRound returns the last used round between the latest counted one and the next block's
// round, or the former if there is none.
func (r *Rule) FindLastVoidRound(round uint64) uint64 {
	s := &r.state
	if round <= s.Round+1 || round > s.Round+uint64(bits.Len32(s.namedRounds)) {
		return max(round, s.Round+1) - 1
	}
	return s.Round + uint64(bits.Len32(s.namedRounds&(1<<(round-s.Round-1)-1)))
}

// precedesBacklog reports whether a process that has just started has no entry of round or before.
// It cannot know whether its predecessor missed such a round, which adds to no entry's debt. Counting
// it would make even the shortest restart longer than a failover.
func (r *Rule) precedesBacklog(round uint64) bool {
	return r.startedRound == 0 && round < r.firstArrivalRound
}

func (r *Rule) getCredit() uint32 {
	if r.isDamaged {
		return reducedCredit
	}
	if r.isTableUndersized() {
		return smallTableCredit
	}
	return goodRoundCredit
}

func (r *Rule) countBadRounds(lastRound uint64, reason cause) {
	if r.state.countBadRounds(lastRound, reason, !r.isTableUndersized()) {
		r.unapplied, r.hasNewDebt = r.state.Outage, true
		r.state.fifo.replaceRounds(0, lastRound, slotUnassigned)
	}
}

// listIndebtedRounds returns the sorted submission rounds of the entries that have a debt.
func (r *Rule) listIndebtedRounds() []uint64 {
	lastRound, hasDebt := r.state.getLastIndebtedRound()
	if !hasDebt {
		return nil
	}
	return r.listSubmissionRounds(lastRound)
}

// listSubmissionRounds returns the sorted submission rounds up to lastRound.
func (r *Rule) listSubmissionRounds(lastRound uint64) []uint64 {
	rounds := make([]uint64, 0, len(r.state.Debts))
	for _, cohorts := range r.queues {
		for _, listed := range cohorts {
			if listed.round <= lastRound {
				rounds = append(rounds, listed.round)
			}
		}
	}
	slices.Sort(rounds)
	return slices.Compact(rounds)
}
