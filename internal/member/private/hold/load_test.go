package hold

import (
	"math/rand/v2"
	"slices"
	"testing"

	"meridian.example/meridian/internal/protocol/admission"
	"meridian.example/meridian/ledger"
)

const (
	rosterSize   = 6000
	attemptCount = 128
	peakRate     = 42.5 // entries and members' decoys per round
)

// queueMember is a member whose entries all have their own ordering key.
type queueMember struct {
	rule *Rule
	// entries holds the arrivals that are neither in flight nor saved.
	entries, inFlight []Arrival
}

// loadModel runs the rule of every member that has entries, with queues in place of
// tables. Authors follow a Zipf distribution with exponent 1.
type loadModel struct {
	generator *rand.Rand
	weights   []float64 // cumulative
	members   []*queueMember
	// idle has the state of a member without entries.
	idle      *Rule
	tip       ledger.Header
	round     uint64
	schedule  admission.Schedule
	nextQueue QueueID

	maxLoad, overflowCount, savedCount int
	maxLatency, lastLateRound          uint64
}

func newLoadModel(seed uint64) *loadModel {
	generator := rand.New(rand.NewPCG(seed, 0))
	m := &loadModel{generator: generator, members: make([]*queueMember, rosterSize), idle: NewRule(generator, State{}), schedule: admission.NewSchedule(ledger.DefaultParameters())}
	sum := 0.0
	for rank := range rosterSize {
		sum += 1 / float64(rank+1)
		m.weights = append(m.weights, sum)
	}
	m.runRounds(5, peakRate, false)
	return m
}

func (m *loadModel) runRounds(roundCount int, arrivalRate float64, isVoid bool) {
	for range roundCount {
		m.round++
		for range computePoissonQuantile(arrivalRate, m.generator.Float64()) {
			m.submitEntry()
		}
		limits, isKnown := m.schedule.GetLimits(m.round, 0)
		if !isKnown {
			limits.Rate = min(limits.Rate, ledger.RateOne)
		}
		load := m.sendAttempts(float64(limits.Rate) / ledger.RateOne)
		if !isVoid {
			m.certifyRound(load)
		}
	}
}

func (m *loadModel) submitEntry() {
	author, _ := slices.BinarySearch(m.weights, m.generator.Float64()*m.weights[rosterSize-1])
	if m.members[author] == nil {
		m.members[author] = &queueMember{rule: NewRule(m.generator, m.idle.GetState())}
	}
	m.nextQueue++
	arrival, member := Arrival{Queue: m.nextQueue, Round: m.round, Count: 1}, m.members[author]
	member.rule.AddEntries(arrival)
	member.entries = append(member.entries, arrival)
}

func (m *loadModel) sendAttempts(rate float64) (load int) {
	const attemptWindow = 3
	for _, member := range m.members {
		if member == nil || m.round > m.tip.Round+attemptWindow {
			continue
		}
		member.rule.StartRound(m.round, rosterSize)
		writeCount := int(rate)
		if writeCount == 0 && m.generator.Float64() < rate {
			writeCount = 1
		}
		for index := 0; index < len(member.entries) && writeCount > 0; index++ {
			if entry := member.entries[index]; member.rule.CountReady(entry.Queue) > 0 {
				member.inFlight, member.entries = append(member.inFlight, entry), slices.Delete(member.entries, index, index+1)
				index, writeCount, load = index-1, writeCount-1, load+1
			}
		}
	}
	return load
}

func (m *loadModel) certifyRound(load int) {
	m.tip, m.maxLoad = ledger.Header{Height: m.tip.Height + 1, Round: m.round}, max(m.maxLoad, load)
	if load > attemptCount {
		m.tip.Table = ledger.TableOverflowed
		m.overflowCount++
	}
	m.tip.SetRate(m.schedule.ComputeRate(ledger.DefaultParameters(), m.round, m.tip.Table))
	m.schedule = m.schedule.Append(&m.tip)
	isAfterVoid := m.idle.GetState().Round+1 < m.round
	m.idle.ObserveHeader(&m.tip, ParticipationAccepted)
	for index, member := range m.members {
		if member == nil {
			continue
		}
		for _, entry := range member.inFlight {
			if load > attemptCount || isAfterVoid && entry.Round < m.round {
				member.entries = slices.Insert(member.entries, 0, entry)
			} else {
				member.rule.RemoveEntries(entry.Queue, 1)
				m.countSavedEntry(entry)
			}
		}
		member.inFlight = nil
		member.rule.ObserveHeader(&m.tip, ParticipationAccepted)
		if len(member.entries) == 0 {
			m.members[index] = nil
		}
	}
}

func (m *loadModel) countSavedEntry(entry Arrival) {
	m.savedCount++
	m.maxLatency = max(m.maxLatency, m.round-entry.Round)
	if m.round-entry.Round > 2 {
		m.lastLateRound = m.round
	}
}

func TestPauseAtPeakDrainsWithoutOverflow(t *testing.T) {
	for _, pauseRounds := range []int{3, 10, 60} {
		for seed := range uint64(3) {
			m := newLoadModel(seed)
			m.runRounds(pauseRounds, peakRate, true)
			resumeRound := m.round
			m.runRounds(2*pauseRounds+30, peakRate, false)
			drainRounds, maxRounds := int(m.lastLateRound-resumeRound), max(2*pauseRounds, 30)
			t.Logf("pause of %d rounds: drained in %d, highest load %d", pauseRounds, drainRounds, m.maxLoad)
			if m.overflowCount > 0 || drainRounds > maxRounds {
				t.Errorf("seed %d: %d overflows, expected none and a drain within %d rounds", seed, m.overflowCount, maxRounds)
			}
		}
	}
}

func TestRepeatedVoidRoundsCauseNoOverflow(t *testing.T) {
	for voidCount := 1; voidCount <= 4; voidCount++ {
		for _, goodCount := range []int{1, 2, 4, 8, 20} {
			m := newLoadModel(1)
			for range 8 {
				m.runRounds(voidCount, peakRate, true)
				m.runRounds(goodCount, peakRate, false)
			}
			t.Logf("%d void and %d good rounds: highest load %d", voidCount, goodCount, m.maxLoad)
			if m.overflowCount > 0 {
				t.Errorf("%d overflows, expected none", m.overflowCount)
			}
		}
	}
}

func TestSustainedGoodputUnderTenfoldOverload(t *testing.T) {
	const roundCount = 50
	m := newLoadModel(1)
	m.runRounds(roundCount, 400, false) // admission needs five halvings to find its rate
	m.savedCount = 0
	m.runRounds(roundCount, 400, false)
	t.Logf("%d entries a round, %d overflows", m.savedCount/roundCount, m.overflowCount)
	if m.savedCount < 60*roundCount {
		t.Error("expected at least 60 entries a round")
	}
}
