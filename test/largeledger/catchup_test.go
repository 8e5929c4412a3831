package main

import (
	"context"
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/internal/tools/devnet"
)

var (
	absentMember  = flag.Int("absent-member", 0, "member whose data directory BenchmarkCatchUp deletes")
	executable    = flag.String("executable", "", "the meridian program, if it is built already")
	commandPrefix = flag.String("command-prefix", "", "words before that member's command, such as 'taskset -c 0-3'")
)

// startCluster runs -cluster until the benchmark ends.
func startCluster(b *testing.B) (context.Context, *devnet.Cluster) {
	if *clusterDirectory == "" {
		b.Skip("-cluster is not set")
	}
	if *executable == "" {
		*executable = testutil.BuildExecutable(b)
		b.Cleanup(func() { *executable = "" })
	}
	ctx, cancel := context.WithTimeout(b.Context(), time.Hour)
	b.Cleanup(cancel)
	cluster, err := devnet.Open(*clusterDirectory, devnet.Options{Executable: *executable})
	testutil.RequireSuccess(b, err)
	b.Cleanup(func() {
		testutil.RequireSuccess(b, cluster.Close())
		for _, member := range cluster.Members {
			testutil.CheckNoCrash(b, member.LogFile)
		}
	})
	testutil.RequireSuccess(b, cluster.Start())
	testutil.RequireSuccess(b, cluster.WaitUntilReady(ctx))
	return ctx, cluster
}

// BenchmarkCatchUp times a member of -cluster that has missed the whole chain.
func BenchmarkCatchUp(b *testing.B) {
	ctx, cluster := startCluster(b)
	member := cluster.Members[*absentMember]
	testutil.RequireSuccess(b, member.KillWithChildren())
	testutil.RequireSuccess(b, os.RemoveAll(getLedgerPath(member.NodeFiles)))
	for _, name := range []string{"inbox", "sent"} {
		testutil.RequireSuccess(b, os.RemoveAll(filepath.Join(member.DataDirectory, name)))
	}
	member.Command = append(strings.Fields(*commandPrefix), member.Command...)
	startTime := time.Now()
	testutil.RequireSuccess(b, member.Start())
	measureStage := func(unit string, isComplete func() bool) {
		testutil.RequireSuccess(b, cluster.ListProcesses().WaitUntil(ctx, isComplete))
		b.ReportMetric(time.Since(startTime).Seconds(), unit)
	}
	var statuses []client.EntryStatus
	measureStage("s-accepted", func() bool {
		statuses, _ = member.Client.SubmitBatch(ctx, []client.Submission{{Payload: []byte("new"), Recipients: []string{"member-1"}}})
		return len(statuses) > 0
	})
	member.Client.AllowsStaleReads = true
	measureStage("s-certified", func() bool {
		status, err := member.Client.GetEntry(ctx, statuses[0].ID, 0)
		return err == nil && (status.Reason == "storing" || status.State == client.StateSaved)
	})
	member.Client.AllowsStaleReads = false
	measureStage("s-fetched", func() bool {
		time.Sleep(time.Second)
		health, err := member.Client.GetHealth(ctx)
		return err == nil && health.IsCaughtUp
	})
	measureStage("s-scanned", func() bool {
		_, err := member.Client.ReadInbox(ctx, client.InboxQuery{Before: client.InboxEnd, Limit: 1})
		return err == nil
	})
	var peakSize, processorSeconds float64
	for _, pid := range member.ListPIDs() {
		process := must.Get(procfs.NewProc(pid))
		peakSize += float64(must.Get(process.NewStatus()).VmHWM)
		processorSeconds += must.Get(process.Stat()).CPUTime()
	}
	b.ReportMetric(peakSize/1e6, "peak-MB")
	b.ReportMetric(processorSeconds, "s-processor")
}
