package consensus

import (
	"errors"
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// A height must have one decision. Replicas 3 to 8 decide it, 3 to 5 fall silent, and 6 to 8 lose
// their disks. Replica 6 belongs to the dishonest group. Replica 7 sees what replica 8 sees, and votes alike.
func TestKnownIssueFalseClaimOfAnIntactDiskPermitsASecondDecision(t *testing.T) {
	errSecondDecision := errors.New("a replica with an empty disk decides a second value at one height")
	original := newDriver(t, State{})
	first, second := original.newValue(3, "first"), original.newValue(2, "second")
	original.deliverProposal(3, first)
	original.deliverVotes(kindPrevote, 3, first, 3, 4, 5, 6, 7)
	original.deliverVotes(kindPrecommit, 3, first, 3, 4, 5, 6, 7)
	testutil.RequireEqual(t, "decision count before the loss", len(original.decisions), 1)

	checkAgreement := func(claimsIntactDisk bool) error {
		f, recovery := getFixture(), NewRecovery(testNonce)
		for range restoreWaitReplyCount {
			for _, index := range []int{0, 1, 2, 6, 7, 8} {
				f.addReply(recovery, f.replicas[index], RecoveryReply{Nonce: testNonce, Height: testHeight, IsInitialized: index < 3 || index == 6 && claimsIntactDisk})
			}
		}
		state, isFinished := recovery.Finish(*f.newOptions(f.replicas[8], testHeight), State{})
		if !isFinished {
			return nil
		}
		d := newDriver(t, state)
		d.deliverProposal(2, second)
		d.deliverMessage(Message{View: 2}, 0, 1, 2, 6)
		d.deliverMessage(Message{View: 2, HasLostDisk: true}, 7)
		d.advanceClock(baseTimeout)
		d.deliverVotes(kindPrevote, 2, second, 0, 1, 2, 6, 7)
		d.deliverVotes(kindPrecommit, 2, second, 0, 1, 2, 6, 7)
		if len(d.decisions) > 0 && d.decisions[0].Value.computeHash() != first.computeHash() {
			return errSecondDecision
		}
		return nil
	}
	testutil.RequireSuccess(t, checkAgreement(false))
	testutil.ExpectFailure(t, errSecondDecision, checkAgreement(true))
}

// A replica must sign one prevote in a view. Its disk returns to changeHeight, whose block replaced all
// other replicas. The replaced ones still run without that block, and answer its recovery.
func TestKnownIssueRollbackAcrossAChangeOfReplicasPermitsASecondVote(t *testing.T) {
	const changeHeight = testHeight - 2
	errSecondVote := errors.New("a rolled-back replica signs a second prevote in one view")
	original := newDriver(t, State{})
	first := original.newValue(0, "first")
	original.deliverProposal(0, first)
	original.requireVotes(first, nil, false)

	self := original.replicas[8]
	replaced := &fixture{ledgertest.New(ledgertest.Options{Seed: 1, ReplicaCount: 3}), original.replicas}
	options := original.newOptions(self, changeHeight)
	identity, _ := options.Configuration.GetServer(self)
	// The earlier configuration shares only this replica with the later one.
	chain, change := replaced.NewChain(), ledger.Change{}
	group := chain.Tip.Configuration.Groups[self.Group].Clone()
	group.Replicas[self.Index] = identity
	change.Groups[self.Group] = group
	chain.AppendChange(&change)
	options.Configuration = chain.Tip.Configuration

	recovery := NewRecovery(testNonce)
	outdated := RecoveryReply{Nonce: testNonce, IsInitialized: true, Height: changeHeight}
	original.addReply(recovery, self, outdated)
	for _, id := range original.replicas[:8] {
		replaced.addReply(recovery, id, outdated)
		original.addReply(recovery, id, RecoveryReply{Nonce: testNonce, IsInitialized: true, Height: testHeight})
	}
	var result error
	if state, isFinished := recovery.Finish(*options, State{}); isFinished {
		d := newDriver(t, state)
		d.deliverProposal(0, d.newValue(0, "second"))
		if vote := d.getLastMessage().Prevote; vote != nil && vote.ValueHash != first.computeHash() {
			result = errSecondVote
		}
	}
	testutil.ExpectFailure(t, errSecondVote, result)
}
