package subscription

import (
	"errors"
	"testing"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

// The follower has run by itself and made more changes than the leader. It then synchronizes and confirms a change.
func TestKnownIssueRejoinedMachineDropsAcknowledgedSubscriptions(t *testing.T) {
	leader, follower := NewStore(memfs.New(1)), NewStore(memfs.New(2))
	must.Get(follower.Put("old", client.SubscriptionSettings{}))
	must.Get(follower.Acknowledge("old", archive.Cursor{Height: 7}))

	_, err := leader.Export(must.Get(follower.GetVersion()))
	testutil.RequireSuccess(t, err)
	leader.Replicate = func(file []byte, commit func() error) error { return errors.Join(follower.Merge(file), commit()) }
	must.Get(leader.Put("erp", client.SubscriptionSettings{}))

	_, err = follower.Get("erp")
	testutil.ExpectFailure(t, ErrNotFound, err)
}
