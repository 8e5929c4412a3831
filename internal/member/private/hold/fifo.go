package hold

import (
	"math"
	"slices"
)

// Debts release the newest held entries first, so the oldest starve if outages add more debt than
// good rounds repay. The rule then sends all single entries in FIFO order until no backlog is left.
// It does the same while rounds are left out, since one round then has the arrivals of several.
// A round stands for no more time of arrivals than otherwise, and a bad round moves no entry back.

const (
	// maxRepeatedDebt is the debt that outages other than the longest may add before FIFO order begins.
	maxRepeatedDebt = 30 * badRoundDebt
	// An outage counts for at most maxCountedDebt, so two outages of any length delay no later entry.
	maxCountedDebt = maxRepeatedDebt/2 + badRoundDebt
)

// backlogPeriod describes the outages since an entry that is always queued last had no debt. An
// idle member tracks it too: its new entries must not bypass the backlog of all other members.
type backlogPeriod struct {
	debt, longestOutageDebt, repeatedDebt uint32
	// outages has the bad rounds whose arrivals may still be held, oldest first. Copies share it.
	outages []outage
	// unusedCredit has been earned since the last of them, and has removed none of their rounds.
	unusedCredit uint32
}

func (p *backlogPeriod) addOutage(added outage) {
	p.debt = min(maxDebt, p.debt+added.getDebt())
	// After a damaged table has saved some entries, FIFO order would spend a whole round on the others.
	debt := min(maxCountedDebt, (added.RoundCount-added.partialRoundCount)*badRoundDebt)
	p.repeatedDebt += min(debt, p.longestOutageDebt)
	p.longestOutageDebt = max(debt, p.longestOutageDebt)
	p.outages, p.unusedCredit = append(slices.Clip(p.outages), added), 0
}

// subtractCredit removes a bad round only a round's debt after its own has ended. If blocks
// arrive late, its entries are sent after the rounds that earned the credit.
func (p *backlogPeriod) subtractCredit(credit uint32) {
	if p.debt -= min(p.debt, credit); p.debt == 0 {
		*p = backlogPeriod{}
	}
	if len(p.outages) == 0 {
		return
	}
	p.unusedCredit += credit
	last := p.outages[len(p.outages)-1]
	if p.unusedCredit >= 2*badRoundDebt {
		last.LastRound, last.RoundCount = last.LastRound-1, last.RoundCount-1
		p.outages, p.unusedCredit = p.outages[:len(p.outages)-1], p.unusedCredit-badRoundDebt
		if last.RoundCount > 0 {
			p.outages = append(slices.Clip(p.outages), last)
		}
	}
}

// getUncreditedDebt returns the debt that p.outages give an entry submitted for round. Unlike
// a partly repaid debt, it differs by a whole round between the arrivals of two bad rounds.
func (p *backlogPeriod) getUncreditedDebt(round uint64) (debt uint32) {
	for _, o := range p.outages {
		debt += o.countRoundsSince(round) * badRoundDebt
	}
	return min(debt, maxDebt)
}

// getSpanDebt returns the debt that round itself has added to p.outages, or 0.
func (p *backlogPeriod) getSpanDebt(round uint64) uint8 {
	for _, o := range p.outages {
		if round <= o.LastRound && o.LastRound-round < uint64(o.RoundCount) {
			return badRoundDebt
		}
	}
	return 0
}

// Values of fifoSchedule.slotRounds that are no round.
const (
	slotUnassigned = 0
	slotCompleted  = math.MaxUint64
)

// fifoSchedule assigns slots to rounds. A slot is one unit of debt of the time in which entries
// arrive, and is completed once a good round has carried it. Methods do not modify the slices,
// which copies of a State share.
type fifoSchedule struct {
	// startRound is 0 unless FIFO order is in force. startDebts are the debts after that round.
	startRound uint64
	startDebts []debtStep
	// All slots before firstSlot are completed. slotRounds begins at firstSlot.
	firstSlot  int64
	slotRounds []uint64
	// assignedRound is the latest round with slots, and assignedCount the number that it may have.
	assignedRound uint64
	assignedCount int
}

func (f *fifoSchedule) isActive() bool { return f.startRound != 0 }

// getEndSlot returns the first slot of the entries that arrive too late for round.
func getEndSlot(round uint64) int64 { return int64(round) * badRoundDebt }

// countBacklogSlots returns the number of slots from the first uncompleted one up to round.
func (f *fifoSchedule) countBacklogSlots(round uint64) uint32 {
	return uint32(min(max(0, getEndSlot(round)-f.firstSlot), maxDebt))
}

// findSlot returns the first of the spanDebt slots of the entries submitted for round.
func (f *fifoSchedule) findSlot(round uint64, spanDebt uint8) int64 {
	if debt := findDebt(f.startDebts, round); debt > 0 {
		return getEndSlot(f.startRound) - int64(debt)
	}
	return getEndSlot(round) - int64(spanDebt)
}

// countSlots returns the number of the slots of c whose value in slotRounds is value.
func (f *fifoSchedule) countSlots(c *cohort, value uint64) (count uint16) {
	firstIndex := f.findSlot(c.round, c.spanDebt) - f.firstSlot
	for index := firstIndex; index < firstIndex+int64(c.spanDebt); index++ {
		actual := uint64(slotUnassigned)
		if index < 0 {
			actual = slotCompleted
		} else if index < int64(len(f.slotRounds)) {
			actual = f.slotRounds[index]
		}
		if actual == value {
			count++
		}
	}
	return count
}

// replaceRounds sets the slots of firstRound to lastRound to value.
func (f *fifoSchedule) replaceRounds(firstRound, lastRound, value uint64) {
	f.slotRounds = slices.Clone(f.slotRounds)
	for index, round := range f.slotRounds {
		if round != slotUnassigned && firstRound <= round && round <= lastRound {
			f.slotRounds[index] = value
		}
	}
}

// assignSlots gives round the first slotCount unassigned slots.
// A repeated call replaces them, which follows only an outage that holds all entries again.
func (f *fifoSchedule) assignSlots(round uint64, slotCount int) {
	if round != f.assignedRound {
		f.assignedRound, f.assignedCount = round, slotCount
	}
	f.replaceRounds(round, round, slotUnassigned)
	for index, count := 0, 0; count < f.assignedCount && f.firstSlot+int64(index) < getEndSlot(round); index++ {
		if index == len(f.slotRounds) {
			f.slotRounds = append(f.slotRounds, slotUnassigned)
		}
		if f.slotRounds[index] == slotUnassigned {
			f.slotRounds[index] = round
			count++
		}
	}
}

// completeRound counts a good round, and drops the slots that are over maxDebt behind it.
func (f *fifoSchedule) completeRound(round uint64) {
	f.replaceRounds(0, round-1, slotUnassigned)
	f.replaceRounds(round, round, slotCompleted)
	count := max(0, getEndSlot(round)-maxDebt-f.firstSlot)
	for count < int64(len(f.slotRounds)) && f.slotRounds[count] == slotCompleted {
		count++
	}
	f.firstSlot, f.slotRounds = f.firstSlot+count, f.slotRounds[min(count, int64(len(f.slotRounds))):]
}

// listDebts returns the debts with which a restarted process, which has no FIFO order, releases
// the entries of submissionRounds at the usual rate after round.
func (f *fifoSchedule) listDebts(round uint64, submissionRounds []uint64) []debtStep {
	return listDebtSteps(submissionRounds, func(submissionRound uint64) uint32 {
		return uint32(max(0, getEndSlot(round)-max(f.firstSlot, f.findSlot(submissionRound, badRoundDebt))))
	})
}

// countGoodRound ends the outage, repays credit, and begins or ends FIFO order.
func (r *Rule) countGoodRound(round uint64, credit uint32) {
	s, o := &r.state, r.state.Outage
	if o.RoundCount > 0 && o.Cause == causeVoid {
		credit = 0 // the void rounds' attempts were still in flight, so round carried none of them
	}
	if f := &s.fifo; f.isActive() {
		s.countGoodRound(round, credit, nil)
		f.completeRound(round)
		s.Debts = f.listDebts(round, r.listSubmissionRounds(round))
		if !s.isPaced && f.countBacklogSlots(round) == 0 && !r.hasHeldEntries(round) {
			s.fifo, s.period = fifoSchedule{}, backlogPeriod{}
		}
		return
	}
	s.countGoodRound(round, credit, r.listIndebtedRounds())
	if r.startedRound == 0 { // the time before a start adds only to the debts of the queued entries
		return
	}
	if o.RoundCount > 0 && (!o.IsFailover || s.period.debt > 0 || s.isPaced) {
		s.period.addOutage(o)
	}
	s.period.debt = max(s.period.debt, s.getEarlierDebt(0)+credit) // an earlier process may have left debts
	s.period.subtractCredit(credit)
	switch {
	case s.isPaced:
		r.beginFIFOOrder()
		r.assignPendingRounds()
	case s.period.repeatedDebt > maxRepeatedDebt && o.RoundCount > 0 && !o.IsFailover:
		r.beginFIFOOrder()
		r.unapplied = o // the next round may already have released its own arrivals
	}
}

// hasHeldEntries reports whether an entry submitted for lastRound or earlier is held.
func (r *Rule) hasHeldEntries(lastRound uint64) bool {
	for _, cohorts := range r.queues {
		if slices.ContainsFunc(cohorts, func(c cohort) bool { return c.round <= lastRound && c.heldCount > 0 }) {
			return true
		}
	}
	return false
}

func (r *Rule) beginFIFOOrder() {
	s := &r.state
	getDebt := s.period.getUncreditedDebt
	s.fifo = fifoSchedule{
		startRound: s.Round, startDebts: listDebtSteps(r.listSubmissionRounds(s.Round), getDebt),
		firstSlot: getEndSlot(s.Round) - int64(getDebt(0)), assignedRound: s.Round,
	}
	for _, cohorts := range r.queues {
		for index := range cohorts {
			c := &cohorts[index]
			if c.round > s.Round || c.spanDebt == 0 {
				continue
			}
			// Entries of other rounds, as after a collision or a restart, would crowd the slots of a bad one.
			c.spanDebt = s.period.getSpanDebt(c.round)
			c.holdEntries(max(s.getEarlierDebt(c.round), getDebt(c.round)), 0)
		}
	}
}

// assignPendingRounds follows beginFIFOOrder. It gives the started rounds the slots of the arrivals
// that they have released, and holds all later ones.
func (r *Rule) assignPendingRounds() {
	f, previous := &r.state.fifo, r.state.Round
	for _, round := range r.pendingRounds {
		for arrivalRound := previous + 1; arrivalRound <= round; arrivalRound++ {
			value := round
			if r.isSkipped(arrivalRound) {
				value = slotUnassigned
			}
			f.slotRounds = append(f.slotRounds, make([]uint64, getEndSlot(arrivalRound-1)-f.firstSlot-int64(len(f.slotRounds)))...)
			f.slotRounds = append(f.slotRounds, slices.Repeat([]uint64{value}, badRoundDebt)...)
			f.assignedRound, f.assignedCount = round, r.countSlots(round-previous)
		}
		previous = max(previous, round)
	}
	for _, cohorts := range r.queues {
		for index := range cohorts {
			if c := &cohorts[index]; c.spanDebt > 0 && (c.round > previous || r.isSkipped(c.round)) {
				c.holdEntries(0, 0)
			}
		}
	}
}

// releaseInOrder replaces holdCohort and releaseEntries in FIFO order. credit is 0 in a repeated StartRound.
func (r *Rule) releaseInOrder(c *cohort, credit uint32, remainder float64) float64 {
	f, hasOutage := &r.state.fifo, r.unapplied.RoundCount > 0
	isUnassigned := c.spanDebt > 0 && f.findSlot(c.round, c.spanDebt) >= f.firstSlot+int64(len(f.slotRounds))
	if !hasOutage && c.heldCount == 0 || isUnassigned && c.readyCount == 0 {
		return remainder
	}
	openCount := uint16(c.spanDebt) - f.countSlots(c, slotCompleted)
	if openCount > 0 {
		if hasOutage {
			c.holdEntries(0, 0)
			c.heldDebt = openCount
		}
		return c.releaseFraction(min(c.heldDebt, f.countSlots(c, slotUnassigned)), remainder)
	}
	// Batches, bursts and the entries that their own round left over have no slot. They are spread
	// over the longest of their outages, or over the backlog if their slots were dropped.
	if c.heldCount == 0 {
		c.heldDebt = 0
	} else if c.spanDebt > 0 {
		c.heldDebt = uint16(f.countBacklogSlots(r.state.Round))
	}
	c.spanDebt = 0
	if hasOutage {
		c.holdEntries(max(uint32(c.heldDebt), r.unapplied.getDebt()), 0)
	}
	return c.releaseEntries(uint32(c.heldDebt), credit, remainder)
}
