package countleak

import (
	"math/rand/v2"
	"slices"

	"meridian.example/meridian/internal/member/private/hold"
	"meridian.example/meridian/ledger"
)

const (
	batchQueueID hold.QueueID = hold.DecoyQueue + 1 + iota
	firstSingleQueueID
)

// entryQueue counts the entries of one queue of the hold rule. Unlike an ordering key, it may
// have many entries in flight, which is the worst case for the load.
type entryQueue struct {
	id hold.QueueID
	// Of the queued entries, sentCount are in flight, and latestCount in the current round.
	queuedCount, sentCount, latestCount int32
}

// modelMember is the writer without its outbox and its encryption.
type modelMember struct {
	index         int
	source        rand.PCG
	rule          *hold.Rule
	singles       []entryQueue // oldest first
	batch, decoys entryQueue
	// isCut members send nothing. The shares of isExcluded members are sent, but not accepted.
	isCut, isExcluded bool
	// acceptedCount is the member's part of the current round's real count, decoyCount included.
	acceptedCount, decoyCount int
}

func newModelMember(index int, seed uint64, state hold.State) *modelMember {
	m := &modelMember{index: index, batch: entryQueue{id: batchQueueID}}
	m.source.Seed(seed, uint64(index))
	m.rule = hold.NewRule(rand.New(&m.source), state)
	return m
}

func (m *modelMember) submitEntries(q *entryQueue, round uint64, count int) {
	m.rule.AddEntries(hold.Arrival{Queue: q.id, Round: round, Count: count, IsBatch: q.id == batchQueueID})
	q.queuedCount += int32(count)
}

// submitSingles starts a queue if key is higher than the last one, or if that queue's attempts
// of a void round are in flight: the rule expects a queue's entries to be saved in order.
func (m *modelMember) submitSingles(key, round uint64, count int) {
	var last entryQueue
	if len(m.singles) > 0 {
		last = m.singles[len(m.singles)-1]
	}
	if id := firstSingleQueueID + hold.QueueID(key); id > last.id || last.sentCount > 0 {
		m.singles = append(m.singles, entryQueue{id: max(id, last.id+1)})
	}
	m.submitEntries(&m.singles[len(m.singles)-1], round, count)
}

func (m *modelMember) removeEntries(q *entryQueue, count int) {
	if count > 0 {
		m.rule.RemoveEntries(q.id, count)
		q.queuedCount -= int32(count)
	}
}

func (m *modelMember) countReady(q *entryQueue) int {
	if q.queuedCount == 0 {
		return 0
	}
	return max(0, m.rule.CountReady(q.id)-int(q.sentCount))
}

func (q *entryQueue) sendEntries(count int) {
	q.latestCount, q.sentCount = int32(count), q.sentCount+int32(count)
}

// sendAttempts sets acceptedCount. The entries stay in flight until the next block.
func (m *modelMember) sendAttempts(round uint64, rosterSize int, admission ledger.Admission) {
	m.acceptedCount, m.decoyCount = 0, 0
	if m.isCut || admission.Allowance == 0 {
		return
	}
	m.rule.StartRound(round, rosterSize)
	writeCount, readyCount := selectIf(m.source.Uint64()%ledger.ProbabilityOne < uint64(admission.Probability), int(admission.Allowance)), 0
	readyCounts := make([]int, 0, ledger.DefaultWriteCount)
	for index := 0; index < len(m.singles) && readyCount < writeCount; index++ {
		readyCounts = append(readyCounts, m.countReady(&m.singles[index]))
		readyCount += readyCounts[index]
	}
	singleCount, batchCount := m.rule.DivideWrites(writeCount, readyCount, m.countReady(&m.batch))
	decoyCount := m.countReady(&m.decoys)
	if !m.isExcluded {
		m.acceptedCount = min(writeCount, singleCount+batchCount+decoyCount)
		m.decoyCount = m.acceptedCount - singleCount - batchCount
	}
	m.removeEntries(&m.decoys, decoyCount)
	m.batch.sendEntries(batchCount)
	for index := range m.singles {
		count := 0
		if singleCount > 0 {
			count = min(singleCount, readyCounts[index])
		}
		m.singles[index].sendEntries(count)
		singleCount -= count
	}
}

// observeBlock ends the attempts in flight, and counts the latest block of l.
func (m *modelMember) observeBlock(l *modelLedger, isNextAttemptSaved func() bool) {
	endAttempts := func(q *entryQueue) (savedCount int) {
		for range selectIf(m.acceptedCount > 0, q.latestCount) {
			savedCount += selectIf(isNextAttemptSaved(), 1)
		}
		m.removeEntries(q, savedCount)
		q.sentCount = 0
		return savedCount
	}
	endAttempts(&m.batch)
	for index := range m.singles {
		for range selectIf(l.onSaved != nil, endAttempts(&m.singles[index])) {
			l.onSaved(m.index, m.singles[index].getKey())
		}
	}
	m.singles = slices.DeleteFunc(m.singles, func(q entryQueue) bool { return q.queuedCount == 0 })
	m.rule.ObserveBlock(&l.tip, l.deviation.getParticipation(m.isCut || m.isExcluded), &l.parameters)
}

func (q *entryQueue) getKey() uint64 { return uint64(q.id - firstSingleQueueID) }

func (m *modelMember) isIdle() bool {
	return len(m.singles) == 0 && m.batch.queuedCount+m.decoys.queuedCount == 0
}

func (d *deviation) getParticipation(isMissed bool) hold.Participation {
	if isMissed {
		return hold.ParticipationMissed
	}
	if d.isStale {
		return hold.ParticipationStale
	}
	return hold.ParticipationAccepted
}
