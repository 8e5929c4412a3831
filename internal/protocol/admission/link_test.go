package admission_test

import (
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/protocol/admission"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestLinkRequestCoversTheLoad(t *testing.T) {
	for load, expected := range map[float64]admission.Request{1.1: {Gap: 2, LeadRounds: 4}, 2.1: {Gap: 2, LeadRounds: 4}, 3.2: {Gap: 6, LeadRounds: 7}, 1e9: {Gap: ledger.MaxGap, LeadRounds: ledger.MaxNamedDistance}} {
		testutil.RequireEqual(t, fmt.Sprint("request at load ", load), admission.ComputeLinkRequest(time.Second, 100*time.Millisecond, load), expected)
	}
	for load, expected := range map[float64]uint8{1.1: 2, 3.2: 2, 1e9: admission.MaxFallbackShift} {
		testutil.RequireEqual(t, fmt.Sprint("fallback shift at load ", load), admission.GetLinkFallbackShift(load), expected)
	}
}

func TestShortWindowLeavesOutOnlyConsecutiveRounds(t *testing.T) {
	for namedRounds, expected := range map[uint32][2]uint64{0b111: {101, 120}, 0b101010: {102, 104}} {
		schedule := admission.NewSchedule(parameters).Append(&ledger.Header{Height: 7, Round: 100, NamedRounds: namedRounds}).WithFallback(admission.OnsetShift).WithShortWindow()
		first := schedule.FindNextRound(100)
		testutil.RequireEqual(t, fmt.Sprintf("rounds after a header that names %b", namedRounds), [2]uint64{first, schedule.FindNextRound(first)}, expected)
	}
}
