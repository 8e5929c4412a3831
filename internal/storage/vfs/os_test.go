package vfs

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
)

// procfs answers the fsync of a directory with EINVAL.
func TestParentWithoutFsyncIsAccepted(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := syncDirectory("/proc/self"); !errors.Is(err, syscall.EINVAL) {
		t.Fatalf("fsync of the parent returned %v, expected EINVAL", err)
	}
	directory, err := OpenDirectory("/proc/self/cwd")
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(ReplaceFile(directory, "file", nil), directory.Close()); err != nil {
		t.Fatal(err)
	}
}

func TestListOmitsLinkedSubdirectory(t *testing.T) {
	path := t.TempDir()
	directory, err := OpenReadOnly(path)
	if err := errors.Join(err, os.Symlink(t.TempDir(), filepath.Join(path, "index"))); err != nil {
		t.Fatal(err)
	}
	if names, err := directory.List(); err != nil || len(names) > 0 {
		t.Errorf("List returned %q and %v, expected no file", names, err)
	}
}

func TestSyncLinksCreatedAncestors(t *testing.T) {
	directory, err := OpenDirectory(filepath.Join(t.TempDir(), "a", "b", "c"))
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(directory.Sync(), directory.Close()); err != nil {
		t.Fatal(err)
	}
	var linkedNames []string
	for current := directory.(*osDirectory); current != nil && current.isLinked.Load(); current = current.parent {
		linkedNames = append(linkedNames, filepath.Base(current.path))
	}
	if expected := []string{"c", "b", "a"}; !slices.Equal(linkedNames, expected) {
		t.Errorf("the durable directory names are %q, expected %q", linkedNames, expected)
	}
}
