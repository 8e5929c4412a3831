package writer

import (
	"errors"
	"slices"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/ledger"
)

// findSaved returns a certified copy of the request if the chain already holds it, and otherwise nil.
func (q *pastQuery) findSaved() (*outbox.Request, error) {
	switch q.request.Kind {
	case outbox.KindPublic:
		return q.findSavedEntry()
	case outbox.KindMigrated:
		return q.findSavedEntries(q.request.Entries)
	default:
		return q.findSavedRecord()
	}
}

func (q *pastQuery) newSavedCopy(recordID, lastEntryID ledger.Hash, location outbox.Location) *outbox.Request {
	saved := *q.request
	saved.SetRecordID(recordID)
	saved.Failure = nil
	saved.Progress.MarkCertified(lastEntryID, location, q.roster.getTimeline().GetTime(location.Round).UnixMilli())
	return &saved
}

func (q *pastQuery) findSavedRecord() (*outbox.Request, error) {
	record, err := q.sent.findRecord(q.request.GetRecord().ComputeRequestID(q.author))
	if errors.Is(err, archive.ErrNotFound) {
		return q.findVersion1Record()
	} else if err != nil {
		return nil, err
	}
	last := slices.MaxFunc(record.Locations, func(a, b store.Location) int { return toStoredLocation(a).Compare(toStoredLocation(b)) })
	saved := q.newSavedCopy(record.ID, record.EntryIDs[slices.Index(record.Locations, last)], toStoredLocation(last))
	saved.IsRepetition, saved.Fields, saved.PredatesFields = true, record.Fields, record.Fields == seal.Fields{}
	return saved, nil
}

// findSavedEntries looks up those entries of a record of format version 1 that have no location.
func (q *pastQuery) findSavedEntries(entries []outbox.Entry) (*outbox.Request, error) {
	entries = slices.Clone(entries)
	for index := range entries {
		if next := &entries[index]; next.Location.Height == 0 {
			location, isFound, err := q.coverage.findEntry(next.ID)
			if !isFound || err != nil {
				return nil, err
			}
			next.Location = toStoredLocation(location)
		}
	}
	if len(entries) == 0 {
		return nil, nil
	}
	last := slices.MaxFunc(entries, func(a, b outbox.Entry) int { return a.Location.Compare(b.Location) })
	saved := q.newSavedCopy(entries[0].ID, last.ID, last.Location)
	saved.Entries = entries
	return saved, nil
}

// findSavedEntry looks a public submission up under each of its seeds.
func (q *pastQuery) findSavedEntry() (*outbox.Request, error) {
	for _, seed := range q.keys.listPublicSeeds(&q.request.Submission) {
		entry := newEntry(seed, q.request.Body)
		location, isFound, err := q.coverage.findPublicEntry(entry.ID)
		if err != nil {
			return nil, err
		}
		if !isFound {
			record, err := q.sent.findRecord(entry.ID)
			if err != nil {
				continue // the horizons do not rely on the archive for public entries
			}
			location = record.Locations[0]
		}
		saved := q.newSavedCopy(entry.ID, entry.ID, toStoredLocation(location))
		saved.Entries = []outbox.Entry{entry}
		return saved, nil
	}
	return nil, nil
}

func (q *pastQuery) hasPartialCopy() (bool, error) {
	sent := q.sent.getArchive()
	if sent == nil || q.request.Kind != outbox.KindSealed || q.request.Progress.SavedMask != 0 {
		return q.request.Progress.SavedMask != 0, nil
	}
	return sent.HasPartialCopy(q.request.GetRecord().ComputeRequestID(q.author))
}

// adoptPartialCopy gives a record the salt with which some recipients have it, so that all get
// one ID. The process that sent that copy can have had another entry secret.
func (t *tracker) adoptPartialCopy(stored *outbox.Request, author uint32) error {
	sent, record := t.sent.getArchive(), stored.GetRecord()
	salts := []seal.IDSalt{record.Salt, {}}
	for _, secret := range t.keys.secrets[1:] {
		salts = append(salts, seal.DeriveSalt(secret, record.Tag))
	}
	for index := 0; sent != nil && index < len(salts); index++ {
		record.Salt = salts[index]
		if isFound, err := sent.HasPartialCopy(record.ComputeID(t.keys.ledgerID, author)); isFound || err != nil {
			if isFound {
				stored.Salt = record.Salt
			}
			return err
		}
	}
	return nil
}
