package archive

import (
	"cmp"
	"fmt"
	"io"
	"iter"
	"slices"
	"time"

	"meridian.example/meridian/disclosure"
	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/gate"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/ledger"
)

// CheckDisclosable returns ErrPublic or ErrNoProof if record, which r has returned, has no disclosure.
func (r Reader) CheckDisclosable(record SavedRecord) error {
	switch {
	case record.IsPublic:
		return ErrPublic
	case slices.Contains(record.Locations, store.Location{}):
		return ErrNoProof
	case !record.IsAuthorKeyRetired:
		return nil
	}
	_, err := r.buildMessage(newPendingMessage(&record))
	return err
}

// retiredKeyError is ErrNoProof for a record that an earlier release archived although nobody
// can tell it from a forgery.
type retiredKeyError struct{}

func (retiredKeyError) Error() string {
	return "the record's author cannot be proved: " + seal.ErrRetiredKey.Error()
}
func (retiredKeyError) Unwrap() error { return ErrNoProof }

// WithTrustedHeight returns a reader whose disclosures have disclosure.Writer.TrustedHeight.
func (r Reader) WithTrustedHeight(height uint64) Reader {
	r.trustedHeight = height
	return r
}

// DiscloseRecord writes the disclosure of the record id.
func (r Reader) DiscloseRecord(output io.Writer, id ledger.Hash) error {
	record, err := r.GetRecord(id)
	if err == nil && record.IsPublic {
		return ErrPublic
	}
	return r.WriteDisclosure(output, func(yield func(SavedRecord, error) bool) { yield(record, err) })
}

// pendingMessage names some records of one message.
type pendingMessage struct {
	completion Cursor
	time       time.Time
	isSent     bool
	ids        []ledger.Hash
}

func newPendingMessage(record *SavedRecord) *pendingMessage {
	return &pendingMessage{completion: record.GetCompletion(), time: record.Time, isSent: record.IsSent, ids: []ledger.Hash{record.ID}}
}

// WriteDisclosure writes one disclosure of records, which r has returned, in ascending order of
// their cursors. It skips public entries. It writes nothing before the first record is proved,
// and an error leaves a file that does not verify.
func (r Reader) WriteDisclosure(output io.Writer, records iter.Seq2[SavedRecord, error]) error {
	chain := r.archives[0].options.Ledger
	writer := disclosure.NewWriter(output, chain.Tip().LedgerID, chain.GetTransitions)
	writer.TrustedHeight = r.trustedHeight
	// A file is in ledger order, so a message waits in queue until no held record can precede it.
	var queue []*pendingMessage
	var latest *pendingMessage
	var previous Cursor
	for record, err := range records {
		switch {
		case err != nil:
			return err
		case record.IsPublic:
			continue
		case record.Cursor.Compare(previous) <= 0:
			return fmt.Errorf("disclose the record with cursor %s after %s: expected ascending order", record.Cursor, previous)
		}
		if previous = record.Cursor; latest != nil && latest.completion == record.GetCompletion() {
			latest.ids = append(latest.ids, record.ID)
			continue
		}
		for limit := record.Time.Add(-r.getMaxDelay()); len(queue) > 0 && !queue[0].time.After(limit); queue = queue[1:] {
			if err := r.discloseMessage(writer, queue[0]); err != nil {
				return err
			}
		}
		latest = newPendingMessage(&record)
		index, _ := slices.BinarySearchFunc(queue, latest, func(a, b *pendingMessage) int { return a.completion.Compare(b.completion) })
		queue = slices.Insert(queue, index, latest)
	}
	if latest == nil {
		return ErrNotFound
	}
	for _, pending := range queue {
		if err := r.discloseMessage(writer, pending); err != nil {
			return err
		}
	}
	return writer.Close()
}

func (r Reader) getMaxDelay() (maxDelay time.Duration) {
	for _, a := range r.archives {
		maxDelay = max(maxDelay, a.current.Load().holds.MaxDelay)
	}
	return maxDelay
}

func (r Reader) discloseMessage(writer *disclosure.Writer, pending *pendingMessage) error {
	message, err := r.buildMessage(pending)
	if err != nil {
		return fmt.Errorf("disclose record %s of %s: %w", pending.ids[0], pending.time.Format(time.RFC3339), err)
	}
	return writer.WriteMessage(*message)
}

// preferDirection returns r with the archives of one direction first. The other archive may have a
// record from another pack.
func (r Reader) preferDirection(isSent bool) Reader {
	if r.archives[0].options.IsSent != isSent {
		r.archives = slices.Clone(r.archives)
		slices.Reverse(r.archives)
	}
	return r
}

func (r Reader) buildMessage(pending *pendingMessage) (*disclosure.Message, error) {
	stored, e, err := r.preferDirection(pending.isSent).findEvidence(pending.ids[0])
	if err != nil {
		return nil, err
	}
	message, entries := &disclosure.Message{Records: []disclosure.Claim{stored.buildClaim()}}, e.entries
	if stored.IsPacked {
		message.Records, entries, err = e.provePackedRecords(stored, pending.ids)
		if err != nil {
			return nil, err
		}
	}
	for _, entry := range entries {
		message.Keys = append(message.Keys, entry.getDisclosedKey(message.Records[0].Pack == nil))
	}
	if entries[0].Part != nil {
		message.Version = ledger.PackVersion
	}
	message.Inclusion, err = e.readInclusion(entries)
	if err != nil {
		return nil, err
	}
	transitions, err := e.listTransitions(message.Inclusion)
	if err == nil && stored.IsAuthorKeyRetired && !seal.AcceptsRetiredKey(stored.Author, transitions, &message.GetLastHeader().Header) {
		return nil, retiredKeyError{}
	}
	return message, err
}

// getDisclosedKey returns an element of disclosure.Message.Keys.
func (e *storedEntry) getDisclosedKey(isSingleRecord bool) []byte {
	if e.Part == nil {
		return e.EntryKey[:]
	}
	keys := e.EntryKey.DeriveDisclosureKeys()
	if isSingleRecord {
		return slices.Concat(keys.Signature[:], keys.Data[:])
	}
	return keys.Signature[:]
}

func (r *storedRecord) buildClaim() disclosure.Claim {
	return disclosure.Claim{Record: disclosure.Record{
		ID: r.ID, Author: r.Author, IsAuthorKeyRetired: r.IsAuthorKeyRetired, Fields: disclosure.Fields(r.Details.Fields), Body: r.Body,
		Height: cmp.Or(r.Details.Completion, r.Cursor).Height, Round: r.Round, Time: time.Unix(0, r.UnixNanoseconds).UTC(),
	}}
}

// provePackedRecords returns the claims about the records ids, which are in the order of their pack and
// begin with first, and the entries that they need. A pack of version 3 with one record is disclosed whole,
// which proves that the body is saved.
func (e *evidence) provePackedRecords(first *storedRecord, ids []ledger.Hash) (claims []disclosure.Claim, _ []*storedEntry, _ error) {
	pack, err := e.openPack(first)
	if err != nil {
		return nil, nil, err
	}
	if len(pack.ids) == 1 && e.entries[0].Part != nil {
		return []disclosure.Claim{first.buildClaim()}, e.entries, nil
	}
	for _, id := range gate.All(ids) {
		stored, err := e.source.findRecord(id)
		if err := e.source.checkResult(err); err != nil || stored == nil {
			return nil, nil, cmp.Or(err, ErrNotFound)
		}
		claim, index := stored.buildClaim(), slices.Index(pack.ids, id)
		if claim.Pack, err = pack.proveRecord(index); err != nil {
			return nil, nil, err
		}
		claim.RequestTag = pack.salts[index][:]
		claims = append(claims, claim)
	}
	return claims, pack.entries, nil
}
