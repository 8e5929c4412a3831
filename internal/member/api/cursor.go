package api

import (
	"context"
	"math"
	"net/http"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/member/private/archive"
)

// checkCursorBranch refuses to continue a forward list after a record of a discarded branch, which would skip
// the earlier records of the surviving one. The resolution of a fork ends with a majority rotation, and every
// cursor is that of a record. So a cursor below such a rotation must still have one, unless page has an omission.
func (search recordSearch) checkCursorBranch(ctx context.Context, page *client.RecordPage) error {
	cursor := search.query.Cursor
	if search.query.IsDescending || cursor.Height == 0 || cursor.Height > page.ScannedHeight || len(page.Omissions) > 0 ||
		cursor.Height >= search.view.store.GetMajorityRotationHeight() {
		return nil
	}
	end := cursor
	end.PackIndex++
	search.counterparty, search.query = "", archive.Query{Cursor: getPreviousCursor(cursor), End: end}
	for range search.listRecords(ctx) { //nolint:errcheck // An unreadable record also counts.
		return nil
	}
	return newError(http.StatusBadRequest, "cursor %s is that of no record in this list, and may belong to a branch that was discarded after a fork: list again without it", cursor)
}

// getPreviousCursor requires cursor.Height > 0.
func getPreviousCursor(cursor archive.Cursor) archive.Cursor {
	switch {
	case cursor.PackIndex > 0:
		cursor.PackIndex--
	case cursor.Index > 0:
		cursor.Index, cursor.PackIndex = cursor.Index-1, math.MaxUint32
	default:
		cursor = archive.Cursor{Height: cursor.Height - 1, Index: math.MaxUint32, PackIndex: math.MaxUint32}
	}
	return cursor
}
