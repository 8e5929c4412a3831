package outbox

import (
	"testing"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

func TestCheckFindsADamagedHistory(t *testing.T) {
	ledgerID := openOutbox(t, memfs.New(1)).options.LedgerID
	for name, disk := range map[string]*memfs.FS{historyFileName: createSampleDisk(t), version1HistoryFileName: loadVersion1Disk(t)} {
		testutil.RequireSuccess(t, CheckHistory(disk, ledgerID))
		must.Succeed(vfs.WriteFile(disk, name, must.Get(vfs.ReadFile(disk, name))[:100]))
		testutil.RequireErrorContains(t, CheckHistory(disk, ledgerID), ErrDamaged.Error())
		must.Succeed(disk.Remove(name))
		testutil.RequireErrorContains(t, CheckHistory(disk, ledgerID), ErrDamaged.Error())
	}
}
