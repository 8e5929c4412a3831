package archive

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"time"

	"meridian.example/meridian/disclosure"
	"meridian.example/meridian/document"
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
	case !record.IsAuthorKeyRetired || record.SharedBy != "":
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
	// ids names the records whose entries the archive has, and sharedIDs the others.
	ids, sharedIDs []ledger.Hash
}

func newPendingMessage(record *SavedRecord) *pendingMessage {
	pending := &pendingMessage{completion: record.GetCompletion(), time: record.Time, isSent: record.IsSent}
	pending.addRecord(record)
	return pending
}

func (p *pendingMessage) addRecord(record *SavedRecord) {
	if record.SharedBy != "" {
		p.sharedIDs = append(p.sharedIDs, record.ID)
	} else {
		p.ids = append(p.ids, record.ID)
	}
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
		if previous = record.Cursor; r.isSuperseded(&record) {
			continue
		} else if latest != nil && latest.completion == record.GetCompletion() {
			latest.addRecord(&record)
			continue
		}
		for limit := record.Time.Add(-r.getMaxDelay()); len(queue) > 0 && !queue[0].time.After(limit); queue = queue[1:] {
			if err := r.discloseMessage(writer, queue[0]); err != nil {
				return err
			}
		}
		latest = newPendingMessage(&record)
		index, isQueued := slices.BinarySearchFunc(queue, latest, func(a, b *pendingMessage) int { return a.completion.Compare(b.completion) })
		if isQueued { // Several shares have brought records of one pack.
			latest = queue[index]
			latest.addRecord(&record)
		} else {
			queue = slices.Insert(queue, index, latest)
		}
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

// isSuperseded reports whether record is a shared copy of one that has since come from its author, or with its content.
func (r Reader) isSuperseded(record *SavedRecord) bool {
	if record.SharedBy == "" {
		return false
	}
	_, newest, err := r.findRecord(record.ID) // buildMessage reports a failure.
	return err == nil && (newest.Details.Shared == nil || record.IsIncomplete && !newest.Details.IsIncomplete)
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
		return fmt.Errorf("disclose record %s of %s: %w", slices.Concat(pending.ids, pending.sharedIDs)[0], pending.time.Format(time.RFC3339), err)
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

// buildMessage joins the claims about shared records to those that the archive proves itself, and opens the contents.
func (r Reader) buildMessage(pending *pendingMessage) (message *disclosure.Message, err error) {
	r = r.preferDirection(pending.isSent)
	var sharedClaims []disclosure.Claim
	for _, id := range pending.sharedIDs {
		source, stored, err := r.findRecord(id)
		if err != nil || stored.Details.Shared == nil { // The author's copy has just arrived.
			return nil, cmp.Or(err, errRebuilding)
		}
		claim, err := stored.buildSharedClaim()
		if sharedClaims = append(sharedClaims, claim); err == nil && message == nil {
			message, err = source.readSharedMessage(stored.Details.Shared)
		}
		if err != nil {
			return nil, err
		}
	}
	if len(pending.ids) > 0 {
		if message, err = r.buildDirectMessage(pending.ids); err != nil {
			return nil, err
		}
	}
	message.Records = append(message.Records, sharedClaims...)
	slices.SortFunc(message.Records, func(a, b disclosure.Claim) int { return cmp.Compare(getPackIndex(a.Pack), getPackIndex(b.Pack)) })
	return message, r.openContents(message.Records)
}

func getPackIndex(proof *ledger.PackProof) int { return cmp.Or(proof, new(ledger.PackProof)).Index }

// openContents sets the Content of each complete document. That of a share would reveal other records.
func (r Reader) openContents(claims []disclosure.Claim) error {
	for index := range claims {
		if claims[index].Kind != document.KindDocument {
			continue
		}
		var err error
		if _, claims[index].Content, err = r.OpenContent(claims[index].ID); err != nil && !errors.Is(err, ErrIncomplete) {
			return err
		}
	}
	return nil
}

// buildDirectMessage proves records of one message whose entries the archive has.
func (r Reader) buildDirectMessage(ids []ledger.Hash) (*disclosure.Message, error) {
	stored, e, err := r.findEvidence(ids[0])
	if err != nil {
		return nil, err
	}
	message, entries := &disclosure.Message{Records: []disclosure.Claim{stored.buildClaim()}}, e.entries
	if stored.IsPacked {
		message.Records, entries, err = e.provePackedRecords(stored, ids)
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
