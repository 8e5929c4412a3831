package api

import (
	"net/http"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/custody"
)

// maxCustodyRecordCount bounds the memory of one request.
const maxCustodyRecordCount = 100_000

// getCustody answers who had a subject at a time, according to the records that this member has.
func (h recordHandler) getCustody(r *request) error {
	filter := client.RecordFilter{Subject: r.parseSubject(), Until: r.parseBound("at")}
	r.checkValue(filter.Subject != "", "subject", "", "the subject of some records")
	search := h.newRecordSearch(filter)
	from := search.waitForShortHolds(r, h.newRecordSource(search.components))
	return h.serveRead(r, from, func() (answer, error) {
		var records []custody.Record
		for record, err := range search.listRecords(r.Context()) {
			if err != nil {
				return answer{}, err
			} else if len(records) == maxCustodyRecordCount {
				return answer{}, newError(http.StatusUnprocessableEntity, "subject %q has more than %d records", filter.Subject, maxCustodyRecordCount)
			}
			records = append(records, custody.Record{
				ID: record.ID, Author: record.Author, Time: record.Time, Fields: client.Fields(record.Fields), HasSubject: archive.IsSameSubject(filter.Subject, record.Fields.Subject),
			})
		}
		result := custody.Trace(records)
		omissions, err := search.listOmissions(r.Context(), 0, false)
		result.Subject, result.Omissions = filter.Subject, append(listStaleOmission(r, from), omissions...)
		return answer{value: result}, err
	})
}
