package combine

import (
	"bytes"
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"math"
	"slices"
	"sort"
	"testing"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"

	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/crypto/cell"
	"meridian.example/meridian/internal/crypto/curve"
	"meridian.example/meridian/internal/crypto/decoy"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/parallel"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// sample is a vector of binary features, eight to a byte.
type sample struct {
	features []byte
	label    int
}

func (s *sample) getFeature(index int) int { return int(s.features[index/8] >> (index % 8) & 1) }

// measureAUC trains naive Bayes on the first half of samples, with the features that differ most
// between the labels. It returns the AUC on the second half, and its standard error without a signal.
func measureAUC(samples []sample) (auc, standardError float64) {
	const selectedCount = 8
	featureCount := 8 * len(samples[0].features)
	oneCounts, totals := [2][]float64{make([]float64, featureCount), make([]float64, featureCount)}, [2]float64{}
	for _, s := range samples[:len(samples)/2] {
		totals[s.label]++
		for index := range featureCount {
			oneCounts[s.label][index] += float64(s.getFeature(index))
		}
	}
	getRate := func(label, index int) float64 { return (oneCounts[label][index] + 1) / (totals[label] + 2) }
	indices := make([]int, featureCount)
	for index := range indices {
		indices[index] = index
	}
	slices.SortFunc(indices, func(a, b int) int {
		return cmp.Compare(math.Abs(getRate(1, b)-getRate(0, b)), math.Abs(getRate(1, a)-getRate(0, a)))
	})
	var scores [2][]float64
	for _, s := range samples[len(samples)/2:] {
		score := 0.0
		for _, index := range indices[:selectedCount] {
			complement := float64(1 - s.getFeature(index))
			score += math.Log(math.Abs(complement-getRate(1, index)) / math.Abs(complement-getRate(0, index)))
		}
		scores[s.label] = append(scores[s.label], score)
	}
	slices.Sort(scores[0])
	for _, score := range scores[1] {
		auc += float64(sort.SearchFloat64s(scores[0], score) + sort.SearchFloat64s(scores[0], math.Nextafter(score, math.Inf(1))))
	}
	negativeCount, positiveCount := float64(len(scores[0])), float64(len(scores[1]))
	return auc / (2 * negativeCount * positiveCount), math.Sqrt((1/negativeCount + 1/positiveCount) / 12)
}

// checkAUC requires at most 0.52, or three standard errors if samples are too few for that.
func checkAUC(t *testing.T, samples []sample) {
	t.Helper()
	auc, standardError := measureAUC(samples)
	if t.Logf("AUC %.3f, standard error %.3f, %d samples of %d features", auc, standardError, len(samples), 8*len(samples[0].features)); auc > 0.5+max(0.02, 3*standardError) {
		t.Errorf("AUC is %.3f", auc)
	}
}

func convertToFeature(value bool) byte {
	if value {
		return 1
	}
	return 0
}

var inverseCofactor = new(edwards25519.Scalar).Invert(curve.ReduceScalar([]byte{8}))

// describeTorsion tells whether p, 2p and 4p are in the subgroup of prime order.
func describeTorsion(p *edwards25519.Point) (features byte) {
	primePart := new(edwards25519.Point).VarTimeDoubleScalarBaseMult(inverseCofactor, new(edwards25519.Point).MultByCofactor(p), edwards25519.NewScalar())
	torsion := primePart.Subtract(p, primePart)
	for bit := range 3 {
		features |= byte(torsion.Equal(edwards25519.NewIdentityPoint())) << bit
		torsion.Double(torsion)
	}
	return features
}

// describeRepresentative returns the torsion of its point, its branch, and whether it is the smaller root.
func describeRepresentative(representative []byte) byte {
	one := new(field.Element).One()
	a, r := new(field.Element).Mult32(one, 486662), must.Get(new(field.Element).SetBytes(representative))
	u := new(field.Element).Square(r)
	u.Negate(u.Multiply(a, u.Invert(u.Add(u.Add(u, u), one))))
	for branch := byte(0); ; branch++ {
		y := new(field.Element).Add(u, one)
		encoded := y.Multiply(y.Invert(y), new(field.Element).Subtract(u, one)).Bytes()
		if p, err := new(edwards25519.Point).SetBytes(encoded); err == nil {
			return describeTorsion(p) | branch<<3 | representative[31]>>6&1<<4
		}
		u.Negate(u.Add(u, a))
	}
}

// listAttemptSamples describes each attempt of a finished round as a group and the block show it.
func (r *round) listAttemptSamples(components [][]byte) (samples []sample) {
	attempts := r.getResult(0).Attempts
	for index, plaintext := range r.decryptAttempts(attempts) {
		a, mask := attempts[index], computeHeadMask(r.context.GetDigest(), &attempts[index])
		opened := bytes.Clone(a[:])
		subtle.XORBytes(opened[:32], a[:32], mask[:32])
		cipher.NewCTR(must.Get(aes.NewCipher(plaintext.CipherKey[:])), make([]byte, aes.BlockSize)).XORKeyStream(opened[32:], a[32:])
		samples = append(samples, sample{
			features: slices.Concat(a[:], opened, plaintext.PublicKey[:], []byte{
				describeRepresentative(opened[:32]), describeRepresentative(opened[32:64]),
				describeTorsion(must.Get(new(edwards25519.Point).SetBytes(plaintext.PublicKey[:]))),
				byte(index), convertToFeature(2*index < len(attempts)), convertToFeature(len(plaintext.Payload) == attempt.MaxPayloadSize),
				convertToFeature(slices.ContainsFunc(components, func(data []byte) bool { return bytes.Contains(data, a[:8]) })),
			}),
			label: int(convertToFeature(slices.ContainsFunc(r.entries, func(e entry) bool { return e.attempt == a }))),
		})
	}
	return samples
}

// listKnownComponents returns the start of each keystream from which group draws its components
// of the decoys, and the XOR of both. That covers the first element of every decoy.
func (r *round) listKnownComponents(group uint8) (components [][]byte) {
	sum := make([]byte, 4096)
	for _, peer := range listPeers(group) {
		key, data := ledger.ComputeHash("decoy/components", r.sessions[group].pairs[peer].seed[:]), make([]byte, len(sum))
		cipher.NewCTR(must.Get(aes.NewCipher(key[:])), make([]byte, aes.BlockSize)).XORKeyStream(data, data)
		subtle.XORBytes(sum, sum, data)
		components = append(components, data)
	}
	return append(components, sum)
}

func TestGroupCannotTellRealAttemptsFromDecoys(t *testing.T) {
	roundSamples := make([][]sample, selectCount(12, 100))
	parallel.ForEach(len(roundSamples), func(seed int) {
		r := newRound(defaultPlan, seed).submitEntries(80).deliverMessages()
		components := r.listKnownComponents(uint8(seed % groupCount))
		roundSamples[seed] = r.runSessions().listAttemptSamples(components)
	})
	checkAUC(t, slices.Concat(roundSamples...))
}

// The sample has the start and the end of every body that the group receives, the circuit's
// output, and that output XOR each subset of the group's components of the secret bits.
func TestGroupCannotTellAnEmptyRoundFromAFullOne(t *testing.T) {
	const edgeSize = 96
	plan := must.Get(NewPlan(cell.Geometry{ProjectionCount: 3, CellCount: 8}, 3, testMaxTotal))
	var samples [groupCount][]sample
	for group := range samples {
		samples[group] = make([]sample, selectCount(400, 6000))
	}
	parallel.ForEach(len(samples[0]), func(seed int) {
		r := newRound(plan, seed).submitEntries(3 * (seed % 2)).deliverMessages()
		var features [groupCount][]byte
		for group, s := range r.sessions {
			r.recordStep(uint8(group), s.SetAccepted(r.accepted[group], r.stores[group]))
		}
		for group, s := range r.deliverMessages().sessions {
			for bundle, bit := range s.maskedBundles {
				previous, next := s.decoys.GetSecretBits(decoy.Previous)[bundle], s.decoys.GetSecretBits(decoy.Next)[bundle]
				features[group] = append(features[group], bit, bit^previous, bit^next, bit^previous^next)
			}
			r.recordStep(uint8(group), s.SetTable(r.tables[group]))
		}
		slices.SortFunc(r.deliverMessages().sent, func(a, b envelope) int { return cmp.Or(cmp.Compare(a.Step, b.Step), cmp.Compare(a.sender, b.sender)) })
		for _, e := range r.sent {
			features[e.recipient] = slices.Concat(features[e.recipient], e.Body[:min(edgeSize, len(e.Body))], e.Body[max(0, len(e.Body)-edgeSize):])
		}
		for group := range samples {
			result := r.getResult(uint8(group))
			samples[group][seed] = sample{append(features[group], byte(len(result.Attempts)), byte(result.UndecodedCellCount)), seed % 2}
		}
	})
	for _, groupSamples := range samples {
		checkAUC(t, groupSamples)
	}
}

func TestClassifierFindsAWeakSignal(t *testing.T) {
	r, samples := newRound(smallPlan, 1), make([]sample, 4000)
	for index := range samples {
		samples[index] = sample{r.generateBytes(500), index % 2}
		if index%8 == 1 {
			samples[index].features[321] |= 4
		}
	}
	auc, _ := measureAUC(samples)
	testutil.RequireEqual(t, "detection of one bit that is set in 62% instead of 50%", auc > 0.53, true)
}

func selectCount(shortCount, fullCount int) int {
	if testing.Short() {
		return shortCount
	}
	return fullCount
}
