package padding

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"meridian.example/meridian/internal/crypto/count"
	"meridian.example/meridian/internal/crypto/selection"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/ledger"
)

const testAttemptCount = 2

// testSums are sums for an empty, partial, full and overflowing round.
var testSums = [][groupCount]count.Sum{computeSums(0), computeSums(1), computeSums(2), computeSums(3)}

// route identifies one message of the protocol.
type route struct {
	sender, recipient uint8
	step              Step
}

func (d delivery) getRoute() route { return route{d.sender, d.recipient, d.message.Step} }

func (r route) getThirdGroup() uint8 { return groupCount - r.sender - r.recipient }

// listBodySizes returns the size of every message of an honest run.
func listBodySizes(t *testing.T) map[route]int {
	sizes, n := map[route]int{}, newNetwork(testAttemptCount, 0)
	n.intercept = func(item delivery) { sizes[item.getRoute()] = len(item.message.Body) }
	n.runSessions(testSums[0])
	if len(sizes) != 22 {
		t.Fatalf("an honest run has %d messages, expected 22", len(sizes))
	}
	return sizes
}

// outcome is what the other groups can observe of how a session ends.
type outcome struct {
	isDone, isAborted bool
	suspect           int
	sentCount         int
}

func (n *network) getOutcome(group uint8) outcome {
	var abort *AbortError
	if errors.As(n.sessions[group].err, &abort) {
		return outcome{isAborted: true, suspect: abort.Suspect}
	}
	_, isDone := n.sessions[group].Result()
	return outcome{isDone: isDone, suspect: UnknownSuspect}
}

// checkDeviation lets r.sender modify its message on r. For every total, an honest
// group must abort, r.recipient must have no result, no honest group may be blamed,
// and the outcomes must be the same. It returns the suspect that r.recipient names.
func checkDeviation(t *testing.T, name string, r route, modify func(sender *Session, message *Message)) int {
	t.Helper()
	var expected [groupCount]outcome
	for total, sums := range testSums {
		// The secrets vary with total. The order of delivery is the adversary's, and does not.
		n := newNetwork(testAttemptCount, total)
		n.random = newOrder(0)
		var sentCounts [groupCount]int
		n.intercept = func(item delivery) {
			sentCounts[item.sender]++
			if item.getRoute() == r {
				modify(n.sessions[r.sender], item.message)
			}
		}
		n.runSessions(sums)
		var outcomes [groupCount]outcome
		for _, group := range []uint8{r.recipient, r.getThirdGroup()} {
			outcomes[group] = n.getOutcome(group)
			outcomes[group].sentCount = sentCounts[group]
			if suspect := outcomes[group].suspect; suspect != UnknownSuspect && suspect != int(r.sender) {
				t.Errorf("%s on %+v: group %d blames honest group %d", name, r, group, suspect)
			}
		}
		if outcomes[r.recipient].isDone || !slices.ContainsFunc(outcomes[:], func(o outcome) bool { return o.isAborted }) {
			t.Errorf("%s on %+v is not detected for n=%d: %+v", name, r, total, outcomes)
		}
		if total == 0 {
			expected = outcomes
		} else if outcomes != expected {
			t.Errorf("%s on %+v: outcomes are %+v for n=%d, and %+v for n=0", name, r, outcomes, total, expected)
		}
	}
	return expected[r.recipient].suspect
}

func checkBlamedDeviation(t *testing.T, name string, r route, modify func(*Session, *Message)) {
	t.Helper()
	if suspect := checkDeviation(t, name, r, modify); suspect != int(r.sender) {
		t.Errorf("%s on %+v: suspect is %d", name, r, suspect)
	}
}

func TestModifiedMessageAbortsForEveryTotal(t *testing.T) {
	for r, size := range listBodySizes(t) {
		checkDeviation(t, "modified context", r, func(_ *Session, m *Message) { m.Context[0] ^= 1 })
		// This stride reaches every field, label and half gate.
		for offset := 0; offset < size; offset += 16 {
			name, modify := fmt.Sprint("modified byte ", offset), func(_ *Session, m *Message) { m.Body[offset] ^= 1 }
			if r.step == StepOpening || r.step == StepOutput {
				checkBlamedDeviation(t, name, r, modify)
			} else {
				checkDeviation(t, name, r, modify)
			}
		}
	}
}

func TestReplayFromAnotherSessionAborts(t *testing.T) {
	earlier := newNetwork(testAttemptCount, 100)
	earlier.intercept = func(item delivery) {
		checkDeviation(t, "replay", item.getRoute(), func(_ *Session, m *Message) { copy(m.Body, item.message.Body) })
	}
	earlier.runSessions(testSums[1])
}

// repeatGarbling gives a garbler the labels of inputs of its choice.
func repeatGarbling(s *Session) *selection.Garbling {
	garbling, _ := s.circuit.Garble(ledger.ComputeHash("padding/garbling", s.getGarblerPair().seed[:]), s.getSalt())
	return garbling
}

func TestGarblerCannotSubstituteInputs(t *testing.T) {
	for name, substitute := range map[string]func(*selection.Input){
		"shifted threshold": func(input *selection.Input) { input.Mask-- },
		"other rotation":    func(input *selection.Input) { input.Rotation ^= 1 },
		"inverted pad":      func(input *selection.Input) { input.Pad[0] ^= 1 },
	} {
		replaceLabels := func(labels []byte, input selection.Input, encode func(selection.Input) []byte) {
			if !bytes.HasPrefix(labels, encode(input)) {
				t.Fatal("the test does not reproduce the honest labels")
			}
			input.Pad = bytes.Clone(input.Pad)
			substitute(&input)
			copy(labels, encode(input))
		}
		for garbler := range uint8(selection.GarblerCount) {
			checkBlamedDeviation(t, name, route{garbler, evaluatorGroup, StepSetup}, func(s *Session, m *Message) {
				replaceLabels(m.Body[count.MaskCommitmentSize:], s.pairs[evaluatorGroup].input, func(input selection.Input) []byte {
					return repeatGarbling(s).EncodePairInput(int(garbler), input)
				})
			})
		}
	}
	for garbler := range uint8(selection.GarblerCount) {
		checkDeviation(t, "other total", route{garbler, evaluatorGroup, StepLabels}, func(s *Session, m *Message) {
			m.Body = repeatGarbling(s).EncodeCommonInput(0, selection.Input{Rotation: s.getGarblerPair().input.Rotation ^ 1})
		})
	}
}

func TestGroupCannotSubstituteMask(t *testing.T) {
	mask := count.DeriveMask([32]byte{})
	commitment := mask.ComputeCommitment()
	for r := range listBodySizes(t) {
		if r.step == StepSetup {
			checkDeviation(t, "other mask", r, func(_ *Session, m *Message) { copy(m.Body, commitment[:]) })
		}
		if r.step == StepOpening {
			checkBlamedDeviation(t, "other mask", r, func(s *Session, m *Message) {
				masked := s.accepted.sum.OpenMasked(&mask)
				copy(m.Body, masked[:])
			})
		}
	}
}

func TestDifferentAcceptedSetsReleaseNoLabels(t *testing.T) {
	for name, modify := range map[string]func(*acceptedSet, uint8){
		"hash":       func(set *acceptedSet, _ uint8) { set.hash[0]++ },
		"decoyCount": func(set *acceptedSet, _ uint8) { set.decoyCount++ },
		"sum":        func(set *acceptedSet, group uint8) { set.sum.Merge(&testSums[1][group]) },
	} {
		for misled := range uint8(groupCount) {
			n := newNetwork(testAttemptCount, 0)
			n.intercept = func(item delivery) {
				if item.message.Step > StepOpening {
					t.Errorf("group %d has another %s, and %v is sent", misled, name, item.message)
				}
			}
			n.deliverMessages(unlimited)
			for group := range uint8(groupCount) {
				set := acceptedSet{sum: testSums[0][group], decoyCount: n.decoyCount}
				if group == misled {
					modify(&set, group)
				}
				must.Succeed(n.sessions[group].SetAccepted(set.hash, set.sum, set.decoyCount))
			}
			n.deliverMessages(unlimited)
			for group := range uint8(groupCount) {
				if actual := n.getOutcome(group); actual != (outcome{isAborted: true, suspect: UnknownSuspect}) {
					t.Errorf("group %d has another %s: outcome of group %d is %+v", misled, name, group, actual)
				}
			}
		}
	}
}

func TestMalformedMessageIsTerminal(t *testing.T) {
	sizes := listBodySizes(t)
	checkRejection := func(name string, r route, suspect int, messages ...*Message) {
		s := must.Get(NewSession(newOptions(r.recipient, testAttemptCount, 0)))
		for _, message := range messages[1:] {
			must.Succeed(s.Handle(r.sender, message))
		}
		var abort *AbortError
		err := s.Handle(r.sender, messages[0])
		if !errors.As(err, &abort) || abort.Suspect != suspect || !errors.Is(s.SetAccepted([32]byte{}, count.Sum{}, 10), err) || s.TakeMessages() != nil {
			t.Errorf("%s on %+v: error is %v, expected a terminal one with suspect %d", name, r, err, suspect)
		}
	}
	for r, size := range sizes {
		valid, sender := &Message{Step: r.step, Body: make([]byte, size)}, int(r.sender)
		checkRejection("nil", r, sender, nil)
		checkRejection("short body", r, sender, &Message{Step: r.step, Body: make([]byte, size-1)})
		checkRejection("long body", r, sender, &Message{Step: r.step, Body: make([]byte, size+1)})
		checkRejection("unknown step", r, sender, &Message{Step: stepCount})
		checkRejection("second body", r, sender, &Message{Step: r.step, Body: bytes.Repeat([]byte{1}, size)}, valid)
		checkRejection("second context", r, sender, &Message{Step: r.step, Context: [32]byte{1}, Body: valid.Body}, valid)
		checkRejection("own group", route{r.recipient, r.recipient, r.step}, UnknownSuspect, valid)
		checkRejection("unknown group", route{groupCount, r.recipient, r.step}, UnknownSuspect, valid)
		if reversed := (route{r.recipient, r.sender, r.step}); sizes[reversed] == 0 {
			checkRejection("wrong direction", reversed, int(reversed.sender), valid)
		}
	}
}
