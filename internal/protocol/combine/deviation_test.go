package combine

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/crypto/count"
	"meridian.example/meridian/internal/crypto/curve"
	"meridian.example/meridian/internal/crypto/selection"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// describeOutcome returns what the group dishonest can observe of the other two, apart from bodies.
func (r *round) describeOutcome(dishonest uint8) (description string) {
	for _, group := range listPeers(dishonest) {
		description += fmt.Sprintf("group %d: error %v, result %t, steps", group, r.errs[group], r.getResult(group) != nil)
		for step := range Step(r.plan.countSteps()) {
			if r.hasSent(group, step) {
				description += fmt.Sprint(" ", uint8(step))
			}
		}
		description += "; "
	}
	return description
}

// Each case runs with the same randomness for counts whose selections differ in every bundle.
func TestChangedMessageAbortsWhateverTheCount(t *testing.T) {
	for caseIndex, original := range newRound(smallPlan, 0).runSessions().sent {
		offsets := []int{0, len(original.Body) - 1, caseIndex * 7919 % len(original.Body), len(original.Body) / 2}
		if testing.Short() {
			offsets = offsets[caseIndex%len(offsets):][:1]
		}
		for _, offset := range offsets {
			var outcomes []string
			for _, total := range []int{0, smallAttemptCount} {
				r := newRound(smallPlan, caseIndex).claimCount(total)
				r.intercept = func(e *envelope) bool {
					if e.sender == original.sender && e.recipient == original.recipient && e.Step == original.Step {
						e.Body[offset] ^= 1
					}
					return true
				}
				outcomes = append(outcomes, r.runSessions().describeOutcome(original.sender))
				peers := listPeers(original.sender)
				abort, isAborted := errors.AsType[*AbortError](errors.Join(r.errs[peers[0]], r.errs[peers[1]]))
				// If the sender's own session fails first, the other two wait for its next message.
				isStalled := r.errs[original.sender] != nil && r.getResult(peers[0]) == nil && r.getResult(peers[1]) == nil
				if !isAborted && !isStalled || isAborted && abort.Suspect != UnknownSuspect && abort.Suspect != int(original.sender) {
					t.Fatalf("byte %d of %s from %d to %d: %s", offset, original.Step, original.sender, original.recipient, outcomes)
				}
				isBeforeCommitment := original.Step != StepCommitment && original.Step != StepSum
				if isBeforeCommitment && (r.hasSent(peers[0], StepSum) || r.hasSent(peers[1], StepSum)) {
					t.Fatalf("byte %d of %s from %d: a sum leaves after the failed check", offset, original.Step, original.sender)
				}
				if original.Step >= StepDecoys && r.hasSent(original.recipient, StepSetup) {
					t.Fatalf("byte %d of %s from %d: a label leaves after the failed verification", offset, original.Step, original.sender)
				}
			}
			testutil.RequireEqual(t, fmt.Sprintf("outcome of byte %d of %s from %d", offset, original.Step, original.sender), outcomes[1], outcomes[0])
		}
	}
}

// regarble returns a copy of the garbling of a garbler that has sent its setup, and its input with
// peer after change.
func (r *round) regarble(garbler, peer uint8, change func(*selection.Input)) (*selection.Garbling, selection.Input) {
	s := r.sessions[garbler]
	salt := r.sent[slices.IndexFunc(r.sent, func(e envelope) bool { return e.Step == StepSetup })].Context
	garbling, _ := s.plan.circuit.Garble(ledger.ComputeHash("combine/garbling", s.pairs[s.getOtherGarbler()].seed[:]), selection.Salt(salt[:]))
	input := s.getInput(peer)
	input.Pad = bytes.Clone(input.Pad)
	change(&input)
	return garbling, input
}

// With another secret bit than that of the decoys, the table's size would show a selection bit.
func TestGarblerCannotInputOtherSecretBits(t *testing.T) {
	flipBit := func(input *selection.Input) { input.Pad[0] ^= 1 }
	for garbler := range uint8(selection.GarblerCount) {
		for step, expectedText := range map[Step]string{StepSetup: "do not encode the pair's input", StepLabels: "different labels"} {
			r := newRound(smallPlan, 1).claimCount(2)
			r.intercept = func(e *envelope) bool {
				switch {
				case e.sender != garbler || e.recipient != evaluatorGroup || e.Step != step:
				case step == StepSetup:
					garbling, input := r.regarble(garbler, evaluatorGroup, flipBit)
					copy(e.Body[count.MaskCommitmentSize:], garbling.EncodePairInput(int(garbler), input))
				default:
					// The labels of the pad come last, and do not depend on the total.
					garbling, input := r.regarble(garbler, 1-garbler, flipBit)
					padOffset := len(e.Body) - 16*len(input.Pad)
					copy(e.Body[padOffset:], garbling.EncodeCommonInput(0, input)[padOffset:])
				}
				return true
			}
			testutil.RequireErrorContains(t, r.runSessions().errs[evaluatorGroup], expectedText)
		}
	}
}

func TestSumWaitsForBothCommitments(t *testing.T) {
	for dishonest := range uint8(groupCount) {
		r := newRound(smallPlan, 1).submitEntries(2)
		r.intercept = func(e *envelope) bool { return e.sender != dishonest || e.Step != StepCommitment }
		r.runSessions()
		for _, group := range listPeers(dishonest) {
			if !r.hasSent(group, StepCommitment) || r.hasSent(group, StepSum) {
				t.Errorf("group %d has not committed, or has revealed its sum before group %d committed", group, dishonest)
			}
		}
	}
}

// Group 0 repeats the commitment and the sum of group 1, which would leave the sum of group 2 alone.
func TestCopiedCommitmentIsRefused(t *testing.T) {
	r := newRound(smallPlan, 1).submitEntries(2)
	r.intercept = func(e *envelope) bool {
		if e.recipient != 2 || e.Step != StepCommitment && e.Step != StepSum {
			return true
		}
		if e.sender == 1 {
			r.recordStep(2, r.sessions[2].Handle(0, &e.Message))
		}
		return e.sender == 1
	}
	testutil.RequireErrorContains(t, r.runSessions().errs[2], "group 0 deviated: sum does not match its commitment")
}

// Group 0 gives some workers another key, so that it alone could read their members' attempts.
func TestOtherKeysForSomeMembersAreCaught(t *testing.T) {
	for _, isToldToAggregator := range []bool{false, true} {
		r := newRound(smallPlan, 1).submitEntries(2)
		otherKeys := r.accepted[0].Keys
		otherKeys[0] = attempt.DeriveSessionKey(groupSecrets[0], r.id, attempt.Nonce{9})
		otherDigest := attempt.ComputeDigest(r.id, attempt.ListPublicKeys(otherKeys))
		if isToldToAggregator {
			r.accepted[1].Keys, r.accepted[1].ListDigests = otherKeys, slices.Repeat([]attempt.Digest{otherDigest}, groupCount)
		} else {
			r.accepted[1].ListDigests = append(r.accepted[1].ListDigests, otherDigest)
		}
		r.runSessions()
		if r.errs[1] == nil || errors.Is(r.errs[1], ErrDifferentKeys) == isToldToAggregator || r.hasSent(1, StepLabels) || r.hasSent(1, StepSum) || r.hasSent(2, StepSum) {
			t.Errorf("isToldToAggregator %t: %s", isToldToAggregator, r.describeOutcome(0))
		}
	}
}

// computeHeadMask is the mask of the head of a, from the specification.
func computeHeadMask(digest attempt.Digest, a *attempt.Attempt) [64]byte {
	return curve.ComputeHash("attempt/head", digest[:], a[32:])
}

// buildRelatedAttempt returns a random attempt of r with the same point as target has in its context.
func (r *round) buildRelatedAttempt(target *attempt.Attempt, targetDigest attempt.Digest) attempt.Attempt {
	related := attempt.Attempt(r.generateBytes(attempt.Size))
	targetMask, mask := computeHeadMask(targetDigest, target), computeHeadMask(r.context.GetDigest(), &related)
	for index := range 32 {
		related[index] = target[index] ^ targetMask[index] ^ mask[index]
	}
	return related
}

// Groups 0 and 1 see a table and void its round. They then have an attempt with the same point
// decided in a second table. If group 2 used the same key for both, its share would open the first.
func TestSecondTableOpensNoUndecidedAttempt(t *testing.T) {
	const honest = 2
	for _, c := range []struct {
		name   string
		change func(second *round)
	}{
		{"another committee, or a step back of the clock", func(*round) {}},
		{"a second aggregator, a restart or an old disk", func(second *round) { second.stores[honest] = must.Get(attempt.NewKeyStore(nil, second.source)) }},
		{"a longer round duration", func(second *round) { second.id.ConfigurationHash[0]++ }},
		{"the next round", func(second *round) { second.id.Number++ }},
	} {
		name, change := c.name, c.change
		for _, namesOldKey := range []bool{true, false} {
			first := newRound(smallPlan, 1).submitEntries(1).runSessions()
			target := first.entries[0].attempt
			testutil.RequireEqual(t, "presence of the target in the first table", slices.Contains(first.getResult(0).Attempts, target), true)
			secretShare := first.createShares(honest, []attempt.Attempt{target})[:curve.AffineSize]
			related := first.buildRelatedAttempt(&target, first.context.GetDigest())
			testutil.RequireEqual(t, "success under the same key", bytes.HasPrefix(first.createShares(honest, []attempt.Attempt{related}), secretShare), true)

			second := &round{plan: smallPlan, id: first.id, source: first.source, stores: first.stores}
			change(second)
			keys := second.announceKeys()
			if namesOldKey {
				keys[honest] = first.accepted[honest].Keys[honest]
			}
			related = second.startSessions(keys).buildRelatedAttempt(&target, first.context.GetDigest())
			second.writeAttempt(&related)
			result := second.claimCount(1).runSessions().getResult(honest)
			switch {
			case result != nil && bytes.Contains(second.createShares(honest, result.Attempts), secretShare):
				t.Fatalf("after %s, the second table opens the first", name)
			case namesOldKey != errors.Is(second.errs[honest], attempt.ErrKeyRetired) || namesOldKey != (result == nil):
				t.Errorf("after %s with namesOldKey %t, the error is %v", name, namesOldKey, second.errs[honest])
			}
		}
	}
}

// The dishonest groups keep one session of group 2 waiting for their commitments, and finish another.
func TestOnlyOneSessionOfAKeyGetsItsInput(t *testing.T) {
	first := newRound(smallPlan, 1)
	first.intercept = func(e *envelope) bool { return e.Step != StepCommitment }
	second := (&round{plan: smallPlan, id: first.id, source: first.source, stores: first.stores}).startSessions(first.accepted[0].Keys).deliverMessages()
	first.runSessions()
	testutil.RequireEqual(t, "retirement of the key", errors.Is(second.runSessions().errs[2], attempt.ErrKeyRetired), true)
}
