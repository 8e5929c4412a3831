package writer

// The outbox never changes a finished submission. One that it has as unverifiable is still reported
// saved once the node has regained the blocks, the archive or the key that show it. So is a cancelled one
// that a second node saved before the ledger had its tombstone.

import (
	"cmp"
	"context"

	"meridian.example/meridian/internal/member/private/outbox"
)

// mayBeSavedElsewhere reports whether the ledger can contradict the final outcome of stored.
func mayBeSavedElsewhere(stored *outbox.Request) bool {
	return stored.Progress.Outcome.IsRevisable()
}

// resolveUnverifiable returns stored as certified if the node now finds it, and otherwise stored itself.
func (t *tracker) resolveUnverifiable(stored *outbox.Request) (*outbox.Request, error) {
	if len(stored.Seeds) == 0 { // It was on a discarded branch, or is migrated.
		return stored, nil
	}
	saved, err := t.newPastQuery(stored, t.roster.getTrace().index).findSaved()
	return cmp.Or(saved, stored), err
}

// listResolvedSubmissions returns the submissions that resolveUnverifiable finds.
// It reads the cancelled ones only if the archive has more records than the outbox has saved.
func (l *lister) listResolvedSubmissions(ctx context.Context) ([]submissionReference, error) {
	references, err := l.appendResolvedSubmissions(ctx, nil, outbox.OutcomeUnverifiable)
	if err != nil {
		return nil, err
	}
	if surplusCount, _ := l.compareWithArchive(ctx, Filter{}); surplusCount <= 0 { // a damaged archive has its own alarm
		return references, nil
	}
	return l.appendResolvedSubmissions(ctx, references, outbox.OutcomeCancelled)
}

func (l *lister) appendResolvedSubmissions(ctx context.Context, references []submissionReference, outcome outbox.Outcome) ([]submissionReference, error) {
	for stored, err := range l.outbox.ListRequests(outbox.Filter{Outcome: outcome}, 0, false) {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		if resolved, _ := l.tracker.resolveUnverifiable(stored); resolved != stored { // a damaged source has its own alarm
			references = append(references, submissionReference{stored.Sequence, stored.ID})
		}
	}
	return references, nil
}
