package inbox_test

import (
	"log/slog"
	"syscall"
	"testing"

	"meridian.example/meridian/internal/member/private/inbox"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

func TestKnownIssueUnreadableSectorOfAnIndexClosesTheArchive(t *testing.T) {
	l, disk := newTestLedger(t), memfs.New(1)
	l.saveRecords(0, 100)
	testutil.RequireSuccess(t, l.openInbox(disk).Close())
	bad := memfs.BadRange{NameSuffix: "extent", End: 4096}
	_, err := inbox.OpenReceived(inbox.Options{FS: bad.Wrap(disk), Ledger: l.Ledger, Genesis: l.Genesis, Keyring: l.Keyrings[ownIndex], Logger: slog.New(slog.DiscardHandler)})
	testutil.ExpectFailure(t, syscall.EIO, err)
}
