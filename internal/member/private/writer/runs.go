package writer

import (
	"maps"
	"slices"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/ledger"
)

// A record without an ordering key is sent without waiting for earlier ones. Each pack has a position in
// a run of each of its recipients, who deliver by position. A pack that can never be completed leaves a
// hole, which another pack must fill: with the records that belong there, or with none.

// maxRunEntryCount limits the entries of a run from its first unsaved position on. The remainder of the
// recipient's limit is for holes, whose second packs can be larger than their first.
const maxRunEntryCount = seal.MaxWindowEntryCount / 2

type positionState uint8

const (
	positionHole positionState = iota
	positionPacked
	positionSaved
)

// position describes one pack of a run. The zero value is a hole.
type position struct {
	// sequence is that of the pack's first record, or 0.
	sequence   uint64
	entryCount uint8
	state      positionState
	// isReserved marks the position of a pack with keepsHole. The run is about to end, so it gets no other pack.
	isReserved bool
	// isForeign is outbox.SavedPosition.IsForeign. A hole before it may be that of a lost record.
	isForeign bool
	// unknownID, unless nil, is that of the first record, which the outbox lacked during the recovery.
	unknownID *ledger.Hash
}

// run is the part of a run from its first unsaved position on.
type run struct {
	id, firstUnsaved uint32
	positions        []position
	// isRecovering means that blocks which the recovery has yet to read may have further positions.
	isRecovering bool
	// height is that of the latest pack that the recovery has found.
	height uint64
}

// runTable has the open runs by the names of their recipients.
type runTable map[string]*run

func loadRuns(stored []outbox.Run) runTable {
	table := runTable{}
	for _, loaded := range stored {
		r := &run{id: loaded.ID, firstUnsaved: loaded.FirstUnsaved, isRecovering: true}
		for _, saved := range loaded.Saved {
			r.setPosition(saved.Position, position{sequence: saved.Sequence, entryCount: saved.EntryCount, state: positionSaved, isForeign: saved.IsForeign})
		}
		table[loaded.Recipient] = r
	}
	return table
}

// listStored returns the value of outbox.Cursor.Runs. No pack outlasts the process, so it omits those.
func (t runTable) listStored() (stored []outbox.Run) {
	for _, name := range slices.Sorted(maps.Keys(t)) {
		r := t[name]
		next := outbox.Run{Recipient: name, ID: r.id, FirstUnsaved: r.firstUnsaved}
		for offset, p := range r.positions {
			if p.state == positionSaved {
				next.Saved = append(next.Saved, outbox.SavedPosition{Position: r.firstUnsaved + uint32(offset), Sequence: p.sequence, EntryCount: p.entryCount, IsForeign: p.isForeign})
			}
		}
		stored = append(stored, next)
	}
	return stored
}

func (t runTable) clone() runTable {
	cloned := make(runTable, len(t))
	for name, r := range t {
		cloned[name] = &run{r.id, r.firstUnsaved, slices.Clone(r.positions), r.isRecovering, r.height}
	}
	return cloned
}

// setPosition ignores a number outside the window, and never changes a saved position.
func (r *run) setPosition(number uint32, value position) {
	offset := int(number) - int(r.firstUnsaved)
	if offset < 0 || offset > seal.MaxLag {
		return
	}
	r.positions = append(r.positions, make([]position, max(0, offset+1-len(r.positions)))...)
	if r.positions[offset].state != positionSaved {
		r.positions[offset] = value
	}
}

// trimRun drops the leading saved positions and the trailing holes, and closes a run without others.
func (t runTable) trimRun(name string) {
	r := t[name]
	for len(r.positions) > 0 && r.positions[0].state == positionSaved {
		r.positions, r.firstUnsaved = r.positions[1:], r.firstUnsaved+1
	}
	for len(r.positions) > 0 && r.positions[len(r.positions)-1].state == positionHole {
		r.positions = r.positions[:len(r.positions)-1]
	}
	if len(r.positions) == 0 && !r.isRecovering {
		delete(t, name)
	}
}

// updatePosition records what became of a pack of this process. Only a new pack opens a run.
func (t runTable) updatePosition(name string, order seal.Order, value position) {
	if t[name] == nil && order.Run != 0 && value.state == positionPacked {
		t[name] = &run{id: order.Run}
	}
	if r := t[name]; r != nil && r.id == order.Run {
		r.setPosition(order.Position, value)
		t.trimRun(name)
	}
}

// recoverPosition records a saved pack that the recovery has found. Like the recipient, it takes a pack of
// another run for the end of the previous one. A run that this term has opened follows all of them.
func (t runTable) recoverPosition(name string, order seal.Order, value position, height uint64) {
	r := t[name]
	if order.Run == 0 || r != nil && !r.isRecovering {
		return
	} else if r == nil || r.id != order.Run {
		r = &run{id: order.Run, isRecovering: true}
		t[name] = r
	}
	if r.height = height; order.FirstUnsaved > r.firstUnsaved {
		r.positions, r.firstUnsaved = r.positions[min(len(r.positions), int(order.FirstUnsaved-r.firstUnsaved)):], order.FirstUnsaved
	}
	r.setPosition(order.Position, value)
	t.trimRun(name)
}

// setRecovering starts or ends the recovery of all runs.
func (t runTable) setRecovering(isRecovering bool) {
	for name, r := range t {
		r.isRecovering = isRecovering
		t.trimRun(name)
	}
}

// canExtend reports whether the next pack to a recipient may follow its last one. A nil run is closed.
func (r *run) canExtend() bool {
	if r == nil {
		return true
	}
	entryCount := 0
	for _, p := range r.positions {
		if entryCount += int(p.entryCount); p.state == positionHole || p.isReserved {
			return false
		}
	}
	return !r.isRecovering && entryCount < maxRunEntryCount && r.getOrder(len(r.positions)).Position <= seal.MaxPosition
}

func (r *run) getOrder(offset int) seal.Order {
	return seal.Order{Run: r.id, Position: r.firstUnsaved + uint32(offset), FirstUnsaved: r.firstUnsaved}
}

// isLast reports whether no position follows order.
func (r *run) isLast(order seal.Order) bool {
	return order.Run == 0 || r == nil || r.getOrder(len(r.positions)).Position <= order.Position+1
}

// findHole returns the first hole, and the first later pack with records.
func (r *run) findHole() (order seal.Order, successor position, isFound bool) {
	offset := slices.IndexFunc(r.positions, func(p position) bool { return p.state == positionHole })
	if offset < 0 || r.isRecovering || slices.ContainsFunc(r.positions, func(p position) bool { return p.isReserved }) {
		return order, successor, false
	}
	successor.sequence = seal.MaxSequence
	if next := slices.IndexFunc(r.positions[offset:], func(p position) bool { return p.sequence > 0 }); next >= 0 {
		successor = r.positions[offset+next]
	}
	return r.getOrder(offset), successor, true
}

func (r *run) hasUnsavedPack() bool {
	return slices.ContainsFunc(r.positions, func(p position) bool { return p.state == positionPacked })
}
