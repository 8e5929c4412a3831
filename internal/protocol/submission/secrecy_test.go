package submission_test

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/testutil"
)

func TestEraseOverwritesPreparedSubmission(t *testing.T) {
	i := newInputs()
	prepared, err := i.prepareSubmission()
	testutil.RequireSuccess(t, err)
	late, err := prepared.Finish(testKeys, i.attempts, i.usedCount)
	testutil.RequireSuccess(t, err)
	early := prepared.GetEarlyParts()
	prepared.Erase()
	testutil.RequireEqual(t, "highest byte of the parts", slices.Max(slices.Concat(slices.Concat(early[:], late[:])...)), 0)
	testutil.RequireEqual(t, "all fields are zero", reflect.ValueOf(*prepared).IsZero(), true)
}

// BenchmarkFinishByCount interleaves idle and writing calls at random, so that
// their medians are comparable on a machine whose speed drifts.
func BenchmarkFinishByCount(b *testing.B) {
	i := newInputs()
	var durations [2][]time.Duration
	for b.Loop() {
		for _, isWriting := range rand.Perm(len(durations)) {
			prepared, err := i.prepareSubmission()
			testutil.RequireSuccess(b, err)
			start := time.Now()
			_, err = prepared.Finish(testKeys, i.attempts, isWriting*i.allowance)
			durations[isWriting] = append(durations[isWriting], time.Since(start))
			testutil.RequireSuccess(b, err)
			prepared.Erase()
		}
	}
	for isWriting, unit := range [...]string{"idle-median-ns", "writing-median-ns"} {
		slices.Sort(durations[isWriting])
		b.ReportMetric(float64(durations[isWriting][len(durations[isWriting])/2]), unit)
	}
}
