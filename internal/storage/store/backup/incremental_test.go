package backup

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/datadir"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func countSharedFiles(firstPath, secondPath, pattern string) (count int) {
	for _, path := range must.Get(filepath.Glob(filepath.Join(firstPath, pattern))) {
		if other, err := os.Stat(secondPath + strings.TrimPrefix(path, firstPath)); err == nil && os.SameFile(other, must.Get(os.Stat(path))) {
			count++
		}
	}
	return count
}

func TestIncrementalBackup(t *testing.T) {
	chain, ctx := ledgertest.New(ledgertest.Options{}).NewChain(), t.Context()
	path, firstPath, secondPath, restoredPath := t.TempDir(), t.TempDir(), t.TempDir(), t.TempDir()
	getOwner := func(index int) datadir.Owner {
		return datadir.Owner{Genesis: chain.Genesis, Role: datadir.RoleMember, Keys: []ledger.PublicKey{chain.Tip.Configuration.Members[index].PublicKey}}
	}
	root := must.Get(datadir.Open(path, getOwner(0)))
	defer root.Close()
	blocks := must.Get(store.Open(must.Get(root.Sub(datadir.LedgerName)), store.Options{Genesis: chain.Genesis, RetainBlocks: 32, IndexEntries: true}))
	defer blocks.Close()
	sent, log := must.Get(root.Sub(datadir.SentName)), ""
	testutil.RequireSuccess(t, vfs.WriteFile(sent, "commit", nil))
	layout := Layout{Genesis: chain.Genesis, PrivateDirectories: []PrivateDirectory{{Name: datadir.SentName, CommitFileNames: []string{"commit"}, Check: func(directory vfs.FS, _ *Report) error {
		if string(must.Get(vfs.ReadFile(directory, "log"))) != log {
			return errors.New("the log differs")
		}
		return nil
	}}}}
	createBackup := func(blockCount int, basePath, destinationPath string) *Report {
		for range blockCount {
			block := chain.AppendBlock()
			log += chain.Tip.Hash.String()
			testutil.RequireSuccess(t, errors.Join(blocks.Append(block, chain.Tip), vfs.WriteFile(sent, "log", []byte(log))))
		}
		return requireIntact(t, must.Get(copier{layout, path, basePath, destinationPath, 500, false}.copyAndCheck(ctx)))
	}
	testutil.RequireSuccess(t, vfs.WriteFile(root, "fork-1.json", []byte("evidence")))
	createBackup(30, "", firstPath)
	report := createBackup(15, firstPath, secondPath)
	testutil.RequireEqual(t, "verified blocks, from height 25 to 45", report.Ledger.BlockCount, 21)
	testutil.RequireEqual(t, "shared segments, from height 9 to 24", countSharedFiles(firstPath, secondPath, "ledger/*.blocks"), 2)
	testutil.RequireEqual(t, "shared parts", countSharedFiles(firstPath, secondPath, "sent/log*"), 30*64/500)
	_, err := layout.Create(ctx, path, path, t.TempDir())
	testutil.RequireErrorContains(t, err, "is not a backup")

	damagedPath, thirdPath := t.TempDir(), t.TempDir()
	createBackup(0, "", damagedPath)
	segmentName := filepath.Base(must.Get(filepath.Glob(damagedPath + "/ledger/*17-*24.blocks"))[0])
	testutil.RequireSuccess(t, vfs.WriteFileAt(must.Get(vfs.OpenDirectory(damagedPath+"/ledger")), segmentName, []byte("damage"), 100))
	testutil.RequireEqual(t, "the base is reported", strings.Contains(createBackup(0, damagedPath, thirdPath).BaseProblem, "height 17"), true)
	testutil.RequireEqual(t, "problems after a damaged base", len(must.Get(layout.Check(ctx, thirdPath)).Problems), 0)

	joined, buffer := must.Get(joinedDirectory{must.Get(vfs.OpenReadOnly(secondPath + "/sent"))}.Open("log")), make([]byte, len(log)-7)
	defer joined.Close()
	testutil.RequireEqual(t, "log as Check reads it", string(buffer[:must.Get(joined.ReadAt(buffer, 7))]), log[7:])

	unrestored := must.Get(datadir.Open(secondPath, getOwner(0)))
	_, err = unrestored.Sub(datadir.SentName)
	testutil.RequireErrorContains(t, err, "store restore")
	testutil.RequireSuccess(t, errors.Join(unrestored.Close(), os.RemoveAll(firstPath)))

	report = requireIntact(t, must.Get(layout.Restore(ctx, secondPath, restoredPath)))
	testutil.RequireEqual(t, "restored blocks, from height 9 to 45", report.Ledger.BlockCount, 37)
	testutil.RequireEqual(t, "restored log", testutil.ReadFile(t, restoredPath+"/sent/log"), log)
	testutil.RequireEqual(t, "restored evidence", testutil.ReadFile(t, restoredPath+"/fork-1.json"), "evidence")
	if _, err := datadir.Open(restoredPath, getOwner(1)); !errors.Is(err, datadir.ErrWrongOwner) {
		t.Errorf("opening another member's restored backup returned %v, expected ErrWrongOwner", err)
	}

	testutil.RequireSuccess(t, os.Remove(secondPath+"/sent/"+formatPartName("log", 500)))
	partialPath := t.TempDir()
	testutil.RequireEqual(t, "problems of the manifest and of the log", len(must.Get(layout.Restore(ctx, secondPath, partialPath)).Problems), 2)
	must.Get(layout.RestoreDamaged(ctx, secondPath, partialPath))
	testutil.RequireEqual(t, "log after the missing part", testutil.ReadFile(t, partialPath+"/sent/log")[1000:], log[1000:])

	testutil.RequireSuccess(t, vfs.WriteFileAt(must.Get(root.Sub(datadir.LedgerName)), segmentName, []byte("damage"), 100))
	report = must.Get(layout.Create(ctx, path, thirdPath, t.TempDir()))
	testutil.RequireEqual(t, "problems of a source whose base is intact", len(report.Problems), 1)
}
