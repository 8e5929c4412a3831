package writer

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"

	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/internal/member/private/release"
	"meridian.example/meridian/ledger"
)

// markerOrderingKey is one that no client's key has.
const markerOrderingKey = 1

var emptyOrderingKey = outbox.HashOrderingKey("")

func truncateHash(hash ledger.Hash) uint64 { return binary.BigEndian.Uint64(hash[:]) }

// shortID is the prefix of an entry ID.
type shortID [16]byte

// requestList is a sorted list. Changes at either end take amortized constant time.
type requestList []*request

func (l requestList) insertRequest(r *request, compare func(a, b *request) int) requestList {
	index, _ := slices.BinarySearchFunc(l, r, compare)
	return slices.Insert(l, index, r)
}

func (l requestList) deleteRequest(r *request, compare func(a, b *request) int) requestList {
	switch index, isFound := slices.BinarySearchFunc(l, r, compare); {
	case !isFound:
		return l
	case len(l) == 1:
		return nil
	case index < len(l)/2:
		copy(l[1:], l[:index])
		l[0] = nil
		return l[1:]
	default:
		return slices.Delete(l, index, index+1)
	}
}

// laneID names an ordering key or a recipient.
type laneID struct {
	orderingKey uint64
	recipient   string
}

// queue holds the pending requests, their packs (pack.go) and their runs (runs.go), and keeps
// the progress in the outbox equal to them.
//
// A lane lists requests that must stay in order. That of an ordering key keeps a request until it is
// finished, which gives ledger order. That of a recipient keeps it only until it has a position in a run.
type queue struct {
	outbox *outbox.Outbox
	// positionSeed makes the positions within a round differ between members.
	positionSeed uint64
	// orderSetting is Options.OrderRecordsWithoutKey, with its default for an upgraded outbox.
	orderSetting *bool

	requests    map[uint64]*request // by number
	stageCounts [stageCount]int
	// undecided lists the requests that the decider may have to examine.
	undecided []*request
	// listSize estimates the bytes of the lists that were submitted for listRound.
	listRound uint64
	listSize  int
	// singles holds the requests of prioritySingle, in the order of submission.
	singles requestList
	lanes   map[laneID]requestList
	// eligible holds the requests with an unpacked recipient that are the first of a lane, or in none.
	eligible [priorityCount]requestList
	// fixedEntries has the requests that are no records by their entry IDs.
	fixedEntries map[shortID]*request

	packs       []*pack // in the order of their creation
	packEntries map[shortID]entry
	runs        runTable
	transfers   map[outbox.Transfer]*transfer

	// revokedNames and isAuthorRevoked are those of the sender's view.
	revokedNames    map[string]bool
	isAuthorRevoked bool
}

func newQueue(box *outbox.Outbox, positionSeed uint64, orderSetting *bool) *queue {
	return &queue{
		outbox: box, positionSeed: positionSeed, orderSetting: orderSetting, requests: map[uint64]*request{}, lanes: map[laneID]requestList{},
		fixedEntries: map[shortID]*request{}, packEntries: map[shortID]entry{}, runs: loadRuns(box.GetCursor().Runs),
		transfers: map[outbox.Transfer]*transfer{},
	}
}

// addRequests queues requests in stageUnchecked.
func (q *queue) addRequests(pending []outbox.Pending) (added []*request) {
	for index := range pending {
		r := q.newRequest(&pending[index])
		q.requests[r.number], added = r, append(added, r)
		q.stageCounts[r.stage]++
		q.undecided = append(q.undecided, r)
		if r.entryID != (ledger.Hash{}) {
			q.fixedEntries[shortID(r.entryID[:])] = r
		}
		q.relinkRequest(r, func() {})
		switch r.priority {
		case prioritySingle:
			q.singles = q.singles.insertRequest(r, compareSequences)
		case priorityBatch:
			q.markListHead(r, pending[index].Round)
		default:
		}
	}
	return added
}

func (q *queue) newRequest(pending *outbox.Pending) *request {
	progress := &pending.Progress
	r := &request{
		number: pending.Number, sequence: pending.Sequence, uncheckedTime: pending.UncheckedTime, recipients: pending.Recipients,
		entryID: pending.EntryID, bodySize: int32(pending.BodySize), compressedSize: int32(pending.CompressedSize), kind: pending.Kind, stage: stageUnchecked,
		savedMask: progress.SavedMask, packedMask: progress.SavedMask,
		isCancelRequested: pending.IsCancelRequested, isPartlySaved: progress.IsPartlySaved, hasAttempts: progress.Attempts > 0,
	}
	if pending.Transfer != (outbox.Transfer{}) {
		q.joinTransfer(r, pending)
	} else if pending.IsBatch {
		r.priority = priorityBatch
	}
	switch hasKey := pending.OrderingKey != (ledger.Hash{}) && pending.OrderingKey != emptyOrderingKey; {
	case r.kind == outbox.KindTombstone:
		r.priority = priorityTombstone
	case r.kind == outbox.KindMarker: // Its entries are saved in order, since the last alone shows a lost secret.
		r.priority, r.orderingKey = priorityTombstone, markerOrderingKey
	case hasKey:
		r.orderingKey = truncateHash(pending.OrderingKey)
	case r.transfer != nil: // It has neither a lane nor a run.
	case r.kind != outbox.KindSealed || q.orderSetting != nil && *q.orderSetting:
		r.orderingKey = truncateHash(emptyOrderingKey)
	case q.orderSetting == nil || pending.IsBatch:
		r.isInRuns = true
	}
	random := rand.NewPCG(q.positionSeed, pending.Round)
	if r.priority == prioritySingle { // The requests of a list share their position.
		random.Seed(q.positionSeed, r.number)
	}
	r.position = release.NewPosition(pending.Round, random.Uint64())
	return r
}

func (q *queue) getLane(recipient string) requestList { return q.lanes[laneID{recipient: recipient}] }

// findLongestLane returns the first of recipients whose lane no other exceeds.
func (q *queue) findLongestLane(recipients []string) (longest string) {
	for index, name := range recipients {
		if index == 0 || len(q.getLane(name)) > len(q.getLane(longest)) {
			longest = name
		}
	}
	return longest
}

// listLanes returns the lanes that r belongs in.
func (r *request) listLanes() (lanes []laneID) {
	switch {
	case r.stage == stageFinished:
	case r.orderingKey != 0:
		lanes = append(lanes, laneID{orderingKey: r.orderingKey})
	case r.isInRuns:
		for _, name := range r.selectRecipients(r.getUnpackedMask()) {
			lanes = append(lanes, laneID{recipient: name})
		}
	}
	return lanes
}

// relinkRequest applies a change of r's masks, or its end, to the lanes and to eligible.
func (q *queue) relinkRequest(r *request, change func()) {
	q.setEligible(r, false) // The change can alter its urgency.
	previousLanes := r.listLanes()
	change()
	lanes := r.listLanes()
	for _, id := range previousLanes {
		if !slices.Contains(lanes, id) {
			q.storeLane(id, q.lanes[id].deleteRequest(r, compareSequences))
		}
	}
	for _, id := range lanes {
		if _, isListed := slices.BinarySearchFunc(q.lanes[id], r, compareSequences); !isListed {
			q.storeLane(id, q.lanes[id].insertRequest(r, compareSequences))
		}
	}
	q.updateEligibility(r)
}

// storeLane follows the insertion or the deletion of one request.
func (q *queue) storeLane(id laneID, lane requestList) {
	q.lanes[id] = lane
	if len(lane) == 0 {
		delete(q.lanes, id)
	}
	for _, r := range lane[:min(len(lane), 2)] {
		q.updateEligibility(r)
	}
}

func (q *queue) isFirstInLane(r *request, id laneID) bool {
	lane := q.lanes[id]
	return len(lane) > 0 && lane[0] == r
}

func (q *queue) updateEligibility(r *request) {
	lanes := r.listLanes()
	isFirst := len(lanes) == 0 || slices.ContainsFunc(lanes, func(id laneID) bool { return q.isFirstInLane(r, id) })
	q.setEligible(r, r.stage != stageFinished && r.getUnpackedMask() != 0 && isFirst)
}

func (q *queue) setEligible(r *request, isEligible bool) {
	switch list := &q.eligible[r.priority]; {
	case isEligible == r.isEligible:
	case isEligible:
		*list = list.insertRequest(r, compareUrgency)
	default:
		*list = list.deleteRequest(r, compareUrgency)
	}
	r.isEligible = isEligible
}

// updateMasks adds savedMask to the saved recipients of r, and follows every change of its packs.
func (q *queue) updateMasks(r *request, savedMask recipientMask) {
	if r.savedMask|savedMask == r.getFullMask() { // Two processes have split r. It still needs a last copy.
		savedMask = 0
	}
	q.relinkRequest(r, func() {
		r.savedMask |= savedMask
		r.packedMask = r.savedMask
		for _, p := range r.packs {
			r.packedMask |= p.getMask(r)
		}
	})
	if savedMask != 0 {
		q.outbox.UpdateProgress(r.number, func(p *outbox.Progress) { p.SavedMask = r.savedMask })
	}
}

// setStage moves a request that is not finished to next.
func (q *queue) setStage(r *request, next stage) {
	if r.stage == stageFinished || r.stage == next {
		return
	}
	q.stageCounts[r.stage]--
	q.stageCounts[next]++
	switch next {
	case stageUnchecked:
		q.outbox.UpdateProgress(r.number, func(p *outbox.Progress) { p.CheckedSecretID = 0 })
		fallthrough
	case stageStopping:
		q.undecided = append(q.undecided, r)
	case stageFinished:
		q.relinkRequest(r, func() { r.stage = stageFinished })
		r.leaveTransfer()
		delete(q.requests, r.number)
		delete(q.fixedEntries, shortID(r.entryID[:]))
		q.singles = q.singles.deleteRequest(r, compareSequences)
	default:
	}
	r.stage = next
}

// resumeRequest follows the finding that no other process has saved or cancelled r.
func (q *queue) resumeRequest(r *request) {
	mustFail := r.savedMask == 0 && !r.hasForeignCopy && slices.ContainsFunc(r.recipients, func(name string) bool { return q.revokedNames[name] })
	if r.isCancelling() || q.isAuthorRevoked || mustFail {
		q.setStage(r, stageStopping)
	} else {
		q.setStage(r, stageReady)
	}
}

// markPartlySaved records that a recipient can have a part of r, which voids its cancellation.
func (q *queue) markPartlySaved(r *request) {
	if !r.isPartlySaved {
		r.isPartlySaved = true
		q.outbox.UpdateProgress(r.number, func(p *outbox.Progress) { p.IsPartlySaved = true })
	}
}

// listRequests returns the requests in one of stages, in the order of submission.
func (q *queue) listRequests(stages ...stage) []*request {
	if !slices.ContainsFunc(stages, func(s stage) bool { return q.stageCounts[s] > 0 }) {
		return nil
	}
	listed := slices.DeleteFunc(slices.Collect(maps.Values(q.requests)), func(r *request) bool { return !slices.Contains(stages, r.stage) })
	slices.SortFunc(listed, compareSequences)
	return listed
}

// applyRoster stops the requests that a revocation in configuration concerns.
func (q *queue) applyRoster(configuration *ledger.Configuration, isAuthorRevoked bool) {
	q.revokedNames, q.isAuthorRevoked = map[string]bool{}, isAuthorRevoked
	for index := range configuration.Members {
		if member := &configuration.Members[index]; member.Revoked {
			_, isMember := configuration.FindMemberByName(member.Name)
			q.revokedNames[member.Name] = !isMember
		}
	}
	for _, r := range q.listRequests(stageReady) {
		q.resumeRequest(r)
	}
}
