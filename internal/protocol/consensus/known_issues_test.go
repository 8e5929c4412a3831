package consensus

import (
	"errors"
	"testing"

	"meridian.example/meridian/internal/testutil"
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
