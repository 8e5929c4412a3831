package member

import (
	"math/rand/v2"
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

func TestRestartDuringADrainKeepsItsPace(t *testing.T) {
	certified := ledgertest.New(ledgertest.Options{}).NewChain()
	blocks := must.Get(store.Open(memfs.New(1), store.Options{Genesis: certified.Genesis}))
	running := newChain(blocks, func() {})
	entries := ledgertest.NewEntries("load", certified.Tip.Configuration.Parameters.RoundCapacity, 16)
	for index := range 140 {
		round := certified.Tip.Round + 1
		if index == 10 {
			round += 60
		}
		testutil.RequireSuccess(t, running.addBlock(certified.CommitBlock(ledgertest.BuildBlock(certified.Tip, round, entries, nil))))
		testutil.RequireSuccess(t, running.flush())
		restarted, expectedLimit := newChain(blocks, nil).getState().drain, 100
		if index >= 10 && index <= 130 {
			expectedLimit = 0
		}
		testutil.RequireEqual(t, "speed after a restart", restarted.GetSpeed(), running.getState().drain.GetSpeed())
		testutil.RequireEqual(t, "entries released by a restart", new(admission.Backlog).GetLimit(restarted, 100, rand.New(rand.NewPCG(1, 1))), expectedLimit)
	}
}
