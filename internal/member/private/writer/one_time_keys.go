package writer

// A request that is repeated after the loss of its outbox is stored without one-time keys. Sealing
// it again yields the saved entries and their keys, unless they had a nonce.

import (
	"cmp"
	"crypto/ed25519"
	"iter"
	"slices"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/ledger"
)

// RecoverOneTimeKey derives the private key of an entry of a saved record, or returns ErrNotFound.
func (t *tracker) RecoverOneTimeKey(recordID, entryID ledger.Hash) (ed25519.PrivateKey, error) {
	stored, err := t.outbox.FindItem(recordID)
	if err != nil || len(stored.Request.Recipients) == 0 || stored.GetOutcome() != outbox.OutcomeCertified {
		return nil, cmp.Or(err, ErrNotFound)
	}
	author, template := t.roster.getTrace().index, outbox.Request{Kind: outbox.KindPack, IsBatch: stored.Request.IsBatch}
	if stored.RecordID == stored.Request.Entries[0].ID {
		template.Kind = outbox.KindRecord
	}
	drafts, err := t.recoverDrafts(&stored, author)
	if err != nil || len(drafts) < stored.Request.SubmissionCount {
		return nil, cmp.Or(err, ErrNotFound)
	}
	for _, period := range t.roster.listKeyPeriods(author, stored.Request.Recipients) {
		for _, period.AuthorSecret = range t.keys.secrets {
			// The compression of a full pack also depends on the drafts that did not fit.
			for _, count := range slices.Compact([]int{stored.Request.SubmissionCount, len(drafts)}) {
				pack, err := encryptDrafts(period.Parties, &template, drafts[:count], outbox.MaxEntryCount)
				if err != nil {
					return nil, err
				}
				if index := slices.IndexFunc(pack.Entries, func(entry seal.Entry) bool { return entry.ID() == entryID }); index >= 0 {
					return ed25519.NewKeyFromSeed(pack.Entries[index].KeySeed[:]), nil
				}
			}
		}
	}
	return nil, ErrNotFound
}

// recoverDrafts returns the drafts of the request of stored, and those that follow them in its batch.
func (t *tracker) recoverDrafts(stored *outbox.Item, author uint32) (drafts []seal.Draft, _ error) {
	draft, err := t.readDraft(stored)
	if err != nil {
		return nil, err
	}
	// The ID key derives from the seed of the batch's first record. Earlier releases had none.
	var idKey seal.IDKey
	first := *stored
	for earlier, err := range t.listBatch(stored, true) {
		if err != nil {
			return nil, err
		}
		if earlier.Request.Number == stored.Request.Number {
			first = earlier
		}
		for _, secret := range t.keys.secrets {
			idSeed := seal.DeriveIDSeed(secret, earlier.Seeds[0])
			if draft.IDKey = seal.IDKey(idSeed[:]); earlier.Index == 0 && draft.ComputePackedID(t.keys.ledgerID, author) == stored.RecordID {
				idKey = draft.IDKey
			}
		}
	}
	for later, err := range t.listBatch(&first, false) {
		if err == nil {
			draft, err = t.readDraft(&later)
		}
		draft.IDKey = idKey
		if drafts = append(drafts, draft); err != nil || len(drafts) == outbox.MaxSubmissionCount {
			return drafts, err
		}
	}
	return drafts, nil
}

func (t *tracker) readDraft(stored *outbox.Item) (seal.Draft, error) {
	item, err := t.buildItem(stored, Status{})
	if err != nil || len(item.Body) == 0 || len(stored.Seeds) == 0 {
		return seal.Draft{}, cmp.Or(err, ErrNotFound)
	}
	return seal.Draft{Seed: stored.Seeds[0], Body: item.Body}, nil
}

// listBatch yields, from start on, the submissions with a seed that share its time and its recipients.
func (t *tracker) listBatch(start *outbox.Item, isDescending bool) iter.Seq2[outbox.Item, error] {
	return func(yield func(outbox.Item, error) bool) {
		if !yield(*start, nil) {
			return
		}
		for stored, err := range t.outbox.ListItems(outbox.Filter{}, start.Sequence, isDescending) {
			if err == nil && stored.Request.SubmittedAt != start.Request.SubmittedAt {
				return
			}
			if (err != nil || len(stored.Seeds) > 0 && slices.Equal(stored.Request.Recipients, start.Request.Recipients)) && !yield(stored, err) {
				return
			}
		}
	}
}
