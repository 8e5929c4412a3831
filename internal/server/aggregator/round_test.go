package aggregator_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/combine"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

const fixedCount = 8

func TestEveryTableHoldsTheFixedCount(t *testing.T) {
	for realCount := range fixedCount + 1 {
		n := newNetwork(t, byte(realCount))
		attempts := n.submitAttempts(realCount)
		n.runUntilIdle()
		candidate := n.requireCandidate()
		testutil.RequireEqual(t, fmt.Sprintf("attempts with %d real ones", realCount), len(candidate.Ciphertexts), fixedCount)
		testutil.RequireEqual(t, "table state", candidate.Table, ledger.TableDecoded)
		for index, attempt := range attempts {
			if !slices.ContainsFunc(candidate.Ciphertexts, func(other []byte) bool { return bytes.Equal(other, attempt[:]) }) {
				t.Errorf("the candidate lacks attempt %d of %d", index, realCount)
			}
		}
	}
}

func TestOverflowingTableStaysInItsGroups(t *testing.T) {
	n := newNetwork(t, 1)
	n.submitAttempts(fixedCount + 1)
	n.runUntilIdle()
	candidate := n.requireCandidate()
	testutil.RequireEqual(t, "table state", candidate.Table, ledger.TableOverflowed)
	testutil.RequireEqual(t, "attempts", len(candidate.Ciphertexts), 0)
	if slices.ContainsFunc(n.sent, func(p packet) bool { return p.isStep(combine.StepSum) }) {
		t.Error("a sum was sent after an overflow")
	}
}

func TestNoSumLeavesBeforeAllCommitments(t *testing.T) {
	for group := range uint8(ledger.GroupCount) {
		n := newNetwork(t, group)
		n.filter = func(p packet) bool { return p.sender.Group != group || !p.isStep(combine.StepCommitment) }
		n.submitAttempts(3)
		n.runUntilIdle()
		if slices.ContainsFunc(n.sent, func(p packet) bool { return p.isStep(combine.StepSum) && p.sender.Group != group }) {
			t.Errorf("a sum left although group %d had not committed", group)
		}
		reason, suspect := n.aggregators[ledger.ServerID{Group: (group + 1) % ledger.GroupCount}].DiagnoseRound(roundNumber)
		testutil.RequireEqual(t, "reason", reason, telemetry.VoidMissingSum)
		testutil.RequireEqual(t, "suspect", suspect, group)
	}
}

func TestSumThatDiffersFromItsCommitmentVoidsTheRound(t *testing.T) {
	n := newNetwork(t, 1)
	n.filter = func(p packet) bool {
		if p.isStep(combine.StepSum) && p.sender.Group == 1 {
			body := p.message.SessionStep.Message.Body // a salt, and then the cells
			body[len(body)-1] ^= 1
		}
		return true
	}
	n.submitAttempts(3)
	n.runUntilIdle()
	testutil.RequireEqual(t, "signing groups", len(n.listCandidates()), 1)
	reason, suspect := n.aggregators[ledger.ServerID{}].DiagnoseRound(roundNumber)
	testutil.RequireEqual(t, "reason", reason, telemetry.VoidFailedCheck)
	testutil.RequireEqual(t, "suspect", suspect, 1)
}

var failedCommittees = []protocol.Committee{{1, 0, 0}, {0, 1, 0}, {0, 0, 1}, {1, 1, 1}}

func (n *network) stopFirstReplicas(failed protocol.Committee) {
	for group, isFailed := range failed {
		n.isDown[ledger.ServerID{Group: uint8(group)}] = isFailed == 1
	}
}

func TestRoundSurvivesAFailoverBeforeItsSubmissions(t *testing.T) {
	for _, failed := range failedCommittees {
		n := newNetwork(t, 1)
		n.announceKeys()
		n.stopFirstReplicas(failed)
		n.committee = failed
		n.submitAttempts(3)
		n.runUntilIdle()
		testutil.RequireEqual(t, "aggregators", n.requireCandidate().Aggregators, failed)
	}
}

// The failed aggregator may have opened a table, so its successor must not open a second one under its key.
func TestFailoverAfterTheSubmissionsOpensNoTable(t *testing.T) {
	for _, failed := range failedCommittees {
		n := newNetwork(t, 1)
		n.submitAttempts(3)
		n.stopFirstReplicas(failed)
		n.runUntilIdle()
		n.committee = failed
		n.runUntilIdle()
		if slices.ContainsFunc(n.sent, func(p packet) bool {
			return p.message.CountSum != nil || p.message.WorkerTable != nil || p.message.Endorsement != nil
		}) {
			t.Errorf("committee %v: a worker sent a sum, or an aggregator a candidate", failed)
		}
		reason, _ := n.aggregators[ledger.ServerID{Index: failed[0]}].DiagnoseRound(roundNumber)
		testutil.RequireEqual(t, "reason", reason, telemetry.VoidDifferentKeys)
	}
}

func TestCountSharesLeaveOnceDespiteTwoAggregators(t *testing.T) {
	for seed := range byte(4) {
		n := newNetwork(t, seed)
		var delayed []packet
		n.filter = func(p packet) bool {
			if p.message.Verdict != nil {
				delayed = append(delayed, p)
			}
			return p.message.Verdict == nil
		}
		n.submitAttempts(3)
		n.runUntilIdle()
		n.committee = protocol.Committee{1, 1, 1}
		n.runUntilIdle()
		testutil.RequireEqual(t, "verdicts", len(delayed), 2*len(n.workers))
		// The second committee has other keys, so its verdicts are void unless it is dishonest.
		firstVerdicts := delayed[:len(n.workers)]
		for _, second := range delayed[len(n.workers):] {
			verdict := second.message.Verdict
			verdict.IsVoid, verdict.Outcomes = false, bytes.Repeat([]byte{byte(protocol.OutcomeAccepted)}, len(verdict.Outcomes))
		}
		n.pending = slices.Concat(firstVerdicts, firstVerdicts)
		n.runUntilIdle()
		n.pending = slices.Clone(delayed)
		n.runUntilIdle()
		sums := slices.DeleteFunc(n.sent, func(p packet) bool { return p.message.CountSum == nil })
		testutil.RequireEqual(t, "count sums of the six workers with shares", len(sums), 6)
	}
}
