package machines

import (
	"context"
	"flag"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/internal/tools/devnet"
)

// minReportedGap exceeds the time between two records without a fault.
const minReportedGap = 2 * time.Second

var (
	apiURLs      = flag.String("api-urls", "", "comma-separated APIs of three new machines of one member, and of another new member")
	apiTokenFile = flag.String("api-token-file", "", "the token of all -api-urls")
	loadEndTime  = flag.Int64("load-end-time", 0, "Unix second at which the clients of -api-urls stop; all faults must have ended")
	answerFile   = flag.String("answer-file", "answers.json", "receives every answer of -api-urls")
)

// TestMachinesOnSeparateHosts runs the workload and its checks against nodes that the caller starts and disturbs.
func TestMachinesOnSeparateHosts(t *testing.T) {
	if *apiURLs == "" {
		t.Skip("-api-urls is not set")
	}
	m := &memberTest{TB: t, Cluster: new(devnet.Cluster)}
	var nodes []*devnet.Member
	for url := range strings.SplitSeq(*apiURLs, ",") {
		nodes = append(nodes, &devnet.Member{Process: &devnet.Process{Name: url}, Client: must.Get(client.New(url, testutil.ReadFile(t, *apiTokenFile)))})
	}
	testutil.RequireEqual(t, "number of -api-urls", len(nodes), machineCount+1)
	m.Machines, m.Members = nodes[:machineCount], []*devnet.Member{nodes[0], nodes[machineCount]}
	for _, member := range m.Members {
		m.waitUntil(member.Name+" is caught up", func(ctx context.Context) bool {
			health, err := member.Client.GetHealth(ctx)
			member.Name = health.Name
			return err == nil && health.Height > 0 && health.IsCaughtUp
		})
	}
	t.Logf("machine %d leads at %d", m.waitForRoles(machineCount), time.Now().Unix())
	w := m.startWorkload()
	time.Sleep(time.Until(time.Unix(*loadEndTime, 0)))
	w.stopClients()
	m.requireSuccess(devnet.WriteJSON(*answerFile, w.answers))
	receiveTimes := slices.SortedFunc(maps.Values(w.receiveTimes), time.Time.Compare)
	for index, previous := range receiveTimes {
		if next := append(receiveTimes, time.Unix(*loadEndTime, 0))[index+1]; next.Sub(previous) > minReportedGap {
			t.Logf("no record arrives for %.2f s from %.2f on", next.Sub(previous).Seconds(), float64(previous.UnixMilli())/1000)
		}
	}
	m.waitForRoles(machineCount)
	w.checkRecords(machineCount)
}
