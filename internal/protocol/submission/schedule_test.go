package submission_test

import (
	"fmt"
	"slices"
	"testing"

	"meridian.example/meridian/internal/protocol/submission"
	"meridian.example/meridian/internal/testutil"
)

func TestScheduleAssignsAllDecoysToActiveMembers(t *testing.T) {
	const attemptCount = 16
	for _, memberCount := range []int{5, 12, 100, 160, 161, 500} {
		round := newRound(memberCount, attemptCount)
		members := round.Configuration.Members
		for index := range members {
			members[index].Revoked, members[index].Pending = index%4 == 1, index%4 == 2
		}
		var expected []submission.Supplier
		totalCount, maxCount := 0, 0
		for member := range uint32(memberCount + 9) {
			if decoyCount := submission.CountDecoys(round, member); decoyCount > 0 {
				testutil.RequireEqual(t, "supplier is active", members[member].IsActive(), true)
				expected = append(expected, submission.Supplier{Member: member, DecoyCount: decoyCount})
				totalCount, maxCount = totalCount+decoyCount, max(maxCount, decoyCount)
			}
		}
		testutil.RequireEqual(t, "decoys", totalCount, 5*attemptCount)
		testutil.RequireEqual(t, "GetMaxDecoyCount", submission.GetMaxDecoyCount(round.Configuration), maxCount)
		if actual := submission.ListSuppliers(round); !slices.Equal(actual, expected) {
			t.Errorf("suppliers are %v, expected %v", actual, expected)
		}
	}
}

func TestEveryMajorityOfSmallRosterSuppliesEnough(t *testing.T) {
	for _, attemptCount := range []int{4, 16, 128} {
		for memberCount := 1; memberCount <= 5*attemptCount/2; memberCount++ {
			suppliers := submission.ListSuppliers(newRound(memberCount, attemptCount))
			testutil.RequireEqual(t, "suppliers", len(suppliers), memberCount)
			slices.SortFunc(suppliers, func(a, b submission.Supplier) int { return a.DecoyCount - b.DecoyCount })
			decoyCount := 0
			for _, supplier := range suppliers[:memberCount/2+1] {
				decoyCount += supplier.DecoyCount
			}
			if decoyCount < 2*attemptCount {
				t.Errorf("a majority of %d members supplies %d decoys, expected at least %d", memberCount, decoyCount, 2*attemptCount)
			}
		}
	}
}

func TestFixedMajoritiesOfLargeRosterSupplyEnough(t *testing.T) {
	const attemptCount, roundCount = 128, 200
	for _, memberCount := range []uint32{430, 960, 6000, 60000} {
		round := newRound(int(memberCount), attemptCount)
		for range roundCount {
			round.Number++
			decoys := listDecoys(round)
			for name, isAbsent := range map[string]func(submission.DecoyTerm) bool{
				"first half":         func(d submission.DecoyTerm) bool { return d.Member < memberCount/2 },
				"second half":        func(d submission.DecoyTerm) bool { return d.Member > memberCount/2 },
				"every second index": func(d submission.DecoyTerm) bool { return d.Member%2 == 0 },
				"every third index":  func(d submission.DecoyTerm) bool { return d.Member%3 == 0 },
			} {
				if decoyCount := len(slices.DeleteFunc(slices.Clone(decoys), isAbsent)); decoyCount < 2*attemptCount {
					t.Errorf("round %d, %d members without the %s: %d decoys, expected at least %d", round.Number, memberCount, name, decoyCount, 2*attemptCount)
				}
			}
		}
	}
}

func TestScheduleVectors(t *testing.T) {
	actual := []byte("# {member decoys} for ledger ID 01 00..00 and K = 4. All members are active.\n")
	for _, memberCount := range []int{7, 6000} {
		round := newRound(memberCount, 4)
		for range 2 {
			round.Number++
			actual = fmt.Appendf(actual, "%d members, round %d: %v\n", memberCount, round.Number, submission.ListSuppliers(round))
		}
	}
	testutil.CheckGoldenFile(t, "testdata/schedule.txt", actual)
}
