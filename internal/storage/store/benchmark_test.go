package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/parallel"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// blockGenerator produces linked blocks with distinct entries quickly. Their
// certificates and entry roots are invalid.
type blockGenerator struct {
	block ledger.Block
	tip   ledger.Tip
}

func newBlockGenerator(tip ledger.Tip, entryCount, payloadSize int) *blockGenerator {
	block := ledgertest.BuildBlock(tip, tip.Round+1, ledgertest.NewEntries("generated", entryCount, payloadSize), nil)
	block.Certificate = getChain().Blocks[0].Certificate
	return &blockGenerator{*block, tip}
}

// generateBlock returns a block that is valid until the next call.
func (g *blockGenerator) generateBlock() (*ledger.Block, ledger.Tip) {
	g.tip.Height++
	g.tip.Round++
	header := &g.block.Header
	header.Height, header.Round, header.PreviousHash = g.tip.Height, g.tip.Round, g.tip.Hash
	for _, entry := range g.block.Entries {
		binary.BigEndian.PutUint64(entry.Payload, header.Height)
	}
	g.tip.Hash = header.Hash()
	return &g.block, g.tip
}

func openTemporaryDirectory(b *testing.B) vfs.FS {
	directory, err := vfs.OpenDirectory(b.TempDir())
	testutil.RequireSuccess(b, err)
	b.Cleanup(func() { testutil.RequireSuccess(b, directory.Close()) })
	return directory
}

// measureLatency runs the benchmark loop and reports percentiles.
func measureLatency(b *testing.B, operation func() error) {
	b.ReportAllocs()
	var durations []time.Duration
	for b.Loop() {
		durations = append(durations, timeOperation(b, operation))
	}
	reportPercentiles(b, durations)
}

func timeOperation(b *testing.B, operation func() error) time.Duration {
	startTime := time.Now()
	if err := operation(); err != nil {
		b.Fatal(err)
	}
	return time.Since(startTime)
}

func reportPercentiles(b *testing.B, durations []time.Duration) {
	slices.Sort(durations)
	for unit, quantile := range map[string]float64{"p50-us": 0.5, "p99-us": 0.99, "max-us": 1} {
		b.ReportMetric(float64(durations[int(quantile*float64(len(durations)-1))].Microseconds()), unit)
	}
}

// BenchmarkFourMillionEntries needs 4.7 GB in the temporary directory.
func BenchmarkFourMillionEntries(b *testing.B) {
	const blockCount, entryCount = 32_000, 128
	directory, options := openTemporaryDirectory(b), Options{IndexEntries: true}
	generator := newBlockGenerator(getChain().Genesis.Tip(), entryCount, ledger.MaxPayloadSize)
	durations := make([]time.Duration, blockCount)
	initialHeapSize := testutil.MeasureHeapSize()
	s := openStore(b, directory, options)
	for index := range durations {
		durations[index] = timeOperation(b, func() error { return s.Append(generator.generateBlock()) })
	}
	heapSize := float64(testutil.MeasureHeapSize() - initialHeapSize)
	b.Run("Append", func(b *testing.B) {
		reportPercentiles(b, durations)
		b.ReportMetric(heapSize, "heap-B")
		b.ReportMetric(0, "ns/op")
	})
	for name, firstHeight := range map[string]uint64{"FindPresent": 1, "FindAbsent": blockCount + 1} {
		b.Run(name, func(b *testing.B) {
			measureLatency(b, func() error {
				entry := generator.block.Entries[rand.IntN(entryCount)]
				binary.BigEndian.PutUint64(entry.Payload, firstHeight+rand.Uint64N(blockCount))
				_, isFound, err := s.FindEntry(entry.ID())
				testutil.RequireEqual(b, "isFound", isFound, firstHeight == 1)
				return err
			})
		})
	}
	b.Run("ReadBlock", func(b *testing.B) {
		measureLatency(b, func() error {
			_, err := s.ReadBlock(1 + rand.Uint64N(blockCount))
			return err
		})
	})
	testutil.RequireSuccess(b, s.Close())
	b.Run("Open", func(b *testing.B) { measureOpen(b, directory, options) })
}

func measureOpen(b *testing.B, directory vfs.FS, options Options) {
	measureLatency(b, func() error { return openStore(b, directory, options).Close() })
}

// BenchmarkOpenTenYears has the file names of 315 million blocks. All segments but
// the last are empty, since Open does not read them.
func BenchmarkOpenTenYears(b *testing.B) {
	directory := openTemporaryDirectory(b)
	s, g := openStore(b, directory, Options{}), segment{}
	for g.last < 315_000_000 {
		g = segment{g.last + 1, g.last + maxSegmentSpan}
		for _, suffix := range []string{blocksSuffix, offsetsSuffix} {
			testutil.RequireSuccess(b, vfs.WriteFile(directory, s.getSegmentName(g, suffix), nil))
		}
	}
	block := *getChain().Blocks[0]
	block.Header.Height = g.first
	testutil.RequireSuccess(b, vfs.WriteFile(directory, s.getSegmentName(g, blocksSuffix), encodeFrame(b, &block)))
	measureOpen(b, directory, Options{})
}

// BenchmarkOpenAfterChanges opens a store just before its seventh snapshot.
func BenchmarkOpenAfterChanges(b *testing.B) {
	chain, directory := ledgertest.New(ledgertest.Options{MemberCount: 6000}).NewChain(), openTemporaryDirectory(b)
	s := openStore(b, directory, Options{Genesis: chain.Genesis})
	for index := range 7*snapshotInterval - 1 {
		member, _ := chain.NewMember(fmt.Sprintf("admitted-%d", index), 0)
		block := chain.AppendChange(&ledger.Change{Admit: []ledger.Member{member}})
		testutil.RequireSuccess(b, s.Append(block, chain.Tip))
	}
	testutil.RequireSuccess(b, s.Close())
	measureOpen(b, directory, s.options)
}

// BenchmarkThousandStores appends one block to each of 1,000 stores per iteration.
func BenchmarkThousandStores(b *testing.B) {
	root, stores := openTemporaryDirectory(b), make([]*Store, 1000)
	generator := newBlockGenerator(getChain().Genesis.Tip(), 128, ledger.MaxPayloadSize)
	initialHeapSize := testutil.MeasureHeapSize()
	for index := range stores {
		directory, err := root.Sub(fmt.Sprint(index))
		testutil.RequireSuccess(b, err)
		stores[index] = openStore(b, directory, Options{IndexEntries: true, RetainBlocks: 16})
		defer stores[index].Close()
	}
	errs := make([]error, len(stores))
	measureLatency(b, func() error {
		block, tip := generator.generateBlock()
		parallel.ForEach(len(stores), func(index int) { errs[index] = stores[index].Append(block, tip) })
		return errors.Join(errs...)
	})
	b.ReportMetric(float64(testutil.MeasureHeapSize()-initialHeapSize)/float64(len(stores)), "heap-B/store")
}

func BenchmarkAppendAndSync(b *testing.B) {
	s := openStore(b, openTemporaryDirectory(b), Options{})
	defer s.Close()
	generator := newBlockGenerator(s.Tip(), 128, ledger.MaxPayloadSize)
	measureLatency(b, func() error { return errors.Join(s.Append(generator.generateBlock()), s.Sync()) })
}

// BenchmarkSaveState compares StateFile with replacing a file by renaming.
func BenchmarkSaveState(b *testing.B) {
	for _, size := range []int{50_000, 300_000} {
		directory, data := openTemporaryDirectory(b), make([]byte, size)
		file, _ := openState(b, directory)
		b.Run(fmt.Sprint("Slots/", size), func(b *testing.B) {
			measureLatency(b, func() error { return file.Save(data) })
		})
		b.Run(fmt.Sprint("Rename/", size), func(b *testing.B) {
			measureLatency(b, func() error { return vfs.ReplaceFile(directory, "renamed", data) })
		})
		testutil.RequireSuccess(b, file.Close())
	}
}
