package outbox

import (
	"testing"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

func TestCheckFindsADamagedHistory(t *testing.T) {
	t.Parallel()
	ledgerID := openOutbox(t, memfs.New(1)).options.LedgerID
	for name, disk := range map[string]*memfs.FS{historyFileName: createSampleDisk(t), version1HistoryFileName: loadVersion1Disk(t)} {
		testutil.RequireSuccess(t, CheckHistory(disk, ledgerID))
		must.Succeed(vfs.WriteFile(disk, name, must.Get(vfs.ReadFile(disk, name))[:100]))
		testutil.RequireErrorContains(t, CheckHistory(disk, ledgerID), ErrDamaged.Error())
		must.Succeed(disk.Remove(name))
		testutil.RequireErrorContains(t, CheckHistory(disk, ledgerID), ErrDamaged.Error())
	}
}

func TestUnreadableCountIsReplacedAndReported(t *testing.T) {
	t.Parallel()
	bad := memfs.BadRange{NameSuffix: acknowledgedFileName, End: 4096}
	o := must.Get(Open(Options{FS: bad.Wrap(createSampleDisk(t)), LedgerID: openOutbox(t, memfs.New(1)).options.LedgerID}))
	testutil.RequireEqual(t, "IsIncomplete", o.IsIncomplete(), true)
	appendRange(t, o, 3, 4)
	expectRequests(t, o, 0, 1, 2, 3)
	testutil.RequireEqual(t, "the file is replaced", bad.IsOverwritten, true)
}
