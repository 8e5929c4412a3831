package sim

import (
	"bytes"
	"slices"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/ledger"
)

// receivedPack holds the entries of a pack that a recipient has opened so far, by their index.
type receivedPack struct {
	entries []ledger.Entry
	keys    []seal.Key
	order   *seal.Order
}

// checkCopies opens block with the keys of a, as a curious recipient would. Its inbox hides a second copy
// of a record, whose time can show the recipient what has happened to another one.
func (a *application) checkCopies(block *ledger.Block, configuration *ledger.Configuration) {
	s, ledgerID := a.sim, a.sim.chain.getTip().LedgerID
	member, isMember := configuration.FindMemberByName(a.name)
	if !isMember {
		return
	}
	exchanges := seal.ComputeExchanges(a.activeNode.keyring.SealKeys, block.Entries, nil)
	for index, part := range (seal.Reader{LedgerID: ledgerID, Members: configuration.Members}).OpenReceived(member, exchanges, block.Entries) {
		if part == nil {
			continue
		}
		header, pack := part.Header, a.packs[part.Header.PackID]
		if pack.entries == nil {
			pack = receivedPack{make([]ledger.Entry, header.Count), make([]seal.Key, header.Count), new(seal.Order)}
			a.packs[header.PackID] = pack
		}
		if header.Index == 0 {
			*pack.order = part.Order
		}
		if pack.entries[header.Index], pack.keys[header.Index] = block.Entries[index], part.Key; slices.Contains(pack.keys, seal.Key{}) {
			continue
		}
		opened, err := seal.OpenPack(ledgerID, part.Author, pack.entries, pack.keys, nil)
		if err != nil {
			s.reportViolation(PropertyCopies, "%s cannot open a pack at height %d: %v", a.name, block.Header.Height, err)
			return
		}
		var names []string
		for _, copied := range opened.Records {
			name, _, _ := bytes.Cut(copied.Body, []byte(" "))
			names = append(names, string(name))
		}
		s.logf("pack for %s at %d-%d: author %d, order %+v, records %v", a.name, block.Header.Height, index, part.Author, *pack.order, names)
		a.checkRun(part.Author, pack.order.Run, block.Header.Height)
		s.countEventIf(len(opened.Records) == 0, "records/empty pack")
		for _, copied := range opened.Records {
			r := s.findRecord(copied.Body)
			if r == nil || !slices.Contains(r.recipients, a) || slices.Contains(r.servedRecipients, a) && !r.hasLostOutbox {
				s.reportViolation(PropertyCopies, "%s can open %.20q at height %d, which is not for it or is its second copy", a.name, copied.Body, block.Header.Height)
				return
			}
			s.countEventIf(slices.Contains(r.servedRecipients, a), "records/second copy after a lost outbox")
			r.servedRecipients = append(r.servedRecipients, a)
		}
	}
}

// checkRun requires that no pack of author returns to a run that a later one has ended. The recipient would hold it for good.
func (a *application) checkRun(author, run uint32, height uint64) {
	switch runs := a.runs[author]; slices.Index(runs, run) {
	case -1:
		if run != 0 {
			a.runs[author] = append(runs, run)
		}
	case len(runs) - 1:
	default:
		a.sim.reportViolation(PropertyCopies, "%s gets a pack of run %d at height %d, after one of run %d", a.name, run, height, runs[len(runs)-1])
	}
}
