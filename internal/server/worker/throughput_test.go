package worker

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/testutil"
)

// measureRound sends 400 stripes to receivers of which isSilent selects those that acknowledge nothing. It
// returns the load that the meter has measured.
func (l *mockLink) measureRound(isSilent func(index int) bool) float64 {
	round := l.queue.round + 1
	for index := range 400 {
		connection := &linkConnection{link: l}
		if isSilent(index) {
			connection.extraDelay = time.Hour
		}
		l.queue.addStripe(classRegular, pendingStripe{connection: connection, round: round, body: testStripe})
	}
	for l.queue.sendDueStripes(l.now) || len(l.queue.meter.transfers) > 0 {
		l.now += burstInterval
	}
	l.now = max(l.now, l.freeTime) + time.Second
	return l.queue.meter.getLoad()
}

func newMeasuredLink() *mockLink {
	link := newMockLink()
	link.queue.meter.neededRate = 400 * testStripeSize
	return link
}

func TestMeterFindsTheRateOfAFullLinkAndItsRecovery(t *testing.T) {
	isSilent := func(int) bool { return false }
	for _, share := range []float64{0.6, 0.3} {
		link := newMeasuredLink()
		link.rate = share * link.queue.meter.neededRate
		for round := range 10 {
			if load := link.measureRound(isSilent); load < 0.9/share || load > 1.15/share {
				t.Errorf("round %d has load %.2f on a link with %g of the needed rate, expected about %.2f", round, load, share, 1/share)
			}
		}
		link.rate = testLinkRate
		testutil.RequireEqual(t, "load of the first round at full rate", link.measureRound(isSilent), 0)
	}
}

func TestSilentThirdOfTheReceiversFeignsNoFullLink(t *testing.T) {
	for first := 0; first <= 400-133; first += 89 {
		if load := newMeasuredLink().measureRound(func(index int) bool { return index >= first && index < first+133 }); load > 0 {
			t.Errorf("the load is %.2f if the 133 receivers from %d on are silent, expected 0", load, first)
		}
	}
}

func TestMeasuredRateExpires(t *testing.T) {
	meter := throughputMeter{neededRate: testLinkRate}
	meter.assumeOverload()
	for range maxRateAge {
		meter.countBlock()
	}
	testutil.RequireEqual(t, "load after maxRateAge blocks", meter.getLoad(), 2)
	meter.countBlock()
	testutil.RequireEqual(t, "load after one more", meter.getLoad(), 0)
}

// slowStartConnection acknowledges the start of a stripe without its extraDelay.
type slowStartConnection struct{ *linkConnection }

func (c slowStartConnection) GetSendState() node.SendState {
	state := c.linkConnection.GetSendState()
	if c.ackTime != 0 && c.link.now >= c.ackTime-c.extraDelay {
		state.AcknowledgedBytes = max(state.AcknowledgedBytes, 2)
	}
	return state
}

// Rounds fill 87% of the link, and each stripe takes several round trips.
func TestSlowStartOfLargeStripesFeignsNoFullLink(t *testing.T) {
	link := newMockLink()
	link.queue.meter.neededRate = 0.87 * testLinkRate
	for index := range 400 {
		connection := slowStartConnection{&linkConnection{link: link, extraDelay: time.Duration(200+index%7*10) * time.Millisecond}}
		link.queue.addStripe(classRegular, pendingStripe{connection: connection, round: 1, body: testStripe})
	}
	for link.queue.sendDueStripes(link.now) || len(link.queue.meter.transfers) > 0 {
		link.now += burstInterval
	}
	testutil.RequireEqual(t, "load", link.queue.meter.getLoad(), 0)
}
