package admission_test

import (
	"fmt"
	"math/rand/v2"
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
}

func newChain(blockCount uint64) *chain {
	c := &chain{Schedule: admission.NewSchedule(parameters)}
	for round := range blockCount {
		c.appendBlock(round+1, ledger.TableDecoded, 0)
	}
	return c
}

func (c *chain) appendBlock(round uint64, state ledger.TableState, strideShift uint8) uint32 {
	c.height++
	header := &ledger.Header{Height: c.height, Round: round, Table: state, StrideShift: strideShift, Rate: c.ComputeRate(parameters, round, state)}
	c.Schedule = c.Append(header)
	return header.Rate
}

func TestRateHalvesOncePerLag(t *testing.T) {
	for state, floor := range map[ledger.TableState]uint32{ledger.TableOverflowed: one / 100, ledger.TableDamaged: one} {
		c := newChain(10)
		for index := range uint64(40) {
			expected := max(floor, uint32(4*one)>>(index/admission.Lag))
			testutil.RequireEqual(t, fmt.Sprintf("rate after %d tables in state %v", index+1, state), c.appendBlock(11+index, state, 0), expected)
		}
		testutil.RequireEqual(t, "rate after a decoded table", c.appendBlock(51, ledger.TableDecoded, 0), floor+floor/16)
	}
}

func TestRateAfterVoidRoundsAndShortTables(t *testing.T) {
	for voidCount, expected := range []uint32{8 * one, 8 * one, 8 * one, 4 * one, 4 * one} {
		actual := newChain(10).appendBlock(11+uint64(voidCount), ledger.TableShort, 0)
		testutil.RequireEqual(t, fmt.Sprintf("rate after %d void rounds", voidCount), actual, expected)
	}
}

func TestUnusedRoundsAreNotVoid(t *testing.T) {
	c := newChain(7)
	for round := uint64(8); round < 60; round += 4 {
		testutil.RequireEqual(t, fmt.Sprintf("rate of round %d", round), c.appendBlock(round, ledger.TableDecoded, 2), 8*one)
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
			limits, isKnown := schedule.GetLimits(later, 0)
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
		{60, 85}: ledger.TableDecoded, {60, 86}: ledger.TableDamaged,
		{112, 0}: ledger.TableDecoded, {111, 0}: ledger.TableShort, {0, 0}: ledger.TableShort,
	} {
		testutil.RequireEqual(t, fmt.Sprintf("state with counts %v", counts), admission.ClassifyTable(parameters, counts[0], counts[1]), expected)
	}
}
