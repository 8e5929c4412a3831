package consensus

import (
	"testing"

	"meridian.example/meridian/internal/testutil"
)

// The tests in this file trace the rules and safety claims of the Tendermint
// algorithm, and the timeout votes that replace its nil votes.

func TestQuorumIsAMajorityOfEveryGroup(t *testing.T) {
	d := newDriver(t, State{})
	value := d.newValue(0, "a")
	d.deliverProposal(0, value)
	// These are 7 of 9 votes, but group 2 has only the instance's own.
	d.deliverVotes(kindPrevote, 0, value, 1, 3, 4, 6, 7)
	d.requireVotes(value, nil, false)
	d.deliverVotes(kindPrevote, 0, value, 2)
	d.requireVotes(value, value, false)

	d.deliverVotes(kindPrecommit, 0, value, 0, 1, 3, 4, 6, 7)
	testutil.RequireEqual(t, "decision count", len(d.decisions), 0)
	d.deliverVotes(kindPrecommit, 0, value, 2, 5)
	testutil.RequireEqual(t, "decision count", len(d.decisions), 1)
	testutil.RequireEqual(t, "decided data", string(d.decisions[0].Value.Data), "a")
	testutil.RequireEqual(t, "decision verifies", d.instance.options.isCertified(kindPrecommit, 0, value.computeHash(), d.decisions[0].Precommits), true)
}

func TestVotesMayPrecedeTheProposal(t *testing.T) {
	d := newDriver(t, State{})
	value := d.newValue(0, "a")
	d.deliverVotes(kindPrecommit, 0, value, 0, 1, 2, 3, 4, 5)
	testutil.RequireEqual(t, "decision count", len(d.decisions), 0)
	d.deliverProposal(0, value)
	testutil.RequireEqual(t, "decision count", len(d.decisions), 1)
}

func TestUnacceptableProposalGetsNoPrevote(t *testing.T) {
	f := getFixture()
	for name, value := range map[string]*Value{"invalid data": f.newValue(0, "invalid"), "names another proposer": f.newValue(3, "a")} {
		t.Run(name, func(t *testing.T) {
			d := newDriver(t, State{})
			d.deliverProposal(0, value)
			d.requireVotes(nil, nil, true)
		})
	}
	d := newDriver(t, State{})
	d.deliverMessage(Message{Proposal: d.newValue(1, "not from the proposer")}, 1)
	d.requireVotes(nil, nil, false)
}

func TestEquivocatingProposerGetsOnePrevote(t *testing.T) {
	d := newDriver(t, State{})
	first, second := d.newValue(0, "a"), d.newValue(0, "b")
	d.deliverProposal(0, first)
	d.deliverProposal(0, second)
	d.requireVotes(first, nil, false)
	d.deliverMessage(Message{Lock: d.newLock(0, second)}, 1)
	d.requireVotes(first, second, false)
}

func TestLockYieldsOnlyToAHigherPrevoteQuorum(t *testing.T) {
	f := getFixture()
	locked, other := f.newValue(1, "locked"), f.newValue(3, "other")
	for name, test := range map[string]struct {
		proposal        Message
		value           *Value
		expectedPrevote *Value
	}{
		"new value":                {Message{Proposal: other}, other, nil},
		"other value, lower view":  {Message{Lock: f.newLock(0, other)}, other, nil},
		"other value, same view":   {Message{Lock: f.newLock(1, other)}, other, nil},
		"other value, higher view": {Message{Lock: f.newLock(2, other)}, other, other},
		"other value, future view": {Message{Lock: f.newLock(4, other)}, other, nil},
		"other value, forged":      {Message{Lock: &Lock{Value: *other, View: 2, Prevotes: f.newQuorum(kindPrevote, 2, locked)}}, other, nil},
		"same value, lower view":   {Message{Lock: f.newLock(0, locked)}, locked, locked},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDriver(t, State{})
			d.deliverMessage(Message{View: 1, Lock: d.newLock(1, locked)}, 1)
			test.proposal.View, test.proposal.Prevote = 3, d.signVote(3, kindPrevote, 3, test.value)
			d.deliverMessage(test.proposal, 3)
			d.requireVotes(test.expectedPrevote, nil, test.proposal.Proposal != nil)
		})
	}
}

func TestPrevoteQuorumOfAnEarlierViewGetsNoPrecommit(t *testing.T) {
	d := newDriver(t, State{})
	d.deliverMessage(Message{View: 1, Lock: d.newLock(0, d.newValue(0, "a"))}, 2)
	d.requireVotes(nil, nil, false)
	testutil.RequireEqual(t, "lock rank", d.getLastMessage().LockRank, 1)
}

func TestProposerPrefersItsLockToItsLatestCandidate(t *testing.T) {
	d := newDriver(t, State{})
	d.setCandidate("old")
	d.setCandidate("new")
	d.deliverMessage(Message{View: 8}, 0)
	d.requireVotes(d.newValue(8, "new"), nil, false)
	testutil.RequireEqual(t, "proposed data", string(d.getLastMessage().Proposal.Data), "new")

	locked := d.newValue(2, "locked")
	d.deliverMessage(Message{View: 17, Lock: d.newLock(11, locked)}, 0)
	d.requireVotes(locked, nil, false)
	testutil.RequireEqual(t, "view of the attached quorum", d.getLastMessage().Lock.View, 11)
}

func TestViewAdvancesOnlyOnATimeoutQuorum(t *testing.T) {
	d := newDriver(t, State{})
	d.deliverVotes(kindTimeout, 0, nil, 1, 2, 3)
	d.requireVotes(nil, nil, false)
	d.deliverVotes(kindTimeout, 0, nil, 4) // The others can no longer form a quorum.
	d.requireVotes(nil, nil, true)
	testutil.RequireEqual(t, "view", d.instance.GetState().View, 0)
	testutil.RequireEqual(t, "state count at the first timeout vote", len(d.states), 1)
	d.deliverVotes(kindTimeout, 0, nil, 6)
	testutil.RequireEqual(t, "durable view", d.states[1].View, 1)
}

func TestReplicaVotesAfterItsOwnTimeoutVote(t *testing.T) {
	d := newDriver(t, State{})
	d.setCandidate("a")
	d.advanceClock(baseTimeout)
	value := d.newValue(0, "late")
	d.deliverProposal(0, value)
	d.requireVotes(value, nil, true)
}

func TestVoteCountsOnlyInItsOwnContext(t *testing.T) {
	f := getFixture()
	value := f.newValue(0, "a")
	otherLedger, otherConfiguration := f.newOptions(f.replicas[2], testHeight), f.newOptions(f.replicas[2], testHeight)
	otherLedger.LedgerID[0]++
	otherConfiguration.Configuration = otherConfiguration.Configuration.Clone()
	otherConfiguration.Configuration.Sequence++
	for name, vote := range map[string]*Vote{
		"kind":          f.signVote(2, kindPrecommit, 0, value),
		"view":          f.signVote(2, kindPrevote, 1, value),
		"signer":        f.signVote(5, kindPrevote, 0, value),
		"value":         f.signVote(2, kindPrevote, 0, f.newValue(1, "a")),
		"height":        newVote(f.newOptions(f.replicas[2], testHeight+1), kindPrevote, 0, value),
		"ledger":        newVote(otherLedger, kindPrevote, 0, value),
		"configuration": newVote(otherConfiguration, kindPrevote, 0, value),
	} {
		t.Run(name, func(t *testing.T) {
			d := newDriver(t, State{})
			d.deliverProposal(0, value)
			d.deliverMessage(Message{Prevote: &Vote{ValueHash: value.computeHash(), Signature: vote.Signature}}, 2)
			d.deliverVotes(kindPrevote, 0, value, 1, 3, 4)
			d.requireVotes(value, nil, false)
			d.deliverVotes(kindPrevote, 0, value, 5)
			d.requireVotes(value, value, false)
		})
	}
}
