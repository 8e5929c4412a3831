package admission_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/internal/protocol/admission"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// listStrides returns the stride shifts of headers that are the given distances apart.
func listStrides(load admission.Load, distances ...uint64) (shifts string) {
	schedule, round := admission.NewSchedule(parameters), uint64(1000)
	for index, distance := range slices.Concat(slices.Repeat([]uint64{1}, 10), distances) {
		round += distance
		header := &ledger.Header{Height: uint64(index + 1), Round: round, Rate: one, StrideShift: schedule.ComputeStrideShift(round, admission.LoadNormal)}
		if index == 10 {
			header.StrideShift = schedule.ComputeStrideShift(round, load)
		}
		schedule, shifts = schedule.Append(header), shifts+fmt.Sprint(header.StrideShift)
	}
	return strings.TrimPrefix(shifts, "0000000000")
}

func TestStrideFollowsRepeatedGapsAndEndsByItself(t *testing.T) {
	for name, test := range map[string]struct {
		load      admission.Load
		distances []uint64
		expected  string
	}{
		"three failovers":       {admission.LoadNormal, []uint64{3, 1, 3, 3, 1}, "00000"},
		"pause and failover":    {admission.LoadNormal, []uint64{600, 2, 3, 1}, "0000"},
		"overload that ends":    {admission.LoadNormal, []uint64{6, 6, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 1, 1}, "011111111000000"},
		"overload that lasts":   {admission.LoadNormal, []uint64{6, 6, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 6}, "01111111100001"},
		"most members delayed":  {admission.LoadExcessive, []uint64{1, 1, 1, 1, 2, 2, 2, 2, 2}, "111111110"},
		"stored with stride 4":  {2, []uint64{2, 4, 4}, "211"},
		"stored without stride": {0, []uint64{600}, "0"},
	} {
		testutil.RequireEqual(t, name, listStrides(test.load, test.distances...), test.expected)
	}
}
