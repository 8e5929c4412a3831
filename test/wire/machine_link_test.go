//go:build linux

package wire

import (
	"context"
	"crypto/rand"
	"maps"
	"math"
	mathrand "math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/internal/tools/leakcheck"
	"meridian.example/meridian/internal/transport"
)

const (
	linkPeriod                    = 150 * time.Millisecond
	linkDatagramSize              = 1372
	shortLinkPairs, longLinkPairs = 60, 1000
	linkDelayVariable             = "WIRE_LINK_DELAY"
)

// The planted leak delays a datagram that has data.
var linkEdits = []testutil.Edit{
	testutil.ReplaceSource("internal/transport/machine_link.go", "		for getLinkTime() < writeTime {", "if l.datagram.Size > 100 && peer == l.peers[len(l.peers)-1] { writeTime += linkDelay }\n$0"),
	testutil.AddSource("internal/transport/injected_link.go", `package transport; import ("os"; "time")
		var linkDelay, _ = time.ParseDuration(os.Getenv("`+linkDelayVariable+`"))`),
}

// linkTrial observes the link of a member on three machines, which gets requests in one period of each pair.
type linkTrial struct {
	*devnet.Cluster
	t        *testing.T
	capture  *leakcheck.Capture
	features map[string][]leakcheck.SeriesPair
}

func startLinkTrial(t *testing.T, executable string, environment ...string) *linkTrial {
	shape := devnet.DefaultShape()
	shape.MemberCount, shape.MachineCount, shape.Parameters = 2, 3, shape.Parameters.WithRoundDuration(500*time.Millisecond)
	l := &linkTrial{Cluster: must.Get(devnet.Open(t.TempDir(), devnet.Options{Executable: executable, Shape: shape})), t: t, features: map[string][]leakcheck.SeriesPair{}}
	t.Cleanup(func() { testutil.RequireSuccess(t, l.Close()) })
	var ports []uint16
	for index, machine := range l.Machines {
		settings := must.Get(config.LoadMemberSettings(machine.SettingsFile))
		settings.MaxQueuedEntries, machine.Environment = 1_000_000, environment
		testutil.RequireSuccess(t, config.SaveSettings(machine.SettingsFile, settings))
		ports = append(ports, netip.MustParseAddrPort(l.Addresses.MachineLinks[index]).Port())
	}
	ctx, cancel := context.WithTimeout(t.Context(), readyTimeout)
	defer cancel()
	testutil.RequireSuccess(t, l.Start())
	testutil.RequireSuccess(t, l.WaitUntilReady(ctx))
	l.capture = must.Get(leakcheck.StartCapture("lo", ports, func(flow leakcheck.Flow) bool { return flow.IsUDP }))
	t.Cleanup(func() { testutil.RequireSuccess(t, l.capture.Close()) })
	return l
}

// postRecords keeps each machine busy with incompressible lists for linkPeriod, and returns the number of acknowledged ones.
func (l *linkTrial) postRecords() int64 {
	var clients sync.WaitGroup
	var count atomic.Int64
	end := time.Now().Add(linkPeriod)
	for _, machine := range l.Machines {
		clients.Go(func() {
			for time.Now().Before(end) {
				items := make([]client.Submission, 4)
				for index := range items {
					items[index] = client.Submission{Recipients: []string{l.Members[1].Name}, Payload: make([]byte, 900), IdempotencyKey: rand.Text()}
					rand.Read(items[index].Payload)
				}
				if _, err := machine.Client.SubmitBatch(l.t.Context(), items); err == nil {
					count.Add(1)
				}
			}
		})
	}
	clients.Wait()
	return count.Load()
}

// extractFeatures returns, in microseconds, the times between the datagrams of one sender from start on.
func (l *linkTrial) extractFeatures(packets []leakcheck.Packet, start time.Time) map[string][]float64 {
	features, latestOfFlow, latestOfSender := map[string][]float64{}, map[leakcheck.Flow]int64{}, map[netip.AddrPort]leakcheck.Packet{}
	for _, packet := range packets {
		if testutil.RequireEqual(l.t, "size of a datagram", packet.Size, linkDatagramSize); !packet.IsUpload || packet.Time < start.UnixNano() || packet.Time >= start.Add(linkPeriod).UnixNano() {
			continue
		}
		if previous := latestOfFlow[packet.Flow]; previous > 0 {
			interval := time.Duration(packet.Time - previous)
			features["interval"] = append(features["interval"], interval.Seconds()*1e6)
			features["deviation of the interval"] = append(features["deviation of the interval"], math.Abs((interval-transport.LinkInterval).Seconds()*1e6))
		}
		machineIndex := func(p leakcheck.Packet) int { return slices.Index(l.Addresses.MachineLinks, p.Server.String()) }
		if previous, isKnown := latestOfSender[packet.Client]; isKnown && machineIndex(previous) < machineIndex(packet) {
			features["gap between the two peers"] = append(features["gap between the two peers"], float64(packet.Time-previous.Time)/1e3)
		}
		latestOfFlow[packet.Flow], latestOfSender[packet.Client] = packet.Time, packet
	}
	features["count"] = []float64{float64(len(features["interval"]))}
	return features
}

// observePairs returns the features that have leaked in all pairs so far.
func (l *linkTrial) observePairs(pairCount int) (leaking []string) {
	requestCount := int64(0)
	for range pairCount {
		var activeStart, idleStart time.Time
		for _, isActive := range [][]bool{{true, false}, {false, true}}[mathrand.IntN(2)] {
			if isActive {
				activeStart = time.Now()
				requestCount += l.postRecords()
			} else {
				idleStart = time.Now()
				time.Sleep(linkPeriod)
			}
			time.Sleep(4 * transport.LinkInterval) // The followers apply the last change.
		}
		packets := must.Get(l.capture.TakePackets())
		active, idle := l.extractFeatures(packets, activeStart), l.extractFeatures(packets, idleStart)
		for name := range active {
			l.features[name] = append(l.features[name], leakcheck.SeriesPair{Active: active[name], Idle: idle[name]})
		}
	}
	testutil.RequireEqual(l.t, "requests were acknowledged, and all features observed", requestCount > 0 && len(l.features) == 4, true)
	for _, name := range slices.Sorted(maps.Keys(l.features)) {
		auc, hasLeak := leakcheck.CompareSeries(l.features[name], len(l.features))
		if l.t.Logf("%s: AUC %.3f in %d pairs, leak %t", name, auc, len(l.features[name]), hasLeak); hasLeak {
			leaking = append(leaking, name)
		}
	}
	return leaking
}

func TestMachineLink(t *testing.T) {
	testutil.SkipIfShort(t)
	executable, pairCount := prepareExecutable(t, linkEdits...), shortLinkPairs
	if *isLong {
		pairCount = longLinkPairs
	}
	t.Run("requests", func(t *testing.T) {
		if leaking := startLinkTrial(t, executable).observePairs(pairCount); len(leaking) > 0 {
			t.Errorf("the features %q of the link depend on the member's requests", leaking)
		}
	})
	// It adds pairs until it detects the delay, so noise costs only time.
	t.Run("planted_delay", func(t *testing.T) {
		trial := startLinkTrial(t, executable, linkDelayVariable+"=100us")
		for observedCount := 0; len(trial.observePairs(shortLinkPairs/2)) == 0; observedCount += shortLinkPairs / 2 {
			testutil.RequireEqual(t, "the planted delay is detected within the limit", observedCount < longLinkPairs, true)
		}
	})
}
