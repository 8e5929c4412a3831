package countleak

import (
	"math/rand/v2"
	"slices"

	"meridian.example/meridian/internal/member/private/hold"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/admission"
	"meridian.example/meridian/ledger"
)

// Rates are in entries per second, and a round lasts one second.
const (
	fullRosterSize = 6000
	meanRate       = 4.6
	peakRate       = 40.0
	busiestRate    = 4.3
)

// deviation is what the attacker does to one round.
type deviation struct {
	// The group sees nothing of a paused round, and sees the table of a cancelled one. Both are void.
	isPaused, isCancelled           bool
	corruption                      corruption
	garbageCount                    int
	jamKind                         jamKind
	gap                             ledger.Gap
	isSuspectCut, isSuspectExcluded bool
	// isStale means that withheld blocks keep all members from sending attempts.
	isStale bool
	// excludedPercent of the members are excluded. Equal values of exclusionSeed select the same ones.
	excludedPercent, exclusionSeed uint64
	// hasQueuePerRound is needed in FIFO order, where a good round saves later entries than the void ones before it.
	hasQueuePerRound bool
}

func (d *deviation) isExcluded(member int) bool {
	if d.excludedPercent == 0 {
		return false
	}
	var source rand.PCG
	source.Seed(d.exclusionSeed, uint64(member))
	return source.Uint64()%100 < d.excludedPercent
}

// modelLedger runs the admission schedule, and the hold rule of every member that has entries.
type modelLedger struct {
	*primitives
	seed uint64
	// Separate generators keep the arrivals equal in runs whose blocks differ.
	arrivalGenerator, tableGenerator *rand.Rand
	decoyOffset                      int
	schedule                         admission.Schedule
	tip                              ledger.Header
	round                            uint64
	deviation                        deviation
	// admission is in force in round.
	admission ledger.Admission
	// members is nil at the index of an idle member, and active lists the others.
	members, active []*modelMember
	// idleRules have the state of an idle member that was never excluded, or always.
	idleRules map[bool]*hold.Rule
	// previous is the deviation of the round of tip.
	previous deviation
	// onSaved, if not nil, is called for each saved single entry. Each round's submissions then
	// have their own queue, which identifies them but is slower.
	onSaved func(author int, submissionRound uint64)
}

func newModelLedger(p *primitives, seed uint64) *modelLedger {
	l := &modelLedger{
		primitives: p, seed: seed, arrivalGenerator: rand.New(rand.NewPCG(seed, 1)), tableGenerator: rand.New(rand.NewPCG(seed, 2)),
		schedule: admission.NewSchedule(p.parameters), members: make([]*modelMember, p.rosterSize),
	}
	l.decoyOffset = l.arrivalGenerator.IntN(len(p.decoyAuthors))
	l.idleRules = map[bool]*hold.Rule{true: hold.NewRule(l.tableGenerator, hold.State{})}
	// StartRound draws random numbers, which must not change the tables.
	l.idleRules[false] = hold.NewRule(rand.New(rand.NewPCG(l.tableGenerator.Uint64(), 4)), hold.State{})
	return l
}

func (l *modelLedger) getMember(index int) *modelMember {
	if l.members[index] == nil {
		l.members[index] = newModelMember(index, l.seed<<20+l.round, l.idleRules[l.previous.isExcluded(index)].GetState())
		l.active = append(l.active, l.members[index])
	}
	return l.members[index]
}

// getZipfWeights returns the cumulative weights of a Zipf distribution with exponent 1.
var getZipfWeights = memoizeFunction(func(rosterSize int) (weights []float64) {
	sum := 0.0
	for index := range rosterSize {
		sum += 1 / float64(index+1)
		weights = append(weights, sum)
	}
	return weights
})

func drawPoisson(generator *rand.Rand, mean float64) (count int) {
	for sum := generator.ExpFloat64(); sum < mean; sum += generator.ExpFloat64() {
		count++
	}
	return count
}

// startRound advances to the next round, and reports whether it is used.
func (l *modelLedger) startRound(d deviation) bool {
	l.round++
	rate, isKnown := l.schedule.GetRate(l.round)
	if !isKnown {
		rate = min(rate, ledger.RateOne)
	}
	l.admission, l.deviation = ledger.NewAdmission(rate), d
	return l.schedule.IsUsed(l.round)
}

// submitArrivals submits one round's entries of the Zipf authors from firstAuthor (0 or 1) on,
// and the members' decoys.
func (l *modelLedger) submitArrivals(rate float64, firstAuthor int) {
	weights, first := getZipfWeights(l.rosterSize), float64(firstAuthor)
	for range drawPoisson(l.arrivalGenerator, rate) {
		author, _ := slices.BinarySearch(weights, first+l.arrivalGenerator.Float64()*(weights[l.rosterSize-1]-first))
		l.getMember(author).submitSingles(selectIf(l.onSaved != nil || l.deviation.hasQueuePerRound || l.schedule.IsPaced(), l.round), l.round, 1)
	}
	if l.schedule.IsUsed(l.round) {
		l.decoyOffset = (l.decoyOffset + 1) % len(l.decoyAuthors)
		for _, author := range l.decoyAuthors[l.decoyOffset] {
			m := l.getMember(int(author))
			m.submitEntries(&m.decoys, l.round, 1)
		}
	}
}

const (
	firstBatchAuthor = 100
	batchEntryCount  = 1000
)

// refillBatches keeps batchCount members posting batches without a break.
func (l *modelLedger) refillBatches(batchCount int) {
	for index := range batchCount {
		if m := l.getMember(firstBatchAuthor + index); m.batch.queuedCount < ledger.DefaultWriteCount {
			m.submitEntries(&m.batch, l.round, batchEntryCount)
		}
	}
}

// getAdmission returns the limits of honest members, which are zero outside the attempt window.
func (l *modelLedger) getAdmission() ledger.Admission {
	if l.deviation.isStale || l.round > protocol.GetAttemptWindowEnd(l.parameters.RoundDuration, l.tip.Round, l.tip.NamedRounds) {
		return ledger.Admission{}
	}
	return l.admission
}

// sendAttempts returns the accepted attempts of the active members.
func (l *modelLedger) sendAttempts() (entryCount, decoyCount int) {
	limits := l.getAdmission()
	if limits.Allowance > 0 {
		l.idleRules[false].StartRound(l.round, l.rosterSize)
	}
	for _, m := range l.active {
		m.isExcluded = l.deviation.isExcluded(m.index)
		m.sendAttempts(l.round, l.rosterSize, limits)
		entryCount, decoyCount = entryCount+m.acceptedCount-m.decoyCount, decoyCount+m.decoyCount
	}
	return entryCount, decoyCount
}

// finishRound certifies the round's block unless it is void, and shows it to the active
// members and to others.
func (l *modelLedger) finishRound(realCount int, others []*modelMember) {
	d, sampleIndex, attemptIndex := &l.deviation, l.tableGenerator.IntN(l.tableSampleCount), l.tableGenerator.IntN(1<<20)
	if d.isPaused || d.isCancelled {
		return
	}
	peeled := &peeledTable{state: ledger.TableOverflowed}
	if !l.isOverflow(realCount) {
		peeled = l.getTable(tableShape{l.countAttempts(realCount), d.garbageCount, sampleIndex, d.jamKind, d.corruption})
	}
	l.tip = ledger.Header{
		Height: l.tip.Height + 1, Round: l.round, Table: peeled.state, EntryCount: uint32(peeled.entryCount),
		ParticipantCount: uint32(l.rosterSize * int(100-d.excludedPercent) / 100),
	}
	l.tip.SetRate(l.schedule.ComputeRate(l.parameters, l.round, peeled.state))
	l.schedule.NameRounds(&l.tip, l.parameters.RoundDuration, admission.Request{Gap: d.gap, LeadRounds: 2})
	l.schedule, l.previous = l.schedule.Append(&l.tip), *d
	l.idleRules[false].ObserveBlock(&l.tip, d.getParticipation(false), &l.parameters)
	l.idleRules[true].ObserveBlock(&l.tip, d.getParticipation(d.excludedPercent > 0), &l.parameters)
	isNextAttemptSaved := func() bool {
		attemptIndex++
		return len(peeled.isSaved) > 0 && peeled.isSaved[attemptIndex%len(peeled.isSaved)]
	}
	l.active = slices.DeleteFunc(l.active, func(m *modelMember) bool {
		m.observeBlock(l, isNextAttemptSaved)
		if m.isIdle() {
			l.members[m.index] = nil
		}
		return l.members[m.index] == nil
	})
	firstIndex := attemptIndex
	for _, m := range others {
		attemptIndex = firstIndex // they belong to different variants
		m.observeBlock(l, isNextAttemptSaved)
	}
}
