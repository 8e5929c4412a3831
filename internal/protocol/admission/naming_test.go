package admission_test

import (
	"fmt"
	"math/bits"
	"math/rand/v2"
	"testing"
	"time"

	"meridian.example/meridian/internal/protocol/admission"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// drawRound returns the round of the next block: mostly the next used one, and otherwise any later one.
func (c *chain) drawRound(random *rand.Rand, round uint64) uint64 {
	if random.IntN(4) == 0 {
		return round + 1 + random.Uint64N(1<<random.IntN(7))
	}
	return c.FindNextRound(round)
}

func drawRequest(random *rand.Rand) admission.Request {
	return admission.Request{Gap: ledger.Gap(random.IntN(2) * random.IntN(int(ledger.MaxGap)+1)), LeadRounds: uint8(random.IntN(1 << random.IntN(9)))}
}

// The start-up barrier and the leases rely on this, whatever the groups request.
func TestNamedRoundStaysNamed(t *testing.T) {
	random, c, previous := rand.New(rand.NewPCG(3, 4)), newChain(0), new(ledger.Header)
	for range 20000 {
		header := c.appendBlock(c.drawRound(random, previous.Round), ledger.TableDecoded, drawRequest(random))
		if inherited := previous.NamedRounds >> (header.Round - previous.Round); inherited&^header.NamedRounds != 0 || bits.Len32(header.NamedRounds) < admission.Lag {
			t.Fatalf("round %d names %b, and round %d named %b", header.Round, header.NamedRounds, previous.Round, previous.NamedRounds)
		}
		previous = header
	}
}

func TestMeanDistanceIsTheGap(t *testing.T) {
	const blockCount = 200
	for gap := range ledger.MaxGap + 1 {
		c, round := newChain(8), uint64(8)
		for range blockCount {
			round = c.FindNextRound(round)
			header := c.appendBlock(round, ledger.TableDecoded, admission.Request{Gap: gap, LeadRounds: 2})
			if count := bits.OnesCount32(header.NamedRounds); count < 2 || count > 3 {
				t.Fatalf("a header with gap %s names %d rounds, expected 2 or 3", gap, count)
			}
		}
		if distance := float64(round-8) / blockCount; distance < 0.97*gap.GetRounds() || distance > gap.GetRounds() {
			t.Errorf("the mean distance is %.2f, expected %s", distance, gap)
		}
	}
}

func TestNamesFollowTheRequest(t *testing.T) {
	for name, test := range map[string]struct {
		namedRounds uint32
		round       uint64
		request     admission.Request
		expected    uint32
	}{
		"every round":               {0b111, 101, admission.Request{LeadRounds: 3}, 0b111},
		"late header":               {0b111, 101, admission.Request{LeadRounds: 5}, 0b10011},
		"after a pause":             {0b111, 150, admission.Request{LeadRounds: 3}, 0b111},
		"late header after a pause": {0b111, 150, admission.Request{LeadRounds: 4}, 0b111000},
		"start of a gap":            {0b111, 101, admission.Request{Gap: 2, LeadRounds: 2}, 0b1011},
		"onset on a full link":      {0b111, 101, admission.Request{Gap: 2, LeadRounds: 4}, 0b101011},
		"late header in a gap":      {0b101010, 102, admission.Request{Gap: 2, LeadRounds: 8}, 0b10001010},
		"end of a gap":              {0b101010, 102, admission.Request{LeadRounds: 3}, 0b1110},
		"end of a long gap":         {0b100001000, 104, admission.Request{LeadRounds: 3}, 0b11100},
		"last round of a gap":       {0b1000, 104, admission.Request{LeadRounds: 3}, 0b11100},
	} {
		schedule, header := admission.NewSchedule(parameters).Append(&ledger.Header{Height: 7, Round: 100, NamedRounds: test.namedRounds}), &ledger.Header{Height: 8, Round: test.round}
		schedule.NameRounds(header, time.Second, test.request)
		testutil.RequireEqual(t, name, fmt.Sprintf("%b", header.NamedRounds), fmt.Sprintf("%b", test.expected))
	}
}

func TestClosingHeaderNamesNoNewRound(t *testing.T) {
	schedule := admission.NewSchedule(parameters).Append(&ledger.Header{Height: 7, Round: 100, Gap: 2, NamedRounds: 0b101010})
	header := &ledger.Header{Height: 8, Round: 102, Table: ledger.TableAbsent}
	schedule.NameRounds(header, time.Second, admission.Request{})
	testutil.RequireEqual(t, "named rounds and gap", [2]uint32{header.NamedRounds, uint32(header.Gap)}, [2]uint32{0b1010, 2})
}

func TestFirstHeaderAfterAnUpgradeCoversEveryEarlierWindow(t *testing.T) {
	schedule, header := admission.NewSchedule(parameters).Append(&ledger.Header{IsVersion2: true, Height: 7, Round: 100}), &ledger.Header{Height: 8, Round: 102}
	schedule.NameRounds(header, time.Second, admission.Request{})
	testutil.RequireEqual(t, "last named round", header.Round+uint64(bits.Len32(header.NamedRounds)), 100+admission.GetWindow(ledger.MinRoundDuration))
}

func TestFallbackRoundsAreAligned(t *testing.T) {
	schedule := admission.NewSchedule(parameters).Append(&ledger.Header{Height: 7, Round: 100, NamedRounds: 0b101})
	for shift, expected := range [][4]uint64{{101, 103, 104, 105}, {101, 103, 108, 110}, {101, 103, 112, 116}, {101, 103, 120, 128}, {101, 103, 120, 128}} {
		fallback, round, actual := schedule.WithFallback(uint8(shift)), uint64(100), [4]uint64{}
		for index := range actual {
			round = fallback.FindNextRound(round)
			actual[index] = round
		}
		testutil.RequireEqual(t, fmt.Sprint("rounds with shift ", shift), actual, expected)
	}
}

func TestOneGroupMovesNoMedian(t *testing.T) {
	honest := admission.Request{Gap: 2, LeadRounds: 3}
	for _, dishonest := range []admission.Request{{}, {Gap: 255, LeadRounds: 255}} {
		testutil.RequireEqual(t, "median", admission.ComputeMedian([]admission.Request{honest, dishonest, honest}), honest)
	}
	testutil.RequireEqual(t, "highest gap", admission.ComputeMedian([]admission.Request{{Gap: 255}}).Gap, ledger.MaxGap)
}

func TestRestartedWorkerEnforcesNoLowerRateThanMembersUse(t *testing.T) {
	random, c, round := rand.New(rand.NewPCG(5, 6)), newChain(8), uint64(8)
	restarted := admission.NewSchedule(parameters)
	for range 5000 {
		if random.IntN(6) == 0 {
			restarted = admission.NewSchedule(parameters)
		}
		round = c.drawRound(random, round)
		state := [...]ledger.TableState{ledger.TableDecoded, ledger.TableDamaged}[random.IntN(40)/39]
		restarted = restarted.Append(c.appendBlock(round, state, drawRequest(random)))
		for later := round + 1; later <= c.GetLastNamedRound(); later++ {
			if rate, _ := c.GetRate(later); restarted.GetEnforcedRate(later) < rate || c.GetEnforcedRate(later) != rate {
				t.Fatalf("round %d has the rate %d, and workers enforce %d and %d", later, rate, restarted.GetEnforcedRate(later), c.GetEnforcedRate(later))
			}
		}
	}
}
