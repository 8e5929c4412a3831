package aggregator_test

import (
	"crypto/ed25519"
	"errors"
	"log/slog"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/admission"
	"meridian.example/meridian/internal/protocol/clock"
	"meridian.example/meridian/internal/protocol/combine"
	"meridian.example/meridian/internal/protocol/submission"
	"meridian.example/meridian/internal/protocol/submission/submissiontest"
	"meridian.example/meridian/internal/server/aggregator"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/internal/server/worker"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

const roundNumber = 5

type constantClock struct{ wallTime time.Time }

func (constantClock) Now() time.Duration    { return time.Second }
func (c constantClock) WallTime() time.Time { return c.wallTime }

type discardingConnection struct{}

func (discardingConnection) Send(...node.Frame) {}
func (discardingConnection) Close()             {}

type packet struct {
	sender, recipient ledger.ServerID
	message           *protocol.Message
}

// network runs the workers and aggregators of nine replicas for one round. It keeps the
// order of the messages of each link, and interleaves the links at random.
type network struct {
	t           *testing.T
	round       submission.Round
	clock       *clock.Clock
	random      *rand.ChaCha8
	workers     map[ledger.ServerID]*worker.Worker
	aggregators map[ledger.ServerID]*aggregator.Aggregator
	committee   protocol.Committee
	isDown      map[ledger.ServerID]bool
	// memberKeys, unless nil, replace the announced keys in submissions.
	memberKeys *[ledger.GroupCount]attempt.PublicKey
	// filter may change a packet, and drops it by returning false.
	filter        func(packet) bool
	pending, sent []packet
	errs          []error
}

func getEmptySchedule() *admission.Schedule { return new(admission.Schedule) }

func newNetwork(t *testing.T, seed byte, edits ...func(*ledger.Parameters)) *network {
	fixture := ledgertest.New(ledgertest.Options{})
	tip := fixture.Genesis.Tip()
	tip.Configuration = tip.Configuration.Clone()
	tip.Configuration.Parameters.RoundCapacity, tip.Configuration.Parameters.CellCount = 10, 64
	for _, edit := range edits {
		edit(&tip.Configuration.Parameters)
	}
	n := &network{
		t: t, round: submission.Round{LedgerID: tip.LedgerID, Configuration: tip.Configuration, Number: roundNumber},
		random: rand.NewChaCha8([32]byte{seed}), filter: func(packet) bool { return true }, isDown: map[ledger.ServerID]bool{},
		workers: map[ledger.ServerID]*worker.Worker{}, aggregators: map[ledger.ServerID]*aggregator.Aggregator{},
	}
	host := constantClock{tip.Configuration.RoundStart(roundNumber)}
	n.clock = clock.New(host)
	getAggregator := func(group uint8, _ uint64) (ledger.ServerID, bool) {
		return ledger.ServerID{Group: group, Index: n.committee[group]}, true
	}
	recorder := telemetry.NewRecorder(slog.New(slog.DiscardHandler), n.clock)
	for _, id := range tip.Configuration.ListReplicas() {
		identity := protocol.FindIdentity(tip, []ed25519.PrivateKey{fixture.GetServerKey(id)})
		send := func(message *protocol.Message, recipients ...ledger.ServerID) { n.sendMessage(id, message, recipients) }
		n.workers[id] = worker.New(worker.Options{Host: host, Clock: n.clock, Recorder: recorder, Send: send, GetAggregator: getAggregator})
		n.workers[id].Configure(identity, 0)
		n.aggregators[id] = aggregator.New(aggregator.Options{
			Identity: identity, Clock: n.clock, Random: n.random, Recorder: recorder, Send: send, GetAggregator: getAggregator,
			GroupSecret: must.Get(fixture.GroupKeys[id.Group].MarshalBinary()),
			GetSchedule: getEmptySchedule,
			IsReady:     func(id ledger.ServerID) bool { return !n.isDown[id] }, IsEjected: func(ledger.ServerID) bool { return false },
			IsDrained: func(ledger.ServerID) bool { return false },
		})
	}
	return n
}

func (n *network) sendMessage(sender ledger.ServerID, message *protocol.Message, recipients []ledger.ServerID) {
	for _, recipient := range recipients {
		p := packet{sender, recipient, new(protocol.Message)}
		testutil.RequireSuccess(n.t, codec.Unmarshal(codec.Marshal(message), p.message))
		n.sent = append(n.sent, p)
		if !n.isDown[sender] && !n.isDown[recipient] && n.filter(p) {
			n.pending = append(n.pending, p)
		}
	}
}

// isStep reports whether p has that step of a session.
func (p packet) isStep(step combine.Step) bool {
	return p.message.SessionStep != nil && p.message.SessionStep.Message.Step == step
}

// announceKeys returns the context that the members learn from the committee.
func (n *network) announceKeys() *attempt.Context {
	n.tickServers()
	var keys [ledger.GroupCount]attempt.SessionKey
	for _, p := range n.sent {
		if announcement := p.message.KeyAnnouncement; announcement != nil && p.sender.Index == n.committee[p.sender.Group] {
			keys[p.sender.Group], _ = announcement.Find(roundNumber)
		}
	}
	return must.Get(attempt.NewContext(n.round.GetID(), attempt.ListPublicKeys(keys)))
}

// submitAttempts lets the members write attemptCount attempts in all, and returns them.
func (n *network) submitAttempts(attemptCount int) (all []attempt.Attempt) {
	configuration, context := n.round.Configuration, n.announceKeys()
	if n.memberKeys != nil {
		context = must.Get(attempt.NewContext(n.round.GetID(), *n.memberKeys))
	}
	encrypter := attempt.NewEncrypter(context)
	for member := range uint32(len(configuration.Members)) {
		firstIndex := len(all)
		for range min(attemptCount-len(all), ledger.DefaultWriteCount) {
			all = append(all, must.Get(encrypter.Encrypt(ed25519.NewKeyFromSeed(make([]byte, 32)), []byte{byte(len(all))}, n.random)))
		}
		author := submissiontest.Author{Round: n.round, Member: member, Allowance: ledger.DefaultWriteCount, Keys: context.GetDigest(), Random: n.random}
		parts := must.Get(author.BuildHonest(all[firstIndex:]))
		for group := range uint8(ledger.GroupCount) {
			session := n.workers[ledger.ServerID{Group: group, Index: uint8(1 + member%2)}].OpenSession(member, configuration.Members[member].PublicKey, discardingConnection{})
			header := protocol.EncodeHeader(protocol.SubmissionHeader{Round: roundNumber})
			testutil.RequireSuccess(n.t, session.HandleFrame(protocol.KindEarlyPart, slices.Concat(header, parts.Early[group])))
			testutil.RequireSuccess(n.t, session.HandleFrame(protocol.KindLatePart, slices.Concat(header, parts.Late[group])))
		}
	}
	return all
}

// runUntilIdle advances the clock, ticks every server and delivers all messages.
func (n *network) runUntilIdle() {
	n.clock.Adjust(n.round.Configuration.Parameters.SubmissionDeadline / 2)
	n.tickServers()
}

func (n *network) tickServers() {
	for _, id := range n.round.Configuration.ListReplicas() {
		n.workers[id].Tick()
		n.aggregators[id].Tick()
	}
	for len(n.pending) > 0 {
		link := n.pending[rand.New(n.random).IntN(len(n.pending))]
		index := slices.IndexFunc(n.pending, func(p packet) bool { return p.sender == link.sender && p.recipient == link.recipient })
		p := n.pending[index]
		n.pending = slices.Delete(n.pending, index, index+1)
		if err := n.deliverPacket(p); err != nil {
			n.errs = append(n.errs, err)
		}
	}
}

func (n *network) deliverPacket(p packet) error {
	switch w, a, m := n.workers[p.recipient], n.aggregators[p.recipient], p.message; {
	case m.AuditList != nil:
		return a.HandleList(m.AuditList)
	case m.AuditBundle != nil:
		return a.HandleBundle(p.sender, m.AuditBundle)
	case m.Verdict != nil:
		return w.HandleVerdict(p.sender, m.Verdict)
	case m.CountSum != nil:
		a.HandleCountSum(p.sender, m.CountSum)
	case m.KeyAnnouncement != nil:
		if p.sender.Group == p.recipient.Group {
			w.HandleKeyAnnouncement(p.sender, m.KeyAnnouncement)
		}
		a.HandleKeyAnnouncement(p.sender, m.KeyAnnouncement)
	case m.SessionStep != nil:
		return a.HandleSessionStep(p.sender, m.SessionStep)
	case m.WorkerTable != nil:
		return a.HandleWorkerTable(p.sender, m.WorkerTable)
	}
	return nil
}

// listCandidates returns the candidate of each group that has signed one.
func (n *network) listCandidates() (candidates []protocol.Candidate) {
	for _, p := range n.sent {
		if e := p.message.Endorsement; e != nil && p.sender == p.recipient {
			var candidate protocol.Candidate
			testutil.RequireSuccess(n.t, codec.Unmarshal(e.Candidate, &candidate))
			candidates = append(candidates, candidate)
		}
	}
	return candidates
}

func (n *network) requireCandidate() protocol.Candidate {
	n.t.Helper()
	testutil.RequireSuccess(n.t, errors.Join(n.errs...))
	candidates := n.listCandidates()
	if len(candidates) != ledger.GroupCount || !reflect.DeepEqual(candidates[0], candidates[1]) || !reflect.DeepEqual(candidates[0], candidates[2]) {
		n.t.Fatalf("%d groups signed a candidate, expected all to sign the same", len(candidates))
	}
	return candidates[0]
}
