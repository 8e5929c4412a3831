package outbox

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

var benchmarkSubmissionCount = flag.Int("submission-count", 1_000_000, "size of the outbox in BenchmarkList")

// appendMixedRequests adds requests with uneven outcomes and recipients. A certified one has
// a time of up to 50 seconds after its number, in seconds.
func appendMixedRequests(t testing.TB, o *Outbox, generator *rand.Rand, start, end int) []*Request {
	requests := newRequests(start, end)
	for index, added := range requests {
		added.SubmittedAt, added.Recipients = int64(start+index)*1000, []string{"frequent"}
		if generator.IntN(300) == 0 {
			added.Recipients = append(added.Recipients, "rare")
		}
		switch generator.IntN(500) {
		case 0:
		case 1:
			added.Progress.Outcome = OutcomeCancelled
		case 2:
			added.Progress.Outcome, added.Failure = OutcomeFailed, &Failure{}
		default:
			added.Progress.Time = added.SubmittedAt + generator.Int64N(50_000)
			added.Progress.Outcome, added.Progress.Location = OutcomeCertified, Location{Height: uint64(added.Progress.Time/1000 + 1)}
		}
	}
	testutil.RequireSuccess(t, o.Append(0, requests...))
	o.TakePending()
	return requests
}

func listSequences(t testing.TB, o *Outbox, f Filter, cursor uint64, isDescending bool, limit int) (sequences []uint64) {
	for item, err := range o.ListRequests(f, cursor, isDescending) {
		testutil.RequireSuccess(t, err)
		sequences = append(sequences, item.Sequence)
		if len(sequences) == limit {
			break
		}
	}
	return sequences
}

func TestListAndCountEqualALinearScan(t *testing.T) {
	t.Parallel()
	const submissionCount, stepSize, pageLength = 4500, 100, 70
	generator, o := rand.New(rand.NewPCG(1, 0)), openOutbox(t, memfs.New(1))
	var all []*Request
	for start := 0; start < submissionCount; start += stepSize {
		all = append(all, appendMixedRequests(t, o, generator, start, start+stepSize)...)
	}
	for range 100 {
		outcome, recipient := Outcome(generator.IntN(5)), []string{"", "", "frequent", "rare", "absent"}[generator.IntN(5)]
		since := generator.Int64N(submissionCount*1000) * generator.Int64N(2)
		until := since + generator.Int64N(1<<(12+generator.IntN(13)))
		var expected []uint64
		for index, stored := range all {
			if (outcome == OutcomeAny || stored.Progress.Outcome == outcome) && (recipient == "" || slices.Contains(stored.Recipients, recipient)) &&
				since <= stored.GetTime() && stored.GetTime() <= until {
				expected = append(expected, uint64(index+1))
			}
		}
		f := Filter{Outcome: outcome, Recipient: recipient, Since: &since, Until: &until}
		testutil.RequireEqual(t, "count", must.Get(o.CountRequests(f)), len(expected))

		cursor, isDescending := generator.Uint64N(submissionCount)*generator.Uint64N(2), generator.IntN(2) == 0
		expected = slices.DeleteFunc(expected, func(sequence uint64) bool {
			return cursor > 0 && (sequence == cursor || sequence > cursor == isDescending)
		})
		if isDescending {
			slices.Reverse(expected)
		}
		if actual := listSequences(t, o, f, cursor, isDescending, pageLength); !slices.Equal(actual, expected[:min(pageLength, len(expected))]) {
			t.Fatalf("filter %+v from %d, descending %t, lists %v, expected %v", f, cursor, isDescending, actual, expected)
		}
	}
}

func TestListIsCompleteDuringCompactionAndReplacement(t *testing.T) {
	t.Parallel()
	o := openOutbox(t, memfs.New(1))
	appendRange(t, o, 0, 4)
	var sequences []uint64
	for item, err := range o.ListRequests(Filter{}, 0, false) {
		testutil.RequireSuccess(t, err)
		sequences = append(sequences, item.Sequence)
		if item.Sequence == 1 {
			completeRange(o, 0, 2)
			testutil.RequireSuccess(t, o.Replace([]*Request{must.Get(o.ReadRequest(3))}, nil))
			testutil.RequireSuccess(t, o.compactLog())
		}
	}
	if !slices.Equal(sequences, []uint64{1, 2, 3, 4}) {
		t.Errorf("the list is %v, expected 1 to 4", sequences)
	}
}

func BenchmarkList(b *testing.B) {
	directory := must.Get(vfs.OpenDirectory(b.TempDir()))
	defer directory.Close()
	generator, o, count := rand.New(rand.NewPCG(1, 0)), openOutbox(b, directory), *benchmarkSubmissionCount
	for start := 0; start < count; start += 1000 {
		appendMixedRequests(b, o, generator, start, start+1000)
	}
	for name, f := range map[string]Filter{
		"all": {}, "pending": {Outcome: OutcomePending}, "cancelled": {Outcome: OutcomeCancelled}, "rare-recipient": {Recipient: "rare"},
		"time-range": {Since: new(int64(count) * 333), Until: new(int64(count) * 777)},
	} {
		b.Run("page/"+name, func(b *testing.B) {
			for b.Loop() {
				listSequences(b, o, f, 0, true, 100)
			}
		})
		b.Run("count/"+name, func(b *testing.B) {
			for b.Loop() {
				must.Get(o.CountRequests(f))
			}
		})
	}
}
