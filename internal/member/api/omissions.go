package api

// Every list, count and disclosure gets its omissions from listOmissions.

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/inbox"
	"meridian.example/meridian/ledger"
)

const partialGapCause = "some of their entries, or the records that they wait for, can be in earlier blocks that the node did not scan"

// gapDescriptions says what each kind of gap hides, and why.
var gapDescriptions = [len(archive.Gaps{})]struct {
	kind           client.OmissionKind
	subject, cause string
}{
	archive.GapInitial:        {client.OmissionUnscannedBlocks, "Records", "the node lacks those blocks, and its archive is not known to cover them"},
	archive.GapPruned:         {client.OmissionUnscannedBlocks, "Records", "those blocks were pruned before the node scanned them"},
	archive.GapPartial:        {client.OmissionUnscannedBlocks, "Records", partialGapCause},
	archive.GapExpiredPartial: {client.OmissionUnscannedBlocks, "Records", partialGapCause},
	archive.GapKeyless:        {client.OmissionMissingKey, "Records", "the key file lacks the member's key of that time"},
	archive.GapOutbox:         {client.OmissionLostOutbox, "Public entries", "the outbox of that time was lost or never existed, so only repeated requests are listed; 'meridian outbox dismiss-loss' ends this report"},
	archive.GapOutboxVersion1: {client.OmissionLostOutbox, "Sealed records", "the outbox of that time was lost, and the first release may have sealed them without a key for their author"},
}

// dismissOutboxLoss durably ends the omissions of a lost outbox, which no restore may be able to fill.
func (h recordHandler) dismissOutboxLoss(r *request) error {
	from, sent := h.newRecordSource(componentSent), h.node.Sent()
	err := h.waitForCheck(r, func() error {
		if err := from.checkCurrent(); err != nil {
			return err
		}
		height := sent.GetGaps()[archive.GapOutbox].LastHeight
		if height == 0 {
			return nil
		}
		sent.DismissOutboxLoss(height)
		return fmt.Errorf("the node has yet to store the dismissal of the loss up to height %d", height)
	})
	if err != nil {
		return err
	}
	return r.WriteJSON(http.StatusOK, struct{}{})
}

// checkCounterparty refuses a misspelled name, which would match no record. Names are never
// removed, so only an unknown one needs the current roster.
func (f freshReader) checkCounterparty(r *request, parameterName string) error {
	name := r.query.Get(parameterName)
	isInRoster := func(tip ledger.Tip) bool {
		return slices.ContainsFunc(tip.Configuration.Members, func(member ledger.Member) bool { return member.Name == name })
	}
	if r.parseErr != nil || name == "" || isInRoster(f.store.Tip()) {
		return r.parseErr
	}
	if !r.parseBool("stale") {
		if err := f.waitForCheck(r, f.newRosterSource().checkCurrent); err != nil {
			return err
		}
		if tip, err := f.node.GetCurrentTip(); err != nil || isInRoster(tip) {
			return err
		}
	}
	return newError(http.StatusBadRequest, "%s is %.100q, which is not a member; GET /v1/members lists all names", parameterName, name)
}

// listStaleOmission returns an omission if the request accepts an answer from a source that is behind.
func listStaleOmission(r *request, from source) []client.Omission {
	if !r.parseBool("stale") {
		return nil
	}
	if err := from.checkCurrent(); err != nil {
		return []client.Omission{newBehindOmission(err)}
	}
	return nil
}

func newBehindOmission(err error) client.Omission {
	return client.Omission{Kind: client.OmissionBehind, Detail: fmt.Sprintf("The latest records may be missing: %v.", err)}
}

func newClosedArchiveOmission(err error) client.Omission {
	return client.Omission{Kind: client.OmissionMissingBodies, Detail: fmt.Sprintf("Saved records or their bodies may be missing: %v.", err)}
}

// listOmissions describes the matches from minHeight on that the search cannot find. Unless
// includesPublic, it considers only sealed records.
func (search recordSearch) listOmissions(ctx context.Context, minHeight uint64, includesPublic bool) (omissions []client.Omission, _ error) {
	if search.components&componentReceived != 0 {
		received := search.view.node.Received()
		held, err := search.describeHolds()
		if err != nil {
			return nil, err
		}
		omissions = slices.Concat(search.describeGaps(received, received.GetGaps(), "received", minHeight), held, search.describeBlockedSenders(minHeight))
	}
	if search.components&componentSent == 0 {
		return omissions, nil
	}
	if err := search.view.checkOpen(componentSent); err != nil {
		return append(omissions, newClosedArchiveOmission(err)), nil
	}
	sent := search.view.node.Sent()
	gaps := sent.GetGaps()
	if !includesPublic || search.counterparty != "" {
		gaps[archive.GapOutbox] = archive.Gap{}
	}
	omissions = append(omissions, search.describeGaps(sent, gaps, "sent", minHeight)...)
	undecided, err := search.view.node.Writer().CountUndecided(ctx, search.getOutboxFilter())
	omissions = appendCount(omissions, client.OmissionUnknownRecipients, undecided.UnknownRecipientCount,
		"The recipients of some sent records (at most %d) are unknown, so a filter by recipient omits them. Search without that filter.")
	return appendCount(omissions, client.OmissionMissingBodies, undecided.MissingBodyCount,
		"The node lacks the bodies of some saved submissions (%d), so no text matches them."), err
}

// listUnsavedOmission returns an omission if a lost outbox may have had unsaved submissions from since on.
func (v nodeView) listUnsavedOmission(since time.Time) []client.Omission {
	// The outbox clears its flag only after the archive has the gap, so this order cannot miss a loss.
	isLost := v.node.Writer().IsIncomplete()
	if sent := v.node.Sent(); sent != nil && !isLost {
		gap := sent.GetGaps()[archive.GapOutbox]
		_, until := gap.GetTimes(sent.GetTimeline())
		isLost = gap.LastHeight > 0 && !until.Before(since)
	}
	if !isLost {
		return nil
	}
	return []client.Omission{{Kind: client.OmissionLostOutbox, Detail: fmt.Sprintf("Earlier submissions that were not saved may be missing: %s.", gapDescriptions[archive.GapOutbox].cause)}}
}

// describeUnsearchedBlocks returns the suffix for a message that an ID was not found in the archives
// among components. It is empty unless they have a gap.
func (v nodeView) describeUnsearchedBlocks(components component) string {
	var unsearched archive.Gap
	for _, scanner := range v.listScanners(components) {
		for _, gap := range scanner.GetGaps() {
			unsearched.Extend(gap)
		}
	}
	if unsearched.LastHeight == 0 {
		return ""
	}
	return fmt.Sprintf(", but it may be saved in blocks %d to %d, for which GET /v1/records reports an omission", unsearched.FirstHeight, unsearched.LastHeight)
}

// appendCount appends an omission unless count is 0. format has one verb for count.
func appendCount(omissions []client.Omission, kind client.OmissionKind, count int, format string) []client.Omission {
	if count == 0 {
		return omissions
	}
	return append(omissions, client.Omission{Kind: kind, Count: count, Detail: fmt.Sprintf(format, count)})
}

// describeGaps returns an omission for each of gaps that overlaps the search.
func (search recordSearch) describeGaps(scanner *inbox.Scanner, gaps archive.Gaps, direction string, minHeight uint64) (omissions []client.Omission) {
	for kind, gap := range gaps {
		if gap.LastHeight < max(minHeight, 1) {
			continue
		}
		since, until := gap.GetTimes(scanner.GetTimeline())
		if !until.IsZero() && until.Before(search.query.Since) || !search.query.Until.IsZero() && search.query.Until.Before(since) {
			continue
		}
		blocks, description := fmt.Sprintf("blocks %d to %d", gap.FirstHeight, gap.LastHeight), gapDescriptions[kind]
		if !until.IsZero() {
			blocks += fmt.Sprintf(" (before %s)", until.Add(time.Second).UTC().Format(time.RFC3339))
		}
		omissions = append(omissions, client.Omission{
			Kind: description.kind, FirstHeight: gap.FirstHeight, LastHeight: gap.LastHeight,
			Detail: fmt.Sprintf("%s %s in %s may be missing: %s.", description.subject, direction, blocks, description.cause),
		})
	}
	return omissions
}
