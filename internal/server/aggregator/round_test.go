package aggregator_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"meridian.example/meridian/internal/protocol"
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
			if !slices.ContainsFunc(candidate.Ciphertexts, func(other []byte) bool { return bytes.Equal(other, attempt) }) {
				t.Errorf("the candidate lacks attempt %d of %d", index, realCount)
			}
		}
	}
}

func TestOverflowingTableStaysInItsWorkers(t *testing.T) {
	n := newNetwork(t, 1)
	n.submitAttempts(fixedCount + 1)
	n.runUntilIdle()
	candidate := n.requireCandidate()
	testutil.RequireEqual(t, "table state", candidate.Table, ledger.TableOverflowed)
	testutil.RequireEqual(t, "attempts", len(candidate.Ciphertexts), 0)
	if slices.ContainsFunc(n.sent, func(p packet) bool { return p.message.WorkerTable != nil || p.message.GroupSum != nil }) {
		t.Error("a table or a sum was sent after an overflow")
	}
}

func TestNoSumLeavesBeforeAllCommitments(t *testing.T) {
	for group := range uint8(ledger.GroupCount) {
		n := newNetwork(t, group)
		n.filter = func(p packet) bool { return p.sender.Group != group || p.message.SumCommitment == nil }
		n.submitAttempts(3)
		n.runUntilIdle()
		if slices.ContainsFunc(n.sent, func(p packet) bool { return p.message.GroupSum != nil && p.sender.Group != group }) {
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
		if sum := p.message.GroupSum; sum != nil && p.sender.Group == 1 {
			sum.Cells[0] ^= 1
		}
		return true
	}
	n.submitAttempts(3)
	n.runUntilIdle()
	testutil.RequireEqual(t, "refused sums", len(n.errs), 2)
	testutil.RequireEqual(t, "signing groups", len(n.listCandidates()), 1)
	reason, suspect := n.aggregators[ledger.ServerID{}].DiagnoseRound(roundNumber)
	testutil.RequireEqual(t, "reason", reason, telemetry.VoidFailedCheck)
	testutil.RequireEqual(t, "suspect", suspect, 1)
}

func TestRoundSurvivesAFailoverBeforeItsAudit(t *testing.T) {
	for _, failed := range []protocol.Committee{{1, 0, 0}, {0, 1, 0}, {0, 0, 1}, {1, 1, 1}} {
		n := newNetwork(t, 1)
		for group, isFailed := range failed {
			n.isDown[ledger.ServerID{Group: uint8(group)}] = isFailed == 1
		}
		n.submitAttempts(3)
		n.runUntilIdle()
		testutil.RequireEqual(t, "candidates before the election", len(n.listCandidates()), 0)
		n.committee = failed
		n.runUntilIdle()
		testutil.RequireEqual(t, "aggregators", n.requireCandidate().Aggregators, failed)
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
		n.pending = slices.Clone(delayed)
		n.runUntilIdle()
		sums := slices.DeleteFunc(n.sent, func(p packet) bool { return p.message.CountSum == nil })
		testutil.RequireEqual(t, "count sums of the six workers with shares", len(sums), 6)
	}
}
