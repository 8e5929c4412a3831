package sim

import (
	"bytes"
	"context"
	"fmt"

	apiclient "meridian.example/meridian/client"
	"meridian.example/meridian/disclosure"
	"meridian.example/meridian/ledger"
)

// proofSampleSize is the number of records of each list whose proofs are checked.
const proofSampleSize = 3

// readSent checks that the list of sent records has each saved record once, at its height, and no other.
// It returns the IDs of the sealed records.
func (a *application) readSent(p *process) (ids map[*record]ledger.Hash, _ error) {
	s, query, hasOmission := a.sim, apiclient.RecordQuery{Filter: apiclient.RecordFilter{Direction: apiclient.DirectionSent}}, false
	ids = map[*record]ledger.Hash{}
	for isEnd := false; !isEnd; {
		page, err := p.api.ReadTimeline(context.Background(), query)
		if !p.checkReadError(err) {
			return nil, fmt.Errorf("list the sent records of %s: %w", a.name, err)
		}
		for _, omission := range page.Omissions {
			hasOmission = hasOmission || omission.Kind == apiclient.OmissionUnscannedBlocks
		}
		for _, sent := range page.Records {
			r := s.findRecord(sent.Body)
			if r == nil || r.author != a || ids[r] != (ledger.Hash{}) || r.isCancelled || r.saved.Height > 0 && sent.Height != r.saved.Height {
				s.reportViolation(PropertyRecordStatus, "%s lists %.40q at height %d as sent, which is unknown, repeated, cancelled or saved at another height", a.name, sent.Body, sent.Height)
			}
			ids[r] = sent.ID
		}
		query.After, isEnd = page.Cursor, len(page.Records) == 0
	}
	for _, r := range a.records {
		// Only the outbox identifies a public entry.
		isExcused := hasOmission && a.mayLackBlocks() || r.submission.IsPublic && r.isAbandoned
		if r.saved.Height > 0 && ids[r] == (ledger.Hash{}) && !isExcused {
			s.reportViolation(PropertyRecordStatus, "%s does not list %s as sent, which is saved at height %d", a.name, r.name, r.saved.Height)
		}
	}
	return ids, nil
}

// checkProofs checks the sent records, and the proofs of some sent and some received ones.
func (a *application) checkProofs(p *process, received *inboxListing) error {
	s := a.sim
	ids, err := a.readSent(p)
	for index := 0; index < proofSampleSize && err == nil; index++ {
		if r := drawItem(s, a.records); r != nil && !r.submission.IsPublic && ids[r] != (ledger.Hash{}) && !a.mayLackBlocks() {
			err = p.checkProof(r, ids[r])
		}
		if r := drawItem(s, received.items).record; r != nil && err == nil {
			err = p.checkProof(r, r.deliveredID)
		}
	}
	return err
}

// checkProof checks the disclosure and the receipt that p gives for the record r with id.
func (p *process) checkProof(r *record, id ledger.Hash) error {
	s := p.sim
	var file bytes.Buffer
	if err := p.api.DiscloseRecord(context.Background(), &file, id); !p.checkReadError(err) {
		return fmt.Errorf("disclose %s at %s: %w", r.name, p.machine.name, err)
	}
	var proved []disclosure.Record
	_, err := disclosure.Verify(s.fixture.Genesis, &file, func(record disclosure.Record) error {
		proved = append(proved, record)
		return nil
	})
	if err != nil || len(proved) != 1 || proved[0].ID != r.deliveredID && r.deliveredID != (ledger.Hash{}) || proved[0].Author != r.author.name || !bytes.Equal(proved[0].Body, r.submission.Payload) {
		s.reportViolation(PropertyProof, "the disclosure of %s by %s has %d records, or another ID, author or body: %v", r.name, p.machine.name, len(proved), err)
		return nil
	}
	receipt, err := p.api.GetReceipt(context.Background(), id)
	if !p.checkReadError(err) {
		return fmt.Errorf("get the receipt of %s at %s: %w", r.name, p.machine.name, err)
	}
	if err := receipt.Verify(s.fixture.Genesis); err != nil || receipt.EntryID != proved[0].ID {
		s.reportViolation(PropertyProof, "the receipt of %s by %s proves ID %s, expected %s: %v", r.name, p.machine.name, receipt.EntryID, proved[0].ID, err)
	}
	s.countEvent("records/proved")
	return nil
}
