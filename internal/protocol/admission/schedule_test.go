package admission

import (
	"math/rand/v2"
	"testing"

	"meridian.example/meridian/ledger"
)

// generateHeaders returns a chain with random parameters and void rounds.
func generateHeaders(random *rand.Rand, count int) []ledger.Header {
	headers, round := make([]ledger.Header, count), uint64(0)
	for index := range headers {
		round += 1 + random.Uint64N(2)*random.Uint64N(4)
		headers[index] = ledger.Header{
			Height: uint64(index + 1), Round: round, ParticipantCount: random.Uint32N(memberCount),
			Admission: ledger.Admission{Allowance: uint8(1 + random.IntN(8)), Probability: 1 + random.Uint32N(one)},
		}
	}
	return headers
}

func buildSchedule(p ledger.Parameters, headers ...ledger.Header) Schedule {
	schedule := NewSchedule(p)
	for index := range headers {
		schedule = schedule.Append(&headers[index])
	}
	return schedule
}

func TestGet(t *testing.T) {
	p := ledger.DefaultParameters()
	first := ledger.Header{Height: 1, Round: 5, Admission: ledger.Admission{Allowance: 3}}
	second := ledger.Header{Height: 2, Round: 8, Admission: ledger.Admission{Allowance: 2}}
	for index, c := range []struct {
		schedule  Schedule
		round     uint64
		allowance uint8
		isKnown   bool
	}{
		{buildSchedule(p), 2, 8, true},
		{buildSchedule(p), 3, 8, false},
		{buildSchedule(p, first), 0, 8, true},
		{buildSchedule(p, first), 6, 8, true},
		{buildSchedule(p, first), 7, 3, true},
		{buildSchedule(p, first), 8, 3, false},
		{buildSchedule(p, first, second), 9, 3, true},
		{buildSchedule(p, first, second), 10, 2, true},
		{buildSchedule(p, second), 9, 2, false},
		{buildSchedule(p, second), 10, 2, true},
	} {
		if actual, isKnown := c.schedule.Get(c.round); actual.Allowance != c.allowance || isKnown != c.isKnown {
			t.Errorf("case %d: got allowance %d and isKnown %v, expected %d and %v", index, actual.Allowance, isKnown, c.allowance, c.isKnown)
		}
	}
}

// A member that declared more than the true allowance would be rejected.
func TestKnownParametersMatchTheWholeChain(t *testing.T) {
	p := ledger.DefaultParameters()
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		headers, schedule := generateHeaders(random, 12), NewSchedule(p)
		for _, appended := range headers {
			if random.IntN(4) > 0 {
				schedule = schedule.Append(&appended)
			}
			for round := range appended.Round + 2*Lag {
				expected := getUnthrottled(p)
				for _, header := range headers {
					if header.Round+Lag <= round {
						expected = header.Admission
					}
				}
				if actual, isKnown := schedule.Get(round); isKnown && actual != expected {
					t.Fatalf("seed %d, height %d, round %d: got %+v, expected %+v", seed, appended.Height, round, actual, expected)
				}
			}
		}
	}
}

// A restarted replica has fewer headers, and later parameters than the genesis.
func TestRestartedReplicaComputesTheSameParameters(t *testing.T) {
	p, genesisParameters := ledger.DefaultParameters(), ledger.DefaultParameters()
	genesisParameters.WriteCount = 1
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		headers := generateHeaders(random, 1+random.IntN(12))
		previous, round := headers[:len(headers)-1], headers[len(headers)-1].Round
		load := Load{EmptyCellCount: random.IntN(200), UndecodedCellCount: random.IntN(100), DecodedCount: random.IntN(200)}
		expected := buildSchedule(genesisParameters, previous...).ComputeNext(p, round, load)
		actual := buildSchedule(p, previous[max(len(previous)-HistoryLength, 0):]...).ComputeNext(p, round, load)
		if actual != expected {
			t.Fatalf("seed %d: got %+v, expected %+v", seed, actual, expected)
		}
	}
}
