package countleak

import (
	"math"
	"math/rand/v2"
	"slices"

	"meridian.example/meridian/internal/member/private/release"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/admission"
	"meridian.example/meridian/ledger"
)

// Rates are in entries per second. A round of the default parameters lasts one second.
const (
	fullRosterSize = 6000
	meanRate       = 4.6
	peakRate       = 40.0
	busiestRate    = 4.3

	worldRosterSize, worldPeakRate, worldBusiestRate = 10000, 200.0, 20.0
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
}

func (d *deviation) isExcluded(member int) bool {
	if d.excludedPercent == 0 {
		return false
	}
	var source rand.PCG
	source.Seed(d.exclusionSeed, uint64(member))
	return source.Uint64()%100 < d.excludedPercent
}

// The busiest ownCohortCount members are excluded singly, and the others in as many sets. That
// varies the load more than independent exclusions do, and needs few copies of the rule.
const ownCohortCount = 32

// modelLedger runs the admission schedule, and the release rule of every member.
type modelLedger struct {
	*primitives
	seed uint64
	// Separate generators keep the arrivals equal in runs whose blocks differ.
	arrivalGenerator, tableGenerator, decoyGenerator *rand.Rand
	// decoyRound is the position in decoyAuthors.
	decoyRound int
	schedule   admission.Schedule
	tip        ledger.Header
	round      uint64
	deviation  deviation
	// admission is in force in round.
	admission ledger.Admission
	// members is nil at the index of an idle member, and active lists the others. unused saves allocations.
	members, active, unused []*modelMember
	// present is never excluded. cohorts is empty until the first exclusion, and then replaces it for members.
	present *cohort
	cohorts []cohort
	// onSaved, if not nil, is called for each saved single entry.
	onSaved func(author int, submissionRound uint64)
}

func newModelLedger(p *primitives, seed uint64) *modelLedger {
	l := &modelLedger{
		primitives: p, seed: seed, arrivalGenerator: rand.New(rand.NewPCG(seed, 1)), tableGenerator: rand.New(rand.NewPCG(seed, 2)),
		decoyGenerator: rand.New(rand.NewPCG(seed, 4)), schedule: admission.NewSchedule(p.parameters), members: make([]*modelMember, p.rosterSize), present: p.newCohort(),
	}
	l.decoyRound = l.arrivalGenerator.IntN(len(p.decoyAuthors))
	return l
}

func (p *primitives) newCohort() *cohort {
	return &cohort{Rule: release.NewRule(release.State{}, nil, ledger.Tip{Configuration: p.configuration})}
}

func (l *modelLedger) getCohort(member int) *cohort {
	if len(l.cohorts) == 0 {
		return l.present
	}
	return &l.cohorts[min(member, ownCohortCount+member%ownCohortCount)]
}

// applyExclusions follows a change of l.deviation.
func (l *modelLedger) applyExclusions() {
	if l.deviation.excludedPercent > 0 && len(l.cohorts) == 0 {
		for range 2 * ownCohortCount {
			l.cohorts = append(l.cohorts, cohort{Rule: l.present.Clone()})
		}
		for _, m := range l.active {
			m.cohort = l.getCohort(m.index)
		}
	}
	for index := range l.cohorts {
		l.cohorts[index].isExcluded = l.deviation.isExcluded(index)
	}
}

func (l *modelLedger) getMember(index int) *modelMember {
	if l.members[index] == nil {
		if len(l.unused) == 0 {
			l.unused = append(l.unused, new(modelMember))
		}
		l.members[index], l.unused = l.unused[len(l.unused)-1].resetMember(index, l.seed<<20+l.round, l.getCohort(index)), l.unused[:len(l.unused)-1]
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

// drawArrivalCount returns the arrivals of one round at rate.
func (p *primitives) drawArrivalCount(generator *rand.Rand, rate float64) (count int) {
	mean := rate * p.parameters.RoundDuration.Seconds()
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
	l.applyExclusions()
	return l.schedule.IsUsed(l.round)
}

// submitArrivals submits one round's entries of the Zipf authors from firstAuthor (0 or 1) on.
func (l *modelLedger) submitArrivals(rate float64, firstAuthor int) {
	weights, first := getZipfWeights(l.rosterSize), float64(firstAuthor)
	for range l.drawArrivalCount(l.arrivalGenerator, rate) {
		author, _ := slices.BinarySearch(weights, first+l.arrivalGenerator.Float64()*(weights[l.rosterSize-1]-first))
		l.getMember(author).submitSingles(l.round, 1)
	}
}

const (
	firstBatchAuthor = 100
	batchEntryCount  = 1000
)

// submitLists keeps c.batchCount members posting lists without a break. With a listInterval, new members post them
// at that interval instead, and as many run at a time while each has the full allowance.
func (l *modelLedger) submitLists(c load) {
	if c.listInterval > 0 {
		if l.round%c.listInterval == 0 {
			l.getMember((firstBatchAuthor+int(l.round/c.listInterval))%l.rosterSize).submitList(l.round, c.batchCount*int(c.listInterval)*l.parameters.WriteCount)
		}
		return
	}
	for index := range c.batchCount {
		if m := l.getMember((firstBatchAuthor + index) % l.rosterSize); m.listQueuedCount < l.parameters.WriteCount {
			m.submitList(l.round, batchEntryCount)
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

// drawDecoys draws as many rounds of decoys as the rule of the most delayed cohort asks for.
func (l *modelLedger) drawDecoys() {
	roundCount := l.present.GetDecoyRounds()
	for _, c := range l.cohorts {
		roundCount = max(roundCount, c.GetDecoyRounds())
	}
	for l.decoyRound++; roundCount > 0; roundCount-- {
		// The sources change slowly, so adjacent rounds stand for further draws of the same one.
		for _, author := range l.decoyAuthors[(l.decoyRound+int(math.Ceil(roundCount)))%len(l.decoyAuthors)] {
			if roundCount >= 1 || l.decoyGenerator.Float64() < roundCount {
				l.getMember(int(author)).decoyCount++
			}
		}
	}
}

// sendAttempts returns the accepted attempts of the active members.
func (l *modelLedger) sendAttempts() (entryCount, decoyCount int) {
	limits := l.getAdmission()
	l.present.startRound(l.round, limits)
	for index := range l.cohorts {
		l.cohorts[index].startRound(l.round, limits)
	}
	if limits.Allowance > 0 {
		l.drawDecoys()
	}
	for _, m := range l.active {
		m.sendAttempts(l.round, limits)
		entryCount, decoyCount, m.decoyCount = entryCount+m.acceptedCount-m.decoyCount, decoyCount+m.decoyCount, 0
	}
	return entryCount, decoyCount
}

// finishRound certifies the round's block unless it is void, and shows it to the active
// members and to others. The caller shows it to any cohort of its own.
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
	l.schedule = l.schedule.Append(&l.tip)
	l.present.observeBlock(l)
	for index := range l.cohorts {
		l.cohorts[index].observeBlock(l)
	}
	isNextAttemptSaved := func() bool {
		attemptIndex++
		return len(peeled.isSaved) > 0 && peeled.isSaved[attemptIndex%len(peeled.isSaved)]
	}
	l.active = slices.DeleteFunc(l.active, func(m *modelMember) bool {
		m.endAttempts(l, isNextAttemptSaved)
		if m.isIdle() {
			l.members[m.index], l.unused = nil, append(l.unused, m)
		}
		return m.isIdle()
	})
	firstIndex := attemptIndex
	for _, m := range others {
		attemptIndex = firstIndex // they belong to different variants
		m.endAttempts(l, isNextAttemptSaved)
	}
}
