package consensus

import (
	"bytes"
	"sync"
	"testing"
	"time"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

const (
	baseTimeout = 300 * time.Millisecond
	testHeight  = 7
)

// fixture has the keys of every replica, so it can sign any message.
type fixture struct {
	*ledgertest.Fixture
	// replicas[v] proposes in view v. replicas[:6] is a quorum of groups of three.
	replicas []ledger.ServerID
}

func newFixture(replicaCount int) *fixture {
	f := ledgertest.New(ledgertest.Options{ReplicaCount: replicaCount})
	return &fixture{f, f.Genesis.Configuration.ListReplicas()}
}

var getFixture = sync.OnceValue(func() *fixture { return newFixture(3) })

func (f *fixture) newOptions(self ledger.ServerID, height uint64) *Options {
	return &Options{
		LedgerID: f.Genesis.LedgerID(), Configuration: f.Genesis.Configuration, Height: height,
		Self: self, Key: f.GetServerKey(self), BaseTimeout: baseTimeout,
		IsValid:     func(data []byte) bool { return !bytes.HasPrefix(data, []byte("invalid")) },
		IsSuspected: func(ledger.ServerID) bool { return false },
	}
}

func (f *fixture) newValue(proposerIndex int, data string) *Value {
	return &Value{Proposer: f.replicas[proposerIndex], Data: []byte(data)}
}

// newVote returns the vote of o.Self. value is nil for a timeout vote.
func newVote(o *Options, kind voteKind, view uint32, value *Value) *Vote {
	vote := &Vote{}
	if value != nil {
		vote.ValueHash = value.computeHash()
	}
	vote.Signature = ledger.Sign(o.Key, o.computeDigest(kind, view, vote.ValueHash))
	return vote
}

func (f *fixture) signVote(index int, kind voteKind, view uint32, value *Value) *Vote {
	return newVote(f.newOptions(f.replicas[index], testHeight), kind, view, value)
}

func (f *fixture) newQuorum(kind voteKind, view uint32, value *Value) ledger.Certificate {
	signatures := map[ledger.ServerID]ledger.Signature{}
	for index, id := range f.replicas {
		signatures[id] = f.signVote(index, kind, view, value).Signature
	}
	certificate, _ := ledger.NewCertificate(f.Genesis.Configuration, signatures)
	return certificate
}

func (f *fixture) newLock(view uint32, value *Value) *Lock {
	return &Lock{Value: *value, View: view, Prevotes: f.newQuorum(kindPrevote, view, value)}
}

func (f *fixture) newDecision(view uint32, value *Value) *Decision {
	return &Decision{Value: *value, View: view, Precommits: f.newQuorum(kindPrecommit, view, value)}
}

func (f *fixture) newState(view uint32, lock *Lock) State {
	state := State{Height: testHeight, View: view, Lock: lock}
	if view > 0 {
		state.Timeouts = f.newQuorum(kindTimeout, view-1, nil)
	}
	return state
}

// driver feeds one Instance, that of the last replica, and records its output.
type driver struct {
	*fixture
	t         testing.TB
	instance  *Instance
	now       time.Duration
	suspected map[ledger.ServerID]bool

	states    []State
	messages  []Envelope
	decisions []*Decision
}

func newDriver(t testing.TB, restored State) *driver {
	d := &driver{fixture: getFixture(), t: t, suspected: map[ledger.ServerID]bool{}}
	o := d.newOptions(d.replicas[8], testHeight)
	o.IsSuspected = func(id ledger.ServerID) bool { return d.suspected[id] }
	d.instance = NewInstance(*o, restored, 0)
	d.recordOutput()
	return d
}

func (d *driver) recordOutput() {
	output := d.instance.TakeOutput()
	d.messages = append(d.messages, output.Messages...)
	if output.State != nil {
		d.states = append(d.states, copyThroughCodec(d.t, *output.State))
	}
	if output.Decision != nil {
		d.decisions = append(d.decisions, output.Decision)
	}
}

// deliverMessage completes m with the height and the view's timeout quorum, and
// delivers it from each sender.
func (d *driver) deliverMessage(m Message, senderIndices ...int) {
	m.Height = testHeight
	if m.Timeouts == nil {
		m.Timeouts = d.newState(m.View, nil).Timeouts
	}
	for _, index := range senderIndices {
		d.instance.Step(d.now, d.replicas[index], new(copyThroughCodec(d.t, m)))
		d.recordOutput()
	}
}

func (d *driver) deliverProposal(view uint32, value *Value) {
	d.deliverMessage(Message{View: view, Proposal: value, Prevote: d.signVote(int(view), kindPrevote, view, value)}, int(view))
}

func (d *driver) deliverVotes(kind voteKind, view uint32, value *Value, senderIndices ...int) {
	for _, index := range senderIndices {
		m, vote := Message{View: view}, d.signVote(index, kind, view, value)
		switch kind {
		case kindPrevote:
			m.Prevote = vote
		case kindPrecommit:
			m.Precommit = vote
		case kindTimeout:
			m.Timeout = &vote.Signature
		}
		d.deliverMessage(m, index)
	}
}

func (d *driver) setCandidate(data string) {
	d.instance.SetCandidate(d.now, []byte(data))
	d.recordOutput()
}

func (d *driver) advanceClock(duration time.Duration) {
	d.now += duration
	d.instance.Tick(d.now)
	d.recordOutput()
}

// getLastMessage returns an empty message if the instance has sent none.
func (d *driver) getLastMessage() *Message {
	if len(d.messages) == 0 {
		return &Message{}
	}
	return d.messages[len(d.messages)-1].Message
}

// requireVotes checks the instance's latest status. A nil value means no vote.
func (d *driver) requireVotes(prevote, precommit *Value, hasTimeout bool) {
	d.t.Helper()
	isVoteFor := func(vote *Vote, value *Value) bool {
		return vote == nil && value == nil || vote != nil && value != nil && vote.ValueHash == value.computeHash()
	}
	m := d.getLastMessage()
	testutil.RequireEqual(d.t, "prevote matches", isVoteFor(m.Prevote, prevote), true)
	testutil.RequireEqual(d.t, "precommit matches", isVoteFor(m.Precommit, precommit), true)
	testutil.RequireEqual(d.t, "has a timeout vote", m.Timeout != nil, hasTimeout)
}

func copyThroughCodec[T any](t testing.TB, value T) (result T) {
	t.Helper()
	if err := codec.Unmarshal(codec.Marshal(&value), &result); err != nil {
		t.Fatal(err)
	}
	return result
}
