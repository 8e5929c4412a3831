package main

import (
	"cmp"
	"flag"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/cold"
	"meridian.example/meridian/internal/storage/datadir"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/internal/tools/devnet"
)

var (
	archiveLocation    = flag.String("archive", "", "empty bucket for BenchmarkColdArchive; the default is a temporary directory")
	archiveCredentials = flag.String("archive-credentials", "", "credentials file of -archive")
)

// BenchmarkColdArchive moves seven eighths of a replica's chain to an archive, checks it, and reads it as catch-up does.
func BenchmarkColdArchive(b *testing.B) {
	if *clusterDirectory == "" {
		b.Skip("-cluster is not set")
	}
	genesis, path := must.Get(devnet.LoadLayout(*clusterDirectory)).Genesis, filepath.Join(*clusterDirectory, "window")
	defer os.RemoveAll(path)
	testutil.RequireSuccess(b, cloneLedger(getLedgerPath(devnet.GetNodeFiles(filepath.Join(*clusterDirectory, "replica-0-0"))), path, false))
	directory := must.Get(vfs.OpenDirectory(path))
	defer directory.Close()
	keeper := new(cold.Keeper)
	keeper.Bucket = must.Get(cold.OpenBucket(cmp.Or(*archiveLocation, b.TempDir()), *archiveCredentials))
	retainedCount := must.Get(store.OpenReadOnly(directory, genesis)).Tip().Height / 8
	options := store.Options{Genesis: genesis, RetainBlocks: retainedCount, GetPruneLimit: keeper.GetPruneLimit}
	keeper.Window = must.Get(store.Open(directory, options))
	defer func() { testutil.RequireSuccess(b, keeper.Window.Close()) }()
	blockSize := len(must.Get(keeper.Window.ReadEncoded(1, 0))[0])
	measureRate := func(unit string, run func() (blockCount uint64)) {
		startTime := time.Now()
		b.ReportMetric(float64(run())*float64(blockSize)/1e6/time.Since(startTime).Seconds(), unit)
	}
	measureRate("upload-MB/s", func() uint64 {
		for must.Get(keeper.ArchiveNext(b.Context())) {
			continue
		}
		return keeper.GetPruneLimit()
	})
	testutil.RequireSuccess(b, keeper.Window.Close())
	keeper.Window = must.Get(store.Open(directory, options)) // That prunes the archived segments.
	testutil.RequireEqual(b, "the window is pruned", keeper.Window.FirstHeight() > 1, true)
	measureRate("check-MB/s", func() uint64 {
		report := must.Get(keeper.Verify(b.Context()))
		testutil.RequireEqual(b, "damaged ranges", len(report.Damage), 0)
		return report.BlockCount
	})
	measureRate("read-MB/s", func() (count uint64) {
		for reader := cold.NewReader(b.Context(), keeper); count+1 < keeper.Window.FirstHeight()/4; {
			count += uint64(len(must.Get(reader.ReadEncoded(count+1, 1<<20))))
		}
		return count
	})
}

// readMetrics returns "" while the server does not answer.
func readMetrics(server *devnet.Server) string {
	response, err := http.Get("http://" + server.Addresses.Admin + "/metrics")
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return string(text)
}

// BenchmarkRefill empties the disk of one replica of -cluster, which fetches its archive from the others.
func BenchmarkRefill(b *testing.B) {
	ctx, cluster := startCluster(b)
	replica := cluster.Servers[len(cluster.Servers)-1]
	testutil.RequireSuccess(b, replica.Kill())
	testutil.RequireSuccess(b, os.RemoveAll(replica.DataDirectory))
	startTime := time.Now()
	testutil.RequireSuccess(b, replica.Start())
	for _, unit := range []string{"s-listed", "s-refilled"} {
		testutil.RequireSuccess(b, cluster.ListProcesses().WaitUntil(ctx, func() bool {
			time.Sleep(200 * time.Millisecond)
			metrics := readMetrics(replica)
			return metrics != "" && strings.Contains(metrics, "\nmeridian_archive_missing_objects 0\n") == (unit == "s-refilled")
		}))
		b.ReportMetric(time.Since(startTime).Seconds(), unit)
	}
	var size int64
	for _, path := range must.Get(filepath.Glob(filepath.Join(replica.DataDirectory, datadir.ColdName, "*", "*.blocks"))) {
		size += must.Get(os.Stat(path)).Size()
	}
	b.ReportMetric(float64(size)/1e6/time.Since(startTime).Seconds(), "MB/s")
}
