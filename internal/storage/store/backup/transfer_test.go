package backup

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/datadir"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// restoredFilePattern matches the files that a release restored for a member without blocks or submissions.
const restoredFilePattern = "LOCK|owner.*|inbox.*|(ledger|outbox)(/owner.*|/.*first)?"

// transferFiles copies the files and directories of sourcePath whose relative paths match pattern.
func transferFiles(t *testing.T, sourcePath, pattern string) string {
	destinationPath, selection := t.TempDir(), regexp.MustCompile("^("+pattern+")$")
	must.Succeed(fs.WalkDir(os.DirFS(sourcePath), ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil || !selection.MatchString(name):
			return err
		case entry.IsDir():
			return os.Mkdir(filepath.Join(destinationPath, name), 0o700)
		}
		return os.Link(filepath.Join(sourcePath, name), filepath.Join(destinationPath, name))
	}))
	return destinationPath
}

func createOwnedBackup(t *testing.T, path string, layout Layout) string {
	root := must.Get(datadir.Open(path, datadir.Owner{Genesis: layout.Genesis, Role: datadir.RoleMember, Keys: []ledger.PublicKey{layout.Genesis.Configuration.Members[0].PublicKey}}))
	must.Get(root.Sub(datadir.OutboxName))
	must.Succeed(root.Close())
	backupPath := t.TempDir()
	requireIntact(t, must.Get(layout.Create(t.Context(), path, "", backupPath)))
	return backupPath
}

// addReleaseMarker writes the marker of the first height that only the backups of the releases have.
func addReleaseMarker(backupPath string) {
	syncedPath := findFile(backupPath, "ledger/*.synced")
	must.Succeed(os.WriteFile(syncedPath[:strings.LastIndex(syncedPath, "-")]+"-000000000001.first", nil, 0o600))
}

func TestInterruptedTransferIsRefused(t *testing.T) {
	path, genesis := createMemberDirectory(t)
	layout, unlockedPath := newLayout(genesis), t.TempDir()
	must.Succeed(os.CopyFS(unlockedPath, os.DirFS(path)))
	backupPath := createOwnedBackup(t, unlockedPath, layout)
	expectRefusals := func(patterns ...string) {
		for _, pattern := range patterns {
			partPath := transferFiles(t, backupPath, pattern)
			for command, report := range map[string]*Report{
				"check":   must.Get(layout.Check(t.Context(), partPath)),
				"backup":  must.Get(layout.Create(t.Context(), partPath, "", t.TempDir())),
				"restore": must.Get(layout.Restore(t.Context(), partPath, t.TempDir())),
				"import":  must.Get(layout.Import(t.Context(), partPath, t.TempDir())),
			} {
				if len(report.Problems) == 0 {
					t.Errorf("%s accepts a backup that has only %s", command, pattern)
				}
			}
		}
	}
	expectRefusals("ledger", "ledger(/.*first)?", "verified.*|owner.*|(in|out)box.*|ledger", "ledger.*", "verified.*|owner.*|inbox.*|ledger.*|outbox", "inbox.*|ledger.*|outbox")
	addReleaseMarker(backupPath)
	expectRefusals("ledger(/.*(first|blocks))?", "ledger(/.*first|/owner.*)?", "verified.*|owner-requires.*|ledger(/.*first)?")
}

func TestBackupWithoutBlocksIsRestored(t *testing.T) {
	genesis, path, backupPath := ledgertest.New(ledgertest.Options{}).NewChain().Genesis, t.TempDir(), t.TempDir()
	layout := newLayout(genesis)
	openMemberStorage(t, path, genesis, 0)
	requireIntact(t, must.Get(layout.Create(t.Context(), path, "", backupPath)))
	requireRestorable := func() {
		restoredPath := t.TempDir()
		requireIntact(t, must.Get(layout.Restore(t.Context(), backupPath, restoredPath)))
		requireIntact(t, must.Get(layout.Check(t.Context(), restoredPath)))
		must.Get(openMemberStorage(t, restoredPath, genesis, 0).runRound(ledgertest.New(ledgertest.Options{}).NewChain()))
	}
	requireRestorable()
	addReleaseMarker(backupPath)
	for _, pattern := range []string{"ledger/*.synced", datadir.ManifestName, verifiedName} {
		must.Succeed(os.Remove(findFile(backupPath, pattern)))
	}
	requireRestorable()
}

// A release's restore wrote neither a manifest nor, without blocks, a marker of the height.
func TestDirectoryThatAReleaseRestoredIsIntact(t *testing.T) {
	genesis, path, unlockedPath := ledgertest.New(ledgertest.Options{}).NewChain().Genesis, t.TempDir(), t.TempDir()
	layout := newLayout(genesis)
	openMemberStorage(t, path, genesis, 0)
	must.Succeed(os.CopyFS(unlockedPath, os.DirFS(path)))
	backupPath := createOwnedBackup(t, unlockedPath, layout)
	addReleaseMarker(backupPath)
	restoredPath := transferFiles(t, backupPath, restoredFilePattern)
	requireIntact(t, must.Get(layout.Check(t.Context(), restoredPath)))
	requireIntact(t, must.Get(layout.Create(t.Context(), restoredPath, "", t.TempDir())))
	testutil.RequireEqual(t, "problems as the source of a restore", len(must.Get(layout.Restore(t.Context(), restoredPath, t.TempDir())).Problems), 1)
}

func TestKnownIssuePartOfABackupPassesForARestoredDirectory(t *testing.T) {
	errAccepted := errors.New("a backup without its blocks passed the check")
	path, genesis := createMemberDirectory(t)
	layout, unlockedPath := newLayout(genesis), t.TempDir()
	must.Succeed(os.CopyFS(unlockedPath, os.DirFS(path)))
	backupPath := createOwnedBackup(t, unlockedPath, layout)
	addReleaseMarker(backupPath)
	var result error
	if report := must.Get(layout.Check(t.Context(), transferFiles(t, backupPath, restoredFilePattern))); len(report.Problems) == 0 {
		result = errAccepted
	}
	testutil.ExpectFailure(t, errAccepted, result)
}

// The same files are also the first release's complete backup of a replica without blocks.
func TestKnownIssuePartOfABackupPassesForAnOlderBackup(t *testing.T) {
	errAccepted := errors.New("a backup without its blocks was restored")
	path, genesis := createMemberDirectory(t)
	layout, backupPath := newLayout(genesis), t.TempDir()
	requireIntact(t, must.Get(layout.Create(t.Context(), path, "", backupPath)))
	addReleaseMarker(backupPath)
	var result error
	if report := must.Get(layout.Restore(t.Context(), transferFiles(t, backupPath, "ledger(/.*first)?"), t.TempDir())); len(report.Problems) == 0 {
		result = errAccepted
	}
	testutil.ExpectFailure(t, errAccepted, result)
}
