package worker

import (
	"slices"
	"testing"

	"meridian.example/meridian/internal/protocol/admission"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// listShifts returns the request after each of 100 rounds, if it comes into force with its lag.
func listShifts(getLoad func(round uint64, stride int) roundLoad) (shifts []uint8) {
	var request strideRequest
	schedule, height := admission.NewSchedule(ledger.DefaultParameters()), uint64(0)
	for round := uint64(1); round <= 100; round++ {
		if limits, _ := schedule.GetLimits(round, 0); limits.IsUsed(round) {
			request.addRound(round, limits.StrideShift, getLoad(round, 1<<limits.StrideShift))
			height++
			schedule = schedule.Append(&ledger.Header{Height: height, Round: round, StrideShift: request.requestedShift})
		}
		shifts = append(shifts, request.requestedShift)
	}
	return shifts
}

func TestStrideIsNoLongerThanTheLinkNeeds(t *testing.T) {
	for linkShare, expected := range map[float64][]uint8{0.9: {0}, 1.7: {0, 1, 0}, 3: {0, 1, 2, 1, 0}} {
		shifts := listShifts(func(round uint64, _ int) roundLoad {
			if round > 70 {
				return roundLoad{memberCount: 1000, linkShare: 0.5}
			}
			return roundLoad{memberCount: 1000, linkShare: linkShare}
		})
		if actual := slices.Compact(shifts); !slices.Equal(actual, expected) {
			t.Errorf("with a link share of %g the shifts are %v, expected %v", linkShare, actual, expected)
		}
	}
}

func TestLateMembersLengthenTheStrideOnlyIfManyAndRepeatedly(t *testing.T) {
	for name, test := range map[string]struct {
		memberCount, lateCount int
		interval               uint64
		expected               uint8
	}{
		"a third": {1000, 333, 1, 1}, "a tenth": {1000, 100, 1, 0}, "every third round": {1000, 900, 3, 0}, "small roster": {12, 12, 1, 0},
	} {
		shifts := listShifts(func(round uint64, stride int) roundLoad {
			if stride > 1 || round%test.interval != 0 {
				return roundLoad{memberCount: test.memberCount}
			}
			return roundLoad{memberCount: test.memberCount, lateCount: test.lateCount}
		})
		testutil.RequireEqual(t, name, slices.Max(shifts), test.expected)
	}
}

func TestMembersThatExceedTheUsualRateLengthenTheStrideAtOnce(t *testing.T) {
	shifts := listShifts(func(uint64, int) roundLoad { return roundLoad{memberCount: 3000, linkShare: 1.1, usualLinkShare: 1.1} })
	if actual := slices.Compact(shifts); !slices.Equal(actual, []uint8{1}) {
		t.Errorf("the shifts are %v, expected 1 from the first round on", actual)
	}
}
