package writer

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/ledger"
)

// modelRequest is what a client knows about one of its requests.
type modelRequest struct {
	SubmissionInput
	// id is the latest that the node has acknowledged.
	id ledger.Hash
	// states holds every state that any process has reported.
	states map[State]bool
	// isAbandoned means that the client went on without it, because it was lost, refused or unverifiable.
	// A restored outbox may then save it after later requests.
	isAbandoned bool
	// wasUnsavedAtOutboxLoss means that its repetition can arrive late, after a record that reports the gap.
	wasUnsavedAtOutboxLoss bool
}

// eventSequence drives the active process of a member, which h is, and at most one frozen process.
type eventSequence struct {
	h, frozen     *harness
	generator     *rand.Rand
	requests      []*modelRequest
	backups       []*memfs.FS
	recipientKeys *config.Keyring
	// keyBackup is nil, or the key file before a rotation that the ledger lacks.
	keyBackup *config.Keyring
	// Days pass only if the client states its times, since the node cannot notice these restores.
	statesTimes         bool
	hasPendingRotations bool
}

// TestRandomEventsKeepEveryAnswerTrue checks that no request is saved twice, that "cancelled" and
// "saved" are true, and that the order holds, whichever events coincide.
func TestRandomEventsKeepEveryAnswerTrue(t *testing.T) {
	t.Parallel()
	for seed := range getHistoryCount() * 3 / 2 {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			s := &eventSequence{h: newArchiveHarness(t), generator: rand.New(rand.NewPCG(seed, 1)), statesTimes: seed%2 == 0}
			s.h.orderSetting, s.h.retainBlocks, s.recipientKeys = nil, seed/2%2*4, newKeyring(s.h.chain.Members[1])
			s.hasPendingRotations = seed >= getHistoryCount()
			s.h.loseDerivedData(nil)
			s.h.restartMember(s.h.disk)
			for range 40 {
				s.applyEvent()
				s.readStates()
				if s.generator.IntN(3) == 0 {
					s.h.certifyRound(slices.DeleteFunc(s.h.sendRound(), func(ledger.Entry) bool { return s.generator.IntN(4) == 0 })...)
				}
			}
			s.h.runRounds(1)
			if s.hasPendingRotations {
				s.h.runRounds(8) // a lost secret hides all blocks up to the barrier
			}
			s.h.view.NextRound += 2 * 60 // beyond clientClockTolerance
			s.h.runRounds(1)
			s.addRequests(1)
			s.h.drainQueue()
			s.readStates()
			if last := s.requests[len(s.requests)-1]; !last.states[StateSaved] && (s.statesTimes || last.IdempotencyKey == "") {
				t.Errorf("a request after the last event has the states %v, expected saved", last.states)
			}
			s.checkLedger()
		})
	}
}

type weightedEvent struct {
	name   string
	weight int
	apply  func()
}

func (s *eventSequence) applyEvent() {
	h := s.h
	events := []weightedEvent{
		{"submit", 16, func() { s.addRequests(1 + s.generator.IntN(2)*s.generator.IntN(4)) }},
		{"repeat", 2, s.repeatRequests},
		{"cancel", 10, s.cancelRequest},
		{"reseal", 2, s.rotateRecipientKey},
		{"rotate", 2, func() { h.changeOwnKey(false); s.keyBackup = nil; s.restartProcess(h.backUpOutbox()) }},
		{"replace key", 1, func() { h.changeOwnKey(true); s.keyBackup = nil; s.restartProcess(h.backUpOutbox()) }},
		{"back up", 5, func() { s.backups = append(s.backups, h.backUpOutbox()) }},
		{"restore", 4, func() { s.replaceDisk(s.selectBackup()) }},
		{"lose disk", 2, func() { s.replaceDisk(memfs.New(2)) }},
		{"lose power", 2, func() { disk := h.backUpOutbox(); disk.LosePower(); s.restartProcess(disk) }},
		{"prune", 2, s.pruneBlocks},
		{"freeze", 2, func() { h.skipRounds(1+s.generator.IntN(6), s.generator.IntN(3) == 0) }},
		{"second process", 4, s.switchProcess},
	}
	if s.hasPendingRotations {
		events = append(events,
			weightedEvent{"rotate key file", 5, func() { s.keyBackup, _ = h.rotateKeyFile(); s.restartProcess(h.backUpOutbox()) }},
			weightedEvent{"restore key file", 5, s.restoreKeyFile})
	}
	var indexes []int
	for index, event := range events {
		indexes = append(indexes, slices.Repeat([]int{index}, event.weight)...)
	}
	event := events[indexes[s.generator.IntN(len(indexes))]]
	h.t.Logf("height %d, %d requests: %s", h.chain.Tip.Height, len(s.requests), event.name)
	event.apply()
}

func (s *eventSequence) addRequests(count int) {
	for range count {
		name := fmt.Sprint("request ", len(s.requests))
		input := newPublic(name, "public")
		if s.generator.IntN(4) > 0 {
			input = newIncompressibleRecord(byte(len(s.requests)), 20+s.generator.IntN(1500))
		}
		if s.generator.IntN(5) == 0 {
			input.IdempotencyKey = ""
		} else if s.statesTimes {
			input.FirstSubmittedAt = s.h.getTime()
		}
		s.requests = append(s.requests, &modelRequest{SubmissionInput: input, states: map[State]bool{}})
	}
	s.submitRequests(s.requests[len(s.requests)-count:]...)
}

func (s *eventSequence) submitRequests(requests ...*modelRequest) {
	var inputs []SubmissionInput
	for _, r := range requests {
		inputs = append(inputs, r.SubmissionInput)
	}
	statuses, err := s.h.writer.Submit(inputs)
	for index, r := range requests {
		if errors.Is(err, ErrUnverifiable) {
			r.isAbandoned = true
			continue
		}
		s.h.requireSuccess(err)
		r.id, r.states[statuses[index].State] = statuses[index].ID, true
	}
}

func (s *eventSequence) repeatRequests() {
	for _, r := range s.requests {
		if r.IdempotencyKey != "" {
			s.submitRequests(r)
		}
	}
}

func (s *eventSequence) cancelRequest() {
	index := len(s.requests) - 1 - s.generator.IntN(5)
	if index < 0 {
		return
	}
	status, err := s.h.writer.Cancel(s.requests[index].id)
	s.h.t.Logf("cancellation of request %d: %v", index, err)
	if !errors.Is(err, ErrNotCancellable) && !errors.Is(err, ErrUnconfirmed) && !errors.Is(err, ErrNotFound) {
		s.h.requireSuccess(err)
		s.requests[index].states[status.State] = true
	}
}

func (s *eventSequence) readStates() {
	for _, r := range s.requests {
		status, err := s.h.writer.GetStatus(r.id)
		if errors.Is(err, ErrNotFound) || status.State == StateUnverifiable {
			r.isAbandoned = true
			continue
		}
		s.h.requireSuccess(err)
		r.states[status.State] = true
	}
}

func (s *eventSequence) rotateRecipientKey() {
	member, keys := s.h.chain.NewMember("member-1", int(s.h.chain.Tip.Height))
	s.recipientKeys.SigningKeys, s.recipientKeys.SealKeys = append(s.recipientKeys.SigningKeys, keys.SigningKey), append(s.recipientKeys.SealKeys, keys.SealKey)
	s.h.certifyChange(&ledger.Change{Rotate: []ledger.Member{member}}, s.h.sendRound()...)
}

// restartProcess leaves the new process before its barrier. The last round of the previous one may
// be certified after the client has repeated its requests and cancelled one.
func (s *eventSequence) restartProcess(disk *memfs.FS, entries ...ledger.Entry) {
	h := s.h
	h.requireSuccess(h.sent.Close())
	h.disk, h.view.BarrierRound, h.view.AcceptedRounds = disk, h.view.NextRound+1, nil
	h.requireSuccess(h.openWriter())
	h.isStorePaused = s.generator.IntN(2) == 0
	h.advanceWriter()
	s.repeatRequests()
	s.cancelRequest()
	s.readStates()
	if len(entries) > 0 {
		h.appendBlock(h.view.NextRound-1, entries...)
	}
	h.isStorePaused = false
	h.advanceWriter()
}

// saveTombstones precedes the loss of an outbox, which only a saved tombstone survives.
func (s *eventSequence) saveTombstones() {
	for roundCount := 0; s.h.hasQueuedTombstone(); roundCount++ {
		if roundCount == 1000 {
			s.h.t.Fatal("a tombstone is still queued")
		}
		s.h.runRounds(1)
	}
}

func (s *eventSequence) selectBackup() *memfs.FS {
	if len(s.backups) == 0 {
		return memfs.New(2)
	}
	return s.backups[s.generator.IntN(len(s.backups))].Clone()
}

func (s *eventSequence) replaceDisk(disk *memfs.FS) {
	for _, r := range s.requests {
		r.wasUnsavedAtOutboxLoss = r.wasUnsavedAtOutboxLoss || !r.states[StateSaved]
	}
	s.saveTombstones()
	entries := s.h.sendRound()
	switch s.generator.IntN(6) {
	case 0:
		s.h.loseDerivedData(s.h.chain.GetCheckpoint(s.h.chain.Tip.Height))
	case 1, 2, 3:
		s.h.loseDerivedData(nil)
	}
	s.restartProcess(disk, entries...)
}

// restoreKeyFile also loses the outbox and its backups, whose restore the harness does not report.
func (s *eventSequence) restoreKeyFile() {
	if s.keyBackup != nil {
		s.h.keyring, s.keyBackup, s.frozen, s.backups = s.keyBackup, nil, nil, nil
		s.replaceDisk(memfs.New(2))
	}
}

// pruneBlocks lets blocks leave the retention and, after two days, the index of pruned gaps. The
// release rule could delay a request of those days as long, so none remains queued.
func (s *eventSequence) pruneBlocks() {
	if s.statesTimes && s.generator.IntN(2) == 0 {
		s.h.drainQueue()
		s.saveTombstones()
		s.frozen, s.backups = nil, []*memfs.FS{s.h.backUpOutbox()}
		s.h.view.NextRound += 2 * roundsPerDay
	}
	s.h.runRounds(8)
}

// switchProcess freezes the active process, and resumes the frozen one or starts another.
func (s *eventSequence) switchProcess() {
	s.saveTombstones()
	if s.frozen == nil || !slices.Contains(s.frozen.writer.sender.keys.secrets, s.h.keyring.EntrySecret) {
		s.h, s.frozen = s.h.startSecondProcess(s.selectBackup()), s.h
		s.repeatRequests()
		return
	}
	s.h, s.frozen = s.frozen, s.h
	s.repeatRequests() // before it has seen the missed blocks
	s.cancelRequest()
	s.readStates()
	s.h.takeOverFrom(s.frozen)
}

// checkLedger compares what the processes have reported with what the ledger and the recipient have.
func (s *eventSequence) checkLedger() {
	var bodies []string
	followsGap := map[string]bool{}
	for _, record := range s.h.readInbox(s.recipientKeys) {
		bodies, followsGap[string(record.Body)] = append(bodies, string(record.Body)), record.FollowsGap
	}
	for _, block := range s.h.chain.Blocks {
		for _, saved := range block.Entries {
			bodies = append(bodies, string(saved.Payload))
		}
	}
	lastPositions := map[bool]int{} // by IsPublic
	for index, r := range s.requests {
		position := slices.Index(bodies, string(r.Body))
		switch isDelivered := position >= 0; {
		case slices.Contains(bodies[position+1:], string(r.Body)):
			s.h.t.Errorf("request %d is saved twice", index)
		case r.states[StateCancelled] && isDelivered, r.states[StateSaved] && !isDelivered, !r.isAbandoned && !r.states[StateSaved] && !r.states[StateCancelled]:
			s.h.t.Errorf("request %d had the states %v, and isDelivered is %t", index, r.states, isDelivered)
		case !isDelivered || r.isAbandoned:
		case position < lastPositions[r.IsPublic]:
			s.h.t.Errorf("request %d precedes an earlier one", index)
		case r.wasUnsavedAtOutboxLoss && isPassedWithNotice(s.requests[index+1:], bodies[:position], followsGap):
		default:
			lastPositions[r.IsPublic] = position
		}
	}
}

func (h *harness) hasQueuedTombstone() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(h.writer.queue.requests)), func(r *request) bool { return r.kind == outbox.KindTombstone })
}

// isPassedWithNotice reports whether the first of earlierBodies that belongs to one of laterRequests follows a gap.
func isPassedWithNotice(laterRequests []*modelRequest, earlierBodies []string, followsGap map[string]bool) bool {
	index := slices.IndexFunc(earlierBodies, func(body string) bool {
		return slices.ContainsFunc(laterRequests, func(r *modelRequest) bool { return string(r.Body) == body })
	})
	return index >= 0 && followsGap[earlierBodies[index]]
}
