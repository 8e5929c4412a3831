package writer

import (
	"maps"
	"math"
	"slices"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/gate"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/ledger"
)

// maxPackBlockCount is the number of blocks after which an incomplete pack no longer delays pruning.
const maxPackBlockCount = 8192

// ownPack is a pack of this member, as the blocks show it.
type ownPack struct {
	// entries and parts are indexed alike. A part is nil until its entry is read.
	entries      []ledger.Entry
	parts        []*seal.Part
	firstHeight  uint64
	lastEntryID  ledger.Hash
	lastLocation outbox.Location

	// These are set once the pack is complete. recipients has the names of note.Recipients.
	note       seal.Note
	recipients []string
	records    []seal.OpenedRecord
}

// ownPackReader joins this member's entries in consecutive blocks.
type ownPackReader struct {
	keys   *keySource
	roster *roster
	// history has the first transitionCount changes.
	history         *ledger.History
	transitionCount int
	incomplete      map[seal.PackID]*ownPack
}

func newOwnPackReader(keys *keySource, members *roster) ownPackReader {
	return ownPackReader{keys: keys, roster: members, incomplete: map[seal.PackID]*ownPack{}}
}

// getSealReader returns the reader for the block of the latest readBlock.
func (o *ownPackReader) getSealReader() seal.Reader {
	return seal.Reader{LedgerID: o.keys.ledgerID, Members: o.history.GetConfiguration().Members, Yield: gate.Wait}
}

// readBlock passes the packs that block completes to visit, in order. It may be repeated after an error.
func (o *ownPackReader) readBlock(block *ledger.Block, visit func(*ownPack) error) error {
	height := block.Header.Height
	transitions := o.roster.store.GetTransitions(height - 1)
	if o.history == nil || len(transitions) < o.transitionCount {
		o.history, o.transitionCount = ledger.NewHistory(o.roster.genesis), 0
	}
	for _, transition := range transitions[o.transitionCount:] {
		if err := o.history.ApplyTransitions(transition); err != nil {
			return err
		}
		o.transitionCount++
	}
	for index, part := range o.getSealReader().OpenSent(o.keys.secrets, block.Entries) {
		if part == nil {
			continue
		}
		header := part.Header
		p := o.incomplete[header.PackID]
		if p == nil || len(p.parts) != header.Count {
			p = &ownPack{entries: make([]ledger.Entry, header.Count), parts: make([]*seal.Part, header.Count), firstHeight: height}
			o.incomplete[header.PackID] = p
		}
		added := ledger.Entry{PublicKey: block.Entries[index].PublicKey, Payload: slices.Clone(block.Entries[index].Payload)}
		p.entries[header.Index], p.parts[header.Index] = added, part
		p.lastEntryID, p.lastLocation = added.ID(), outbox.Location{Height: height, Round: block.Header.Round, Index: index}
		if slices.Contains(p.parts, nil) {
			continue
		}
		if o.openPack(p) {
			if err := visit(p); err != nil {
				return err
			}
		}
		delete(o.incomplete, header.PackID)
	}
	return nil
}

// openPack returns false for a pack that its recipients refuse too.
func (o *ownPackReader) openPack(p *ownPack) bool {
	keys, members := make([]seal.Key, len(p.parts)), o.history.GetConfiguration().Members
	for index, part := range p.parts {
		keys[index] = part.Key
	}
	opened, err := seal.OpenPack(o.keys.ledgerID, p.parts[0].Author, p.entries, keys, gate.Wait)
	if err != nil || slices.ContainsFunc(p.parts[0].Note.Recipients, func(index uint32) bool { return int(index) >= len(members) }) {
		return false
	}
	p.note, p.records, p.recipients = p.parts[0].Note, opened.Records, nil
	for _, index := range p.note.Recipients {
		p.recipients = append(p.recipients, members[index].Name)
	}
	return true
}

// readOrders returns the order of each recipient of a pack that readBlock is visiting. The sender dissolves
// a pack whose keys have changed, so they are those of its last block.
func (o *ownPackReader) readOrders(p *ownPack) (orders []seal.Order) {
	reader := o.getSealReader()
	seed, _ := seal.RecoverKeySeed(o.keys.ledgerID, o.keys.secrets, p.entries[0])
	for _, index := range p.note.Recipients {
		order, _ := reader.ReadOrder(seal.Entry{Entry: p.entries[0], KeySeed: seed}, index, reader.Members[index].SealKey)
		orders = append(orders, order)
	}
	return orders
}

// evictPacks forgets the packs that began too long before height, and reports whether there were any.
func (o *ownPackReader) evictPacks(height uint64) bool {
	count := len(o.incomplete)
	maps.DeleteFunc(o.incomplete, func(_ seal.PackID, p *ownPack) bool { return p.firstHeight+maxPackBlockCount < height })
	return len(o.incomplete) < count
}

// getFirstHeight returns the first block with an entry of an incomplete pack, or math.MaxUint64.
func (o *ownPackReader) getFirstHeight() uint64 {
	height := uint64(math.MaxUint64)
	for _, p := range o.incomplete {
		height = min(height, p.firstHeight)
	}
	return height
}

func (o *ownPackReader) hasIncompletePackAbove(height uint64) bool {
	for _, p := range o.incomplete {
		if p.lastLocation.Height > height {
			return true
		}
	}
	return false
}
