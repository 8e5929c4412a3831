package backup

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/cold"
	"meridian.example/meridian/internal/storage/datadir"
	"meridian.example/meridian/internal/storage/hashindex"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

func requireIntact(t *testing.T, report *Report) *Report {
	t.Helper()
	if len(report.Problems) > 0 {
		t.Fatalf("the problems are %q, expected none", report.Problems)
	}
	return report
}

func findFile(directory, pattern string) string {
	return must.Get(filepath.Glob(filepath.Join(directory, pattern)))[0]
}

func TestNoCommandSucceedsWhereCheckFails(t *testing.T) {
	path, genesis := createMemberDirectory(t)
	layout, ctx := newLayout(genesis), t.Context()
	truncateBlocks := func(path string) { must.Succeed(os.Truncate(findFile(path, "ledger/*.blocks"), 2000)) }
	for name, damageSource := range map[string]func(path string){
		"truncated blocks": truncateBlocks,
		"missing blocks":   func(path string) { must.Succeed(os.Remove(findFile(path, "ledger/*.blocks"))) },
		"truncated blocks without a manifest": func(path string) {
			truncateBlocks(path)
			must.Succeed(os.Remove(findFile(path, datadir.ManifestName)))
		},
		"truncated blocks without their marker": func(path string) {
			truncateBlocks(path)
			must.Succeed(os.Remove(findFile(path, "ledger/*.synced")))
		},
		"transfer that ends before the markers": func(path string) {
			truncateBlocks(path)
			must.Succeed(os.Remove(findFile(path, "ledger/*.synced")))
			must.Succeed(os.Remove(findFile(path, datadir.ManifestName)))
		},
		"altered block": func(path string) {
			data := must.Get(os.ReadFile(findFile(path, "ledger/*.blocks")))
			data[len(data)/2]++
			must.Succeed(os.WriteFile(findFile(path, "ledger/*.blocks"), data, 0o600))
		},
		"consensus state": func(path string) {
			must.Succeed(os.WriteFile(filepath.Join(path, datadir.ConsensusName), []byte("damage"), 0o600))
		},
		"missing archive": func(path string) { must.Succeed(os.Remove(findFile(path, "inbox/commit"))) },
	} {
		t.Run(name, func(t *testing.T) {
			sourcePath, backupPath, restoredPath := t.TempDir(), t.TempDir(), t.TempDir()
			must.Get(layout.Create(ctx, path, "", sourcePath))
			damageSource(sourcePath)
			for command, report := range map[string]*Report{
				"check": must.Get(layout.Check(ctx, sourcePath)), "backup": must.Get(layout.Create(ctx, sourcePath, "", backupPath)),
				"restore": must.Get(layout.Restore(ctx, sourcePath, restoredPath)), "import": must.Get(layout.Import(ctx, sourcePath, t.TempDir())),
			} {
				testutil.RequireEqual(t, command+" reports a problem", len(report.Problems) > 0, true)
			}
			testutil.RequireEqual(t, "the backup is verified", isVerified(backupPath), false)
			testutil.RequireSuccess(t, copier{destinationPath: restoredPath}.checkEmpty())
		})
	}
}

func TestImportRefusesAShorterBranch(t *testing.T) {
	path, genesis := createMemberDirectory(t)
	layout, destinationPath, branchPath := newLayout(genesis), t.TempDir(), t.TempDir()
	requireIntact(t, must.Get(layout.Import(t.Context(), path, destinationPath)))
	branch := ledgertest.New(ledgertest.Options{}).NewChain()
	block := branch.AppendBlock()
	must.Succeed(openMemberStorage(t, branchPath, genesis, 0).blocks.Append(block, branch.Tip))
	_, err := layout.Import(t.Context(), branchPath, destinationPath)
	testutil.RequireErrorContains(t, err, "another branch")
}

func TestImportKeepsTheHashesOfItsBlocks(t *testing.T) {
	path, genesis := createMemberDirectory(t)
	destinationPath := t.TempDir()
	tip := requireIntact(t, must.Get(newLayout(genesis).Import(t.Context(), path, destinationPath))).Ledger
	_, blocks, err := openSource(destinationPath, genesis)
	testutil.RequireSuccess(t, err)
	isEqual, _, err := blocks.ComparePrunedHash(tip.Height, tip.Hash)
	testutil.RequireSuccess(t, err)
	testutil.RequireEqual(t, "the hash of the last imported block is stored", isEqual, true)
}

func TestDefaultSizeLimitAppliesToACopyThatImportCreated(t *testing.T) {
	path, genesis := createMemberDirectory(t)
	for _, hasUnlimitedCopy := range []bool{false, true} {
		destinationPath := t.TempDir()
		useStore := func(limit store.SizeLimit, use func(*store.Store)) {
			root := must.Get(vfs.OpenDirectory(destinationPath))
			blocks := must.Get(store.Open(must.Get(root.Sub(datadir.LedgerName)), store.Options{Genesis: genesis, SizeLimit: limit}))
			use(blocks)
			testutil.RequireSuccess(t, errors.Join(blocks.Close(), root.Close()))
		}
		if hasUnlimitedCopy {
			_, source, err := openSource(path, genesis)
			testutil.RequireSuccess(t, err)
			useStore(store.SizeLimit{}, func(blocks *store.Store) {
				must.Succeed(appendLaterBlocks(t.Context(), cold.Archive{Window: source}, blocks))
			})
		}
		requireIntact(t, must.Get(newLayout(genesis).Import(t.Context(), path, destinationPath)))
		useStore(store.SizeLimit{MaxSize: 25e9, IsDefault: true}, func(blocks *store.Store) {
			testutil.RequireEqual(t, "the store keeps all blocks", blocks.GetRetainBlocks() == 0, hasUnlimitedCopy)
		})
	}
}

func TestForeignAndTemporaryFilesAreIgnored(t *testing.T) {
	path, genesis := createMemberDirectory(t)
	layout, ctx, backupPath := newLayout(genesis), t.Context(), t.TempDir()
	addForeignFiles := func(path string) {
		for _, name := range []string{".", datadir.LedgerName, datadir.InboxName, datadir.OutboxName} {
			must.Succeed(os.WriteFile(filepath.Join(path, name, ".DS_Store"), []byte(path), 0o600))
		}
	}
	// The outbox has never completed a write.
	must.Succeed(os.Remove(path + "/outbox/" + datadir.AcknowledgedName))
	must.Succeed(os.Rename(path+"/outbox/log", path+"/outbox/log"+vfs.TemporarySuffix))
	must.Succeed(os.Symlink(t.TempDir(), path+"/outbox/finished-index"))
	addForeignFiles(path)
	requireIntact(t, must.Get(layout.Check(ctx, path)))
	requireIntact(t, must.Get(layout.Create(ctx, path, "", backupPath)))
	addForeignFiles(backupPath)
	requireIntact(t, must.Get(layout.Restore(ctx, backupPath, t.TempDir())))
}

func addRun(index *hashindex.Index) {
	cursor := index.GetCursor() + 1
	must.Succeed(index.Add([]hashindex.Entry{{Key: [32]byte{byte(cursor)}, Value: cursor}}, cursor))
	must.Succeed(index.Sync())
}

func TestBackupHasThePrunedIndex(t *testing.T) {
	path, genesis := createMemberDirectory(t)
	layout, ctx, backupPath, restoredPath := newLayout(genesis), t.Context(), t.TempDir(), t.TempDir()
	openIndex := func(path string) *hashindex.Index {
		directory := must.Get(vfs.OpenDirectory(filepath.Join(path, datadir.OutboxName, datadir.PrunedIndexName)))
		t.Cleanup(func() { must.Succeed(directory.Close()) })
		return must.Get(hashindex.Open(directory, hashindex.Options{}))
	}
	addRun(openIndex(path))
	requireIntact(t, must.Get(layout.Create(ctx, path, "", backupPath)))
	requireIntact(t, must.Get(layout.Restore(ctx, backupPath, restoredPath)))
	testutil.RequireEqual(t, "cursor of the restored index", openIndex(restoredPath).GetCursor(), 1)
	must.Succeed(os.Remove(findFile(backupPath, "outbox/*/*.run")))
	testutil.RequireEqual(t, "problems without the index", len(must.Get(layout.Check(ctx, backupPath)).Problems), 1)
}

// changingDirectory calls change before a file is opened.
type changingDirectory struct {
	vfs.FS
	change func()
}

func (d changingDirectory) Open(name string) (vfs.File, error) {
	d.change()
	return d.FS.Open(name)
}

func TestIndexIsCopiedWhileItsFilesAreMerged(t *testing.T) {
	const runCount = 20
	source, destination := memfs.New(1), memfs.New(2)
	index := must.Get(hashindex.Open(source, hashindex.Options{}))
	for range 3 {
		addRun(index)
	}
	changing := changingDirectory{source, func() {
		if index.GetCursor() < runCount {
			addRun(index)
		}
	}}
	c := directoryCopier{source: storedDirectory{changing, "outbox/" + datadir.PrunedIndexName}, destination: destination}
	testutil.RequireSuccess(t, c.copyIndex(t.Context()))
	testutil.RequireEqual(t, "cursor of the copy", must.Get(hashindex.Open(destination, hashindex.Options{})).GetCursor(), runCount)
}
