package writer

// A request that is repeated after the loss of its outbox is stored without one-time keys. Sealing
// it again yields the saved entries and their keys, unless an earlier release gave them a random nonce.

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"iter"
	"slices"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/ledger"
)

// maxResealedEntryCount bounds the search for a nonce: a message of n entries is sealed at the
// maxResealedEntryCount/n heights below its first block.
const maxResealedEntryCount = 1024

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
	candidates, err := t.listCandidateDrafts(&stored, author, template.Kind)
	if err != nil {
		return nil, err
	}
	for p := range t.listCandidateParties(stored.Request, author) {
		for _, drafts := range candidates {
			pack, err := encryptDrafts(p, &template, drafts, outbox.MaxEntryCount)
			if err != nil {
				return nil, err
			}
			if index := slices.IndexFunc(pack.Entries, func(entry seal.Entry) bool { return entry.ID() == entryID }); index >= 0 {
				return ed25519.NewKeyFromSeed(pack.Entries[index].KeySeed[:]), nil
			}
		}
	}
	return nil, ErrNotFound
}

// listCandidateParties yields the keys and nonces with which saved can have been sealed, likeliest first.
func (t *tracker) listCandidateParties(saved *outbox.Request, author uint32) iter.Seq[seal.Parties] {
	periods, firstHeight := t.roster.listKeyPeriods(author, saved.Recipients), saved.Progress.GetLastLocation().Height
	for _, location := range saved.Progress.Locations {
		firstHeight = min(firstHeight, location.Height)
	}
	return func(yield func(seal.Parties) bool) {
		for distance := range min(firstHeight, uint64(maxResealedEntryCount/len(saved.Entries))) + 1 {
			for _, period := range periods {
				if height := firstHeight - distance; distance > 0 { // distance 0 stands for no nonce
					if height < period.firstHeight || height >= period.lastHeight {
						continue
					}
					period.Nonce = computeNonce(height)
				}
				for _, period.AuthorSecret = range t.keys.secrets {
					if !yield(period.Parties) {
						return
					}
				}
			}
		}
	}
}

// listCandidateDrafts returns the lists of drafts from which the entries of stored can have been sealed.
func (t *tracker) listCandidateDrafts(stored *outbox.Item, author uint32, kind outbox.Kind) ([][]seal.Draft, error) {
	if kind == outbox.KindRecord {
		draft, err := t.readDraft(stored)
		return [][]seal.Draft{{draft}}, err
	}
	batchDrafts, err := t.recoverDrafts(stored, author)
	if err != nil {
		return nil, err
	}
	packDrafts, err := t.readPackDrafts(stored, author, batchDrafts[0].IDKey)
	// The compression of a full pack also depends on the drafts that did not fit.
	if stored.Request.IsBatch && len(batchDrafts) > len(packDrafts) {
		return [][]seal.Draft{packDrafts, batchDrafts}, err
	}
	return [][]seal.Draft{packDrafts}, err
}

// readPackDrafts returns the drafts of all records that the archive has in the pack of stored, or
// ErrNotFound unless each was repeated. batchKey applies to those that were not submitted singly.
func (t *tracker) readPackDrafts(stored *outbox.Item, author uint32, batchKey seal.IDKey) (drafts []seal.Draft, _ error) {
	record, err := t.sent.findRecord(stored.RecordID)
	if errors.Is(err, archive.ErrNotFound) {
		return nil, ErrNotFound
	} else if err != nil {
		return nil, err
	}
	query := archive.Query{IsDescending: true, End: archive.Cursor{Height: record.Cursor.Height, Index: record.Cursor.Index + 1}}
	for packed, err := range t.sent.getArchive().Search(context.Background(), query) {
		var item outbox.Item
		if err == nil {
			item, err = t.outbox.FindItem(packed.ID)
		}
		if err != nil || len(item.Seeds) == 0 {
			return nil, cmp.Or(err, ErrNotFound)
		}
		draft := seal.Draft{Seed: item.Seeds[0], Body: packed.Body}
		draft.IDKey = cmp.Or(t.findIDKey(draft, draft.Seed, author, packed.ID), batchKey)
		if drafts = append(drafts, draft); packed.Cursor.PackIndex == 0 {
			break
		}
	}
	slices.Reverse(drafts)
	return drafts, nil
}

// findIDKey returns the key, derived from seed, with which draft has recordID, or zero.
func (t *tracker) findIDKey(draft seal.Draft, seed [32]byte, author uint32, recordID ledger.Hash) seal.IDKey {
	for _, secret := range t.keys.secrets {
		idSeed := seal.DeriveIDSeed(secret, seed)
		if draft.IDKey = seal.IDKey(idSeed[:]); draft.ComputePackedID(t.keys.ledgerID, author) == recordID {
			return draft.IDKey
		}
	}
	return seal.IDKey{}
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
		if earlier.Index == 0 {
			idKey = cmp.Or(idKey, t.findIDKey(draft, earlier.Seeds[0], author, stored.RecordID))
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
