package machines

import (
	"crypto/rand"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"meridian.example/meridian/client"
	"meridian.example/meridian/document"
	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/crypto/seal/sealtest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/tools/devnet"
)

// BenchmarkFailover needs -round 1s for the figures of the manual, and a fixed -benchtime such as 5x.
func BenchmarkFailover(b *testing.B) {
	m := newMemberTest(b)
	m.insertRelays()
	m.setMachineCount(machineCount)
	m.startAllExcept()
	w, durations := m.startWorkload(), map[string][]time.Duration{}
	for b.Loop() {
		for _, fault := range leaderFaults[:3] {
			time.Sleep(4*time.Second + mathrand.N(*roundDuration)) // The fault has any phase.
			durations[fault.name] = append(durations[fault.name], w.applyFault(fault))
		}
	}
	w.stopClients()
	m.waitForRoles(machineCount)
	w.checkRecords(machineCount)
	for name, list := range durations {
		b.ReportMetric(slices.Min(list).Seconds(), name+"-min-s")
		b.ReportMetric(slices.Max(list).Seconds(), name+"-max-s")
	}
}

// sumProcessorSeconds returns 0 outside Linux.
func sumProcessorSeconds(machine *devnet.Member) (seconds float64) {
	for _, id := range machine.ListPIDs() {
		if process, err := procfs.NewProc(id); err == nil {
			seconds += must.Get(process.Stat()).CPUTime()
		}
	}
	return seconds
}

// BenchmarkAcknowledgement posts 7 events a second in turn to a member on one machine, the leader and a follower,
// and then a list to each.
func BenchmarkAcknowledgement(b *testing.B) {
	for _, isPrivate := range []bool{false, true} {
		b.Run(fmt.Sprint("private=", isPrivate), func(b *testing.B) {
			m := newMemberTest(b)
			for index := range machineCount {
				m.editSettings(index, func(s *config.MemberSettings) { s.PrivateMachineLink = isPrivate })
			}
			m.startAllExcept()
			leaderIndex := m.waitForRoles(machineCount)
			nodes := map[string]*devnet.Member{"single": m.Members[2], "leader": m.Machines[leaderIndex], "follower": m.Machines[(leaderIndex+1)%machineCount]}
			durations, startSeconds, startTime := map[string][]time.Duration{}, map[string]float64{}, time.Now()
			newEvent := func() client.Submission {
				return client.Submission{Recipients: []string{m.Members[1].Name}, Payload: sealtest.GenerateEvent(mathrand.IntN(1e6)), IdempotencyKey: rand.Text()}
			}
			for name, node := range nodes {
				startSeconds[name] = sumProcessorSeconds(node)
			}
			for b.Loop() {
				for name, node := range nodes {
					time.Sleep(mathrand.N(2 * postInterval / 3))
					postTime := time.Now()
					must.Get(node.Client.Submit(b.Context(), newEvent()))
					durations[name] = append(durations[name], time.Since(postTime))
				}
			}
			for name, list := range durations {
				slices.Sort(list)
				b.ReportMetric(list[len(list)/2].Seconds()*1000, name+"-p50-ms")
				b.ReportMetric(list[len(list)*99/100].Seconds()*1000, name+"-p99-ms")
				b.ReportMetric((sumProcessorSeconds(nodes[name])-startSeconds[name])/time.Since(startTime).Seconds(), name+"-cores")
			}
			for name, node := range nodes {
				events := make([]client.Submission, client.MaxBatchItemCount)
				for index := range events {
					events[index] = newEvent()
				}
				postTime := time.Now()
				must.Get(node.Client.SubmitBatch(b.Context(), events))
				b.ReportMetric(time.Since(postTime).Seconds(), name+"-list-s")
			}
		})
	}
}

// BenchmarkDocument posts an incompressible document of the largest size to the leader. It needs -benchtime 1x.
func BenchmarkDocument(b *testing.B) {
	m := newMemberTest(b)
	m.startAllExcept()
	leader := m.Machines[m.waitForRoles(machineCount)].Client
	for b.Loop() {
		file := client.File{Name: "large.pdf", Content: io.LimitReader(rand.Reader, document.MaxSize)}
		_, err := leader.SubmitDocument(b.Context(), client.Submission{Recipients: []string{m.Members[1].Name}}, file)
		m.requireSuccess(err)
	}
}
