package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"meridian.example/meridian/test/faults/history"
)

const (
	// The port seals each event to the first hubCount members, as customs and the carrier, and to one other.
	hubCount           = 2
	minPortMemberCount = hubCount + 2
	// After every listInterval events, from the first half of that on, it also submits a list of listLength in one batch.
	listInterval, listLength = 240, 300
	eventSize                = 900
	// eventTemplate has about as many incompressible bytes as a DCSA event.
	eventTemplate = `{"eventID":"%032x","eventType":"EQUIPMENT","eventClassifierCode":"ACT","equipmentEventTypeCode":"LOAD",` +
		`"transportCall":{"transportCallID":"%032x","UNLocationCode":"NLRTM","facilityTypeCode":"POTE","modeOfTransport":"VESSEL"},` +
		`"documentReferences":[{"documentReferenceType":"BKG","documentReferenceValue":"%032x"}]}`
)

// isPort selects the last member, which has the fewest other requests.
func (d *driver) isPort() bool {
	return d.PortRate > 0 && d.member.Index == d.Layout.Shape.MemberCount-1
}

// generateEvents creates the port's records, which have no ordering key, in an open-loop Poisson process.
func (d *driver) generateEvents(ctx context.Context, loadEnd <-chan struct{}) {
	random, runID, eventCount := rand.New(rand.NewPCG(^d.Seed, ^uint64(d.member.Index))), history.GetTime(), 0
	drawEvents := func(count int) (events []*request) {
		for range count {
			r := &request{key: fmt.Sprintf("%s/%x/event-%d", d.name, runID, eventCount), isListed: count > 1, shouldCancel: random.Float64() < cancelledShare}
			r.IsKeyless, r.IsEvent, r.BodySize, r.Label = true, true, eventSize, drawLabel(random)
			for index := range hubCount {
				r.Recipients = append(r.Recipients, d.getMemberName(index))
			}
			r.Recipients = append(r.Recipients, d.getMemberName(hubCount+random.IntN(d.member.Index-hubCount)))
			r.describeBody()
			events, eventCount = append(events, r), eventCount+1
		}
		return events
	}
	for arrival, arrivalCount := time.Now(), 1; ; arrivalCount++ {
		arrival = arrival.Add(time.Duration(random.ExpFloat64() / d.PortRate * float64(time.Second)))
		select {
		case <-ctx.Done():
			return
		case <-loadEnd:
			return
		case <-time.After(time.Until(arrival)):
		}
		d.addRequests(drawEvents(1)...)
		if arrivalCount%listInterval == listInterval/2 {
			d.addRequests(drawEvents(listLength)...)
		}
	}
}

// writeEvent replaces the random bytes of text with an event and spaces.
func writeEvent(text []byte) {
	copy(text, fmt.Sprintf("%-*s", len(text), fmt.Sprintf(eventTemplate, text[:16], text[16:32], text[32:48])))
}
