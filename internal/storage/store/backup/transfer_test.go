package backup

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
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

func expectRefusal(t *testing.T, layout Layout, partPath, description string, acceptingCommands ...string) {
	t.Helper()
	for command, report := range map[string]*Report{
		"check":   must.Get(layout.Check(t.Context(), partPath)),
		"backup":  must.Get(layout.Create(t.Context(), partPath, "", t.TempDir())),
		"restore": must.Get(layout.Restore(t.Context(), partPath, t.TempDir())),
		"import":  must.Get(layout.Import(t.Context(), partPath, t.TempDir())),
	} {
		if isAccepted := len(report.Problems) == 0; isAccepted != slices.Contains(acceptingCommands, command) {
			t.Errorf("%s of a backup that has only %s reports the problems %q", command, description, report.Problems)
		}
	}
}

func TestInterruptedTransferIsRefused(t *testing.T) {
	path, genesis := createMemberDirectory(t)
	layout, unlockedPath := newLayout(genesis), t.TempDir()
	must.Succeed(os.CopyFS(unlockedPath, os.DirFS(path)))
	backupPath := createOwnedBackup(t, unlockedPath, layout)
	expectRefusals := func(patterns ...string) {
		for _, pattern := range patterns {
			expectRefusal(t, layout, transferFiles(t, backupPath, pattern), pattern)
		}
	}
	expectRefusals("ledger", "ledger(/.*first)?", "verified.*|owner.*|(in|out)box.*|ledger", "verified.*|owner.*|inbox.*|ledger.*|outbox", "inbox.*|ledger.*|outbox")
	addReleaseMarker(backupPath)
	expectRefusals("ledger(/.*(first|blocks))?", "ledger(/.*first|/owner.*)?", "verified.*|owner-requires.*|ledger(/.*first)?", "ledger(/.*first)?", restoredFilePattern)
}

func TestLedgerOfAMemberIsImportedWithoutItsPrivateDirectories(t *testing.T) {
	path, genesis := createMemberDirectory(t)
	layout, unlockedPath := newLayout(genesis), t.TempDir()
	must.Succeed(os.CopyFS(unlockedPath, os.DirFS(path)))
	for _, sourcePath := range []string{createOwnedBackup(t, unlockedPath, layout), unlockedPath} {
		expectRefusal(t, layout, transferFiles(t, sourcePath, "ledger.*"), "its ledger", "import")
	}
}

func TestBackupWithoutBlocksIsRestored(t *testing.T) {
	genesis, path, backupPath, restoredPath := ledgertest.New(ledgertest.Options{}).NewChain().Genesis, t.TempDir(), t.TempDir(), t.TempDir()
	layout := newLayout(genesis)
	openMemberStorage(t, path, genesis, 0)
	requireIntact(t, must.Get(layout.Create(t.Context(), path, "", backupPath)))
	requireIntact(t, must.Get(layout.Restore(t.Context(), backupPath, restoredPath)))
	requireIntact(t, must.Get(layout.Check(t.Context(), restoredPath)))
	must.Get(openMemberStorage(t, restoredPath, genesis, 0).runRound(ledgertest.New(ledgertest.Options{}).NewChain()))
}

// createReleasePart returns the files that match pattern of a release's backup of a member with blocks and submissions.
func createReleasePart(t *testing.T, pattern string) (Layout, string) {
	path, genesis := createMemberDirectory(t)
	layout, unlockedPath := newLayout(genesis), t.TempDir()
	must.Succeed(os.CopyFS(unlockedPath, os.DirFS(path)))
	backupPath := createOwnedBackup(t, unlockedPath, layout)
	addReleaseMarker(backupPath)
	return layout, transferFiles(t, backupPath, pattern)
}

// A release's restore wrote neither a manifest nor, without blocks, a marker of the height.
func TestCopyOfAReleaseWithBlocksOrSubmissionsIsIntact(t *testing.T) {
	for _, pattern := range []string{restoredFilePattern + "|ledger/.*", restoredFilePattern + "|outbox/.*"} {
		layout, restoredPath := createReleasePart(t, pattern)
		requireIntact(t, must.Get(layout.Check(t.Context(), restoredPath)))
		requireIntact(t, must.Get(layout.Create(t.Context(), restoredPath, "", t.TempDir())))
		testutil.RequireEqual(t, "problems as the source of a restore", len(must.Get(layout.Restore(t.Context(), restoredPath, t.TempDir())).Problems), 1)
	}
}

// The same files are also a directory that a release restored for a member without submissions.
func TestKnownIssuePartOfABackupPassesForARestoredDirectory(t *testing.T) {
	errAccepted := errors.New("a backup without its outbox passed the check")
	layout, partPath := createReleasePart(t, restoredFilePattern+"|ledger/.*")
	var result error
	if report := must.Get(layout.Check(t.Context(), partPath)); len(report.Problems) == 0 {
		result = errAccepted
	}
	testutil.ExpectFailure(t, errAccepted, result)
}

// The same files are also the first release's complete backup of a replica.
func TestKnownIssuePartOfABackupPassesForAnOlderBackup(t *testing.T) {
	errAccepted := errors.New("a member's backup without its private directories was restored")
	layout, partPath := createReleasePart(t, "ledger(/v.*)?")
	var result error
	if report := must.Get(layout.Restore(t.Context(), partPath, t.TempDir())); len(report.Problems) == 0 {
		result = errAccepted
	}
	testutil.ExpectFailure(t, errAccepted, result)
}
