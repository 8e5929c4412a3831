package padding

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"

	"meridian.example/meridian/internal/crypto/count"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/ledger"
)

// listObservations returns bits that one group computes from its own view, for D = 4.
func listObservations(s *Session) map[string]bool {
	total := s.accepted.sum.NewMaskedTotal(s.getOwnMask())
	var knownMasks uint64
	var knownRotations uint32
	for _, peer := range s.listPeers() {
		must.Succeed(total.AddOpening(peer, &s.maskCommitments[peer], (*count.Share)(s.received[StepOpening][peer].Body)))
		knownMasks += s.pairs[peer].input.Mask
		knownRotations += s.pairs[peer].input.Rotation
	}
	return map[string]bool{
		"total without the known masks": (total.GetLowBits()-knownMasks)&2 == 0,
		"known rotations":               -knownRotations%4 < 2,
		"own key":                       s.result.AddsOwnKey[0],
		"next key":                      s.result.AddsNextKey[0],
		"both keys":                     s.result.AddsOwnKey[0] != s.result.AddsNextKey[0],
		"coin":                          s.result.Decoys[0] < 5,
	}
}

// The observer uses the same randomness in every round. Each observation must
// still be a fair coin, whatever n is and whether or not position 0 is selected.
func TestOneGroupLearnsNeitherTotalNorSelection(t *testing.T) {
	for observer := range uint8(groupCount) {
		sampleCounts, trueCounts := map[string]float64{}, map[string]float64{}
		for seed := range 360 {
			total := seed % 3 & 2
			n := newNetwork(testAttemptCount, seed)
			n.sessions[observer] = must.Get(NewSession(newOptions(observer, testAttemptCount, 0)))
			n.runSessions(testSums[total])
			isSelected := slices.Contains(n.listSelected(t), 0)
			for name, observation := range listObservations(n.sessions[observer]) {
				key := fmt.Sprintf("%s, n=%d, selected=%t", name, total, isSelected)
				sampleCounts[key]++
				if observation {
					trueCounts[key]++
				}
			}
		}
		if len(sampleCounts) != 6*3 {
			t.Errorf("group %d has %d kinds of sample, expected 6 observations under 3 conditions", observer, len(sampleCounts))
		}
		for key, sampleCount := range sampleCounts {
			const maxDeviationCount = 4
			if math.Abs(trueCounts[key]-sampleCount/2) > maxDeviationCount*math.Sqrt(sampleCount)/2 {
				t.Errorf("group %d, %s: true in %g of %g rounds", observer, key, trueCounts[key], sampleCount)
			}
		}
	}
}

func TestPairSecretsNeverReachThirdGroup(t *testing.T) {
	var views [groupCount][]byte
	n := newNetwork(testAttemptCount, 0)
	n.intercept = func(item delivery) { views[item.recipient] = append(views[item.recipient], item.message.Body...) }
	n.runSessions(testSums[1])
	for _, s := range n.sessions {
		for _, peer := range s.listPeers() {
			third := route{sender: s.group, recipient: peer}.getThirdGroup()
			if bytes.Contains(views[third], s.pairs[peer].contribution[:]) || bytes.Contains(views[third], s.pairs[peer].seed[:]) {
				t.Errorf("group %d receives a secret of groups %d and %d", third, s.group, peer)
			}
		}
	}
}

func TestChoiceOfDecoysDependsOnAllCoins(t *testing.T) {
	n := newNetwork(16, 0)
	n.runSessions(testSums[1])
	s := n.sessions
	transcript := ledger.ComputeHash("padding/transcript", s[0].contexts[StepOpening][:], s[0].coin[:], s[1].coin[:], s[2].coin[:])
	if expected := chooseDecoys(transcript, 32, n.decoyCount); !slices.Equal(s[0].result.Decoys, expected) {
		t.Errorf("choice is %v, expected %v", s[0].result.Decoys, expected)
	}
}

func TestChoiceOfDecoysIsUniform(t *testing.T) {
	counts := map[[2]uint32]int{}
	for seed := range 6000 {
		counts[[2]uint32(chooseDecoys([32]byte{byte(seed), byte(seed >> 8)}, 2, 3))]++
	}
	for choice, actual := range counts {
		if len(counts) != 6 || actual < 880 || actual > 1120 {
			t.Errorf("%v, one of %d choices, occurs %d times, expected about 1000", choice, len(counts), actual)
		}
	}
}
