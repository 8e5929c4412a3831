// Package hold decides how many of a member's queued entries may be sent, so that
// backlogs neither overflow a table nor show which member has just returned.
//
// A round is bad if it is void, overflowed, damaged or missed by this member. After one,
// the queued entries are held, and each gains debt for the bad rounds since its own
// submission. Every round releases the fraction 0.6 / debt of the held entries, and every
// good round lowers the debt by 0.6. docs/outbox.md specifies the rule.
//
// The package performs no I/O and reads no clock.
package hold

import (
	"maps"
	"math/rand/v2"
	"slices"

	"meridian.example/meridian/ledger"
)

// Participation tells whether a block's round accepted this member's share.
type Participation uint8

// The values of Participation.
const (
	ParticipationUnknown Participation = iota // not yet reported
	ParticipationAccepted
	ParticipationMissed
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
	// delayRounds is the number of rounds before any held entry is released.
	delayRounds uint8
	isBatch     bool
}

// Rule is one member's hold rule. It is not safe for concurrent use.
type Rule struct {
	generator *rand.Rand
	state     State
	queues    map[QueueID][]cohort
	// unapplied is the outage, if any, whose entries the next StartRound holds.
	unapplied    outage
	startedRound uint64
	// extraCredit, in [0, 1), accumulates the member's share of extraReleaseRate.
	extraCredit float64
}

// NewRule returns a rule without entries. state is zero or a result of GetState, in which
// case the caller adds the queued entries again before any other call.
func NewRule(generator *rand.Rand, state State) *Rule {
	return &Rule{generator: generator, state: state, queues: map[QueueID][]cohort{}, extraCredit: generator.Float64()}
}

// GetState returns the durable state. Later calls do not change the result.
func (r *Rule) GetState() State { return r.state }

// AddEntries queues entries. They are ready unless their round already has a debt.
func (r *Rule) AddEntries(arrival Arrival) {
	if arrival.Count == 0 {
		return
	}
	added := cohort{round: arrival.Round, readyCount: int16(arrival.Count), isBatch: arrival.IsBatch}
	if r.state.getDebt(arrival.Round) > 0 {
		added.holdEntries(0)
	}
	r.queues[arrival.Queue] = append(r.queues[arrival.Queue], added)
}

// RemoveEntries drops count saved or cancelled entries of queue, ready ones first.
func (r *Rule) RemoveEntries(queue QueueID, count int) {
	cohorts, remainingCount := r.queues[queue], int16(count)
	subtractCount := func(counter *int16) {
		removedCount := min(*counter, remainingCount)
		*counter, remainingCount = *counter-removedCount, remainingCount-removedCount
	}
	for index := 0; index < len(cohorts) && remainingCount > 0; index++ {
		subtractCount(&cohorts[index].readyCount)
	}
	for index := 0; index < len(cohorts) && remainingCount > 0; index++ {
		subtractCount(&cohorts[index].heldCount)
	}
	r.queues[queue] = slices.DeleteFunc(cohorts, func(c cohort) bool { return c.readyCount+c.heldCount == 0 })
	if len(r.queues[queue]) == 0 {
		delete(r.queues, queue)
	}
}

// CountReady returns the number of entries of queue that may be sent or in flight.
func (r *Rule) CountReady(queue QueueID) int {
	count := 0
	for _, counted := range r.queues[queue] {
		count += int(counted.readyCount)
	}
	return count
}

// ObserveHeader counts the outcome of a block, and of the rounds since the last observed
// one: they are void, or missed if the caller has skipped blocks. It returns false if the
// outcome depends on an unknown participation; the caller then repeats the call later.
func (r *Rule) ObserveHeader(header *ledger.Header, participation Participation) bool {
	if header.Height <= r.state.Height {
		return true
	}
	gapCause := causeVoid
	if header.Height > r.state.Height+1 {
		gapCause = causeMissed
	}
	if header.Height == 1 { // the time before the first block is no outage
		r.state.Round = header.Round - 1
	}
	if stride := uint64(1) << header.StrideShift; header.Round >= r.state.Round+2*stride {
		r.countBadRounds(header.Round-stride, header.StrideShift, gapCause)
	}
	r.state.Height = header.Height - 1

	switch {
	case header.Table == ledger.TableOverflowed || header.Table == ledger.TableDamaged:
		r.countBadRounds(header.Round, header.StrideShift, causeSpoiled)
	case header.Table == ledger.TableAbsent:
		r.countBadRounds(header.Round, header.StrideShift, causeVoid)
	case participation == ParticipationUnknown:
		return false
	case participation == ParticipationMissed:
		r.countBadRounds(header.Round, header.StrideShift, causeMissed)
	default:
		r.state.countGoodRound(header.Round, r.listIndebtedRounds())
	}
	r.state.Height = header.Height
	return true
}

func (r *Rule) countBadRounds(lastRound uint64, strideShift uint8, reason cause) {
	if r.state.countBadRounds(lastRound, strideShift, reason) {
		r.unapplied = r.state.Outage
	}
}

// listIndebtedRounds returns the sorted submission rounds of the entries that have a debt.
func (r *Rule) listIndebtedRounds() []uint64 {
	if len(r.state.Debts) == 0 && r.state.Outage.RoundCount == 0 {
		return nil
	}
	var rounds []uint64
	for _, cohorts := range r.queues {
		for _, listed := range cohorts {
			if r.state.getDebt(listed.round) > 0 {
				rounds = append(rounds, listed.round)
			}
		}
	}
	slices.Sort(rounds)
	return slices.Compact(rounds)
}

// StartRound holds and releases entries for round. Call it before reading CountReady for
// a round in which the member can send attempts, and again after each later ObserveHeader.
// A repeated call releases nothing more.
func (r *Rule) StartRound(round uint64, rosterSize int) {
	isRepeated := round == r.startedRound
	if isRepeated && r.unapplied.RoundCount == 0 {
		return
	}
	// Each queue has its own generator, so the order of iteration has no effect.
	seed := r.generator.Uint64()
	var source rand.PCG
	for queue, cohorts := range r.queues {
		source.Seed(seed, uint64(queue))
		remainder := float64(source.Uint64()>>11) / (1 << 53)
		for index := range cohorts {
			c := &cohorts[index]
			c.round = min(c.round, round) // the clock or the numbering of rounds has changed
			if r.holdCohort(c, round, &source) || !isRepeated {
				remainder = c.releaseEntries(r.state.getDebt(c.round), remainder)
			}
		}
	}
	r.startedRound, r.unapplied = round, outage{}
	if !isRepeated {
		r.releaseExtraEntry(rosterSize)
	}
}

// extraReleaseRate is the number of held entries that the whole roster releases per round
// whatever their debt. It equals the rate of the members' decoys. On a small roster, a few
// entries therefore do not wait as long as their outage.
const extraReleaseRate = meanActiveSources * maxDecoyRate / 2

func (r *Rule) releaseExtraEntry(rosterSize int) {
	r.extraCredit += min(1, extraReleaseRate/float64(rosterSize))
	if r.extraCredit < 1 {
		return
	}
	r.extraCredit--
	var oldest *cohort
	for _, queue := range slices.Sorted(maps.Keys(r.queues)) {
		for index := range r.queues[queue] {
			c := &r.queues[queue][index]
			if queue != DecoyQueue && c.heldCount > 0 && (oldest == nil || c.round < oldest.round) {
				oldest = c
			}
		}
	}
	if oldest != nil {
		oldest.heldCount, oldest.readyCount = oldest.heldCount-1, oldest.readyCount+1
	}
}

// resumeSpreadRounds spreads the entries that were submitted after a pause had ended, but
// before the first block allowed attempts again.
const resumeSpreadRounds = 4

// holdCohort applies the latest outage to c, and reports whether that held its entries.
func (r *Rule) holdCohort(c *cohort, round uint64, source *rand.PCG) bool {
	o := &r.unapplied
	age := o.countRoundsSince(c.round)
	switch {
	case o.RoundCount == 0:
		return false
	case o.IsFailover && c.isBatch:
		c.holdEntries(o.RoundCount)
	case o.IsFailover && age > 0 && o.Cause == causeVoid:
		// One void round is repeated per round, the oldest first. That doubles the load, and
		// delays no entry more than those of the first void round.
		c.holdEntries(o.RoundCount - age)
	case age > 0:
		c.holdEntries(0)
	case !o.IsFailover && o.Cause == causeVoid && c.round > r.startedRound && c.round < round:
		c.holdEntries(uint32(source.Uint64() % resumeSpreadRounds))
	default:
		return false
	}
	return true
}

func (c *cohort) holdEntries(delayRounds uint32) {
	c.heldCount, c.readyCount, c.delayRounds = c.heldCount+c.readyCount, 0, uint8(delayRounds)
}

// releaseEntries makes the cohort's fraction of entries ready. remainder, in [0, 1),
// carries the rounding from one cohort of a queue to the next.
func (c *cohort) releaseEntries(debt uint32, remainder float64) float64 {
	if c.delayRounds > 0 {
		c.delayRounds--
		return remainder
	}
	count := c.heldCount
	if debt > goodRoundCredit {
		remainder += float64(c.heldCount) * goodRoundCredit / float64(debt)
		count = int16(remainder)
		remainder -= float64(count)
	}
	c.heldCount, c.readyCount = c.heldCount-count, c.readyCount+count
	return remainder
}
