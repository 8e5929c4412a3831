package main

import (
	"path/filepath"
	"testing"

	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/tools/devnet"
)

func TestGeneratedLedgerIsValid(t *testing.T) {
	o := options{directory: filepath.Join(t.TempDir(), "cluster"), shape: devnet.DefaultShape(), blockCount: 70, entryCount: 333, packSize: 1}
	if err := generateCluster(o); err != nil {
		t.Fatal(err)
	}
	if generateCluster(o) == nil {
		t.Error("an existing directory was accepted")
	}
	layout, err := devnet.LoadLayout(o.directory)
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"member-1", "replica-2-2"} {
		directory, err := vfs.OpenReadOnly(getLedgerPath(devnet.GetNodeFiles(filepath.Join(o.directory, name))))
		if err != nil {
			t.Fatal(err)
		}
		blocks, err := store.OpenReadOnly(directory, layout.Genesis)
		if err != nil {
			t.Fatal(err)
		}
		if report, err := blocks.Verify(t.Context()); err != nil || report.BlockCount != 70 || report.EntryCount != 333 {
			t.Errorf("%s: report is %+v with error %v, expected 70 blocks and 333 entries", name, report, err)
		}
	}
}
