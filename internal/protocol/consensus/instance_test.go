package consensus

import (
	"bytes"
	"fmt"
	"math"
	"runtime"
	"strings"
	"testing"
	"time"
	"weak"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestNormalHeightSavesTwiceAndVerifiesOnlyQuorums(t *testing.T) {
	d := newDriver(t, State{})
	countChecks := func(votes voteSet) (count int) {
		for id, vote := range votes {
			if vote.isVerified && id != d.instance.options.Self {
				count++
			}
		}
		return count
	}
	value := d.newValue(0, "the data of the batch")
	d.deliverProposal(0, value)
	d.deliverVotes(kindPrevote, 0, value, 1, 3, 4, 6, 7)
	testutil.RequireEqual(t, "signature checks without a quorum", countChecks(d.instance.view.prevotes), 0)
	testutil.RequireEqual(t, "state count after the prevote", len(d.states), 0)
	d.deliverVotes(kindPrevote, 0, value, 2)
	testutil.RequireEqual(t, "state count after the precommit", len(d.states), 1)
	d.deliverVotes(kindPrevote, 0, value, 5)
	d.deliverVotes(kindPrecommit, 0, value, 0, 1, 2, 3, 4, 5, 6, 7)
	d.advanceClock(time.Minute)

	testutil.RequireEqual(t, "signature checks", countChecks(d.instance.view.prevotes)+countChecks(d.instance.view.precommits), 10)
	testutil.RequireEqual(t, "state count", len(d.states), 2)
	for _, state := range d.states {
		testutil.RequireEqual(t, "copies of the value in a state", bytes.Count(codec.Marshal(&state), value.Data), 1)
	}
}

func TestIdleHeightIsSilent(t *testing.T) {
	d := newDriver(t, State{})
	d.suspected[d.replicas[0]] = true
	d.advanceClock(time.Hour)
	testutil.RequireEqual(t, "output count", len(d.messages)+len(d.states), 0)

	d.deliverMessage(Message{View: 1, IsResend: true}, 2)
	d.advanceClock(time.Hour)
	d.requireVotes(nil, nil, false)
}

func TestSuspectedOrAbstainingProposerIsNotAwaited(t *testing.T) {
	d := newDriver(t, State{})
	d.suspected[d.replicas[0]] = true
	d.setCandidate("a")
	d.requireVotes(nil, nil, true)

	d.deliverMessage(Message{View: 1}, 2)
	d.requireVotes(nil, nil, false)
	d.deliverVotes(kindTimeout, 1, nil, 1)
	d.requireVotes(nil, nil, true)
}

func TestProposerRotationStartsAtThePreviousProposer(t *testing.T) {
	f := getFixture()
	for previous, expected := range map[ledger.ServerID][2]ledger.ServerID{
		f.replicas[4]:          {f.replicas[4], f.replicas[5]},
		f.replicas[8]:          {f.replicas[8], f.replicas[0]},
		{Group: 9, Index: 200}: {f.replicas[0], f.replicas[1]},
	} {
		o := f.newOptions(f.replicas[0], testHeight)
		o.PreviousProposer = previous
		for view, proposer := range expected {
			testutil.RequireEqual(t, "proposer", NewInstance(*o, f.newState(uint32(view), nil), 0).view.proposer, proposer)
		}
	}
}

func TestStepTimeoutGrowsUpToItsCap(t *testing.T) {
	for view, timeout := range map[uint32]time.Duration{0: baseTimeout, 2: 2 * baseTimeout, 14: 8 * baseTimeout, math.MaxUint32 - 1: 8 * baseTimeout} {
		d := newDriver(t, State{})
		d.deliverMessage(Message{View: view, HasValue: true}, 1)
		d.advanceClock(timeout - 1)
		d.requireVotes(nil, nil, false)
		d.advanceClock(1)
		d.requireVotes(nil, nil, true)
	}
}

func TestViewNumbersCannotBeExhausted(t *testing.T) {
	d := newDriver(t, State{})
	timeout := d.signVote(1, kindTimeout, math.MaxUint32, nil).Signature
	d.deliverMessage(Message{View: math.MaxUint32, Timeouts: d.newQuorum(kindTimeout, 0, nil), Timeout: &timeout}, 1)
	testutil.RequireEqual(t, "view after a message without its quorum", d.instance.GetState().View, 0)

	d.deliverVotes(kindTimeout, firstThrottledView, nil, 0, 3)
	d.requireVotes(nil, nil, false)
	d.advanceClock(baseTimeout)
	d.requireVotes(nil, nil, true)

	d.deliverVotes(kindTimeout, math.MaxUint32, nil, 0, 1, 2, 3, 4, 5)
	d.advanceClock(time.Hour)
	d.requireVotes(nil, nil, false)
	testutil.RequireEqual(t, "view", d.instance.GetState().View, math.MaxUint32)
}

func TestDishonestProposerCannotGrowMemory(t *testing.T) {
	d := newDriver(t, State{})
	var values []weak.Pointer[Value]
	for index := range 2000 {
		value := d.newValue(0, fmt.Sprint(index))
		values = append(values, weak.Make(value))
		vote := &Vote{ValueHash: value.computeHash()}
		view := uint32(index % 2 * index * len(d.replicas)) // Replica 0 proposes in each of these.
		d.instance.Step(0, d.replicas[0], &Message{Height: testHeight, View: view, Proposal: value, Prevote: vote, Precommit: vote, IsResend: true})
	}
	runtime.GC()
	retainedCount := 0
	for _, value := range values {
		if value.Value() != nil {
			retainedCount++
		}
	}
	testutil.RequireEqual(t, "retained value count", retainedCount, 1)
	testutil.RequireEqual(t, "retained vote count", len(d.instance.view.prevotes)+len(d.instance.view.precommits), 3)
	testutil.RequireEqual(t, "message count", len(d.instance.TakeOutput().Messages), 1)
}

func TestStepIgnoresOtherSendersAndHeights(t *testing.T) {
	d := newDriver(t, State{})
	value := d.newValue(0, "a")
	decision := d.newDecision(0, value)
	d.instance.Step(0, d.replicas[0], nil)
	d.instance.Step(0, d.replicas[0], &Message{Height: testHeight + 1, Decision: decision})
	for _, sender := range []ledger.ServerID{d.replicas[8], {Group: 3}, {Index: 3}} {
		d.instance.Step(0, sender, &Message{Height: testHeight, Decision: decision})
	}
	d.deliverMessage(Message{Decision: &Decision{Value: *value, Precommits: d.newQuorum(kindPrevote, 0, value)}}, 0)
	testutil.RequireEqual(t, "decision count", len(d.decisions), 0)
	d.deliverMessage(Message{Decision: decision}, 0, 1)
	testutil.RequireEqual(t, "decision count", len(d.decisions), 1)
}

func TestResendCarriesVotesButNoValue(t *testing.T) {
	d := newDriver(t, State{})
	value := d.newValue(0, "a")
	d.deliverMessage(Message{Lock: d.newLock(0, value)}, 1)
	for range 3 {
		d.messages = nil
		d.advanceClock(d.instance.getResendInterval())
		m := d.getLastMessage()
		testutil.RequireEqual(t, "is a resend with both votes", m.IsResend && m.Prevote != nil && m.Precommit != nil, true)
		testutil.RequireEqual(t, "lock", m.Lock, nil)
	}
}

func TestProposerRepeatsItsProposalToReplicasThatLackIt(t *testing.T) {
	d := newDriver(t, State{})
	d.setCandidate("a")
	d.deliverMessage(Message{View: 8}, 0)
	d.messages = nil
	d.deliverMessage(Message{View: 8, IsResend: true, Prevote: d.signVote(1, kindPrevote, 8, d.newValue(8, "a"))}, 1)
	d.deliverMessage(Message{View: 8, IsResend: true}, 2)
	testutil.RequireEqual(t, "reply count", len(d.messages), 1)
	testutil.RequireEqual(t, "recipient", *d.messages[0].To, d.replicas[2])
	testutil.RequireEqual(t, "proposed data", string(d.getLastMessage().Proposal.Data), "a")
}

func TestViewChangeCarriesALockOnce(t *testing.T) {
	d := newDriver(t, State{})
	d.deliverMessage(Message{Lock: d.newLock(0, d.newValue(0, "a"))}, 1)
	d.deliverMessage(Message{View: 1}, 1)
	testutil.RequireEqual(t, "the first view change has the lock", d.getLastMessage().Lock != nil, true)
	d.deliverMessage(Message{View: 2}, 1)
	testutil.RequireEqual(t, "lock of the second view change", d.getLastMessage().Lock, nil)
}

func TestRestoredViewGetsNoSecondPrevote(t *testing.T) {
	d := newDriver(t, getFixture().newState(1, nil))
	d.deliverProposal(1, d.newValue(1, "a"))
	d.requireVotes(nil, nil, true)
}

func TestRestoredDecisionIsReportedOnceAndSentToUndecidedReplicas(t *testing.T) {
	f := getFixture()
	d := newDriver(t, State{Height: testHeight, Decision: f.newDecision(3, f.newValue(0, "a"))})
	d.deliverMessage(Message{IsResend: true, LockRank: math.MaxUint64}, 1)
	d.deliverMessage(Message{IsResend: true}, 2, 2, 2)
	testutil.RequireEqual(t, "decision count", len(d.decisions), 1)
	testutil.RequireEqual(t, "reply count", len(d.messages), 1)
	testutil.RequireEqual(t, "recipient", *d.messages[0].To, d.replicas[2])
	testutil.RequireEqual(t, "decided data", string(d.getLastMessage().Decision.Value.Data), "a")
}

func TestNewInstanceRefusesInvalidOptions(t *testing.T) {
	defer func() {
		testutil.RequireEqual(t, "panic names the option", strings.Contains(fmt.Sprint(recover()), "BaseTimeout is 0s"), true)
	}()
	o := getFixture().newOptions(ledger.ServerID{}, testHeight)
	o.BaseTimeout = 0
	NewInstance(*o, State{}, 0)
}

// BenchmarkHeight measures one replica's work for a height with a 100 KB value.
func BenchmarkHeight(b *testing.B) {
	f := getFixture()
	o, value := f.newOptions(f.replicas[8], testHeight), f.newValue(0, strings.Repeat("a", 100_000))
	messages := make([]Message, 16)
	for index := range 8 {
		messages[index] = Message{Height: testHeight, Prevote: f.signVote(index, kindPrevote, 0, value)}
		messages[8+index] = Message{Height: testHeight, Precommit: f.signVote(index, kindPrecommit, 0, value)}
	}
	messages[0].Proposal = value
	for b.Loop() {
		instance := NewInstance(*o, State{}, 0)
		for index := range messages {
			instance.Step(0, f.replicas[index%8], &messages[index])
		}
		testutil.RequireEqual(b, "is decided", instance.TakeOutput().Decision != nil, true)
	}
}

func TestSlowProposerIsSkippedOnlyInTheFirstRotation(t *testing.T) {
	f := getFixture()
	for view, isSkipped := range map[uint32]bool{0: true, uint32(len(f.replicas)): false} {
		for _, self := range f.replicas[:2] {
			o := f.newOptions(self, testHeight)
			o.IsSlow = func(id ledger.ServerID) bool { return id == f.replicas[0] }
			i := NewInstance(*o, State{}, 0)
			i.Step(0, f.replicas[2], &Message{Height: testHeight, View: view, Timeouts: f.newState(view, nil).Timeouts})
			i.SetCandidate(0, []byte("a"))
			testutil.RequireEqual(t, "view", i.state.View, view)
			testutil.RequireEqual(t, "has voted for the next view", i.view.timeouts[self] != nil, isSkipped)
			testutil.RequireEqual(t, "has proposed", i.view.proposal != nil, !isSkipped && self == f.replicas[0])
		}
	}
}
