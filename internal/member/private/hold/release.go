package hold

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"

	"meridian.example/meridian/ledger"
)

// StartRound holds and releases entries for round. Call it before reading CountReady for
// a round in which the member can send attempts, and again after each later ObserveBlock.
// A repeated call releases only what that header allows.
func (r *Rule) StartRound(round uint64, rosterSize int) {
	isRepeated := round == r.startedRound
	if isRepeated && !r.hasNewOutcome {
		return
	}
	if !isRepeated {
		r.recordSkippedRounds(round)
		r.pendingRounds = append(slices.DeleteFunc(r.pendingRounds, func(pending uint64) bool { return pending <= r.state.Round || pending >= round }), round)
	}
	if r.hasNewDebt {
		r.spreadBursts()
	}
	// Each queue has its own generator, so the order of iteration has no effect.
	seed, credit, fifo := r.generator.Uint64(), r.getCredit(), &r.state.fifo
	if fifo.isActive() {
		if round != fifo.assignedRound || r.unapplied.RoundCount > 0 {
			fifo.assignSlots(round, r.countSlots(round-min(round, fifo.assignedRound)))
		}
		if fifo.assignedCount > badRoundDebt+goodRoundCredit {
			credit = reducedCredit
		}
		if isRepeated && r.unapplied.RoundCount == 0 {
			credit = 0
		}
	}
	var source rand.PCG
	for queue, cohorts := range r.queues {
		source.Seed(seed, uint64(queue))
		remainder := float64(source.Uint64()>>11) / (1 << 53)
		for index := range cohorts {
			c := &cohorts[index]
			c.round = min(c.round, round) // the clock or the numbering of rounds has changed
			if fifo.isActive() {
				remainder = r.releaseInOrder(c, credit, remainder)
				continue
			}
			if c.delayRounds > 0 && !isRepeated {
				c.delayRounds--
			}
			r.holdCohort(c)
			if c.heldCount > 0 && c.delayRounds == 0 {
				remainder = c.releaseEntries(r.state.getDebt(c.round), credit, remainder)
			}
		}
	}
	r.startedRound, r.rosterSize, r.unapplied, r.hasNewOutcome = round, rosterSize, outage{}, false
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

// maxSteadyCount is the most entries of one member in one round duration that are no burst.
const maxSteadyCount = 2 * ledger.DefaultWriteCount

// spreadBursts spreads over their whole debt the entries that would otherwise be released together.
func (r *Rule) spreadBursts() {
	r.hasNewDebt = false
	type releaseKey struct {
		debt uint32
		// round is set in FIFO order, where the next entries share their debt with all older batches.
		round uint64
	}
	getKey := func(c *cohort) releaseKey {
		key := releaseKey{debt: r.state.getDebt(c.round)}
		if r.state.fifo.isActive() {
			key.round = c.round
		}
		return key
	}
	entryCounts := map[releaseKey]int{}
	for _, cohorts := range r.queues {
		for _, c := range cohorts {
			entryCounts[getKey(&c)] += int(c.readyCount + c.heldCount)
		}
	}
	maps.DeleteFunc(entryCounts, func(key releaseKey, entryCount int) bool {
		return key.debt == 0 || key.debt+goodRoundCredit < maxDebt && entryCount <= maxSteadyCount
	})
	for _, cohorts := range r.queues {
		for index := 0; index < len(cohorts) && len(entryCounts) > 0; index++ {
			c := &cohorts[index]
			if key := getKey(c); entryCounts[key] > 0 && c.spanDebt > 0 {
				c.spanDebt, c.heldDebt = 0, uint16(key.debt)
			}
		}
	}
}

// holdCohort applies the latest outage to c.
func (r *Rule) holdCohort(c *cohort) {
	o := &r.unapplied
	age := o.countRoundsSince(c.round)
	if age > 0 && c.spanDebt > 0 && r.state.getEarlierDebt(c.round) == 0 {
		c.spanDebt = badRoundDebt
	}
	switch {
	case o.IsFailover && c.spanDebt == 0:
		c.holdEntries(r.state.getDebt(c.round), o.RoundCount)
	case o.IsFailover && age > 0:
		// One bad round is repeated per round, the oldest first. That doubles the load, and
		// delays no entry more than those of the first bad round.
		c.holdEntries(r.state.getDebt(c.round), o.RoundCount-age)
	case age > 0:
		c.holdEntries(r.state.getDebt(c.round), 0)
	}
}

func (c *cohort) holdEntries(debt, delayRounds uint32) {
	c.heldCount, c.readyCount = c.heldCount+c.readyCount, 0
	c.heldDebt, c.delayRounds = cmp.Or(uint16(c.spanDebt), uint16(debt)), uint8(delayRounds)
}

// releaseEntries makes the entries ready whose debt ends if the next round earns credit.
// remainder, in [0, 1), carries the rounding from one cohort of a queue to the next.
func (c *cohort) releaseEntries(debt, credit uint32, remainder float64) float64 {
	if debt > 0 && debt < uint32(c.spanDebt) {
		c.spanDebt = uint8(debt)
	}
	return c.releaseFraction(min(c.heldDebt, uint16(debt-min(debt, credit))), remainder)
}

// releaseFraction lowers heldDebt to remainingDebt, and releases the entries in between.
func (c *cohort) releaseFraction(remainingDebt uint16, remainder float64) float64 {
	count := c.heldCount
	if remainingDebt > 0 {
		remainder += float64(c.heldCount) * float64(c.heldDebt-remainingDebt) / float64(c.heldDebt)
		count = int16(remainder)
		remainder -= float64(count)
	}
	c.heldCount, c.readyCount, c.heldDebt = c.heldCount-count, c.readyCount+count, remainingDebt
	return remainder
}
