package machines

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"meridian.example/meridian/internal/testutil"
)

// filterPair exchanges a datagram each way every 5 ms, and records those that machine 0 gets.
type filterPair struct {
	filters  [2]*ReplayFilter
	now      time.Duration
	recorded [][2]uint64
	// isCut[i] drops the datagrams to machine i.
	isCut [2]bool
	// afterStep may be nil.
	afterStep func()
}

// exchangeDatagrams returns the percentage of datagrams that machine 0 has accepted.
func (p *filterPair) exchangeDatagrams(duration time.Duration) int {
	acceptedCount, count := 0, int(duration/(5*time.Millisecond))
	for range count {
		p.now += 5 * time.Millisecond
		if stamp, echo := p.filters[0].GetStamps(p.now); !p.isCut[1] {
			p.filters[1].Accept(p.now, stamp, echo)
		}
		if stamp, echo := p.filters[1].GetStamps(p.now); !p.isCut[0] {
			if p.recorded = append(p.recorded, [2]uint64{stamp, echo}); p.filters[0].Accept(p.now, stamp, echo) {
				acceptedCount++
			}
		}
		if p.afterStep != nil {
			p.afterStep()
		}
	}
	return 100 * acceptedCount / count
}

func newFilterPair(t *testing.T) *filterPair {
	p := &filterPair{filters: [2]*ReplayFilter{{Base: math.MaxUint64 - 1e8}, {Base: 1 << 40}}} // The first one's stamps wrap.
	testutil.RequireEqual(t, "accepted percentage at the start", p.exchangeDatagrams(time.Second), 100)
	return p
}

func TestNoReplayIsAccepted(t *testing.T) {
	for name, disturb := range map[string]func(*filterPair){
		"a running link":            func(*filterPair) {},
		"a silent peer":             func(p *filterPair) { p.isCut = [2]bool{true, true} },
		"a restart of the receiver": func(p *filterPair) { p.filters[0], p.isCut = &ReplayFilter{Base: 1 << 50}, [2]bool{true, true} },
	} {
		p, random := newFilterPair(t), rand.New(rand.NewPCG(1, 1))
		disturb(p)
		p.afterStep = func() {
			for _, replayed := range [][2]uint64{p.recorded[random.IntN(len(p.recorded))], p.recorded[len(p.recorded)-1], p.recorded[0]} {
				testutil.RequireEqual(t, name+": a replay is accepted", p.filters[0].Accept(p.now, replayed[0], replayed[1]), false)
			}
		}
		expected := map[bool]int{false: 100, true: 0}[p.isCut[0]]
		testutil.RequireEqual(t, name+": accepted percentage", p.exchangeDatagrams(5*time.Second), expected)
	}
}

func TestWithheldDatagramExpires(t *testing.T) {
	p := newFilterPair(t)
	p.isCut[0] = true
	p.exchangeDatagrams(time.Second)
	stamp, echo := p.filters[1].GetStamps(p.now)
	testutil.RequireEqual(t, "the late datagram is accepted", p.filters[0].Accept(p.now+maxEchoAge+1, stamp, echo), false)
}

func TestFiltersRecoverFromRestartsAndCuts(t *testing.T) {
	p := newFilterPair(t)
	for index := range p.filters {
		p.filters[index] = &ReplayFilter{Base: uint64(index+1) << 55}
		p.exchangeDatagrams(silenceTimeout)
		testutil.RequireEqual(t, "accepted percentage after a restart", p.exchangeDatagrams(time.Second), 100)
	}
	p.isCut[1] = true
	p.exchangeDatagrams(maxEchoAge)
	testutil.RequireEqual(t, "accepted percentage of a peer that hears nothing", p.exchangeDatagrams(time.Second), 0)
	p.isCut[1] = false
	testutil.RequireEqual(t, "accepted percentage after the cut", p.exchangeDatagrams(time.Second), 100)
}
