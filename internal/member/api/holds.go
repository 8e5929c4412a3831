package api

// Records that are saved, but wait in the inbox for an earlier record of their author.

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/member/private/archive"
)

const (
	// Most holds end with the retry after a collision, within shortHoldBlockCount blocks.
	shortHoldBlockCount = 8
	// followerHoldBlockCount is the age from which a request with wait is told of a hold. It skips no record.
	followerHoldBlockCount = 60
)

var errHeldRecords = errors.New("records wait for an earlier one of their author")

// holdScope selects the holds that concern one request. The zero value selects all.
type holdScope struct {
	minBlockCount uint64
	// lastHeight, unless 0, includes every block that was saved when the request arrived.
	lastHeight uint64
}

// waitForShortHolds makes from wait, for less than a request may, until the recent holds have ended that could
// hide a match. Otherwise a member that receives many records would often get an incomplete answer.
func (search recordSearch) waitForShortHolds(r *request, from source) source {
	if search.components&componentReceived == 0 || r.parseBool("stale") {
		return from
	}
	checkScanned, deadline, scope := from.checkCurrent, time.Now().Add(catchUpTimeout), search.holds
	from.checkCurrent = func() error {
		if err := checkScanned(); err != nil {
			return err
		}
		height := search.view.node.Received().GetProgress().Height
		scope.lastHeight = cmp.Or(scope.lastHeight, height)
		holds, _ := search.listHolds(height) // The read reports an error.
		if time.Now().Before(deadline) && slices.ContainsFunc(holds, func(hold archive.Hold) bool { return hold.FirstHeight+shortHoldBlockCount > height }) {
			return errHeldRecords
		}
		return nil
	}
	return from
}

// listHolds returns the holds after the block at height whose records may match.
func (search recordSearch) listHolds(height uint64) ([]archive.Hold, error) {
	holds, err := search.view.node.Received().ListHolds(height)
	query, scope, members := search.query, search.holds, search.view.store.Tip().Configuration.Members
	blocked := search.view.node.Received().GetBlockedSenders()
	return slices.DeleteFunc(slices.Clone(holds), func(hold archive.Hold) bool {
		return int(hold.Author) >= len(members) || !search.maySelectAuthor(members[hold.Author].Name) || blocked[hold.Author].IsBlocked() ||
			hold.FirstHeight+scope.minBlockCount > height || scope.lastHeight > 0 && hold.FirstHeight > scope.lastHeight ||
			time.Unix(0, hold.LastUnixNanoseconds).Before(query.Since) || !query.Until.IsZero() && time.Unix(0, hold.FirstUnixNanoseconds).After(query.Until)
	}), err
}

// describeHolds returns an omission if records that may match are held after the last block of the search.
func (search recordSearch) describeHolds() ([]client.Omission, error) {
	const maxNameCount = 3
	height := search.view.node.Received().GetProgress().Height
	if end := search.query.End.Height; end > 0 {
		height = min(height, end-1)
	}
	holds, err := search.listHolds(height)
	if len(holds) == 0 {
		return nil, err
	}
	var blocks archive.Gap
	var names []string
	for _, hold := range holds {
		blocks.Extend(archive.Gap{FirstHeight: hold.FirstHeight, LastHeight: hold.LastHeight})
		names = append(names, search.view.store.Tip().Configuration.Members[hold.Author].Name)
	}
	if len(names) > maxNameCount {
		names = append(names[:maxNameCount], "others")
	}
	return []client.Omission{{
		Kind: client.OmissionHeldRecords, FirstHeight: blocks.FirstHeight, LastHeight: blocks.LastHeight,
		Detail: fmt.Sprintf("Records from %s in blocks %d to %d are not listed yet: they wait for an earlier record of their author.", strings.Join(names, ", "), blocks.FirstHeight, blocks.LastHeight),
	}}, nil
}
