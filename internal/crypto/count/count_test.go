package count

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/crypto/curve"
	"meridian.example/meridian/internal/must"
)

var testContext = []byte("ledger, configuration, round, member")

type submission struct {
	proof     Proof
	shares    [groupCount]Share
	allowance int
	member    uint32
}

func newSubmission(member, value, allowance int) *submission {
	proof, shares, err := Prove(testContext, value, allowance, rand.NewChaCha8([32]byte{byte(member), byte(member >> 8)}))
	must.Succeed(err)
	return &submission{proof, shares, allowance, uint32(member)}
}

func (s *submission) parseClaim(group uint8) (*Claim, error) {
	return NewClaim(Statement{Context: testContext, Allowance: s.allowance, Group: group, Member: s.member}, &s.proof, &s.shares[group])
}

func (s *submission) isAcceptedBy(group uint8) bool {
	claim, err := s.parseClaim(group)
	return err == nil && new(Verifier).Verify([]*Claim{claim})[0]
}

// newClaims returns claims for group 0. The invalid ones have a wrong z.
func newClaims(claimCount int, isInvalid func(member int) bool) (claims []*Claim, expected []bool) {
	for member := range claimCount {
		s := newSubmission(member, member%9, 8)
		if isInvalid(member) {
			s.proof[ProofSize-curve.ScalarSize] ^= 1
		}
		claims, expected = append(claims, must.Get(s.parseClaim(0))), append(expected, !isInvalid(member))
	}
	return claims, expected
}

func TestEveryValueIsAcceptedAndReconstructed(t *testing.T) {
	for allowance := 1; allowance <= MaxAllowance; allowance++ {
		for value := range allowance + 1 {
			if testing.Short() && allowance > 8 && allowance < MaxAllowance && value%allowance > 1 {
				continue
			}
			s := newSubmission(0, value, allowance)
			var sums [groupCount]Sum
			for group := range uint8(groupCount) {
				if !s.isAcceptedBy(group) {
					t.Fatalf("group %d rejects value %d at allowance %d", group, value, allowance)
				}
				sums[group].Add(must.Get(s.parseClaim(group)))
			}
			if total, err := Reconstruct(sums); total != value || err != nil {
				t.Fatalf("total is %d (%v), expected %d", total, err, value)
			}
			sums[value%groupCount] = Sum{}
			if total, err := Reconstruct(sums); err == nil {
				t.Fatalf("two shares reconstruct to %d", total)
			}
		}
	}
}

func TestCoefficientsSumToAllowance(t *testing.T) {
	for allowance := 1; allowance <= MaxAllowance; allowance++ {
		if w := computeCoefficients(allowance); w[0]+w[1]+w[2]+w[3]+w[4]+w[5] != allowance || slices.Min(w[:]) < 0 {
			t.Errorf("coefficients of allowance %d are %v", allowance, w)
		}
	}
}

func TestInvalidArgumentsAreRefused(t *testing.T) {
	for _, arguments := range [][2]int{{-1, 8}, {9, 8}, {2, 1}, {0, 0}, {0, 33}} {
		if _, _, err := Prove(testContext, arguments[0], arguments[1], rand.NewChaCha8([32]byte{})); err == nil {
			t.Errorf("Prove accepts value and allowance %v", arguments)
		}
	}
	if _, _, err := Prove(testContext, 0, 1, bytes.NewReader(make([]byte, 31))); err == nil {
		t.Error("Prove accepts 31 random bytes")
	}
	s := newSubmission(0, 0, 1)
	for _, statement := range []Statement{{Allowance: 0}, {Allowance: 33}, {Allowance: 1, Group: 3}} {
		if _, err := NewClaim(statement, &s.proof, &s.shares[0]); err == nil {
			t.Errorf("NewClaim accepts %+v", statement)
		}
	}
}

func TestProofIsBoundToStatement(t *testing.T) {
	s := newSubmission(0, 0, 4)
	for _, statement := range []Statement{
		{Context: []byte("another round"), Allowance: 4},
		{Context: testContext, Allowance: 5},
		{Context: testContext, Allowance: 4, Group: 1},
	} {
		if new(Verifier).Verify([]*Claim{must.Get(NewClaim(statement, &s.proof, &s.shares[0]))})[0] {
			t.Errorf("proof is valid for %+v", statement)
		}
	}
}

// A point that a challenge omits could be solved for after the responses are chosen.
func TestChallengesCoverEveryEarlierPoint(t *testing.T) {
	proof := newSubmission(0, 0, 8).proof
	link := proof.computeLinkChallenge(testContext, 8)
	for index := range responsesOffset {
		modified := proof
		modified[index] ^= 1
		modifiedLink := modified.computeLinkChallenge(testContext, 8)
		if index < nonceCommitmentOffset && modifiedLink.Equal(link) == 1 {
			t.Errorf("y does not depend on byte %d", index)
		}
		if modified.computeChallenge(modifiedLink).Equal(proof.computeChallenge(link)) == 1 {
			t.Errorf("x does not depend on byte %d", index)
		}
	}
}

func TestEveryModifiedByteIsRejected(t *testing.T) {
	s := newSubmission(0, 3, 8)
	for name, encoded := range map[string][]byte{"proof": s.proof[:], "share": s.shares[1][:]} {
		for index := range encoded {
			encoded[index] ^= 1 << (index % 8)
			if s.isAcceptedBy(1) {
				t.Errorf("%s with modified byte %d is accepted", name, index)
			}
			encoded[index] ^= 1 << (index % 8)
		}
	}
}

func TestRepeatedEntropyRepeatsNoShare(t *testing.T) {
	first, second := newSubmission(0, 0, 8), newSubmission(0, 1, 8)
	_, third, _ := Prove([]byte("another round"), 0, 8, rand.NewChaCha8([32]byte{}))
	for group, share := range first.shares {
		if share == second.shares[group] || share == third[group] {
			t.Errorf("share of group %d repeats", group)
		}
	}
}

func TestDishonestProver(t *testing.T) {
	addToBitCommitment := func(p *prover, terms ...curve.Term) { p.bitCommitment.Add(p.bitCommitment, curve.SumTerms(terms...)) }
	minusOne := new(scalar).Negate(smallScalars[1])
	torsion := must.Get(new(point).SetBytes(must.Get(hex.DecodeString("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05"))))
	for name, test := range map[string]struct {
		value      *scalar
		bits       [4]int
		modify     func(*prover)
		isAccepted bool
	}{
		"honest control":  {value: smallScalars[8], bits: [4]int{1, 1, 1, 1}, isAccepted: true},
		"above allowance": {value: convertToScalar(9), bits: [4]int{1, 1, 1, 1}},
		"negative":        {value: minusOne},
		"excess cancelled in B": {value: convertToScalar(9), bits: [4]int{1, 1, 1, 1}, modify: func(p *prover) {
			addToBitCommitment(p, valueGenerator.scaleBy(minusOne))
		}},
		"bit of value 2": {value: convertToScalar(9), bits: [4]int{1, 1, 1, 1}, modify: func(p *prover) {
			p.bits[3] = smallScalars[2]
			negated := productGenerators[3].scaleBy(new(scalar).Negate(p.nonces[3]))
			addToBitCommitment(p, bitGenerators[3].scaleBy(smallScalars[1]), negated, negated)
		}},
		// Acceptance must not depend on the weights, and the sums must still open.
		"small-order components": {value: smallScalars[0], isAccepted: true, modify: func(p *prover) {
			for _, target := range append(p.commitments[:], p.bitCommitment) {
				target.Add(target, torsion)
			}
		}},
	} {
		var p prover
		s := submission{shares: p.splitValue(test.value), allowance: 8}
		p.commitBits(test.bits[:])
		if test.modify != nil {
			test.modify(&p)
		}
		s.proof = p.createProof(testContext, s.allowance)
		for group := range uint8(groupCount) {
			if s.isAcceptedBy(group) != test.isAccepted {
				t.Errorf("%s: acceptance by group %d is not %t", name, group, test.isAccepted)
			}
			if claim := must.Get(s.parseClaim(group)); !claim.share.matchesCommitment(&claim.commitments[group]) {
				t.Errorf("%s: share of group %d does not open its commitment", name, group)
			}
		}
	}
}

// The bits above those of the allowance have the coefficient zero.
func TestSpareBitsAddNothing(t *testing.T) {
	for value, isAccepted := range map[int]bool{8: true, 9: false} {
		var p prover
		s := submission{shares: p.splitValue(convertToScalar(value)), allowance: 8}
		p.commitBits(slices.Repeat([]int{1}, bitCount))
		if s.proof = p.createProof(testContext, s.allowance); s.isAcceptedBy(0) != isAccepted {
			t.Errorf("acceptance of value %d is not %t", value, isAccepted)
		}
	}
}

func TestErrorsDoNotCancel(t *testing.T) {
	offset := &opening{blinding: *smallScalars[1]}
	for name, selectTargets := range map[string]func([]*Claim) (*opening, *opening){
		"two shares":      func(c []*Claim) (*opening, *opening) { return &c[0].share, &c[1].share },
		"two proofs":      func(c []*Claim) (*opening, *opening) { return &c[0].linkedResponse, &c[1].linkedResponse },
		"share and proof": func(c []*Claim) (*opening, *opening) { return &c[0].share, &c[0].linkedResponse },
	} {
		claims, _ := newClaims(2, func(int) bool { return false })
		first, second := selectTargets(claims)
		first.add(offset)
		second.addScaled(new(scalar).Negate(smallScalars[1]), offset)
		if new(Verifier).Verify(claims)[0] {
			t.Errorf("opposite errors in %s are accepted", name)
		}
	}
}

func TestVerifierFindsAndIsolatesOffenders(t *testing.T) {
	for _, period := range []int{1, 2, 10, MaxChunkLength + 5} {
		claims, expected := newClaims(MaxChunkLength+6, func(member int) bool { return member%period == 0 })
		var verifier Verifier
		for round := range 2 {
			if actual := verifier.Verify(claims); !slices.Equal(actual, expected) {
				t.Fatalf("period %d, round %d: result is %v, expected %v", period, round, actual, expected)
			}
		}
		for _, chunk := range verifier.partitionEquations(weighClaims(claims)) {
			if hasOffender := slices.ContainsFunc(chunk, func(e equation) bool { return !expected[e.index] }); hasOffender != (len(chunk) == 1) {
				t.Errorf("period %d: chunk of length %d has an offender: %t", period, len(chunk), hasOffender)
			}
		}
	}
}

func TestIsolationEnds(t *testing.T) {
	var verifier Verifier
	claims := []*Claim{{member: 7}}
	verifier.updateOffenders(claims, []bool{false})
	validCount := 0
	for ; len(verifier.offenders) > 0 && validCount <= isolationLength; validCount++ {
		verifier.updateOffenders(claims, []bool{true})
	}
	if validCount != isolationLength {
		t.Errorf("isolation ends after %d valid claims, expected %d", validCount, isolationLength)
	}
}

func TestMaskedTotalAfterMerge(t *testing.T) {
	var sums [groupCount]Sum
	for group := range uint8(groupCount) {
		var workers [3]Sum // The last one stays empty.
		for member := range 6 {
			workers[member%2].Add(must.Get(newSubmission(member, member, 8).parseClaim(group)))
		}
		for _, worker := range workers {
			var decoded Sum
			must.Succeed(codec.Unmarshal(codec.Marshal(worker), &decoded))
			sums[group].Merge(&decoded)
		}
	}
	ownMask := DeriveMask([32]byte{})
	total := sums[0].NewMaskedTotal(&ownMask)
	expected := 0 + 1 + 2 + 3 + 4 + 5 + ownMask.GetLowBits()
	for _, group := range []uint8{1, 2} {
		mask := DeriveMask([32]byte{group})
		expected += mask.GetLowBits()
		commitment, masked := mask.ComputeCommitment(), sums[group].OpenMasked(&mask)
		shifted := masked
		shifted[0] ^= 1
		if total.AddOpening(group, &commitment, &shifted) == nil {
			t.Errorf("shifted opening of group %d is accepted", group)
		}
		must.Succeed(total.AddOpening(group, &commitment, &masked))
	}
	if total.GetLowBits() != expected {
		t.Errorf("masked total is %d, expected %d", total.GetLowBits(), expected)
	}
}

// A wrap-around would change the low bits of the total, and so the number of decoys.
func TestLargestMaskedTotalDoesNotWrap(t *testing.T) {
	largestMask := curve.ReduceScalar(bytes.Repeat([]byte{0xff}, maskSize))
	total := new(scalar).MultiplyAdd(smallScalars[groupCount], largestMask, curve.ReduceScalar([]byte{0xff, 0xff, 0xff, 0xff}))
	if expected := uint64(math.MaxUint32 - groupCount); getLowBits(total) != expected {
		t.Errorf("the low bits of the largest total are %d, expected %d", getLowBits(total), expected)
	}
}

func TestMalformedSumIsRefused(t *testing.T) {
	for _, data := range [][]byte{nil, make([]byte, SumSize), bytes.Repeat([]byte{0xff}, SumSize), make([]byte, SumSize+1)} {
		if new(Sum).UnmarshalBinary(data) == nil {
			t.Errorf("sum %x is accepted", data)
		}
	}
}

func BenchmarkProve(b *testing.B) {
	random := rand.NewChaCha8([32]byte{})
	for _, value := range []int{0, 8} {
		b.Run(fmt.Sprint("value=", value), func(b *testing.B) {
			for b.Loop() {
				_, _, _ = Prove(testContext, value, 8, random)
			}
		})
	}
}

func BenchmarkNewClaim(b *testing.B) {
	s := newSubmission(0, 1, 8)
	for b.Loop() {
		must.Get(s.parseClaim(0))
	}
}

func BenchmarkVerify(b *testing.B) {
	for _, test := range []struct {
		claimCount            int
		hasOffenders, isKnown bool
	}{{1, false, false}, {8, false, false}, {32, false, false}, {640, false, false}, {640, true, false}, {640, true, true}} {
		b.Run(fmt.Sprintf("%+v", test), func(b *testing.B) {
			claims, _ := newClaims(test.claimCount, func(member int) bool { return test.hasOffenders && member%10 == 0 })
			verifier := new(Verifier)
			verifier.Verify(claims)
			for b.Loop() {
				if !test.isKnown {
					verifier = new(Verifier)
				}
				verifier.Verify(claims)
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*len(claims)), "us/claim")
		})
	}
}
