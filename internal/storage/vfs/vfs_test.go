package vfs_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
)

func TestImplementationsAgree(t *testing.T) {
	for name, root := range map[string]vfs.FS{"os": must.Get(vfs.OpenDirectory(t.TempDir())), "memfs": memfs.New(1)} {
		directory := must.Get(root.Sub("sub"))
		err := errors.Join(
			vfs.WriteFile(directory, "b", []byte("long contents")), vfs.WriteFile(directory, "b", []byte("ab")),
			vfs.WriteFileAt(directory, "b", []byte("e"), 4), vfs.SyncFile(directory, "b"),
			vfs.ReplaceFile(directory, "a", []byte("old")), vfs.CopyFile(directory, root, "b"),
		)
		replaced, previous := must.Get(directory.Open("a")), make([]byte, 3)
		err = errors.Join(err, vfs.ReplaceFile(directory, "a", []byte("new")), replaced.DiscardCache())
		must.Get(replaced.ReadAt(previous, 0))
		actual := slices.Concat(must.Get(root.List()), must.Get(directory.List()),
			[]string{string(previous), string(must.Get(vfs.ReadFile(directory, "a"))), string(must.Get(vfs.ReadFile(root, "b")))})
		if expected := []string{"b", "a", "b", "old", "new", "ab\x00\x00e"}; err != nil || !slices.Equal(actual, expected) {
			t.Errorf("%s: results are %q, expected %q; error %v", name, actual, expected, err)
		}
		if err := directory.Remove("absent"); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("%s: removing an absent file returned %v", name, err)
		}
		for _, invalidName := range []string{"", "..", "../b", "sub/a"} {
			if _, err := directory.OpenOrCreate(invalidName); !errors.Is(err, fs.ErrInvalid) {
				t.Errorf("%s: name %q returned %v", name, invalidName, err)
			}
		}
		if err := errors.Join(replaced.Close(), root.Close()); err != nil {
			t.Error(err)
		}
	}
}

func TestReplaceFileIsDurableAfterFailedSync(t *testing.T) {
	const expected = "contents"
	disk := memfs.New(1)
	disk.SetInjector(func(call memfs.Call) memfs.Fault {
		if call.Operation == memfs.OperationSync {
			return memfs.FaultWriteback
		}
		return memfs.FaultNone
	})
	if err := vfs.ReplaceFile(disk, "a", []byte(expected)); !errors.Is(err, memfs.ErrInjected) {
		t.Fatalf("error is %v, expected ErrInjected", err)
	}
	disk.SetInjector(nil)
	must.Succeed(vfs.ReplaceFile(disk, "a", []byte(expected)))
	disk.LosePower()
	if actual := must.Get(vfs.ReadFile(disk, "a")); string(actual) != expected {
		t.Errorf("contents after a power loss are %q, expected %q", actual, expected)
	}
}

func TestDirectoryLock(t *testing.T) {
	path := filepath.Join(t.TempDir(), "data")
	directory := must.Get(vfs.OpenDirectory(path))
	if mode := must.Get(os.Stat(path)).Mode().Perm(); mode != 0o700 {
		t.Errorf("mode is %o, expected 700", mode)
	}
	if _, err := vfs.OpenDirectory(path); !errors.Is(err, vfs.ErrLocked) {
		t.Errorf("error is %v, expected ErrLocked", err)
	}
	if err := errors.Join(directory.Close(), must.Get(vfs.OpenDirectory(path)).Close()); err != nil {
		t.Error(err)
	}
}

func TestReadOnlyDirectoryAndAtomicWrite(t *testing.T) {
	path := filepath.Join(t.TempDir(), "a")
	err := errors.Join(vfs.WriteFileAtomically(path, []byte("public"), 0o644), vfs.WriteFileAtomically(path, []byte("key"), 0o600))
	directory := must.Get(vfs.OpenReadOnly(filepath.Dir(path)))
	file := must.Get(directory.Open("a"))
	defer file.Close()
	_, subErr := directory.Sub("absent")
	if errs := []error{subErr, file.Truncate(0), vfs.WriteFile(directory, "b", nil), directory.Rename("a", "b"), directory.Remove("a")}; slices.Contains(errs, nil) {
		t.Errorf("a modification succeeded: %v", errs)
	}
	if info := must.Get(os.Stat(path)); err != nil || info.Mode() != 0o600 || info.Size() != 3 || len(must.Get(directory.List())) != 1 {
		t.Errorf("file is %s, error %v", fs.FormatFileInfo(info), err)
	}
}

func TestRemoveIncrementally(t *testing.T) {
	disk := memfs.New(1)
	if err := vfs.WriteFile(disk, "a", make([]byte, 20<<20)); err != nil {
		t.Fatal(err)
	}
	for _, expectedSize := range []int64{12 << 20, 4 << 20, 0, 0} {
		isRemoved := must.Get(vfs.RemoveIncrementally(disk, "a"))
		if size := disk.GetUsage().ByteCount; size != expectedSize || isRemoved != (size == 0) {
			t.Fatalf("size is %d, expected %d; isRemoved is %t", size, expectedSize, isRemoved)
		}
	}
}
