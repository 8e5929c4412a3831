package admission_test

import (
	"cmp"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/protocol/admission"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

const one = ledger.ProbabilityOne

var parameters = ledger.Parameters{ProjectionCount: 2, CellCount: 256, WriteCount: 8, RoundCapacity: 160}

type chain struct {
	admission.Schedule
	height uint64
}

func newChain(blockCount uint64) *chain {
	c := &chain{Schedule: admission.NewSchedule(parameters)}
	for round := range blockCount {
		c.appendBlock(round+1, ledger.TableDecoded, admission.Request{})
	}
	return c
}

// appendBlock certifies round with request, and returns its header.
func (c *chain) appendBlock(round uint64, state ledger.TableState, request admission.Request) *ledger.Header {
	c.height++
	header := &ledger.Header{Height: c.height, Round: round, Table: state, Rate: c.ComputeRate(parameters, round, state)}
	c.NameRounds(header, time.Second, request)
	c.Schedule = c.Append(header)
	return header
}

func TestRateAfterSpoiledTables(t *testing.T) {
	for _, test := range []struct {
		state    ledger.TableState
		gap      ledger.Gap
		expected []uint32
		floor    uint32
	}{
		{ledger.TableOverflowed, 0, []uint32{one, one, one, one / 2, one / 2, one / 2, one / 4}, one / 100},
		{ledger.TableOverflowed, 2, []uint32{one, one, one, one / 2, one / 2, one / 2, one / 4}, one / 100},
		{ledger.TableDamaged, 0, []uint32{one}, one},
	} {
		c, round := newChain(8), uint64(8)
		appendBlocks := func(blockCount int, state ledger.TableState) (rates []uint32) {
			for range blockCount {
				round = c.FindNextRound(round)
				rates = append(rates, c.appendBlock(round, state, admission.Request{Gap: test.gap}).Rate)
			}
			return rates
		}
		appendBlocks(5, ledger.TableDecoded)
		if rates := appendBlocks(40, test.state); !slices.Equal(rates[:len(test.expected)], test.expected) || rates[39] != test.floor {
			t.Errorf("rates are %v, expected %+v", rates, test)
		}
		testutil.RequireEqual(t, "rate after a decoded table", appendBlocks(1, ledger.TableDecoded)[0], test.floor+test.floor/16)
	}
}

func TestVoidRoundsAndShortTablesKeepTheRate(t *testing.T) {
	for voidCount := range uint64(10) {
		testutil.RequireEqual(t, fmt.Sprintf("rate after %d void rounds", voidCount), newChain(10).appendBlock(11+voidCount, ledger.TableShort, admission.Request{}).Rate, 8*one)
	}
}

// A member must agree with a worker that has later blocks.
func TestKnownLimitsAreFinal(t *testing.T) {
	random, c := rand.New(rand.NewPCG(1, 2)), newChain(0)
	known, round, comparedCount := map[uint64]uint32{}, uint64(0), 0
	for range 2000 {
		round = c.drawRound(random, round)
		c.appendBlock(round, ledger.TableState(random.UintN(4)), drawRequest(random))
		for later := round + 1; later < round+40; later++ {
			rate, isKnown := c.GetRate(later)
			if expected, isRepeated := known[later]; isKnown && isRepeated {
				testutil.RequireEqual(t, fmt.Sprintf("rate of round %d at height %d", later, c.height), rate, expected)
				comparedCount++
			} else if isKnown {
				known[later] = rate
			}
		}
	}
	if comparedCount < 2000 {
		t.Errorf("%d limits were compared, expected at least 2,000", comparedCount)
	}
}

// A member that does not know the rate declares one write, so current headers must suffice for every round duration.
func TestRatesOfNamedRoundsAreKnown(t *testing.T) {
	for _, roundDuration := range []time.Duration{ledger.MinRoundDuration, 125 * time.Millisecond, 200 * time.Millisecond, 275 * time.Millisecond, time.Second} {
		random, schedule := rand.New(rand.NewPCG(1, 2)), admission.NewSchedule(parameters)
		// Each header's rate is its height. expectedRates has the rounds after the previous header's last named one.
		expectedRates, round, lastNamedRound := map[uint64]uint32{}, uint64(0), uint64(admission.Lag)
		for height := uint64(1); height <= 400; height++ {
			round = schedule.FindNextRound(round)
			header, request := &ledger.Header{Height: height, Round: round, Rate: uint32(height)}, admission.Request{}
			if height > 200 && height%50 == 0 {
				request = drawRequest(random)
			}
			schedule.NameRounds(header, roundDuration, request)
			schedule = schedule.Append(header)
			for ; lastNamedRound < round+uint64(bits.Len32(header.NamedRounds)); lastNamedRound++ {
				expectedRates[lastNamedRound+1] = header.Rate
			}
			for later := round; later <= lastNamedRound; later++ {
				if rate, isKnown := schedule.GetRate(later); !isKnown || rate != cmp.Or(expectedRates[later], 8*one) {
					t.Fatalf("round duration %v, height %d: GetRate(%d) = %d, %t, expected %d, true", roundDuration, height, later, rate, isKnown, cmp.Or(expectedRates[later], 8*one))
				}
			}
		}
	}
}

func TestClassifyTable(t *testing.T) {
	for counts, expected := range map[[2]int]ledger.TableState{
		{128, 0}: ledger.TableDecoded, {160, 0}: ledger.TableDecoded, {161, 0}: ledger.TableDamaged,
		{60, 128}: ledger.TableDecoded, {60, 129}: ledger.TableDamaged,
		{112, 0}: ledger.TableDecoded, {111, 0}: ledger.TableShort, {0, 0}: ledger.TableShort,
	} {
		testutil.RequireEqual(t, fmt.Sprintf("state with counts %v", counts), admission.ClassifyTable(parameters, counts[0], counts[1]), expected)
	}
}

func TestForgedAttemptsAllowNoRetries(t *testing.T) {
	for counts, expected := range map[[2]int]bool{{160, 256}: true, {160, 257}: false, {262, 0}: true, {263, 0}: false} {
		header := &ledger.Header{Rate: one, EntryCount: uint32(admission.GetEntryLimit(parameters, counts[0], counts[1]))}
		testutil.RequireEqual(t, fmt.Sprintf("AllowsRetries with counts %v", counts), admission.AllowsRetries(parameters, header), expected)
	}
}
