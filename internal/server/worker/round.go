package worker

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/submission"
	"meridian.example/meridian/ledger"
)

// round is the worker's state for one round. Sessions use it, under the worker's
// mutex, only until the round is closed.
type round struct {
	// collection is nil once the shares are erased.
	collection *submission.Collection
	// hasBacklog is collection.HasBacklog.
	hasBacklog func() bool
	// members has a key for every member whose early part arrived in time, of which
	// arrivedCount have added their late part.
	members      map[uint32]memberState
	arrivedCount int
	// earlyPartTime is the latest arrival of an early part, and arrivalTime that of any part.
	earlyPartTime, arrivalTime time.Time
	// hasQuorum is true once latePartCount, which includes overdue parts, is most of expectedCount.
	// Until then, collectDelay grows while the worker receives parts.
	hasQuorum                    bool
	latePartCount, expectedCount int
	collectDelay                 time.Duration
	// receivedSize is the size of all parts that the worker has received in that time.
	receivedSize int
	isChecked, isCongested bool
	// blockAges has, for each of those parts whose member lacked a block, the age of the oldest such block.
	// Over a third of the members lacked a block of age deliveryDelay.
	blockAges     []time.Duration
	deliveryDelay time.Duration
	// activityTime is the latest arrival of a part for this round or an earlier one.
	activityTime time.Time
	// listTime is zero unless the round has a list and may still get a block.
	listTime time.Time

	// items are the valid submissions, and list is the unsigned list of those whose members
	// are not ahead of this server. list is nil before the close and after the verdict.
	items []submission.Item
	list  *protocol.AuditList
	// listSignatures has the aggregators that got the list. The first verdict of one counts.
	listSignatures map[ledger.ServerID]ledger.Signature
}

type memberState struct {
	// height is the member's verified tip at its late part.
	height uint64
	// hasArrived follows hasLatePart once the collection has that part.
	hasLatePart, hasArrived, isListed bool
	// outcome is valid if isListed is true.
	outcome protocol.Outcome
}

func (r *round) eraseShares() {
	if r.collection != nil {
		r.collection.Erase()
	}
	r.collection, r.items, r.list = nil, nil, nil
}

func (w *Worker) getRound(number uint64) *round {
	r := w.rounds[number]
	if r == nil {
		collection := w.collector.NewCollection(submission.Round{LedgerID: w.identity.LedgerID, Configuration: w.identity.Configuration, Number: number})
		r = &round{collection: collection, hasBacklog: collection.HasBacklog, members: make(map[uint32]memberState, len(w.submitters))}
		w.rounds[number] = r
	}
	return r
}

// findRound returns the state of round number, or nil.
func (w *Worker) findRound(number uint64) *round {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.rounds[number]
}

// reopenRounds erases all state of the rounds above current, as a restart would.
// The current round number falls when rounds become longer or ledger time steps
// back. Erased shares enter no further sum. The caller holds the mutex.
func (w *Worker) reopenRounds(current uint64) {
	for number, r := range w.rounds {
		if number > current {
			r.eraseShares()
			delete(w.rounds, number)
		}
	}
	for _, session := range w.sessions {
		session.arrivalRound = min(session.arrivalRound, current)
	}
	w.closedRound, w.fanout.reportedRound = min(w.closedRound, current), min(w.fanout.reportedRound, current)
	w.unlistedRounds, w.failoverRound, w.pace.blockRound = nil, 0, min(w.pace.blockRound, current)
	w.pace.collectedRound, w.pace.backlogEndTime, w.pace.overloadStartTime, w.pace.overloadEndTime = 0, time.Time{}, time.Time{}, time.Time{}
	clear(w.stragglers)
	w.fanout.contents, w.fanout.contentRound = nil, 0
}

// eraseRounds erases the shares of rounds that are finished and reported, which
// keeps that work off the critical path, and deletes expired rounds.
func (w *Worker) eraseRounds(now time.Time) {
	expiredRound := w.schedule.GetExpiredRound(w.identity.Configuration, now)
	overdueRound := min(protocol.GetOverdueRound(w.identity.Configuration, now), w.closedRound)
	var finished []*round
	w.mutex.Lock()
	for number, r := range w.rounds {
		if number <= expiredRound {
			delete(w.rounds, number)
		}
		isAwaited := r.list != nil || slices.Contains(w.unlistedRounds, number)
		if r.collection != nil && (number <= expiredRound || number <= overdueRound && !isAwaited) {
			finished = append(finished, r)
		}
	}
	w.mutex.Unlock()
	for _, r := range finished {
		r.eraseShares()
	}
}
