package admission_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"meridian.example/meridian/internal/protocol/admission"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

const one = ledger.ProbabilityOne

var parameters = ledger.Parameters{ProjectionCount: 2, CellCount: 256, WriteCount: 8, RoundCapacity: 160}

type chain struct {
	admission.Schedule
	height uint64
	load   admission.Load
}

func newChain(blockCount uint64) *chain {
	c := &chain{Schedule: admission.NewSchedule(parameters), load: admission.LoadNormal}
	for round := range blockCount {
		c.appendBlock(round+1, ledger.TableDecoded, 0)
	}
	return c
}

func (c *chain) appendBlock(round uint64, state ledger.TableState, strideShift uint8) uint32 {
	c.height++
	header := &ledger.Header{Height: c.height, Round: round, Table: state, StrideShift: strideShift, Rate: c.ComputeRate(parameters, round, state, c.load)}
	c.Schedule = c.Append(header)
	return header.Rate
}

func TestStoredCandidateKeepsItsRate(t *testing.T) {
	c := newChain(8)
	c.load = 0
	testutil.RequireEqual(t, "rate after an overflow", c.appendBlock(9, ledger.TableOverflowed, 0), 4*one)
}

func TestRateAfterSpoiledTables(t *testing.T) {
	for _, test := range []struct {
		state       ledger.TableState
		strideShift uint8
		expected    []uint32
		floor       uint32
	}{
		{ledger.TableOverflowed, 0, []uint32{one, one, one, one / 2, one / 2, one / 2, one / 4}, one / 100},
		{ledger.TableOverflowed, 2, []uint32{one / 2, one / 2, one / 2, one / 4}, one / 100},
		{ledger.TableDamaged, 0, []uint32{one}, one},
	} {
		c, round := newChain(8), uint64(8)
		appendBlocks := func(blockCount int, state ledger.TableState) (rates []uint32) {
			for range blockCount {
				round += 1 << test.strideShift
				rates = append(rates, c.appendBlock(round, state, test.strideShift))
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
		testutil.RequireEqual(t, fmt.Sprintf("rate after %d void rounds", voidCount), newChain(10).appendBlock(11+voidCount, ledger.TableShort, 0), 8*one)
	}
}

// A member must agree with a worker that has later blocks.
func TestKnownLimitsAreFinal(t *testing.T) {
	random, schedule := rand.New(rand.NewPCG(1, 2)), admission.NewSchedule(parameters)
	known, round, comparedCount := map[uint64]admission.Limits{}, uint64(0), 0
	for height := range uint64(2000) {
		round += 1 + random.Uint64N(4)
		schedule = schedule.Append(&ledger.Header{Height: height + 1, Round: round, Rate: 1 + random.Uint32N(8*one), StrideShift: uint8(random.UintN(3))})
		for later := round + 1; later < round+20; later++ {
			limits, isKnown := schedule.GetLimits(later)
			if expected, isRepeated := known[later]; isKnown && isRepeated {
				testutil.RequireEqual(t, fmt.Sprintf("limits of round %d at height %d", later, height+1), limits, expected)
				comparedCount++
			} else if isKnown {
				known[later] = limits
			}
		}
	}
	if comparedCount < 2000 {
		t.Errorf("%d limits were compared, expected at least 2,000", comparedCount)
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
