package devnet

import (
	"errors"
	"fmt"
	"path/filepath"
	"syscall"
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// openSwarmStore opens the store of a swarm's member in path. pool may be nil.
func openSwarmStore(t testing.TB, pool *segmentPool, path string, genesis *ledger.Genesis) (*store.Store, vfs.FS) {
	root := must.Get(vfs.OpenDirectory(path))
	if pool != nil {
		root = pooledDirectory{root, pool, path}
	}
	blocks := must.Get(store.Open(must.Get(root.Sub("ledger")), store.Options{Genesis: genesis, IndexEntries: true, RetainBlocks: SwarmRetainBlocks}))
	t.Cleanup(func() { testutil.RequireSuccess(t, errors.Join(blocks.Close(), root.Close())) })
	return blocks, root
}

func TestSwarmSharesSegments(t *testing.T) {
	chain, path := ledgertest.New(ledgertest.Options{}).NewChain(), t.TempDir()
	for height := range 30 {
		chain.AppendBlock(ledgertest.NewEntries(fmt.Sprint(height), 10, 1000)...)
	}
	pool := must.Get(createSegmentPool(filepath.Join(path, "segments")))
	var stores []*store.Store
	for index := range 20 {
		blocks, _ := openSwarmStore(t, pool, filepath.Join(path, fmt.Sprint(index)), chain.Genesis)
		for height := range 30 - index {
			testutil.RequireSuccess(t, blocks.Append(chain.Blocks[height], chain.Tips[height]))
		}
		stores = append(stores, blocks)
	}
	// One copy of the chain has 0.33 MB, and separate copies of the retained blocks 2.5 MB.
	testutil.RequireSuccess(t, CheckDiskUsage(path, 400_000))
	testutil.RequireErrorContains(t, CheckDiskUsage(path, 300_000), "limit")

	forked := ledgertest.New(ledgertest.Options{}).NewChain()
	restarted, root := openSwarmStore(t, pool, filepath.Join(path, "restarted"), chain.Genesis)
	block := forked.AppendBlock()
	testutil.RequireErrorContains(t, restarted.Append(block, forked.Tip), "another member of the swarm")
	testutil.RequireSuccess(t, errors.Join(restarted.Close(), root.Close()))
	restarted, _ = openSwarmStore(t, pool, filepath.Join(path, "restarted"), chain.Genesis)
	for index, blocks := range append(stores, restarted) {
		if report := must.Get(blocks.Verify(t.Context())); len(report.Damage) > 0 || report.BlockCount < SwarmRetainBlocks {
			t.Errorf("store %d has report %+v, expected at least %d intact blocks", index, report, SwarmRetainBlocks)
		}
	}
}

// BenchmarkSwarmAppend appends a block of 128 entries to each of 200 stores per iteration.
func BenchmarkSwarmAppend(b *testing.B) {
	const memberCount = 200
	getProcessorTime := func() int64 {
		var usage syscall.Rusage
		testutil.RequireSuccess(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	for name, pool := range map[string]*segmentPool{"Separate": nil, "Pooled": must.Get(createSegmentPool(b.TempDir()))} {
		b.Run(name, func(b *testing.B) {
			chain, path := ledgertest.New(ledgertest.Options{Parameters: ledger.DefaultParameters()}).NewChain(), b.TempDir()
			entries := ledgertest.NewEntries("entry", 128, ledger.MaxPayloadSize)
			var stores [memberCount]*store.Store
			for index := range stores {
				stores[index], _ = openSwarmStore(b, pool, filepath.Join(path, fmt.Sprint(index)), chain.Genesis)
			}
			var processorTime int64
			for b.Loop() {
				block := chain.AppendBlock(entries...)
				startTime := getProcessorTime()
				for _, blocks := range stores {
					testutil.RequireSuccess(b, blocks.Append(block, chain.Tip))
				}
				processorTime += getProcessorTime() - startTime
			}
			b.ReportMetric(float64(processorTime)/1000/memberCount/float64(b.N), "cpu-us/append")
			b.ReportMetric(float64(measureDirectorySize(path))/memberCount, "disk-B/member")
		})
	}
}
