package writer

import (
	"errors"
	"fmt"
	"testing"

	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestKnownIssueSearchByRecipientLooksUpEveryMatchOfItsText(t *testing.T) {
	t.Parallel()
	errLookups := errors.New("a count of no records looked up the submission of every record with the text")
	h, bodies := newArchiveHarness(t), make([]string, 20)
	for index := range bodies {
		bodies[index] = fmt.Sprint("event ", index)
	}
	h.saveRecords(bodies...)
	s := must.Get(h.writer.newSelection(t.Context(), Filter{Query: "event", Recipient: "member-3"}))
	findSubmission, lookupCount := s.findSubmission, 0
	s.findSubmission = func(id ledger.Hash) (*outbox.Request, bool, error) {
		lookupCount++
		return findSubmission(id)
	}
	testutil.RequireEqual(t, "count", must.Get(h.writer.countMatches(t.Context(), s)), 0)
	var result error
	if lookupCount >= len(bodies) {
		result = errLookups
	}
	testutil.ExpectFailure(t, errLookups, result)
}
