package submission_test

import (
	"errors"
	"slices"
	"sync"
	"testing"

	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/crypto/count"
	"meridian.example/meridian/internal/crypto/dpf"
	"meridian.example/meridian/internal/protocol/submission"
	"meridian.example/meridian/internal/protocol/submission/submissiontest"
	"meridian.example/meridian/internal/testutil"
)

func requireError(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

// Group 0 has given member 1 another key, or member 1 tells only group 2 so.
func TestSubmissionUnderOtherKeysIsNotListed(t *testing.T) {
	for _, groups := range [][]int{{0, 1, 2}, {2}} {
		f := newFixture(t, newRound(10, 4))
		written := f.submitWrites(0, 2)
		parts, _ := f.buildParts(1, 1)
		for _, group := range groups {
			parts.Late[group][len(parts.Late[group])-count.ShareSize-count.ProofSize-1] ^= 1
		}
		testutil.RequireSuccess(t, errors.Join(f.deliverParts(1, parts)...))
		f.auditRound([]uint32{0}, 2)
		f.requireWrites(written)
	}
}

func TestEarlierCellCountsBecomeMultiplesOf8(t *testing.T) {
	p := newRound(10, 4).Configuration.Parameters
	for cellCount, expected := range map[int]int{8: 8, 16: 16, 64: 64, 100: 104, 136: 136, 140: 144, 682: 688, 20000: 4096} {
		p.CellCount = cellCount
		testutil.RequireEqual(t, "cell count", submission.GetCellGeometry(p).CellCount, expected)
	}
}

func TestDishonestSubmissionRejectsOnlyItself(t *testing.T) {
	type builder = func(submissiontest.Author) (submissiontest.Parts, error)
	editParts := func(edit func(*submissiontest.Parts)) builder {
		return func(a submissiontest.Author) (submissiontest.Parts, error) {
			parts, err := a.BuildGarbage(1)
			edit(&parts)
			return parts, err
		}
	}
	builders := map[string]builder{
		"bad proof":                 submissiontest.Author.BuildBadProof,
		"no late part":              editParts(func(p *submissiontest.Parts) { clear(p.Late[:]) }),
		"late part in two groups":   editParts(func(p *submissiontest.Parts) { p.Late[1] = nil }),
		"early part in two groups":  editParts(func(p *submissiontest.Parts) { p.Early[2] = nil }),
		"changed count share":       editParts(func(p *submissiontest.Parts) { p.Late[2][len(p.Late[2])-count.ShareSize] ^= 1 }),
		"count share of next group": editParts(func(p *submissiontest.Parts) { p.Late[0] = p.Late[1] }),
		// Each group's proof is valid, so only the digest shows the difference.
		"unequal count proofs": func(a submissiontest.Author) (submissiontest.Parts, error) {
			a.Random = newRandom(2)
			parts, err := a.BuildGarbage(1)
			a.Random = newRandom(2)
			other, otherErr := a.BuildGarbage(2)
			parts.Late[1] = other.Late[1]
			return parts, errors.Join(err, otherErr)
		},
	}
	round := newRound(10, 4)
	f := newFixture(t, round)
	for _, c := range f.getAuthor(1).ListCases() {
		builders[c.Name] = func(a submissiontest.Author) (submissiontest.Parts, error) { return a.BuildMalformed(c) }
	}
	for name, build := range builders {
		t.Run(name, func(t *testing.T) {
			f.TB, f.random = t, newRandom(1)
			f.startRound(round)
			written := f.submitWrites(0, 2)
			parts, err := build(f.getAuthor(1))
			testutil.RequireSuccess(t, err)
			f.deliverParts(1, parts)
			written = append(written, f.submitWrites(2, 1)...)
			f.auditRound([]uint32{0, 2}, 3)
			f.requireWrites(written)
		})
	}
}

// A dishonest group can list any member, so two groups must omit one with a bad proof. A bad
// share would void the round, so its group must omit it even if it skips the proof.
func TestTwoGroupsVerifyEachProofAndAllVerifyTheirShares(t *testing.T) {
	const badProofMember, badSharesMember = 0, 1
	round := newRound(10, 4)
	f := newFixture(t, round)
	var skippingGroups []int
	for range dpf.GroupCount {
		round.Number++
		f.startRound(round)
		badProof, err := f.getAuthor(badProofMember).BuildBadProof()
		testutil.RequireSuccess(t, err)
		badShares, _ := f.buildParts(badSharesMember, 0)
		for _, late := range badShares.Late {
			late[len(late)-count.ShareSize] ^= 1
		}
		testutil.RequireSuccess(t, errors.Join(append(f.deliverParts(badProofMember, badProof), f.deliverParts(badSharesMember, badShares)...)...))
		var listed []uint32
		for group, collection := range f.collections {
			items, _ := collection.Close(testKeys)
			for _, item := range items {
				listed, skippingGroups = append(listed, item.Member), append(skippingGroups, group)
			}
		}
		if !slices.Equal(listed, []uint32{badProofMember}) {
			t.Errorf("round %d: the groups list members %v, expected member %d once", round.Number, listed, badProofMember)
		}
	}
	if !slices.Equal(slices.Sorted(slices.Values(skippingGroups)), []int{0, 1, 2}) {
		t.Errorf("groups %v skipped the proof, expected each group once", skippingGroups)
	}
}

func TestUnconstrainedContentIsAccepted(t *testing.T) {
	f := newFixture(t, newRound(10, 4))
	written := []attempt.Attempt{{1}, {2}, {3}}
	for member, build := range []func(submissiontest.Author) (submissiontest.Parts, error){
		func(a submissiontest.Author) (submissiontest.Parts, error) { return a.BuildHonest(written[:1]) },
		func(a submissiontest.Author) (submissiontest.Parts, error) { return a.BuildFalseCount(written[1:], 0) },
		func(a submissiontest.Author) (submissiontest.Parts, error) { return a.BuildGarbage(2) },
		func(a submissiontest.Author) (submissiontest.Parts, error) {
			return a.BuildPoints([]dpf.Point{{Value: dpf.Cell{1}}}, 4)
		},
	} {
		parts, err := build(f.getAuthor(uint32(member)))
		testutil.RequireSuccess(t, err)
		f.deliverParts(uint32(member), parts)
	}
	f.auditRound(listMembers(4), 1+2+4)
	result := f.decodeTable()
	testutil.RequireEqual(t, "attempts", len(result.Attempts), len(written))
	testutil.RequireEqual(t, "undecoded cells", result.UndecodedCellCount, f.round.GetGeometry().ProjectionCount*(testAllowance+1))
}

// A member that fails over leaves an early part at one worker, and both parts at another.
func TestEarlyPartWithoutLatePartLeavesNoTrace(t *testing.T) {
	// One chunk of the parts is expanded, and the others never are.
	const memberCount = 20
	f := newFixture(t, newRound(memberCount, 4))
	collection := f.collections[0]
	for member := range uint32(memberCount) {
		parts, _ := f.buildParts(member, 1)
		testutil.RequireSuccess(t, collection.AddEarly(member, testAllowance, parts.Early[0], nil))
	}
	f.auditRound(nil, 0)
	cells, err := collection.TakeTable()
	testutil.RequireSuccess(t, err)
	testutil.RequireEqual(t, "table is zero", isZero(cells), true)
}

func TestFirstPartsOfMemberStay(t *testing.T) {
	f := newFixture(t, newRound(10, 4))
	first, written := f.buildParts(0, 2)
	second, _ := f.buildParts(0, 1)
	for group, c := range f.collections {
		requireError(t, c.AddLate(0, first.Late[group], nil), submission.ErrNoEarlyPart)
		requireError(t, c.AddEarly(0, testAllowance-1, first.Early[group], nil), submission.ErrMalformed)
		requireError(t, c.AddEarly(0, testAllowance, first.Early[group], nil), nil)
		requireError(t, c.AddEarly(0, testAllowance, first.Early[group], nil), submission.ErrDuplicate)
		requireError(t, c.AddEarly(0, testAllowance, second.Early[group], nil), submission.ErrDuplicate)
		requireError(t, c.AddLate(0, second.Late[group], nil), submission.ErrNoEarlyPart)
		requireError(t, c.AddLate(0, first.Late[group][1:], nil), submission.ErrMalformed)
		requireError(t, c.AddLate(0, first.Late[group], nil), nil)
		requireError(t, c.AddLate(0, first.Late[group], nil), submission.ErrDuplicate)
	}
	f.auditRound([]uint32{0}, 2)
	f.requireWrites(written)
}

func TestEachSumLeavesOnce(t *testing.T) {
	f := newFixture(t, newRound(10, 4))
	f.submitWrites(0, 1)
	f.submitWrites(1, 1)
	c := f.collections[0]
	sumCounts := func(isAccepted ...bool) error { _, err := c.SumCounts(isAccepted); return err }
	countItems := func() int { items, _ := c.Close(testKeys); return len(items) }
	takeTable := func() error { _, err := c.TakeTable(); return err }

	requireError(t, sumCounts(), submission.ErrPhase)
	testutil.RequireEqual(t, "items", countItems(), 2)
	testutil.RequireEqual(t, "items of a second Close", countItems(), 0)
	parts, _ := f.buildParts(2, 0)
	requireError(t, c.AddEarly(2, testAllowance, parts.Early[0], nil), submission.ErrClosed)
	requireError(t, takeTable(), submission.ErrPhase)
	testutil.RequireErrorContains(t, sumCounts(true), "has 1 elements, expected 2")
	requireError(t, sumCounts(true, false), nil)
	requireError(t, sumCounts(true, true), submission.ErrPhase)
	requireError(t, takeTable(), nil)
	requireError(t, takeTable(), submission.ErrPhase)
}

func TestFramesAreErased(t *testing.T) {
	f := newFixture(t, newRound(10, 4))
	parts, _ := f.buildParts(0, 1)
	// The buffer pool does not reuse these capacities, so the test may read the frames after their release.
	copyFrame := func(part []byte) []byte { return slices.Clip(slices.Clone(part)) }
	early, late, duplicate := copyFrame(parts.Early[0]), copyFrame(parts.Late[0]), copyFrame(parts.Late[0])
	c := f.collections[0]
	requireError(t, c.AddEarly(0, testAllowance, early, early), nil)
	requireError(t, c.AddLate(0, late, late), nil)
	requireError(t, c.AddLate(0, duplicate, duplicate), submission.ErrDuplicate)
	testutil.RequireEqual(t, "refused frame is zero", isZero(duplicate), true)
	c.Erase()
	c.Erase()
	testutil.RequireEqual(t, "stored frames are zero", isZero(early) && isZero(late), true)
	_, err := c.TakeTable()
	requireError(t, err, submission.ErrPhase)
}

func TestAbandonedRoundDoesNotAffectNextOne(t *testing.T) {
	f := newFixture(t, newRound(10, 4))
	for _, cellCount := range []int{256, 100, 256} {
		f.startRound(f.round)
		f.submitWrites(0, 1)
		round := newRound(10, 4)
		round.Configuration.Parameters.CellCount = cellCount
		f.startRound(round)
		written := f.submitWrites(1, 2)
		f.auditRound([]uint32{1}, 2)
		f.requireWrites(written)
	}
}

// Every part arrives twice, and there are enough for full chunks of proofs.
func TestConcurrentDelivery(t *testing.T) {
	const memberCount = 150
	f := newFixture(t, newRound(memberCount, 4))
	var submissions []submissiontest.Parts
	var written []attempt.Attempt
	var honest []uint32
	for member := range uint32(memberCount) {
		if member%10 == 5 {
			parts, err := f.getAuthor(member).BuildBadProof()
			testutil.RequireSuccess(t, err)
			submissions = append(submissions, parts)
			continue
		}
		parts, attempts := f.buildParts(member, max(0, 2-int(member%15)))
		submissions, written, honest = append(submissions, parts), append(written, attempts...), append(honest, member)
	}
	var senders sync.WaitGroup
	for index := range uint32(2 * memberCount) {
		senders.Go(func() {
			for _, err := range f.deliverParts(index/2, submissions[index/2]) {
				if !errors.Is(err, submission.ErrDuplicate) {
					t.Errorf("member %d: %v", index/2, err)
				}
			}
		})
	}
	senders.Wait()
	testutil.RequireEqual(t, "HasBacklog", f.collections[0].HasBacklog(), false)
	f.auditRound(honest, len(written))
	f.requireWrites(written)
}

func TestCloseDuringDeliveryListsExactlyTheAddedMembers(t *testing.T) {
	const memberCount = 100
	f := newFixture(t, newRound(memberCount, 4))
	c, results := f.collections[0], make([]error, memberCount)
	start, delivered := make(chan struct{}), make(chan struct{}, memberCount)
	var senders sync.WaitGroup
	for member := range uint32(memberCount) {
		parts, _ := f.buildParts(member, 1)
		senders.Go(func() {
			<-start
			results[member] = errors.Join(c.AddEarly(member, testAllowance, parts.Early[0], nil), c.AddLate(member, parts.Late[0], nil))
			delivered <- struct{}{}
		})
	}
	close(start)
	for range memberCount / 2 {
		<-delivered
	}
	items, _ := c.Close(testKeys)
	_, err := c.SumCounts(make([]bool, len(items)))
	testutil.RequireSuccess(t, err)
	cells, err := c.TakeTable()
	testutil.RequireSuccess(t, err)
	c.Erase()
	senders.Wait()
	testutil.RequireEqual(t, "table without accepted members is zero", isZero(cells), true)
	for member, err := range results {
		expected := submission.ErrClosed
		if slices.ContainsFunc(items, func(item submission.Item) bool { return item.Member == uint32(member) }) {
			expected = nil
		}
		requireError(t, err, expected)
	}
}
