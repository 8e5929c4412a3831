package consensus

import (
	"math"
	"testing"
	"time"

	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

var testNonce = [16]byte{1}

func (f *fixture) addReply(r *Recovery, id ledger.ServerID, reply RecoveryReply) {
	r.AddReply(ledger.GetPublicKey(f.GetServerKey(id)), &reply)
}

// recoverState runs the last replica's recovery. Every replica replies, the first
// ones with peerStates.
func (f *fixture) recoverState(t testing.TB, own State, isInitialized bool, peerStates ...State) State {
	t.Helper()
	r := NewRecovery(testNonce)
	for index, id := range f.replicas {
		reply := RecoveryReply{Nonce: testNonce, IsInitialized: isInitialized || index != 8, Height: testHeight}
		if index < len(peerStates) {
			reply.State = peerStates[index]
		}
		f.addReply(r, id, reply)
	}
	state, isFinished := r.Finish(*f.newOptions(f.replicas[8], testHeight), own)
	testutil.RequireEqual(t, "recovery is finished", isFinished, true)
	return state
}

func TestStartUpRule(t *testing.T) {
	const never = 0
	replies := map[byte]RecoveryReply{
		'i': {Nonce: testNonce, Height: testHeight, IsInitialized: true},
		'b': {Nonce: testNonce, Height: 1, IsInitialized: true},                                           // behind
		'a': {Nonce: testNonce, Height: math.MaxUint64, IsInitialized: true},                              // ahead
		'e': {Nonce: testNonce, Height: 1},                                                                // empty disk
		'l': {Nonce: testNonce, Height: testHeight, IsInitialized: true, State: State{HasLostDisk: true}}, // recently empty
		's': {Height: testHeight, IsInitialized: true},                                                    // stale nonce
	}
	// A layout has one letter per replica, and '-' for no reply. Replica 0/0 recovers.
	for layout, expectedRequestCount := range map[string]int{
		"iii iii iii":       1,
		"ibb bbb bbb":       1,
		"eee iii iii":       1,
		"eee eee iie":       1,
		"ell ill ill":       1,
		"ii- iii iii":       shortWaitReplyCount,
		"iia iii iii":       shortWaitReplyCount,
		"iii- iii- iii-":    shortWaitReplyCount,
		"iiii- iiii- iii--": shortWaitReplyCount,
		"iii-- iii-- iii--": longWaitReplyCount,
		"ii- ii- iii":       longWaitReplyCount,
		"ii- ii- ii-":       longWaitReplyCount,
		"ee- ii- ii-":       longWaitReplyCount,
		"eii- eee- eee-":    longWaitReplyCount,
		"ei- ei- ei-":       never,
		"ei- li- li-":       never,
		"eei eei eei":       restoreWaitReplyCount,
		"eee eee eee":       restoreWaitReplyCount,
		"eee eee ee-":       never,
		"eei eei ee-":       never,
		"iii iii i--":       never,
		"iii iii iss":       never,
		"iii iii iaa":       never,
		"iia iia iii":       never,
		"-ii iii iii":       never,
	} {
		t.Run(layout, func(t *testing.T) {
			replicaCount := len(layout) / ledger.GroupCount
			f, r, requestCount := newFixture(replicaCount), NewRecovery(testNonce), never
			for request := 1; request <= 20 && requestCount == never; request++ {
				for _, id := range f.replicas {
					if reply, ok := replies[layout[int(id.Group)*(replicaCount+1)+int(id.Index)]]; ok {
						f.addReply(r, id, reply)
					}
					if _, isFinished := r.Finish(*f.newOptions(f.replicas[0], testHeight), State{}); isFinished {
						requestCount = request
					}
				}
			}
			testutil.RequireEqual(t, "request count", requestCount, expectedRequestCount)
		})
	}
}

func TestEmptyDisksStartNoLedger(t *testing.T) {
	f, r := getFixture(), NewRecovery(testNonce)
	for range 2 * restoreWaitReplyCount {
		for _, id := range f.replicas {
			f.addReply(r, id, RecoveryReply{Nonce: testNonce, Height: 1})
		}
	}
	_, isFinished := r.Finish(*f.newOptions(f.replicas[0], 1), State{})
	testutil.RequireEqual(t, "recovery is finished", isFinished, false)
}

func TestRecoveryFinishesWhileTheChainGrows(t *testing.T) {
	f, r := getFixture(), NewRecovery(testNonce)
	r.AddReply(ledger.PublicKey{1}, &RecoveryReply{Nonce: testNonce})
	r.AddReply(ledger.PublicKey{2}, nil)
	for height := range uint64(50) {
		for _, id := range f.replicas {
			f.addReply(r, id, RecoveryReply{Nonce: testNonce, IsInitialized: true, Height: testHeight + height})
		}
	}
	canFinish := func(height uint64, own State) bool {
		_, isFinished := r.Finish(*f.newOptions(f.replicas[0], height), own)
		return isFinished
	}
	testutil.RequireEqual(t, "finishes below the first replies", canFinish(testHeight-1, State{}), false)
	testutil.RequireEqual(t, "finishes below its own state", canFinish(testHeight, State{Height: testHeight + 1}), false)
	testutil.RequireEqual(t, "finishes at the first replies", canFinish(testHeight, State{}), true)
	testutil.RequireEqual(t, "retained sender count", len(r.senders), len(f.replicas))
	for _, sender := range r.senders {
		testutil.RequireEqual(t, "retained reply count", len(sender.replies), 2)
	}
}

func TestRecoveryMergesOnlyHigherCertifiedParts(t *testing.T) {
	f := getFixture()
	first, second := f.newValue(0, "first"), f.newValue(2, "second")
	forged := f.newState(1, &Lock{Value: *first, View: 3, Prevotes: f.newQuorum(kindPrevote, 0, first)})
	forged.View, forged.FirstVotingView, forged.Decision = 1000, 2000, &Decision{Value: *first}

	state := f.recoverState(t, f.newState(1, f.newLock(0, first)), true, f.newState(2, f.newLock(2, second)), f.newState(4, f.newLock(1, first)), forged)
	testutil.RequireEqual(t, "view", state.View, 4)
	testutil.RequireEqual(t, "first voting view", state.FirstVotingView, 6)
	testutil.RequireEqual(t, "locked data", string(state.Lock.Value.Data), "second")
	testutil.RequireEqual(t, "decision", state.Decision, nil)

	state = f.recoverState(t, state, true, f.newState(0, f.newLock(0, first)))
	testutil.RequireEqual(t, "first voting view after another restart", state.FirstVotingView, 6)
	testutil.RequireEqual(t, "locked data after another restart", string(state.Lock.Value.Data), "second")
}

func TestRecoveredReplicaAbstainsWhereItMayHaveVoted(t *testing.T) {
	d := newDriver(t, getFixture().recoverState(t, State{}, true))
	for view := range uint32(2) {
		value := d.newValue(int(view), "a")
		d.deliverMessage(Message{View: view}, 0, 1, 2, 3, 4, 5, 6, 7)
		d.deliverProposal(view, value)
		d.requireVotes(nil, nil, true)
	}
	value := d.newValue(2, "a")
	d.deliverProposal(2, value)
	d.deliverMessage(Message{View: 2}, 0, 1, 3, 4, 5, 6)
	d.requireVotes(nil, nil, false)
	d.deliverMessage(Message{View: 2}, 7)
	d.requireVotes(value, nil, false)
}

func TestRecoveredDecisionExtendsAbstentionToTheNextHeight(t *testing.T) {
	f := getFixture()
	undecided := f.recoverState(t, State{}, false)
	testutil.RequireEqual(t, "first voting view without a decision", undecided.selectHeight(testHeight+1).FirstVotingView, 0)

	decided := f.recoverState(t, State{}, false, State{Height: testHeight, Decision: f.newDecision(0, f.newValue(0, "a"))})
	testutil.RequireEqual(t, "decided data", string(decided.Decision.Value.Data), "a")
	next := NewInstance(*f.newOptions(f.replicas[8], testHeight+1), decided, 0).GetState()
	testutil.RequireEqual(t, "first voting view", next.FirstVotingView, 1)
	testutil.RequireEqual(t, "HasLostDisk", next.HasLostDisk, true)
	testutil.RequireEqual(t, "first voting view of the height after", next.selectHeight(testHeight+2).FirstVotingView, 0)
}

func TestBarrierAdoptsALockThatFormedAfterTheReplies(t *testing.T) {
	d := newDriver(t, getFixture().recoverState(t, State{}, true))
	d.deliverProposal(2, d.newValue(2, "conflicting"))
	d.deliverMessage(Message{View: 2}, 0, 1, 3, 4, 5, 6)
	d.deliverMessage(Message{View: 1}, 7) // Replica 7 can still precommit in view 1.
	d.deliverMessage(Message{View: 2, LockRank: 2}, 7)
	d.requireVotes(nil, nil, false)
	d.deliverMessage(Message{View: 2, LockRank: 2, Lock: d.newLock(1, d.newValue(1, "decided"))}, 7)
	testutil.RequireEqual(t, "barrier", d.instance.barrier, nil)
	d.requireVotes(nil, nil, true)
}

func TestBarrierWithSilentReplicas(t *testing.T) {
	for name, test := range map[string]struct {
		intactIndices, lostIndices []int
		expectsPrevote             bool
	}{
		"quorum":                     {[]int{0, 3}, []int{1, 2, 4}, true},
		"no quorum":                  {[]int{0, 1, 3, 5, 6}, nil, false},
		"a lost disk in every group": {[]int{0, 1, 2}, []int{3, 4}, false},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDriver(t, getFixture().recoverState(t, State{}, false))
			d.deliverProposal(2, d.newValue(2, "a"))
			d.deliverMessage(Message{View: 2}, test.intactIndices...)
			d.deliverMessage(Message{View: 2, HasLostDisk: true}, test.lostIndices...)
			d.advanceClock(baseTimeout - time.Millisecond)
			d.requireVotes(nil, nil, false)
			d.advanceClock(time.Millisecond)
			testutil.RequireEqual(t, "has a prevote", d.getLastMessage().Prevote != nil, test.expectsPrevote)
			testutil.RequireEqual(t, "HasLostDisk", d.getLastMessage().HasLostDisk, !test.expectsPrevote)
		})
	}
}
