package writer

// The outbox never changes a finished submission. One that it has as unverifiable is still reported
// saved once the node has regained the blocks, the archive or the key that show it.

import (
	"cmp"
	"context"

	"meridian.example/meridian/internal/member/private/outbox"
)

// resolveUnverifiable returns item as certified if the node now finds it, and otherwise item itself.
func (t *tracker) resolveUnverifiable(item *outbox.Item) (*outbox.Item, error) {
	if len(item.Seeds) == 0 { // It was on a discarded branch, or is migrated.
		return item, nil
	}
	saved, err := t.newPastQuery(item.Request, t.roster.getTrace().index).findSaved(&item.StoredSubmission)
	if saved == nil {
		return item, err
	}
	saved.Failure = nil
	return &outbox.Item{StoredSubmission: saved.Submissions[0], Request: saved}, nil
}

// listResolvedSubmissions returns the submissions that resolveUnverifiable finds.
func (l *lister) listResolvedSubmissions(ctx context.Context) (references []submissionReference, _ error) {
	for stored, err := range l.outbox.ListItems(outbox.Filter{Outcome: outbox.OutcomeUnverifiable}, 0, false) {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		if resolved, _ := l.tracker.resolveUnverifiable(&stored); resolved != &stored { // a damaged source has its own alarm
			references = append(references, submissionReference{stored.Sequence, stored.ID})
		}
	}
	return references, nil
}
