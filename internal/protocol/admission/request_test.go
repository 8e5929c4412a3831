package admission_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"meridian.example/meridian/internal/protocol/admission"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// queueModel is a ledger whose rounds of one second pass a single queue, and then a fixed latency.
type queueModel struct {
	*chain
	round             uint64
	idleTime, latency time.Duration
}

// runRounds returns the mean distance of count used rounds, and the highest delay of their blocks.
func (m *queueModel) runRounds(count int, getServiceTime func() time.Duration) (distance float64, maxDelay time.Duration) {
	firstRound := m.round
	for range count {
		m.round = m.FindNextRound(m.round)
		startTime, serviceTime := time.Duration(m.round)*time.Second, getServiceTime()
		m.idleTime = max(m.idleTime, startTime) + serviceTime
		delay := m.idleTime + m.latency - startTime
		m.appendBlock(m.round, ledger.TableDecoded, m.ComputeRequest(time.Second, m.round, delay, delay-m.latency > time.Second))
		maxDelay = max(maxDelay, delay)
	}
	return float64(m.round-firstRound) / float64(count), maxDelay
}

func TestRoundsStartAtTheRateAtWhichTheyEnd(t *testing.T) {
	for _, serviceTime := range []time.Duration{1200 * time.Millisecond, 1700 * time.Millisecond, 3300 * time.Millisecond, 6 * time.Second} {
		m, random := &queueModel{chain: newChain(8), round: 8, latency: 100 * time.Millisecond}, rand.New(rand.NewPCG(1, uint64(serviceTime)))
		distance, maxDelay := m.runRounds(200, func() time.Duration { return time.Duration(float64(serviceTime) * (0.8 + 0.4*random.Float64())) })
		if distance > max(2, 1.4*serviceTime.Seconds()) || maxDelay > admission.Lag*serviceTime*6/5 {
			t.Errorf("with a service time of %v, rounds are %.2f apart and wait up to %v", serviceTime, distance, maxDelay)
		}
		getShortTime := func() time.Duration { return 200 * time.Millisecond }
		m.runRounds(6, getShortTime)
		distance, _ = m.runRounds(20, getShortTime)
		testutil.RequireEqual(t, fmt.Sprint("distance after a service time of ", serviceTime), distance, 1.0)
	}
}

func TestLatencyWithoutQueuesLeavesOutNoRound(t *testing.T) {
	m := &queueModel{chain: newChain(8), round: 8, latency: 1500 * time.Millisecond}
	m.runRounds(20, func() time.Duration { return 2 * time.Second })
	getShortTime := func() time.Duration { return 200 * time.Millisecond }
	m.runRounds(6, getShortTime)
	distance, _ := m.runRounds(50, getShortTime)
	testutil.RequireEqual(t, "distance", distance, 1.0)
}

func TestLongBreakRaisesTheAlarmAtOnce(t *testing.T) {
	for lead, expected := range map[uint8]bool{6: false, 11: true} {
		c := newChain(8)
		c.appendBlock(9, ledger.TableDecoded, admission.Request{LeadRounds: lead})
		testutil.RequireEqual(t, fmt.Sprint("IsGapLasting after a lead of ", lead), c.IsGapLasting(), expected)
	}
}
