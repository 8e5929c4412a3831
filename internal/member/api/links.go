package api

// The subjects of records, and the links by which they acknowledge or correct each other.

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/ledger"
)

// parseFields reads the headers of a single submission.
func (r *request) parseFields() (fields client.Fields) {
	fields.Subject, fields.HandsTo = r.Header.Get(client.SubjectHeader), r.Header.Get(client.HandsToHeader)
	for name, id := range map[string]*ledger.Hash{client.AcknowledgesHeader: &fields.Acknowledges, client.CorrectsHeader: &fields.Corrects} {
		// An unset shell variable must not turn a retraction into an unrelated record.
		text := r.Header.Get(name)
		r.checkValue(r.Header.Values(name) == nil || id.UnmarshalText([]byte(text)) == nil && *id != ledger.Hash{}, "header "+name, text, "a record's ID of 64 hexadecimal digits")
	}
	return fields
}

// resolveLinks refuses a link to a record that this member does not have or may not correct, and replaces
// each ID by the one that recipients know.
func (h submissionHandler) resolveLinks(r *request, items []client.Submission) error {
	hasWaited := false
	for index := range items {
		err := h.resolveFields(&items[index].Fields)
		if err != nil && !hasWaited { // The record may be in a block in transit.
			if hasWaited, err = true, h.waitForCheck(r, h.newRecordSource(componentsAll).checkCurrent); err == nil {
				err = h.resolveFields(&items[index].Fields)
			}
		}
		if err != nil && len(items) > 1 {
			return newError(convertError(err).StatusCode, "items[%d]: %v", index, err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (h submissionHandler) resolveFields(fields *client.Fields) error {
	if fields.Corrects != (ledger.Hash{}) {
		author, err := h.resolveTarget("corrects", &fields.Corrects)
		if name := h.node.GetHealth().Name; err == nil && author != name {
			err = newError(http.StatusBadRequest, "corrects names record %s of %s, and only its author can correct a record", fields.Corrects, author)
		}
		if err != nil {
			return err
		}
	}
	if fields.Acknowledges == (ledger.Hash{}) {
		return nil
	}
	_, err := h.resolveTarget("acknowledges", &fields.Acknowledges)
	return err
}

// resolveTarget returns the author of the record id, which may still be queued.
func (h submissionHandler) resolveTarget(name string, id *ledger.Hash) (author string, _ error) {
	status, err := h.findStatus(*id)
	if err == nil && status.State != stateUnknown {
		*id, author = status.RecordID, h.node.GetHealth().Name
	} else if err == nil {
		var archived archive.SavedRecord
		archived, err = h.findArchivedRecord(*id)
		*id, author, status.IsPublic = cmp.Or(archived.ID, *id), archived.Author, archived.IsPublic
	}
	switch {
	case err != nil && convertError(err).StatusCode == http.StatusNotFound:
		return "", newError(http.StatusBadRequest, "%s is invalid: %v", name, err)
	case status.IsPublic:
		return "", newError(http.StatusBadRequest, "%s names the public entry %s, expected a sealed record", name, *id)
	}
	return author, err
}

// addLinks sets the fields of record that depend on other records.
func (v nodeView) addLinks(record *client.Record) error {
	reader := v.mergeArchives(componentsAll)
	acknowledgements, corrections, err := reader.ListLinks(cmp.Or(record.RecordID, record.ID), record.Author, client.MaxLinkCount)
	convertLink := func(link archive.Link) client.Link { return client.Link{ID: link.ID, Author: link.Author} }
	record.AcknowledgedBy, record.CorrectedBy = convertSlice(acknowledgements, convertLink), convertSlice(corrections, convertLink)
	if err != nil || record.Corrects == (ledger.Hash{}) {
		return err
	}
	target, err := reader.GetRecord(record.Corrects)
	if errors.Is(err, archive.ErrNotFound) {
		return nil
	} else if err == nil && target.Author != record.Author {
		record.Corrects, record.InvalidCorrection = ledger.Hash{}, record.Corrects
	}
	return err
}

// correctionCheck finds the corrections that a disclosure would lack.
type correctionCheck struct {
	reader archive.Reader
	// expected holds the corrections of the disclosed records, and disclosed the disclosed corrections.
	expected  []ledger.Hash
	disclosed map[ledger.Hash]bool
}

func (c *correctionCheck) addRecord(record *archive.SavedRecord) error {
	if record.Fields.Corrects != (ledger.Hash{}) {
		c.disclosed[record.ID] = true
	}
	_, corrections, err := c.reader.ListLinks(record.ID, record.Author, client.MaxLinkCount)
	for _, correction := range corrections {
		c.expected = append(c.expected, correction.ID)
	}
	return err
}

func (c *correctionCheck) listOmissions() []client.Omission {
	missing := slices.DeleteFunc(c.expected, func(id ledger.Hash) bool { return c.disclosed[id] })
	if len(missing) == 0 {
		return nil
	}
	return []client.Omission{{Kind: client.OmissionExcludedCorrections, Count: len(missing), Detail: fmt.Sprintf(
		"Some disclosed records were corrected by records that the filter excludes (%d), of which the first is %s.", len(missing), missing[0])}}
}
