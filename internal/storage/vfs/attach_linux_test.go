package vfs

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"meridian.example/meridian/internal/must"
)

func TestOneHelperAttachesAtATime(t *testing.T) {
	path := filepath.Join(t.TempDir(), "data")
	owner, identity := must.Get(OpenDirectory(path)), must.Get(ReadLockIdentity(path))
	helper := must.Get(LockAttachment(t.Context(), path))
	must.Succeed(owner.Close())
	defer must.Get(OpenDirectory(path)).Close() // The helper does not delay the next owner.
	ctx, cancel := context.WithTimeout(t.Context(), 4*attachRetryInterval)
	defer cancel()
	if _, err := LockAttachment(ctx, path); !errors.Is(err, context.DeadlineExceeded) || !IsAttached(path) {
		t.Errorf("a second helper gets %v and IsAttached is %t, expected a timeout and true", err, IsAttached(path))
	}
	if must.Succeed(helper.Close()); IsAttached(path) {
		t.Error("IsAttached is true after Close")
	}
	must.Succeed(must.Get(LockAttachment(t.Context(), path)).Close())
	must.Succeed(must.Get(AttachDirectory(path, identity)).Close())

	must.Succeed(os.Rename(path, path+".moved"))
	defer must.Get(OpenDirectory(path)).Close()
	if _, err := AttachDirectory(path, identity); !errors.Is(err, ErrDetached) {
		t.Errorf("a helper of a replaced directory gets %v, expected ErrDetached", err)
	}
}
