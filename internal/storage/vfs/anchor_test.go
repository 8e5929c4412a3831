package vfs_test

import (
	"errors"
	"io/fs"
	"os"
	"testing"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/testutil"
)

func TestSyncFailsAfterDetachment(t *testing.T) {
	movePath := func(path string) error { return os.Rename(path, t.TempDir()+"/moved") }
	for _, target := range []string{"", "/outbox", "/outbox/log"} {
		for _, detachPath := range []func(string) error{os.RemoveAll, movePath} {
			path := t.TempDir() + "/data"
			root := must.Get(vfs.OpenDirectory(path))
			directory := must.Get(root.Sub("outbox"))
			file := must.Get(directory.OpenOrCreate("log.tmp"))
			testutil.RequireSuccess(t, errors.Join(directory.Rename("log.tmp", "log"), file.Sync(), detachPath(path+target)))
			results := []error{file.Sync()}
			testutil.RequireSuccess(t, errors.Join(os.MkdirAll(path+"/outbox", 0o700), os.WriteFile(path+"/outbox/log", []byte("other"), 0o600)))
			results = append(results, file.Sync())
			if target != "/outbox/log" {
				results = append(results, directory.Sync(), directory.Remove("log"), vfs.WriteFile(directory, "log", nil))
			}
			for index, err := range results {
				if !errors.Is(err, vfs.ErrDetached) || errors.Is(err, fs.ErrNotExist) {
					t.Errorf("data%s: call %d returned %v, expected ErrDetached", target, index, err)
				}
			}
			testutil.RequireEqual(t, "contents of the replacement", testutil.ReadFile(t, path+"/outbox/log"), "other")
			testutil.RequireSuccess(t, errors.Join(file.Close(), root.Close()))
		}
	}
}

func TestRemovalKeepsHardLinksIntact(t *testing.T) {
	const size = 32 << 20
	path := t.TempDir()
	root := must.Get(vfs.OpenDirectory(path))
	defer root.Close()
	testutil.RequireSuccess(t, errors.Join(vfs.WriteFileAt(root, "segment", []byte{1}, size-1), os.Link(path+"/segment", path+"/backup")))
	testutil.RequireEqual(t, "isRemoved", must.Get(vfs.RemoveIncrementally(root, "segment")), true)
	testutil.RequireEqual(t, "size of the other link", must.Get(os.Stat(path+"/backup")).Size(), size)
}
