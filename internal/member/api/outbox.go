package api

import (
	"cmp"
	"context"
	"slices"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/member/private/writer"
)

func (h recordHandler) readOutbox(r *request) error {
	query := r.parseRecordQuery("to")
	if err := h.checkCounterparty(r, "to"); err != nil {
		return err
	}
	query.Filter.Direction = client.DirectionSent
	includesSaved := query.Filter.State == "" || query.Filter.State == client.StateSaved
	list := outboxList{h.node.Writer(), writer.Filter{
		State: writer.State(query.Filter.State), Query: query.Filter.Text, Recipient: query.Filter.Counterparty,
		Since: query.Filter.Since, Until: query.Filter.Until, Cursor: selectCursor(query), IsDescending: query.Before != "", Limit: query.Limit,
	}}
	coverage := &outboxCoverage{
		freshReader: h.freshReader, includesSaved: includesSaved, checkBlocks: h.checkCaughtUp, search: h.newRecordSearch(query.Filter),
		scans: scanCheck{view: h.nodeView, components: componentSent},
	}
	// Only these filters omit a submission whose block is in transit, unless another node has made it.
	mayOmit := query.Filter.State == client.StateSaved || includesSaved && (!query.Filter.Since.IsZero() || h.node.GetHealth().IsDuplicate)
	if mayOmit && (r.parseErr != nil || query.ShouldCount || !list.isPageFinal(r.Context(), h.store.Tip().Round)) {
		coverage.checkBlocks = h.newLedgerSource().checkCurrent
		if !r.parseBool("stale") {
			_ = h.waitForCheck(r, coverage.checkBlocks) // checkCurrent reports a failure.
		}
	}
	from := source{coverage.checkCurrent, h.node.Changed, &coverage.scans}
	return h.serveRead(r, from, func() (answer, error) {
		page := h.newRecordPage(componentSent, cmp.Or(query.After, query.Before), listStaleOmission(r, from))
		listed, err := list.outbox.ListItems(r.Context(), list.filter)
		if err != nil {
			return answer{}, err
		}
		if len(listed.Items) > 0 {
			name := h.node.GetHealth().Name
			page.Cursor = listed.Cursor
			page.Records = convertSlice(listed.Items, func(item writer.Item) client.Record { return omitPackEntries(convertItem(item, name)) })
		}
		var omissions []client.Omission
		if includesSaved {
			omissions, err = coverage.search.listOmissions(r.Context(), 0, true)
		}
		isLossListed := slices.ContainsFunc(omissions, func(o client.Omission) bool { return o.Kind == client.OmissionLostOutbox })
		if query.Filter.State != client.StateSaved && !isLossListed {
			omissions = append(omissions, h.listUnsavedOmission(query.Filter.Since)...)
		}
		if err == nil {
			err = completePage(r.Context(), &page, query, list, slices.Compact(append(coverage.omissions, omissions...)))
		}
		return answer{value: page}, err
	})
}

// outboxCoverage decides when a list of submissions can be read. It describes the node's own
// progress, but the saved ones may be only in the sent archive, or in blocks that the node lacks.
type outboxCoverage struct {
	freshReader
	includesSaved bool
	// checkBlocks fails while the node may lack a block that adds to the list.
	checkBlocks func() error
	search      recordSearch
	scans       scanCheck
	// omissions has what the latest check tolerated. A later look could miss it, since the archive can
	// open and the node can reconnect during the read.
	omissions []client.Omission
}

func (c *outboxCoverage) checkCurrent() error {
	c.omissions = nil
	behindErr := c.checkOwnBlocks(c.checkBlocks)
	if err := c.checkNotCatchingUp(); err != nil || !c.includesSaved {
		return err
	}
	// A node that is cut off cannot tell whether it has started from an old or empty disk.
	if behindErr != nil && c.checkBlocks() != nil {
		c.omissions = append(c.omissions, newBehindOmission(behindErr))
	}
	if err := c.checkOpen(componentSent); err != nil {
		c.omissions = append(c.omissions, newClosedArchiveOmission(err))
		return nil
	}
	return c.scans.checkScanned()
}

// outboxList is the recordCounter of GET /v1/outbox.
type outboxList struct {
	outbox *writer.Writer
	filter writer.Filter
}

// isPageFinal reports whether no block after tipRound can add to the page: it is full, does not begin
// at the list's end, and its newest submission is no later than tipRound and follows no unsaved one.
// It is false after an error.
func (l outboxList) isPageFinal(ctx context.Context, tipRound uint64) bool {
	listed, err := l.outbox.ListItems(ctx, l.filter)
	endCursor := listed.Cursor
	if l.filter.IsDescending {
		endCursor = l.filter.Cursor
	}
	if err != nil || len(listed.Items) < l.filter.Limit || endCursor == "" {
		return false
	}
	if round, err := l.outbox.FindCursorRound(endCursor, l.filter.IsDescending); err != nil || round > tipRound {
		return false
	}
	// A submission passes through these states in this order, so a concurrent change cannot hide it.
	return !slices.ContainsFunc([]writer.State{writer.StateQueued, writer.StateSubmitted, writer.StateUnverifiable}, func(state writer.State) bool {
		unsaved, err := l.outbox.ListItems(ctx, writer.Filter{State: state, Recipient: l.filter.Recipient, Cursor: endCursor, IsDescending: true, Limit: 1})
		return err != nil || len(unsaved.Items) > 0
	})
}

func (l outboxList) countRecords(ctx context.Context) (int, error) {
	return l.outbox.CountItems(ctx, l.filter)
}

func (l outboxList) countOlderRecords(ctx context.Context, record client.Record) (int, error) {
	return l.outbox.CountItemsBefore(ctx, l.filter, record.Cursor)
}
