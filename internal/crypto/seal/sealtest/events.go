// Package sealtest generates realistic record bodies for tests and benchmarks.
package sealtest

import (
	"fmt"
	"math/rand/v2"
	"time"
)

// EventsPerContainer is the number of events that name one container.
const EventsPerContainer = 8

// containersInTransit is the distance between two events of one container.
const containersInTransit = 5000

// GetContainerNumber returns the container number of the event index.
func GetContainerNumber(index int) string {
	container := index/(EventsPerContainer*containersInTransit)*containersInTransit + index%containersInTransit
	owners := [...]string{"MSKU", "MSCU", "CMAU", "HLXU", "TGHU", "OOLU"}
	return fmt.Sprintf("%s%07d", owners[container%len(owners)], (container*7_368_787+1_234_567)%10_000_000)
}

// GenerateEvent returns an equipment event in the style of DCSA Track and Trace, with a
// random UUID and its own times. Equal indexes give equal events.
func GenerateEvent(index int) []byte {
	random := rand.New(rand.NewPCG(uint64(index), 1))
	instant := time.Date(2026, 3, 1, 0, 0, 7*index+random.IntN(7), 0, time.UTC)
	codes := [...]string{"GTIN", "LOAD", "DISC", "GTOT"}
	ports := [...]string{"NLRTM", "DEHAM", "SGSIN", "USLAX", "BRSSZ"}
	call := index / 400
	return fmt.Appendf(nil, `{"eventID":"%08x-%04x-4%03x-a%03x-%012x","eventCreatedDateTime":%q,"eventType":"EQUIPMENT",`+
		`"eventClassifierCode":"ACT","eventDateTime":%q,"equipmentEventTypeCode":%q,"equipmentReference":%q,"ISOEquipmentCode":%q,`+
		`"emptyIndicatorCode":"LADEN","documentReferences":[{"documentReferenceType":"BKG","documentReferenceValue":"BK%07d"}],`+
		`"transportCall":{"transportCallID":"TC-%06d","carrierServiceCode":"FE%d","exportVoyageNumber":"%03dE","UNLocationCode":%q,`+
		`"facilityCode":"CT%d","facilityCodeListProvider":"SMDG","facilityTypeCode":"POTE","modeOfTransport":"VESSEL",`+
		`"vessel":{"vesselIMONumber":"9%06d","vesselName":"Northern Example","vesselFlag":"DK"}}}`,
		random.Uint32(), random.IntN(1<<16), random.IntN(1<<12), random.IntN(1<<12), random.Int64N(1<<48),
		instant.Add(time.Duration(random.IntN(30))*time.Second).Format(time.RFC3339), instant.Format(time.RFC3339),
		codes[random.IntN(len(codes))], GetContainerNumber(index), [...]string{"22G1", "42G1", "45R1"}[index%3], 4_000_000+index/6,
		call, call%9, call%1000, ports[call%len(ports)], call%4, call*7919%1_000_000)
}
