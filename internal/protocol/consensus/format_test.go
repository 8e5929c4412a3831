package consensus

import (
	"encoding/hex"
	"encoding/json"
	"reflect"
	"testing"
	"time"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// newFullMessage returns a message in which every field is set.
func newFullMessage(f *fixture) *Message {
	value := f.newValue(1, "batch")
	return &Message{
		Height: testHeight, View: 1, Timeouts: f.newQuorum(kindTimeout, 0, nil),
		Prevote: f.signVote(1, kindPrevote, 1, value), Precommit: f.signVote(1, kindPrecommit, 1, value),
		Timeout:  &f.signVote(1, kindTimeout, 1, nil).Signature,
		LockRank: 2, HasValue: true, HasLostDisk: true, IsResend: true,
		Proposal: value, Lock: f.newLock(1, value), Decision: f.newDecision(1, value),
	}
}

// newFullReply returns a reply in which every field is set.
func newFullReply(f *fixture) *RecoveryReply {
	m := newFullMessage(f)
	state := f.newState(1, m.Lock)
	state.Decision, state.FirstVotingView, state.MayHaveLeftHeight, state.HasLostDisk = m.Decision, 3, true, true
	return &RecoveryReply{Nonce: testNonce, IsInitialized: true, Height: testHeight, State: state}
}

func TestVectors(t *testing.T) {
	const path = "testdata/vectors.json"
	f := getFixture()
	o, message, reply := f.newOptions(f.replicas[0], testHeight), newFullMessage(f), newFullReply(f)
	testutil.RequireEqual(t, "message survives encoding", reflect.DeepEqual(copyThroughCodec(t, message), message), true)
	testutil.RequireEqual(t, "reply survives encoding", reflect.DeepEqual(copyThroughCodec(t, reply), reply), true)

	valueHash := message.Proposal.computeHash()
	actual, err := json.MarshalIndent(map[string]any{
		"ledger_id": o.LedgerID, "configuration_hash": o.Configuration.Hash(), "height": o.Height, "view": message.View,
		"value":            hex.EncodeToString(codec.Marshal(message.Proposal)),
		"value_hash":       valueHash,
		"prevote_digest":   o.computeDigest(kindPrevote, message.View, valueHash),
		"precommit_digest": o.computeDigest(kindPrecommit, message.View, valueHash),
		"timeout_digest":   o.computeDigest(kindTimeout, message.View, ledger.Hash{}),
		"message":          hex.EncodeToString(codec.Marshal(message)),
		"state":            hex.EncodeToString(codec.Marshal(reply.State)),
		"empty_state":      hex.EncodeToString(codec.Marshal(State{})),
		"recovery_reply":   hex.EncodeToString(codec.Marshal(reply)),
	}, "", "  ")
	testutil.RequireEqual(t, "encoding error", err, nil)
	testutil.CheckGoldenFile(t, path, append(actual, '\n'))
}

// requireCertifiedState checks that every part of state has its quorum.
func requireCertifiedState(t *testing.T, o *Options, state State) {
	t.Helper()
	testutil.RequireEqual(t, "height", state.Height, o.Height)
	testutil.RequireEqual(t, "view is certified", state.View == 0 || o.isCertified(kindTimeout, state.View-1, ledger.Hash{}, state.Timeouts), true)
	if l := state.Lock; l != nil {
		testutil.RequireEqual(t, "lock is certified", l.View <= state.View && o.isCertified(kindPrevote, l.View, l.Value.computeHash(), l.Prevotes), true)
	}
	if d := state.Decision; d != nil {
		testutil.RequireEqual(t, "decision is certified", state.Lock == nil && o.isCertified(kindPrecommit, d.View, d.Value.computeHash(), d.Precommits), true)
	}
}

func FuzzStep(f *testing.F) {
	fixture := getFixture()
	full := newFullMessage(fixture)
	proposal := &Message{Height: testHeight, View: 1, Timeouts: full.Timeouts, Proposal: full.Proposal, Prevote: full.Prevote}
	lock := &Message{Height: testHeight, View: 1, Timeouts: full.Timeouts, Lock: full.Lock, Timeout: full.Timeout}
	f.Add(codec.Marshal(proposal), codec.Marshal(full), []byte{1, 0x81})
	f.Add(codec.Marshal(proposal), codec.Marshal(lock), []byte{1, 0, 2, 4, 5, 0x81, 0x80, 0x82, 0x84, 0x85})
	f.Fuzz(func(t *testing.T, first, second, schedule []byte) {
		var messages [2]*Message
		if codec.Unmarshal(first, &messages[0]) != nil || codec.Unmarshal(second, &messages[1]) != nil {
			return
		}
		d := newDriver(t, State{})
		d.setCandidate("candidate")
		for _, step := range schedule[:min(len(schedule), 32)] {
			d.instance.Step(d.now, ledger.ServerID{Group: step & 3, Index: step >> 2 & 3}, messages[step>>7])
			d.advanceClock(time.Duration(step>>4&7) * 100 * time.Millisecond)
		}
		requireCertifiedState(t, &d.instance.options, d.instance.GetState())
		testutil.RequireEqual(t, "has at most one decision", len(d.decisions) <= 1, true)
	})
}

func FuzzRecoveryReply(f *testing.F) {
	fixture := getFixture()
	seed := newFullReply(fixture)
	f.Add(codec.Marshal(seed))
	seed.State.Decision = nil
	f.Add(codec.Marshal(seed))
	own := fixture.newState(0, fixture.newLock(0, fixture.newValue(0, "own")))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var reply RecoveryReply
		if codec.Unmarshal(encoded, &reply) != nil {
			return
		}
		r := NewRecovery(testNonce)
		for range shortWaitReplyCount {
			fixture.addReply(r, fixture.replicas[0], reply)
			for _, id := range fixture.replicas[1:] {
				fixture.addReply(r, id, RecoveryReply{Nonce: testNonce, IsInitialized: true, Height: testHeight})
			}
		}
		state, isFinished := r.Finish(*fixture.newOptions(fixture.replicas[8], testHeight), own)
		testutil.RequireEqual(t, "recovery is finished", isFinished, true)
		testutil.RequireEqual(t, "keeps a lock", state.getLockRank() >= own.getLockRank(), true)
		testutil.RequireEqual(t, "first voting view", state.FirstVotingView, uint64(state.View)+2)
		d := newDriver(t, state)
		requireCertifiedState(t, &d.instance.options, d.instance.GetState())
	})
}
