package writer

import (
	"errors"
	"fmt"
	"slices"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/gate"
	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/ledger"
)

// parties holds the keys of a record's author and recipients in one configuration.
type parties struct {
	author     seal.Author
	recipients []seal.Recipient
	// refusal is not nil if a recipient is unknown or revoked.
	refusal error
	// revokedName is that recipient's name if it is revoked.
	revokedName string
}

// findParties fails if configuration has none of this member's signing keys.
func (r *roster) findParties(configuration *ledger.Configuration, recipients []string) (parties, error) {
	found := parties{author: seal.Author{LedgerID: r.ledgerID, Secret: r.keyring.EntrySecret, Yield: gate.Wait}}
	for _, key := range r.keyring.SigningKeys {
		if index, isMember := configuration.FindMember(ledger.GetPublicKey(key)); isMember {
			found.author.Index, found.author.Key = index, key
		}
	}
	if found.author.Key == nil {
		return found, fmt.Errorf("%w: configuration %d has no member with one of its signing keys", mailbox.ErrBehind, configuration.Sequence)
	}
	for _, name := range recipients {
		index, isMember := configuration.FindMemberByName(name)
		if isMember {
			found.recipients = append(found.recipients, seal.Recipient{Index: index, SealKey: configuration.Members[index].SealKey})
		} else if index := findRevokedMember(configuration, name); index >= 0 {
			// A record that others have still needs its last copy, which nobody can open. A second one for a live
			// recipient would show it that the revoked member was another recipient.
			unusableKey := ledger.ComputeHash("revoked-seal-key", r.keyring.EntrySecret[:], []byte(name))
			found.recipients = append(found.recipients, seal.Recipient{Index: uint32(index), SealKey: ledger.PublicKey(unusableKey)})
			found.refusal, found.revokedName = fmt.Errorf("%w: recipient %q is revoked", ErrInvalidRequest, name), name
		} else {
			found.refusal = fmt.Errorf("%w %.100q is not a member; GET /v1/members lists all names", ErrUnknownRecipient, name)
		}
	}
	return found, nil
}

// findRevokedMember returns the index of a revoked member whose name no other member has, or -1.
func findRevokedMember(configuration *ledger.Configuration, name string) int {
	if _, isMember := configuration.FindMemberByName(name); isMember {
		return -1
	}
	return slices.IndexFunc(configuration.Members, func(member ledger.Member) bool { return member.Name == name })
}

// computeKeysHash returns the value of pack.keysHash.
func (p *parties) computeKeysHash() ledger.Hash {
	inputs := [][]byte{p.author.Key}
	for _, recipient := range p.recipients {
		inputs = append(inputs, recipient.SealKey[:])
	}
	return ledger.ComputeHash("sealing-keys", inputs...)
}

// markRotatedPacks makes the packs obsolete whose keys the view has replaced.
func (s *sender) markRotatedPacks() {
	for _, p := range s.queue.packs {
		if len(p.recipients) > 0 {
			current, err := s.roster.findParties(s.view.Tip.Configuration, p.recipients)
			p.isObsolete = p.isObsolete || err != nil || current.computeKeysHash() != p.keysHash
		}
	}
}

// sealDraft returns the pack of the longest prefix of d.candidates that fits.
func (p *planner) sealDraft(d draft) (formed *pack, err error) {
	formed = &pack{requests: d.candidates, recipients: d.recipients, keepsHole: d.keepsHole}
	if len(d.candidates) > 0 {
		formed.priority = d.candidates[0].priority
	}
	for _, r := range d.candidates {
		formed.isLastCopy = append(formed.isLastCopy, r.savedMask|formed.getMask(r) == r.getFullMask())
	}
	if len(d.recipients) == 0 {
		var stored *outbox.Request
		if stored, err = p.outbox.ReadRequest(d.candidates[0].number); err == nil {
			formed.entries = stored.Entries
		}
	} else {
		err = p.sealRecords(formed, d)
	}
	if err != nil {
		return nil, fmt.Errorf("seal a pack: %w", err)
	}
	formed.states, formed.remainingCount = make([]entryState, len(formed.entries)), len(formed.entries)
	return formed, nil
}

func (p *planner) sealRecords(formed *pack, d draft) error {
	found, err := p.roster.findParties(p.view.Tip.Configuration, d.recipients)
	if err != nil || len(found.recipients) < len(d.recipients) {
		return errors.Join(err, found.refusal)
	}
	contents, err := p.fitRecords(formed, d.maxEntryCount)
	if err != nil {
		return err
	}
	formed.requests, formed.keysHash = slices.Clone(formed.requests[:contents.RecordCount]), found.computeKeysHash()
	for index, name := range d.recipients {
		order := d.holeOrder
		if order.Run == 0 && formed.requests[0].isInRuns {
			order = p.newOrder(name)
		}
		if formed.orders = append(formed.orders, order); !d.keepsHole {
			found.recipients[index].Order = order
		} else if len(formed.requests) == 0 {
			found.recipients[index].Order.Run = p.drawRunID()
		}
	}
	// With a random nonce, no entry equals one that any process may have saved.
	nonce, err := p.keys.drawNonce()
	if err != nil {
		return err
	}
	entries, err := found.author.SealPack(contents, found.recipients, formed.getFirstSequence(), nonce)
	for _, sealed := range entries {
		formed.entries = append(formed.entries, outbox.Entry{ID: sealed.ID(), KeySeed: sealed.KeySeed, Payload: sealed.Payload})
	}
	return err
}

// fitRecords compresses a prefix of formed.requests. It reads more bodies only while all of them fit.
func (p *planner) fitRecords(formed *pack, maxEntryCount int) (seal.Contents, error) {
	var records []seal.Record
	var estimate streamSize
	for limit := 3 * maxEntryCount; ; limit *= 4 {
		for _, r := range gate.All(formed.requests[len(records):]) {
			if estimate.countEntries() > limit {
				break
			}
			stored, err := p.outbox.ReadRequest(r.number)
			if err != nil {
				return seal.Contents{}, err
			}
			record := stored.GetRecord()
			record.IsPartial = !formed.isLastCopy[len(records)]
			// With shared compression, the entry count would tell the client of a single record about others.
			if stored.IsBatch {
				record.Group = 1
			}
			records, estimate = append(records, record), estimate.addRecord(r)
		}
		contents, err := seal.FitRecords(records, maxEntryCount, gate.Wait)
		if err != nil || contents.RecordCount < len(records) || len(records) == len(formed.requests) {
			return contents, err
		}
	}
}
