package public

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

const (
	// historyRounds is the number of recent submissions that the member remembers.
	historyRounds = 120
	// acceptedRoundCount is the number of recent submissions whose acceptance the view shows.
	acceptedRoundCount = 8
)

// submittedRound describes one sent round.
type submittedRound struct {
	RoundTraffic
	sendTime instant
	// windowTime is the ledger time at which the send window opened. The last reported late
	// part arrived arrivalDelay after that.
	windowTime   time.Time
	arrivalDelay time.Duration
	// workers[g] got the share for group g, if any worker did.
	workers [ledger.GroupCount]*workerRecord
	// sequence is the header's ConfigurationSequence.
	sequence uint64
	// outcome is the union of the groups' reports.
	outcome protocol.Outcome
	// listingGroups has bit g set if the report of group g shows that it had the share.
	listingGroups uint8
	// tardyGroups has bit g set if the worker of group g has reported that it lacked the share, or
	// got it after the round could have closed.
	tardyGroups uint8
	// wasStalled is true if the member's process sent the late parts too late for an early close.
	wasStalled, hasLossyPath bool
	// hasParity is true if all its connections had node.SendState.HasParity.
	hasParity bool
	// isWithheld is the result of withholdIfMuted.
	isWithheld bool
	// These have bit g set once group g has reported the outcome, and once it has sent any later report.
	outcomeGroups, contactGroups uint8
}

// trafficTotals counts round frames since the start.
type trafficTotals struct {
	sentRoundCount, uploadBytes, downloadBytes uint64
	// earlier describes the submissions before latest, and is never modified.
	earlier []RoundTraffic
	latest  RoundTraffic
}

// submissionHistory holds the latest submissions in the order of their rounds.
type submissionHistory struct {
	submissions []submittedRound
	totals      trafficTotals
	// withheldRound is 0 unless the latest shares are withheld.
	withheldRound uint64
}

// addSubmission replaces any submissions that are not older than sent, which a backward
// step of the clock or a renumbering leaves.
func (h *submissionHistory) addSubmission(sent submittedRound) {
	end, _ := h.findRound(sent.Round)
	h.submissions = slices.Delete(h.submissions[:end], 0, max(0, end+1-historyRounds))
	h.totals.earlier = make([]RoundTraffic, len(h.submissions))
	for index := range h.submissions {
		h.totals.earlier[index] = h.submissions[index].RoundTraffic
	}
	sent.isWithheld = sent.Round == h.withheldRound
	h.submissions = append(h.submissions, sent)
	h.totals.sentRoundCount++
	h.totals.uploadBytes += uint64(sent.UploadBytes)
}

func (h *submissionHistory) findRound(round uint64) (index int, isFound bool) {
	return slices.BinarySearchFunc(h.submissions, round, func(s submittedRound, round uint64) int { return cmp.Compare(s.Round, round) })
}

// findSubmission returns the index of the submission for round, if it went to the worker of c.
func (h *submissionHistory) findSubmission(c *connection, round uint64) (index int, isFound bool) {
	index, isFound = h.findRound(round)
	return index, isFound && h.submissions[index].workers[c.group] == c.worker
}

func (h *submissionHistory) recordArrival(c *connection, report protocol.Report) {
	h.recordContact(c, report)
	if index, isFound := h.findSubmission(c, report.SubmissionRound); isFound {
		sent := &h.submissions[index]
		sent.arrivalDelay = max(sent.arrivalDelay, time.Unix(0, report.ArrivalTime).Sub(sent.windowTime), 1)
		configuration := c.links.pool.identity.configuration
		if time.Unix(0, report.ArrivalTime).Sub(configuration.RoundStart(sent.Round)) > configuration.Parameters.SendWindow+configuration.Parameters.ReleaseInterval {
			sent.tardyGroups |= 1 << c.group
		}
	}
}

// listLatest returns the last count submissions, or all if there are fewer.
func (h *submissionHistory) listLatest(count int) []submittedRound {
	return h.submissions[max(0, len(h.submissions)-count):]
}

// isActive reports whether the latest submission went to the worker of c.
func (h *submissionHistory) isActive(c *connection) bool {
	return len(h.submissions) > 0 && h.submissions[len(h.submissions)-1].workers[c.group] == c.worker
}

func (h *submissionHistory) countDownload(byteCount int) {
	h.totals.downloadBytes += uint64(byteCount)
	if len(h.submissions) > 0 {
		h.submissions[len(h.submissions)-1].DownloadBytes += byteCount
	}
}

func (h *submissionHistory) getTraffic() trafficTotals {
	totals := h.totals
	if len(h.submissions) > 0 {
		totals.latest = h.submissions[len(h.submissions)-1].RoundTraffic
	}
	return totals
}

func (h *submissionHistory) listAcceptedRounds() []uint64 {
	return h.listRounds(func(sent submittedRound) bool { return sent.IsAccepted })
}

// listAttendedRounds returns mailbox.View.AttendedRounds. It tolerates the blame of one group, which
// could otherwise prolong an exclusion by the writer's barrier.
func (h *submissionHistory) listAttendedRounds() []uint64 {
	return h.listRounds(func(sent submittedRound) bool {
		return sent.IsAccepted || bits.OnesCount8(sent.listingGroups) > ledger.GroupCount/2
	})
}

func (h *submissionHistory) listRounds(isSelected func(submittedRound) bool) []uint64 {
	rounds := make([]uint64, 0, acceptedRoundCount)
	for _, sent := range h.listLatest(acceptedRoundCount) {
		if isSelected(sent) {
			rounds = append(rounds, sent.Round)
		}
	}
	return rounds
}

func (h *submissionHistory) countMisses(group uint8) (missCount int) {
	for index := range h.submissions {
		if h.submissions[index].outcome.IsBlamed(group) {
			missCount++
		}
	}
	return missCount
}

// hasOnlyMismatches reports whether none of the last count submissions was accepted.
func (h *submissionHistory) hasOnlyMismatches(count int) bool {
	return len(h.submissions) >= count && !slices.ContainsFunc(h.listLatest(count), func(s submittedRound) bool { return s.outcome&protocol.OutcomeMismatch == 0 })
}

// recordOutcome applies the report of the worker behind c about one round, and returns the
// workers that it newly blames. sequence is that of the latest configuration.
func (h *submissionHistory) recordOutcome(c *connection, round uint64, outcome protocol.Outcome, sequence uint64) (blamed []*workerRecord) {
	index, isFound := h.findSubmission(c, round)
	if !isFound || h.submissions[index].sequence == protocol.ProbeSequence {
		return nil
	}
	sent := &h.submissions[index]
	if outcome != protocol.OutcomeUnknown {
		sent.outcomeGroups |= 1 << c.group
	}
	if outcome != protocol.OutcomeAccepted && sent.sequence < sequence || sent.isWithheld {
		// A change voids the rounds in progress. Neither that nor a withheld share is a reason to leave a worker.
		return nil
	}
	if outcome == protocol.BlameGroup(c.group) {
		sent.tardyGroups |= 1 << c.group
	}
	if outcome != protocol.OutcomeUnknown && !outcome.IsBlamed(c.group) { // a mismatch can mean that another process was accepted
		sent.listingGroups |= 1 << c.group
	}
	newBits := outcome &^ sent.outcome
	sent.outcome |= outcome
	// One group's claim of acceptance does not outweigh another group's blame.
	sent.IsAccepted = sent.outcome == protocol.OutcomeAccepted
	if index < len(h.totals.earlier) && h.totals.earlier[index] != sent.RoundTraffic {
		h.totals.earlier = slices.Clone(h.totals.earlier)
		h.totals.earlier[index] = sent.RoundTraffic
	}
	// A worker that reports two consecutive misses may be lying about the others.
	isReporterSuspect := newBits&protocol.OutcomeMismatch != 0 && !slices.Contains(sent.workers[:], nil) && index > 0 &&
		h.submissions[index-1].outcome&protocol.OutcomeMismatch != 0 && h.submissions[index-1].workers[c.group] == c.worker
	for group, w := range sent.workers {
		if w != nil && w.connection != nil && w.connection.sentRound == round {
			w.connection.isExcused = !sent.outcome.IsBlamed(uint8(group))
		}
		switch {
		case w == nil:
		case newBits.IsBlamed(uint8(group)) || w == c.worker && isReporterSuspect:
			blamed = append(blamed, w)
		case newBits == protocol.OutcomeAccepted:
			w.recordAcceptance()
		}
	}
	return blamed
}
