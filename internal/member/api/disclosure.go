package api

import (
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"

	"meridian.example/meridian/client"
	"meridian.example/meridian/document"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/sequence"
	"meridian.example/meridian/ledger"
)

// parseDisclosureSearch waits until the archives are current, and returns a search that ends at their height.
func (h recordHandler) parseDisclosureSearch(r *request) (search recordSearch, from source, staleOmission []client.Omission, _ error) {
	filter := r.parseFilter("counterparty")
	last, err := archive.ParseCursor(r.query.Get("through"))
	r.checkValue(err == nil && (last.Height > 0 || !r.query.Has("through")), "through", r.query.Get("through"), "the cursor of a record")
	if err := h.checkCounterparty(r, "counterparty"); err != nil {
		return search, from, nil, err
	}
	if filter == (client.RecordFilter{}) {
		return search, from, nil, newError(http.StatusBadRequest, "no filter is set, which would disclose every record: pass query, subject, counterparty, direction, since or until")
	}
	// An unset shell variable must not widen a disclosure.
	for _, name := range []string{"query", "counterparty", "direction", "since", "until"} {
		if r.query.Has(name) && r.query.Get(name) == "" {
			return search, from, nil, newError(http.StatusBadRequest, "%s is empty, which would widen the disclosure: give it a value, or omit it", name)
		}
	}
	search = h.newRecordSearch(filter)
	from = search.waitForShortHolds(r, h.newRecordSource(search.components))
	if _, err := h.readFresh(r, from, func() (answer, error) { return answer{}, nil }); err != nil {
		return search, from, nil, err
	}
	staleOmission = listStaleOmission(r, from)
	search.query.End = archive.Cursor{Height: h.getScannedHeight(search.components) + 1}
	if last.Height > 0 && last.Compare(search.query.End) < 0 {
		last.PackIndex++
		search.query.End = last
	}
	return search, from, staleOmission, nil
}

func (h recordHandler) countDisclosableMatches(r *request) error {
	search, from, _, err := h.parseDisclosureSearch(r)
	if err != nil {
		return err
	}
	recordCount, err := sequence.Count(search.listProvableRecords(r, from.scans, func(archive.SavedRecord, error) {}))
	if err != nil {
		return err
	}
	return r.writeValue(http.StatusOK, map[string]int{"record_count": recordCount})
}

// discloseMatches proves the sealed matches of a filter that it can, and reports the others in a header.
func (h recordHandler) discloseMatches(r *request) error {
	trustedHeight := r.parseTrustedHeight()
	search, from, staleOmission, err := h.parseDisclosureSearch(r)
	if err != nil {
		return err
	}
	omissions, err := search.checkDisclosure(r, from.scans)
	if err != nil {
		return err
	}
	if all := slices.Concat(staleOmission, omissions); len(all) > 0 {
		r.GetResponseHeader().Set(client.OmissionsHeader, string(must.Get(json.Marshal(all))))
	}
	return r.writeValue(http.StatusOK, jsonStream(func(output io.Writer) error {
		return search.getReader().WithTrustedHeight(trustedHeight).WriteDisclosure(output, search.listProvableRecords(r, from.scans, func(archive.SavedRecord, error) {}))
	}))
}

// checkDisclosure returns the omissions of the search's disclosure, and fails if that would be empty.
func (search recordSearch) checkDisclosure(r *request, scans *scanCheck) ([]client.Omission, error) {
	var unprovable client.Omission
	records := search.listProvableRecords(r, scans, func(record archive.SavedRecord, cause error) {
		unprovable.Count++
		unprovable.Detail = cmp.Or(unprovable.Detail, record.ID.String()+": "+cause.Error())
	})
	corrections := correctionCheck{reader: search.view.mergeArchives(componentsAll), disclosed: map[ledger.Hash]bool{}}
	provableCount, err := sequence.Count(sequence.FilterMap(records, func(record archive.SavedRecord) (struct{}, bool, error) {
		return struct{}{}, true, corrections.addRecord(&record)
	}))
	if err != nil {
		return nil, err
	}
	omissions, err := search.listOmissions(r.Context(), 0, false)
	omissions = appendCount(append(omissions, corrections.listOmissions()...), client.OmissionUnprovableRecords, unprovable.Count,
		"The node cannot prove some matches (%d), of which the first is "+unprovable.Detail+".")
	switch incomplete := (&client.IncompleteError{Omissions: omissions}); {
	case err != nil || provableCount > 0:
		return omissions, err
	case len(omissions) > 0:
		return nil, newError(http.StatusGone, "no provable record matches the filter, and %v", incomplete)
	}
	return nil, newError(http.StatusNotFound, "no sealed record matches the filter")
}

// listProvableRecords passes the other sealed matches to skip. It ends with an error if an archive
// was reset after scans checked it.
func (search recordSearch) listProvableRecords(r *request, scans *scanCheck, skip func(_ archive.SavedRecord, cause error)) recordSequence {
	records := sequence.FilterMap(search.listRecords(r.Context()), func(record archive.SavedRecord) (archive.SavedRecord, bool, error) {
		if search.excludesShares && record.Fields.Kind == document.KindShare {
			return record, false, nil
		}
		err := search.getReader().CheckDisclosable(record)
		if err != nil && !errors.Is(err, archive.ErrPublic) {
			skip(record, err)
		}
		return record, err == nil, nil
	})
	return func(yield func(archive.SavedRecord, error) bool) {
		for record, err := range records {
			if !yield(record, err) || err != nil {
				return
			}
		}
		if scans.takeReset() {
			yield(archive.SavedRecord{}, newError(http.StatusServiceUnavailable, "an archive was rebuilt during the request; repeat it"))
		}
	}
}
