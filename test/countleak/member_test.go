package countleak

import (
	"math/rand/v2"
	"slices"

	"meridian.example/meridian/internal/member/private/release"
	"meridian.example/meridian/ledger"
)

// cohort is the members that have the same outcomes, and so the same state of the release rule.
type cohort struct {
	*release.Rule
	// isCut members send nothing. The shares of isExcluded members are sent, but not accepted.
	isCut, isExcluded bool
}

func (c *cohort) startRound(round uint64, admission ledger.Admission) {
	if !c.isCut && admission.Allowance > 0 {
		c.StartRound(round)
	}
}

func (c *cohort) observeBlock(l *modelLedger) {
	participation := release.ParticipationAccepted
	if c.isCut || c.isExcluded {
		participation = release.ParticipationMissed
	}
	c.ObserveBlock(&l.tip, l.configuration, participation)
}

// modelEntry is a single submission. Unlike entries with an ordering key, many can be in
// flight at once, which is the worst case for the load.
type modelEntry struct {
	position release.Position
	// sentRound is 0 unless the entry is in flight.
	submissionRound, sentRound uint32
}

// modelMember is the writer without its outbox and its encryption.
type modelMember struct {
	*cohort
	index      int
	source     rand.PCG
	extraPhase float64
	singles    []modelEntry // oldest first
	// Only singles[:sentLength] can be in flight.
	sentLength int
	// The member has one list. Of its queued entries, listSentCount are in flight, and listLatestCount in the current round.
	listPosition                                    release.Position
	listQueuedCount, listSentCount, listLatestCount int
	// The entries before the last listTailCount are the head of the list, which is also released like single ones.
	listTailCount int
	// acceptedCount is the member's part of the current round's real count, decoyCount included.
	// Until sendAttempts, decoyCount is the number of decoys that it has drawn.
	acceptedCount, decoyCount int
}

func newModelMember(index int, seed uint64, c *cohort) *modelMember {
	return new(modelMember).resetMember(index, seed, c)
}

// resetMember keeps only the memory of m.
func (m *modelMember) resetMember(index int, seed uint64, c *cohort) *modelMember {
	*m = modelMember{cohort: c, index: index, singles: m.singles[:0]}
	m.source.Seed(seed, uint64(index))
	m.extraPhase = float64(m.source.Uint64()>>11) / (1 << 53)
	return m
}

// submitList adds to the member's list. A list that follows another without a break is the same one.
func (m *modelMember) submitList(round uint64, count int) {
	if m.listQueuedCount == 0 {
		m.listPosition, m.listTailCount = release.NewPosition(round, m.source.Uint64()), -ledger.DefaultWriteCount
	}
	m.listQueuedCount, m.listTailCount = m.listQueuedCount+count, m.listTailCount+count
}

func (m *modelMember) submitSingles(round uint64, count int) {
	for range count {
		m.singles = append(m.singles, modelEntry{position: release.NewPosition(round, m.source.Uint64()), submissionRound: uint32(round)})
	}
}

func getUnsentPosition(e *modelEntry) *release.Position {
	return selectIf(e.sentRound == 0, &e.position)
}

// sendAttempts sets acceptedCount and decoyCount. The entries stay in flight until the next block.
func (m *modelMember) sendAttempts(round uint64, admission ledger.Admission) {
	drawnDecoyCount := m.decoyCount
	m.acceptedCount, m.decoyCount, m.listLatestCount = 0, 0, 0
	if m.isCut || admission.Allowance == 0 {
		return
	}
	extraIndex := len(m.singles)
	if m.HasBacklog() {
		if hasExtra := m.HasExtraRelease(m.extraPhase); hasExtra || len(m.singles) > 1 {
			if index := release.ExchangePositions(m.Rule, m.singles, getUnsentPosition); hasExtra {
				extraIndex = index
			}
		}
	}
	writeCount := selectIf(m.source.Uint64()%ledger.ProbabilityOne < uint64(admission.Probability), int(admission.Allowance))
	singleCount := 0
	for index := 0; index < len(m.singles) && singleCount < writeCount; index++ {
		if e := &m.singles[index]; e.sentRound == 0 {
			if index != extraIndex && !m.IsReleased(e.position) {
				break
			}
			singleCount++
		}
	}
	listCount := m.listQueuedCount - m.listSentCount
	if listCount > 0 && !m.IsListReleased(m.listPosition) {
		listCount = selectIf(m.IsReleased(m.listPosition), listCount-max(0, m.listTailCount))
	}
	if listCount > 0 {
		singleCount, m.listLatestCount = m.DivideWrites(writeCount, singleCount, listCount)
		m.listSentCount += m.listLatestCount
	}
	for index, count := 0, 0; count < singleCount; index++ {
		if e := &m.singles[index]; e.sentRound == 0 {
			e.sentRound, count, m.sentLength = uint32(round), count+1, max(m.sentLength, index+1)
		}
	}
	if !m.isExcluded {
		m.acceptedCount = min(writeCount, singleCount+m.listLatestCount+drawnDecoyCount)
		m.decoyCount = m.acceptedCount - singleCount - m.listLatestCount
	}
}

// endAttempts follows the latest block of l.
func (m *modelMember) endAttempts(l *modelLedger, isNextAttemptSaved func() bool) {
	for range selectIf(m.acceptedCount > 0, m.listLatestCount) {
		m.listQueuedCount -= selectIf(isNextAttemptSaved(), 1)
	}
	if m.listSentCount = 0; m.sentLength == 0 {
		return
	}
	unsaved := slices.DeleteFunc(m.singles[:m.sentLength], func(e modelEntry) bool {
		isSaved := uint64(e.sentRound) == l.round && m.acceptedCount > 0 && isNextAttemptSaved()
		if isSaved && l.onSaved != nil {
			l.onSaved(m.index, uint64(e.submissionRound))
		}
		return isSaved
	})
	for index := range unsaved {
		unsaved[index].sentRound = 0
	}
	if savedCount := m.sentLength - len(unsaved); savedCount == len(m.singles) {
		m.singles = m.singles[:0]
	} else {
		m.singles = m.singles[savedCount:]
		copy(m.singles, unsaved)
	}
	m.sentLength = 0
}

func (m *modelMember) isIdle() bool { return len(m.singles)+m.listQueuedCount == 0 }
