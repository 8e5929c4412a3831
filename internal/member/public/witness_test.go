package public

import (
	"fmt"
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
		testutil.RequireEqual(t, "frame count after the next block", len(member.witness.GetEvidence(current.Tip.Height)), 0)
	}
}
