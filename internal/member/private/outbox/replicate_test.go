package outbox

import (
	"errors"
	"testing"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

func TestFollowerMayBeAheadOnlyByThePendingDelta(t *testing.T) {
	leader, follower, other := openOutbox(t, memfs.New(1)), openOutbox(t, memfs.New(2)), openOutbox(t, memfs.New(3))
	for _, o := range []*Outbox{leader, follower, other} {
		appendRange(t, o, 1, 3)
	}
	base := must.Get(leader.Summarize())
	testutil.RequireSuccess(t, leader.CheckIncludes(&base, nil))
	appendRange(t, follower, 3, 4)
	request := newRequest(3)
	request.SubmittedAt++
	testutil.RequireSuccess(t, other.Append(0, request))
	summary := must.Get(follower.Summarize())
	pending, _, err := follower.Export(&base)
	otherPending, _, otherErr := other.Export(&base)
	testutil.RequireSuccess(t, errors.Join(err, otherErr, leader.CheckIncludes(&summary, pending)))
	for name, delta := range map[string]*Delta{"no delta": nil, "another submission": otherPending} {
		testutil.RequireEqual(t, "the error with "+name+" is ErrDiverged", errors.Is(leader.CheckIncludes(&summary, delta), ErrDiverged), true)
	}
}
