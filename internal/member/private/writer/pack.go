package writer

import (
	"slices"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/ledger"
)

type entryState uint8

const (
	entryUnsent entryState = iota // possibly offered in the mailbox
	entryInFlight
	entryCertified
)

// pack is a list of entries that may be sent in parallel: sealed records, or the entry of one other request.
// It exists only in memory. If anything about it must change, it is dissolved and its requests are packed again.
type pack struct {
	// requests is in the order of submission, and empty for a pack that only fills a hole.
	requests []*request
	// isLastCopy tells for each request whether the pack completes it. The planner forms the last copy
	// only once all others are saved.
	isLastCopy []bool
	// recipients is sorted, and orders has an element for each.
	recipients []string
	orders     []seal.Order
	// keysHash covers the public keys with which the entries were sealed.
	keysHash ledger.Hash
	entries  []outbox.Entry
	states   []entryState
	priority priority

	remainingCount, inFlightCount int
	// firstHeight is the lowest height of its certified entries, and lastEntryID the latest of them.
	firstHeight  uint64
	lastEntryID  ledger.Hash
	lastLocation outbox.Location
	// isTaken means that the pack has had an attempt. isObsolete means that its keys or its term have ended.
	isTaken, isObsolete bool
	// keepsHole means that the pack is sealed without its order, and only reserves that position.
	// Without requests, it ends the run by opening another.
	keepsHole bool
}

// entry names one entry of a pack. The zero value is a decoy.
type entry struct {
	pack  *pack
	index int
}

// getMask returns the recipients of r that get it with p.
func (p *pack) getMask(r *request) recipientMask {
	if len(p.recipients) == 0 {
		return r.getFullMask()
	}
	return r.computeMask(func(name string) bool { return slices.Contains(p.recipients, name) })
}

// isStale reports whether p can never be sendable again. A cancellation may yet turn out to be too late.
func (p *pack) isStale() bool {
	return p.isObsolete || slices.ContainsFunc(p.requests, func(r *request) bool { return r.stage != stageReady && r.stage != stageStopping })
}

func (p *pack) getFirstSequence() uint64 {
	if len(p.requests) == 0 {
		return 0
	}
	return p.requests[0].sequence
}

func (q *queue) updatePositions(p *pack, state positionState) {
	value := position{}
	if state == positionPacked || state == positionSaved && !p.keepsHole {
		value = position{sequence: p.getFirstSequence(), entryCount: uint8(len(p.entries)), state: state, isReserved: p.keepsHole}
	}
	for index, name := range p.recipients {
		q.runs.updatePosition(name, p.orders[index], value)
		if r := q.runs[name]; state == positionSaved && p.keepsHole && len(p.requests) == 0 && r != nil && r.id == p.orders[index].Run {
			delete(q.runs, name)
		}
	}
}

// addPack takes the requests of p out of the lanes of its recipients.
func (q *queue) addPack(p *pack) {
	q.packs = append(q.packs, p)
	for index, added := range p.entries {
		q.packEntries[shortID(added.ID[:])] = entry{p, index}
	}
	for _, r := range p.requests {
		r.packs = append(r.packs, p)
		q.updateMasks(r, 0)
	}
	q.updatePositions(p, positionPacked)
}

// removePack reverses addPack, except that the recipients of a complete pack keep their copies.
// An incomplete one must be neither offered nor in flight.
func (q *queue) removePack(p *pack) {
	isOther := func(other *pack) bool { return other == p }
	q.packs = slices.DeleteFunc(q.packs, isOther)
	for _, removed := range p.entries {
		delete(q.packEntries, shortID(removed.ID[:]))
	}
	state := positionHole
	if p.remainingCount == 0 {
		state = positionSaved
	}
	for _, r := range p.requests {
		r.packs = slices.DeleteFunc(r.packs, isOther)
		if r.stage != stageFinished && state == positionSaved {
			q.updateMasks(r, p.getMask(r))
		} else if r.stage != stageFinished {
			q.updateMasks(r, 0)
		}
	}
	q.updatePositions(p, state)
}

// setEntryState moves an entry that is not certified to state.
func (q *queue) setEntryState(e entry, state entryState) {
	p := e.pack
	p.isTaken = true // Another process can have certified the entry of a request that is no record.
	switch p.states[e.index] {
	case entryCertified:
		return
	case entryInFlight:
		p.inFlightCount--
	}
	p.states[e.index] = state
	switch state {
	case entryInFlight:
		p.inFlightCount++
	case entryCertified:
		p.remainingCount--
		delete(q.packEntries, shortID(p.entries[e.index].ID[:]))
	}
}

// updateProgress changes the progress of all requests of p.
func (q *queue) updateProgress(p *pack, update func(*outbox.Progress)) {
	for _, r := range p.requests {
		q.outbox.UpdateProgress(r.number, update)
	}
}
