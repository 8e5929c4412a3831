package writer

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// The first seed found that a follower forgot an open run.
const firstReplicaSeed = 79

var replicaSeedCount = flag.Uint64("replica-seeds", 16, "number of schedules of TestRandomFailoversLoseAndRepeatNothing")

// machinePair plays package replication between two Writers.
type machinePair struct {
	leader, follower *harness
	watermark        *Watermark
}

func transmit[T any](value *T) (received *T) {
	received = new(T)
	if err := codec.Unmarshal(codec.Marshal(value), received); err != nil {
		panic(err)
	}
	return received
}

// assignRoles reopens both writers, and brings the follower up to date.
func (p *machinePair) assignRoles() {
	p.watermark = nil
	p.leader.replica = &Replica{
		IsLeader: true, GetConfirmedHeight: func() uint64 { return p.leader.chain.Tip.Height },
		Replicate: func(delta *outbox.Delta, commit func() error) error {
			return errors.Join(p.follower.writer.Merge(transmit(delta)), commit())
		},
	}
	p.leader.requireSuccess(p.leader.openWriter())
	p.reopenFollower()
	p.leader.advanceWriter()
}

func (p *machinePair) reopenFollower() {
	p.follower.replica = &Replica{GetWatermark: func() *Watermark { return p.watermark }}
	p.follower.requireSuccess(p.follower.openWriter())
	for isComplete := false; !isComplete; {
		var delta *outbox.Delta
		var err error
		delta, isComplete, err = p.leader.writer.Export(new(must.Get(p.follower.writer.Summarize())))
		p.leader.requireSuccess(err)
		p.leader.requireSuccess(p.follower.writer.Merge(transmit(delta)))
	}
}

func (p *machinePair) advanceFollower(hasWatermark bool) {
	if hasWatermark {
		p.watermark = transmit(new(p.leader.writer.GetWatermark()))
	}
	p.follower.view.NextRound = p.leader.view.NextRound
	p.follower.advanceWriter()
	testutil.RequireEqual(p.leader.t, "attempts of the follower", len(p.follower.sendRound()), 0)
}

// damageDisk cuts the power, or replaces the disk.
func (h *harness) damageDisk(random *rand.Rand) {
	h.disk = h.backUpOutbox()
	if h.disk.(*memfs.FS).LosePower(); random.IntN(3) == 0 {
		h.disk = memfs.New(random.Uint64())
		h.loseDerivedData(nil)
	}
}

// failOver ends the leader, whose last round may be saved afterwards.
func (p *machinePair) failOver(random *rand.Rand) {
	entries := slices.DeleteFunc(p.leader.sendRound(), func(ledger.Entry) bool { return random.IntN(4) == 0 })
	p.leader.appendBlock(p.leader.view.NextRound-1, entries...)
	p.leader.damageDisk(random)
	p.follower.view.NextRound = p.leader.view.NextRound
	p.leader, p.follower = p.follower, p.leader
	p.leader.requireSuccess(p.leader.writer.Close())
	p.assignRoles()
}

// otherSubmissions are public entries, and records and documents for member-3 under one ordering key.
type otherSubmissions struct {
	ids     []ledger.Hash
	records []SubmissionInput
}

func (o *otherSubmissions) submitOne(h *harness, random *rand.Rand) {
	input, content := newDocument(fmt.Sprint("file-", len(o.ids)), 1+random.IntN(60_000))
	switch random.IntN(6) {
	case 0:
		input.Recipients, input.OrderingKey = []string{"member-3"}, "key"
		o.ids, o.records = append(o.ids, h.submitDocument(input, content).ID), append(o.records, input)
		return
	case 1, 2:
		input = newPublic(input.IdempotencyKey, "")
	default:
		input = SubmissionInput{Recipients: []string{"member-3"}, OrderingKey: "key", Body: content[:len(content)/30+1], IdempotencyKey: input.IdempotencyKey}
		o.records = append(o.records, input)
	}
	if random.IntN(2) == 0 {
		input.IdempotencyKey = ""
	}
	o.ids = append(o.ids, h.submitAll(input)...)
}

func (o *otherSubmissions) checkSaved(p *machinePair) {
	for _, id := range o.ids {
		p.expectState(id, StateSaved)
	}
	for _, record := range p.leader.expectInbox(p.leader.chain.Members[3], o.records...) {
		testutil.RequireEqual(p.leader.t, "a document is incomplete", record.IsIncomplete, false)
	}
}

func (p *machinePair) expectState(id ledger.Hash, expected State) {
	p.leader.t.Helper()
	testutil.RequireEqual(p.leader.t, "height on the follower", p.follower.expectState(id, expected, "").Location.Height, p.leader.expectState(id, expected, "").Location.Height)
}

func TestRandomFailoversLoseAndRepeatNothing(t *testing.T) {
	t.Parallel()
	const recipientCount = 3
	for index := range *replicaSeedCount {
		seed := firstReplicaSeed + index
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			p, random := &machinePair{leader: newHarnessWithOrderSetting(t, nil)}, rand.New(rand.NewPCG(seed, 0))
			p.follower = p.leader.startSecondProcess(memfs.New(seed))
			p.assignRoles()
			var records []SubmissionInput
			var ids, cancelledIDs, keptIDs []ledger.Hash
			var others otherSubmissions
			for step := range 60 {
				if seed%2 == 0 && random.IntN(4) == 0 {
					others.submitOne(p.leader, random)
				}
				switch action := random.IntN(20); {
				case action < 7:
					batch := make([]SubmissionInput, max(1, random.IntN(9)-4))
					for index := range batch {
						batch[index] = newIncompressibleRecord(byte(4*step+index), 20+random.IntN(2500))
						batch[index].Recipients = nil
						if random.IntN(2) == 0 {
							batch[index].IdempotencyKey = ""
						}
						for _, recipient := range random.Perm(recipientCount)[:1+random.IntN(2)] {
							batch[index].Recipients = append(batch[index].Recipients, fmt.Sprint("member-", recipient))
						}
					}
					records, ids = append(records, batch...), append(ids, p.leader.submitAll(batch...)...)
				case action < 9 && len(ids) > 0:
					id := ids[max(0, len(ids)-1-random.IntN(5))]
					if _, err := p.leader.writer.Cancel(id); err == nil {
						cancelledIDs = append(cancelledIDs, id)
					} else if keptIDs = append(keptIDs, id); !errors.Is(err, ErrNotCancellable) && !errors.Is(err, ErrUnconfirmed) {
						t.Fatal(err)
					}
				case action == 9:
					p.follower.damageDisk(random)
					p.reopenFollower()
				case action == 10:
					p.failOver(random)
				default:
					for range 1 + random.IntN(3) {
						p.leader.runLossyRound(random)
						p.advanceFollower(random.IntN(3) > 0)
					}
				}
			}
			p.leader.drainQueue()
			p.leader.runRounds(10)
			p.advanceFollower(true)
			p.advanceFollower(true)
			var saved []SubmissionInput
			for index, id := range ids {
				expected := must.Get(p.leader.writer.GetItem(id)).State
				if slices.Contains(cancelledIDs, id) || expected == StateCancelled && slices.Contains(keptIDs, id) {
					expected = StateCancelled
				} else {
					expected, saved = StateSaved, append(saved, records[index])
				}
				p.expectState(id, expected)
			}
			others.checkSaved(p)
			p.leader.expectInboxesInOrder(saved, recipientCount)
			testutil.RequireEqual(t, "queued requests of the follower", p.follower.writer.GetQueuedCount(), 0)
		})
	}
}

// The leader reads its store later than its view, so it can have seen a pack's last entry above the view's tip.
func TestFollowerKeepsAPackThatTheLeaderCompletedAboveItsView(t *testing.T) {
	t.Parallel()
	p := &machinePair{leader: newHarnessWithOrderSetting(t, nil)}
	p.follower = p.leader.startSecondProcess(memfs.New(1))
	p.assignRoles()
	p.leader.runRounds(10)
	id := p.leader.submitAll(newIncompressibleRecord(1, 2000))[0]
	var entries []ledger.Entry
	for entries = p.leader.sendRound(); len(entries) == 0; entries = p.leader.sendRound() {
		p.leader.certifyRound()
	}
	p.leader.certifyRound(entries[0])
	entries = p.leader.sendRound()
	p.leader.appendBlock(p.leader.view.NextRound-1, entries...)
	chain := p.leader.chain
	p.leader.requireSuccess(p.leader.store.Append(chain.Blocks[chain.Tip.Height-1], chain.Tip))
	p.leader.requireSuccess(p.leader.writer.Advance(p.leader.view))
	p.leader.expectState(id, StateSaved, "")
	p.advanceFollower(true)
	p.leader.runRounds(1)
	p.advanceFollower(true)
	testutil.RequireEqual(t, "queued requests of the follower", p.follower.writer.GetQueuedCount(), 0)
	p.expectState(id, StateSaved)
}
