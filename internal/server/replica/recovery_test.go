package replica

import (
	"crypto/ed25519"
	"testing"
	"time"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/node/nodetest"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/consensus"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// A replica that recovered the decision of height 7 may have voted at height 8 too.
func TestReplyReportsLostDiskAtTheNextHeight(t *testing.T) {
	storage := &Storage{isInitialized: true, state: durableState{Consensus: consensus.State{Height: 7, MayHaveLeftHeight: true, HasLostDisk: true}}}
	for tipHeight, expected := range map[uint64]bool{6: true, 7: true, 8: false} {
		r := &Replica{Options: Options{Storage: storage}, tip: ledger.Tip{Height: tipHeight}}
		r.HandleRecoveryRequest(ledger.ServerID{}, &protocol.RecoveryRequest{})
		output, _ := r.TakeOutput()
		if reply := output.Messages[0].Message.RecoveryReply; reply.State.HasLostDisk != expected {
			t.Errorf("HasLostDisk is %t at height %d, expected %t", reply.State.HasLostDisk, reply.Height, expected)
		}
	}
}

// startRecoveredCluster returns the replicas of the configuration after the first blockCount blocks of chain.
func startRecoveredCluster(t *testing.T, host *nodetest.Host, chain *ledgertest.Chain, blockCount int) *cluster {
	c := &cluster{host: host, replicas: map[ledger.ServerID]*Replica{}, ids: chain.Tips[blockCount-1].Configuration.ListReplicas()}
	for _, id := range c.ids {
		storage := must.Get(OpenStorage(memfs.New(1), chain.Genesis))
		testutil.RequireSuccess(t, storage.Initialize())
		for index := range blockCount {
			testutil.RequireSuccess(t, storage.appendBlock(chain.Blocks[index], chain.Tips[index]))
		}
		c.startReplica(storage, chain.Fixture, id)
	}
	c.advanceClock(time.Second)
	return c
}

// proposeRound sends r a proposal of round for view 0 after the tip of chain, and reports whether r prevotes.
func proposeRound(r *Replica, chain *ledgertest.Chain, round uint64) (hasPrevoted bool) {
	tip, proposal := chain.Tip, protocol.Proposal{Candidate: codec.Marshal(protocol.Candidate{Round: round})}
	hash := protocol.ComputeCandidateHash(tip.LedgerID, tip.Configuration, proposal.Candidate)
	for index, group := range tip.Configuration.Groups {
		proposal.Signatures[index] = ledger.Sign(chain.GetSigningKey(group.Replicas[0].PublicKey), hash)
	}
	message := &consensus.Message{Height: tip.Height + 1, Proposal: &consensus.Value{Proposer: r.history.proposer, Data: codec.Marshal(&proposal)}}
	r.HandleHeightMessage(r.history.proposer, &protocol.HeightMessage{Height: message.Height, Consensus: message})
	for output, isFound := r.TakeOutput(); isFound; output, isFound = r.TakeOutput() {
		for _, sent := range output.Messages {
			hasPrevoted = hasPrevoted || sent.Message.Height.Consensus.Prevote != nil
		}
	}
	return hasPrevoted
}

// Block 2 replaces all replicas but one, which votes at height 4 and is then rolled back to block 1.
// The replaced replicas still run without block 2, and answer its recovery.
func TestRollbackAcrossAChangeOfReplicasPermitsNoSecondVote(t *testing.T) {
	self, host := ledger.ServerID{Group: 2, Index: 2}, new(nodetest.Host)
	chain, change := ledgertest.New(ledgertest.Options{Seed: 1, ReplicaCount: 3}).NewChain(), new(ledger.Change)
	chain.AppendBlock()
	for groupIndex, group := range chain.Tip.Configuration.Groups {
		change.Groups[groupIndex] = group.Clone()
		for index, replica := range group.Replicas {
			if groupIndex != int(self.Group) || index != int(self.Index) {
				change.Groups[groupIndex].Replicas[index], _ = chain.NewServer("new-" + replica.Name)
			}
		}
	}
	chain.AppendChange(change)
	later := startRecoveredCluster(t, host, chain, 2)
	block := chain.AppendBlock()
	for _, r := range later.replicas {
		r.CommitBlock(block, chain.Tip)
	}
	later.advanceClock(time.Second)
	testutil.RequireEqual(t, "prevotes before the rollback", proposeRound(later.replicas[self], chain, chain.Tip.Round+1), true)

	rolledBack := startRecoveredCluster(t, host, chain, 1).replicas[self]
	testutil.RequireEqual(t, "is recovered among the replaced replicas", rolledBack.IsRecovered(), true)
	for index := 1; index < len(chain.Blocks); index++ {
		rolledBack.CommitBlock(chain.Blocks[index], chain.Tips[index])
	}
	rolledBack.SetIdentity(protocol.FindIdentity(chain.Tip, []ed25519.PrivateKey{chain.GetServerKey(self)}))
	later.replicas[self] = rolledBack
	later.advanceClock(time.Second)
	testutil.RequireEqual(t, "is recovered among the new replicas", rolledBack.IsRecovered(), true)
	testutil.RequireEqual(t, "prevotes again in the same view", proposeRound(rolledBack, chain, chain.Tip.Round+2), false)
}
