package writer

import (
	"math"
	"slices"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/gate"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/ledger"
)

// The ID of an unpacked record depends on the keys of its author and recipients. Unless it had a
// nonce, sealing the request again with earlier keys yields the ID that a lost outbox gave it.

// maxAliasCount bounds the earlier IDs that the outbox keeps for one record.
const maxAliasCount = 64

// keyPeriod is a range of blocks in which the keys of an author and its recipients did not change.
type keyPeriod struct {
	seal.Parties
	// firstHeight is the block that began the period, and lastHeight the one that ended it.
	firstHeight, lastHeight uint64
	// isVersion1 means that the period began before the first header of version 2.
	isVersion1 bool
}

// listKeyPeriods returns, in order, the periods whose signing key the key file has.
func (r *roster) listKeyPeriods(author uint32, recipients []string) (periods []keyPeriod) {
	tip := r.store.Tip()
	if int(author) >= len(tip.Configuration.Members) {
		return nil
	}
	names := append([]string{tip.Configuration.Members[author].Name}, recipients...)
	members := make([]ledger.Member, len(names))
	r.visitMemberKeys(func(member *ledger.Member, header *ledger.Header, _ bool) {
		if !slices.Contains(names, member.Name) {
			return
		}
		for index, name := range names {
			if name == member.Name {
				members[index] = *member
			}
		}
		if slices.Contains(members, ledger.Member{}) {
			return
		}
		if len(periods) > 0 {
			periods[len(periods)-1].lastHeight = header.Height
		}
		p := seal.Parties{LedgerID: tip.LedgerID, Author: author, Yield: gate.Wait, AuthorKey: r.keyring.FindSigningKey(members[0].PublicKey)}
		for _, recipient := range members[1:] {
			p.Recipients = append(p.Recipients, recipient.SealKey)
		}
		periods = append(periods, keyPeriod{p, header.Height, math.MaxUint64, header.Height == 0 || header.IsVersion1})
	})
	return slices.DeleteFunc(periods, func(period keyPeriod) bool { return period.AuthorKey == nil || period.firstHeight == period.lastHeight })
}

// listUnpackedIDs returns the IDs that submission has, without a nonce, in the selected periods and
// under each entry secret.
func (q *pastQuery) listUnpackedIDs(submission *outbox.StoredSubmission, isSelected func(keyPeriod) bool) (ids []ledger.Hash, _ error) {
	for _, period := range q.listKeyPeriods() {
		if !isSelected(period) {
			continue
		}
		for _, period.AuthorSecret = range q.keys.secrets {
			entries, err := period.EncryptRecord(getSealDraft(submission))
			if err != nil {
				return nil, err
			}
			ids = append(ids, entries[0].ID())
		}
	}
	return ids, nil
}

// listReplacedIDs returns the IDs that a client may have been given for record, if it was sealed
// again after a key change.
func (q *pastQuery) listReplacedIDs(submission *outbox.StoredSubmission, record *archive.SavedRecord) ([]ledger.Hash, error) {
	if record.ID != record.EntryIDs[0] {
		return nil, nil // a packed record keeps its ID
	}
	ids, err := q.listUnpackedIDs(submission, func(period keyPeriod) bool { return period.lastHeight < record.Cursor.Height })
	return ids[max(0, len(ids)-maxAliasCount):], err
}

// listVersion2IDs returns the IDs that a keyed record had in a lost outbox of format version 2, whose
// tombstones derive from them. Such an outbox can have written only in the gaps of an upgraded
// outbox, or before this one was created.
func (q *pastQuery) listVersion2IDs(submission *outbox.StoredSubmission) ([]ledger.Hash, error) {
	gaps := slices.DeleteFunc(slices.Clone(q.coverage.getStored().Gaps), func(gap outbox.Gap) bool { return gap.FirstHeight > 1 && !q.outbox.IsUpgraded() })
	if len(gaps) == 0 || len(q.request.Recipients) == 0 || !hasIdempotencyKey(submission) {
		return nil, nil
	}
	ids, err := q.listUnpackedIDs(submission, func(period keyPeriod) bool {
		return slices.ContainsFunc(gaps, func(gap outbox.Gap) bool {
			return gap.FirstHeight <= period.lastHeight && period.firstHeight < getLastHeight(gap)
		})
	})
	packed := getSealDraft(submission)
	packed.IDKey = seal.IDKey{}
	return append(ids, packed.ComputePackedID(q.keys.ledgerID, q.author)), err
}
