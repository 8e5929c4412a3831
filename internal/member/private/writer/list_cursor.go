package writer

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/outbox"
)

var errReplacedOutbox = fmt.Errorf("%w: the outbox was lost or restored, and the cursor may skip submissions; list them again without a cursor, or with since", ErrInvalidRequest)

// outboxPosition is a sequence, and identifies the submission that had it: a restored outbox assigns
// sequences again. Cursors of earlier releases have only the sequence.
type outboxPosition struct {
	sequence    uint64
	submittedAt int64
	idPrefix    uint64
}

func newOutboxPosition(stored *outbox.Request) outboxPosition {
	return outboxPosition{stored.Sequence, stored.SubmittedAt, binary.BigEndian.Uint64(stored.ID[:])}
}

// listCursor is a position in the outbox, and one among the records that only the archive has.
type listCursor struct {
	outboxPosition
	archived archive.Cursor
	// endSequence, unless 0, is the first sequence that a descending list excludes. A record whose
	// request is repeated during the list thus keeps its position in the archive.
	endSequence uint64
}

func (c listCursor) String() string {
	text := strconv.FormatUint(c.sequence, 10)
	if c.idPrefix != 0 {
		text += fmt.Sprintf("-%d-%x", c.submittedAt, c.idPrefix)
	}
	if c.archived != (archive.Cursor{}) {
		text += "." + c.archived.String()
	}
	if c.endSequence > 0 {
		text += "n" + strconv.FormatUint(c.endSequence, 10)
	}
	return text
}

// formatCursor joins the positions from which a list continues in its own and in the opposite direction.
func (s *selection) formatCursor(forward, backward listCursor) string {
	switch {
	case forward == backward:
		return forward.String()
	case s.IsDescending:
		return backward.String() + "_" + forward.String()
	}
	return forward.String() + "_" + backward.String()
}

func parseListCursor(text string, isDescending bool) (cursor listCursor, _ error) {
	position, descendingPosition, hasBoth := strings.Cut(cmp.Or(text, "0"), "_")
	if hasBoth && isDescending {
		position = descendingPosition
	}
	stored, endSequence, _ := strings.Cut(position, "n")
	stored, archived, _ := strings.Cut(stored, ".")
	// Comparing with the canonical form detects every error of the parsers.
	_, _ = fmt.Sscanf(stored, "%d-%d-%x", &cursor.sequence, &cursor.submittedAt, &cursor.idPrefix)
	cursor.archived, _ = archive.ParseCursor(archived)
	cursor.endSequence, _ = strconv.ParseUint(endSequence, 10, 64)
	if cursor.String() != position {
		return listCursor{}, fmt.Errorf("%w: cursor is %.100q, expected the cursor of an earlier page", ErrInvalidRequest, text)
	}
	return cursor, nil
}

// checkPosition fails unless this outbox has assigned position.
func (l *lister) checkPosition(ctx context.Context, position outboxPosition) error {
	if position.sequence == 0 {
		return nil
	}
	stored, err := l.outbox.FindSequence(position.sequence)
	if errors.Is(err, ErrNotFound) {
		return errReplacedOutbox
	} else if err != nil {
		return err
	}
	actual := newOutboxPosition(stored)
	isReplaced := actual.idPrefix != position.idPrefix || actual.submittedAt != position.submittedAt
	if position.idPrefix == 0 {
		var lostCount int
		lostCount, err = l.compareWithArchive(ctx, Filter{})
		isReplaced = lostCount > 0
	}
	if isReplaced {
		return errReplacedOutbox
	}
	return err
}

// FindCursorRound returns the round of the submission at cursor, or 0 if there is none. The records that
// another node has saved in earlier rounds are listed before it.
func (l *lister) FindCursorRound(cursor string, isDescending bool) (uint64, error) {
	position, err := parseListCursor(cursor, isDescending)
	if err != nil || position.sequence == 0 {
		return 0, err
	}
	stored, err := l.outbox.FindSequence(position.sequence)
	if err != nil {
		return 0, err
	}
	return l.findSubmissionRound(stored), nil
}
