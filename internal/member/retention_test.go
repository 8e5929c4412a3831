package member

import (
	"errors"
	"testing"

	"meridian.example/meridian/internal/member/membertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

func TestCatchUpPrunesOnlyWhatTheOutboxHasScanned(t *testing.T) {
	servers, disk := membertest.NewServers(t), memfs.New(1)
	options := newOptions(servers, disk)
	options.RetainBlocks = 1
	m := must.Get(Open(options))
	submitEntry(m)
	for _, isScanned := range []bool{false, true} {
		runUntilHeight(m, servers, servers.Ledger.Tip.Height+2*releaseInterval, func() {
			testutil.RequireSuccess(t, errors.Join(m.ProcessLedger(), m.Store().Sync()))
			if isScanned {
				m.processWriter()
			}
		})
		if firstHeight := m.Store().FirstHeight(); (firstHeight > 1) != isScanned {
			t.Fatalf("the store starts at height %d with isScanned = %t", firstHeight, isScanned)
		}
	}
	disk.LosePower()
	_, err := Open(options)
	testutil.RequireSuccess(t, err)
}
