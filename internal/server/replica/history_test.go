package replica

import (
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestRestartedReplicaHasTheSameSchedule(t *testing.T) {
	chain := ledgertest.New(ledgertest.Options{}).NewChain()
	storage, parameters := must.Get(OpenStorage(memfs.New(1), chain.Genesis)), chain.Tip.Configuration.Parameters
	running, _, err := loadHistory(storage)
	testutil.RequireSuccess(t, err)
	for index := range 12 {
		parameters.WriteCount = 1 + index%2
		block := chain.AppendChange(&ledger.Change{Parameters: new(parameters)})
		testutil.RequireSuccess(t, storage.appendBlock(block, chain.Tip))
		running.addBlock(block)
		restarted, _, err := loadHistory(storage)
		testutil.RequireSuccess(t, err)
		testutil.RequireEqual(t, "schedule", restarted.schedule, running.schedule)
	}
}
