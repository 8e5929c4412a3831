package member

import (
	"testing"

	"meridian.example/meridian/internal/admission"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/store"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/internal/vfs/memfs"
	"meridian.example/meridian/ledger"
)

func TestRestartDuringAPauseKeepsTheDrainState(t *testing.T) {
	certified := ledgertest.New(ledgertest.Options{}).NewChain()
	blocks := must.Get(store.Open(memfs.New(1), store.Options{Genesis: certified.Genesis}))
	running := newChain(blocks, func() {})
	for index := range byte(2 * admission.HistoryLength) {
		testutil.RequireSuccess(t, running.addBlock(certified.AppendBlock(ledger.Entry{Payload: []byte{index}})))
		testutil.RequireSuccess(t, running.flush())
		testutil.RequireEqual(t, "drain after a restart", newChain(blocks, nil).getState().drain, running.getState().drain)
	}
}
