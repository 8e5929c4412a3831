package timeline

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"meridian.example/meridian/ledger"
)

// The one-way messages between servers, and the syncs, that follow each other from the
// submission deadline to the certificate.
const serverMessageCount, syncCount = 13, 3

// Demand is what a round asks of the hardware, and the distances that no process can measure.
type Demand struct {
	Parameters  ledger.Parameters
	MemberCount int
	// LateBytes is what a member can send only once it has the round's entries, and DownloadBytes what it receives.
	LateBytes, DownloadBytes         int
	MemberRoundTrip, ServerRoundTrip time.Duration
}

// LimitTerm is one summand of a [Limit], in milliseconds.
type LimitTerm struct {
	Name    string  `json:"name"`
	P50     float64 `json:"p50_ms"`
	P99     float64 `json:"p99_ms"`
	Formula string  `json:"formula"`
}

// Limit is a lower bound of the latency with the run's hardware, round duration and message
// sizes. It counts no curve arithmetic and no work on shares.
type Limit struct {
	P50   float64     `json:"p50_ms"`
	P99   float64     `json:"p99_ms"`
	Terms []LimitTerm `json:"terms"`
}

// addFixedTerm adds a duration that every entry takes.
func (l *Limit) addFixedTerm(name string, seconds float64, formula string) {
	l.addTerm(LimitTerm{name, 1000 * seconds, 1000 * seconds, formula})
}

// addUniformTerm adds a duration of which an entry takes a uniformly distributed part.
func (l *Limit) addUniformTerm(name string, seconds float64, formula string) {
	l.addTerm(LimitTerm{name, 500 * seconds, 990 * seconds, formula})
}

func (l *Limit) addTerm(term LimitTerm) {
	term.P50, term.P99 = roundToTenths(term.P50), roundToTenths(term.P99)
	l.P50, l.P99, l.Terms = roundToTenths(l.P50+term.P50), roundToTenths(l.P99+term.P99), append(l.Terms, term)
}

// countCores returns the cores of the distinct machines of traces.
func countCores(traces []*Trace) (total int) {
	coreCounts := make(map[string]int)
	for _, trace := range traces {
		coreCounts[trace.Hardware.Host] = max(coreCounts[trace.Hardware.Host], trace.Hardware.CoreCount)
	}
	for _, count := range coreCounts {
		total += count
	}
	return total
}

// ComputeLimit returns nil unless a server has measured its hardware. It takes the best speeds of all servers.
func ComputeLimit(demand Demand, servers, members []*Trace) *Limit {
	servers = slices.DeleteFunc(slices.Clone(servers), func(t *Trace) bool {
		return min(t.Hardware.HashRate, t.Hardware.LoopbackRate) <= 0 || t.Hardware.CoreCount <= 0
	})
	if len(servers) == 0 {
		return nil
	}
	best, linkRate := servers[0].Hardware, 0.0
	for _, server := range servers {
		h := server.Hardware
		best.HashRate, best.LoopbackRate, best.SyncDuration = max(best.HashRate, h.HashRate), max(best.LoopbackRate, h.LoopbackRate), min(best.SyncDuration, h.SyncDuration)
		linkRate += h.LinkRate
	}
	rate, carrier := linkRate, fmt.Sprintf("%d links of together %.1f Gbit/s", len(servers), linkRate*8/1e9)
	if linkRate == 0 {
		rate, carrier = best.LoopbackRate*float64(countCores(servers)), fmt.Sprintf("%d cores at %.1f GB/s of loopback TCP", countCores(servers), best.LoopbackRate/1e9)
	}
	memberCores := cmp.Or(countCores(members), demand.MemberCount)
	lateBytes, downloadBytes := float64(demand.MemberCount*demand.LateBytes), float64(demand.MemberCount*demand.DownloadBytes)
	l := new(Limit)
	l.addUniformTerm("next round", demand.Parameters.RoundDuration.Seconds(), "a uniform part of a round")
	l.addFixedTerm("collect", max(demand.Parameters.SendWindow.Seconds(), lateBytes/rate),
		fmt.Sprintf("the send window, or %.0f MB of late parts over %s", lateBytes/1e6, carrier))
	l.addFixedTerm("distance", (demand.MemberRoundTrip + serverMessageCount*demand.ServerRoundTrip/2).Seconds(),
		fmt.Sprintf("a member's round trip of %s, and %d messages of %s between servers", demand.MemberRoundTrip, serverMessageCount, demand.ServerRoundTrip/2))
	l.addFixedTerm("disk", (syncCount * best.SyncDuration).Seconds(), fmt.Sprintf("%d syncs of %s", syncCount, best.SyncDuration.Round(time.Microsecond)))
	deliverSeconds, verifySeconds := downloadBytes/rate, downloadBytes/best.HashRate/float64(min(memberCores, demand.MemberCount))
	l.addUniformTerm("deliver", deliverSeconds, fmt.Sprintf("%.0f MB over %s", downloadBytes/1e6, carrier))
	l.addUniformTerm("verify", verifySeconds,
		fmt.Sprintf("%.0f MB hashed by %d cores at %.1f GB/s", downloadBytes/1e6, min(memberCores, demand.MemberCount), best.HashRate/1e9))
	// The member that sends its late part first can get its block first.
	roundSeconds, totalSeconds := demand.Parameters.RoundDuration.Seconds(), deliverSeconds+verifySeconds
	spreadSeconds := max(0, totalSeconds-lateBytes/rate)
	l.addTerm(LimitTerm{
		"overlap", 500 * (spreadSeconds - totalSeconds), 1000*computeP99OfSum(roundSeconds, spreadSeconds) - 990*(roundSeconds+totalSeconds),
		"members that collect first deliver first, and few entries wait long both for their round and for the block",
	})
	return l
}

// computeP99OfSum returns the 99th percentile of the sum of two independent variables, which are uniform from 0 to a and to b.
func computeP99OfSum(a, b float64) float64 {
	const tail = 0.01
	if a, b = max(a, b), min(a, b); b < 2*tail*a {
		return (1-tail)*a + b/2
	}
	return a + b - math.Sqrt(2*tail*a*b)
}
