package vfs

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"
)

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
