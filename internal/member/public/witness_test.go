package public

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/protocol/witness"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// buildBranch returns a chain of blockCount blocks with a change that depends on changeHeight.
func buildBranch(changeHeight, blockCount uint64) *ledgertest.Chain {
	chain := ledgertest.New(ledgertest.Options{Seed: 1}).NewChain()
	for chain.Tip.Height < blockCount {
		if chain.Tip.Height+1 != changeHeight {
			chain.AppendBlock()
			continue
		}
		parameters := chain.Tip.Configuration.Parameters
		parameters.CellCount += int(changeHeight)
		chain.AppendChange(&ledger.Change{Parameters: &parameters})
	}
	return chain
}

// Both branches have a change, so the member can verify none of the servers' later headers.
func TestWitnessOfTheShorterBranchStopsTheServers(t *testing.T) {
	lost, current := buildBranch(2, 5), buildBranch(3, 30)
	for _, hasCheckpoint := range []bool{false, true} {
		member := must.Get(Open(newOptions(lost, memfs.New(1)))).chain
		for _, block := range lost.Blocks {
			testutil.RequireSuccess(t, member.addBlock(block))
		}
		checkpoint := current.GetCheckpoint(current.Tip.Height)
		var err error
		if hasCheckpoint {
			err = member.addCheckpoint(checkpoint)
		} else {
			err = member.addBlock(current.Blocks[lost.Tip.Height])
		}
		testutil.RequireEqual(t, "catch-up has failed", err != nil, true)

		server := witness.NewMonitor(current.Genesis, current.Tip, checkpoint)
		for _, frame := range member.witness.GetEvidence(current.Tip.Height) {
			must.Get(server.HandleEvidence(frame.Kind, frame.Body))
		}
		testutil.RequireEqual(t, fmt.Sprint("the server is stopped with hasCheckpoint = ", hasCheckpoint), server.GetFork() != nil, true)

		testutil.RequireSuccess(t, member.addBlock(lost.AppendBlock()))
		expectedCount := 0
		if hasCheckpoint {
			expectedCount = 1 // The member has stopped too, and sends its own evidence.
		}
		testutil.RequireEqual(t, "frame count after the next block", len(member.witness.GetEvidence(current.Tip.Height)), expectedCount)
	}
}

// appendKeyRotation retires the replica keys of group.
func appendKeyRotation(chain *ledgertest.Chain, group int) {
	var change ledger.Change
	change.Groups[group] = chain.Tip.Configuration.Groups[group].Clone()
	for index := range change.Groups[group].Replicas {
		change.Groups[group].Replicas[index].PublicKey = ledger.GetPublicKey(chain.DeriveSigningKey(fmt.Sprint("rotated ", group, index)))
	}
	chain.AppendChange(&change)
}

// openOnBranch returns a node that has the blocks of chain.
func openOnBranch(t *testing.T, chain *ledgertest.Chain) *Node {
	n := must.Get(Open(newOptions(chain, memfs.New(1))))
	for _, block := range chain.Blocks {
		testutil.RequireSuccess(t, n.chain.addBlock(block))
	}
	return n
}

// answerCatchUpRequest answers the next request of n with a checkpoint of chain, as a replica does.
func answerCatchUpRequest(n *Node, chain *ledgertest.Chain) error {
	request, checkpoint := n.selectRequest(n.chain.getState(), true), chain.GetCheckpoint(chain.Tip.Height)
	checkpoint.Transitions = slices.DeleteFunc(checkpoint.Transitions, func(block *ledger.Block) bool { return block.Header.Height < request.FromHeight })
	return n.chain.addCheckpoint(checkpoint)
}

var errUndetectedFork = errors.New("the member of a discarded branch has not detected the fork")

// checkResolvedFork ends the fork with a key rotation, after which servers ignore the proofs of discarded.
func checkResolvedFork(t *testing.T, discarded, current *ledgertest.Chain) error {
	appendKeyRotation(current, 0)
	current.AppendBlock()
	n := openOnBranch(t, discarded)
	for range 2 {
		testutil.RequireEqual(t, "catch-up has failed", answerCatchUpRequest(n, current) != nil, true)
	}
	if n.chain.witness.GetFork() == nil {
		return errUndetectedFork
	}
	testutil.RequireEqual(t, "FromHeight after the detection", n.selectRequest(n.chain.getState(), true).FromHeight, discarded.Tip.Height+1)
	return nil
}

func TestMemberDetectsAResolvedForkWithAChange(t *testing.T) {
	// A height of 0 means that the branch has no change.
	for _, heights := range []struct{ discarded, current uint64 }{{2, 0}, {2, 3}, {3, 2}, {2, 10}, {0, 3}} {
		t.Run(fmt.Sprintf("%+v", heights), func(t *testing.T) {
			testutil.RequireSuccess(t, checkResolvedFork(t, buildBranch(heights.discarded, 5), buildBranch(heights.current, 30)))
		})
	}
}

// On the member's branch, the signers of the other one are retired.
func TestKnownIssueKeyRotationOnADiscardedBranchHidesTheFork(t *testing.T) {
	discarded := buildBranch(0, 5)
	appendKeyRotation(discarded, 1)
	testutil.ExpectFailure(t, errUndetectedFork, checkResolvedFork(t, discarded, buildBranch(0, 30)))
}

func TestInvalidCheckpointOnlyWidensRequestsAtOneTip(t *testing.T) {
	chain := buildBranch(2, 5)
	n := openOnBranch(t, chain)
	for range 20 {
		chain.AppendBlock()
	}
	invalid := chain.GetCheckpoint(chain.Tip.Height)
	invalid.Transitions = append(invalid.Transitions, nil)
	testutil.RequireErrorContains(t, n.chain.addCheckpoint(invalid), "must have a change")
	testutil.RequireSuccess(t, answerCatchUpRequest(n, chain))
	testutil.RequireEqual(t, "the member has stopped", n.chain.witness.GetFork() != nil, false)
	testutil.RequireEqual(t, "FromHeight", n.selectRequest(n.chain.getState(), true).FromHeight, chain.Tip.Height+1)
}
