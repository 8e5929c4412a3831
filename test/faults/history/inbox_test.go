package history

import (
	"slices"
	"testing"

	"meridian.example/meridian/client"
	"meridian.example/meridian/ledger"
)

const shipper = "member-2"

// addKeylessRecord acknowledges a record to recipient and shipper, whose ID is no entry's.
func (s *scenario) addKeylessRecord(key string) {
	s.addEvent(Event{Kind: KindRequest, Node: author, Key: key, Request: &Request{IsKeyless: true, Recipients: []string{recipient, shipper}, BodyHash: HashBody([]byte(key))}})
	s.addEvent(Event{Kind: KindResponse, Node: author, Key: key, Status: &client.EntryStatus{ID: getID("id/" + key), State: client.StateQueued}})
}

// describeCopy returns the record key as the entry with payload holds it at height.
func describeCopy(key, payload string, height uint64) ListedRecord {
	return ListedRecord{ID: getID("id/" + key), EntryIDs: []ledger.Hash{getID(payload)}, Author: author, BodyHash: HashBody([]byte(key)), Height: height, Time: getRoundStart(height)}
}

// In this history the record y is saved at height 4 and waits for x, which is saved at height 5 for
// recipient and at height 6 for shipper.
func TestCheckHeldAndSplitRecords(t *testing.T) {
	const heldPage, releasedPage, shipperPage = 2, 3, 5
	getPage := func(s *scenario, ordinal int) *Event { return s.findEvent(KindInbox, ordinal) }
	for name, test := range map[string]struct {
		expected Rule
		mutate   func(*scenario)
	}{
		"valid":       {"", func(*scenario) {}},
		"silent hold": {RuleInbox, func(s *scenario) { getPage(s, heldPage).Omissions = nil }},
		"short hold of a follower": {"", func(s *scenario) {
			getPage(s, heldPage).Omissions, getPage(s, heldPage).IsFollower = nil, true
		}},
		"omission of other blocks": {RuleInbox, func(s *scenario) { getPage(s, heldPage).Omissions[0].FirstHeight = 5 }},
		"ledger order":             {RuleMisordered, func(s *scenario) { slices.Reverse(getPage(s, releasedPage).Records) }},
		"hold without a predecessor": {RuleInbox, func(s *scenario) {
			s.findEvent(KindRequest, 4).Request.IsKeyless, s.findEvent(KindRequest, 4).Request.OrderingKey = false, "x"
		}},
		"gap without a loss":     {RuleMisordered, func(s *scenario) { getPage(s, releasedPage).Records[1].FollowsGap = true }},
		"record never released":  {RuleInbox, func(s *scenario) { getPage(s, releasedPage).Records = getPage(s, releasedPage).Records[:1] }},
		"height of another copy": {RuleTime, func(s *scenario) { getPage(s, shipperPage).Records[0].Height = 5 }},
		"other ID in the copy":   {RuleDuplicated, func(s *scenario) { getPage(s, shipperPage).Records[0].ID[0]++ }},
		"other order of a reader": {RuleInbox, func(s *scenario) {
			s.addEvent(Event{Kind: KindInbox, Node: shipper, Stream: 1, Records: getPage(s, shipperPage).Records[1:]})
		}},
		"more copies than recipients": {RuleDuplicated, func(s *scenario) {
			s.deliverBlock(s.chain.AppendBlock(s.addDecoys(newEntry("sx3"))...))
			s.addEvent(Event{Kind: KindStatus, Node: author, Key: "x", Status: &client.EntryStatus{ID: getID("id/x"), EntryIDs: []ledger.Hash{getID("sx3")}, State: client.StateSubmitted}})
		}},
		"cancelled and delivered": {RuleCancelled, func(s *scenario) {
			s.addEvent(Event{Kind: KindStatus, Node: author, Key: "y", Status: &client.EntryStatus{ID: getID("id/y"), State: client.StateCancelled}})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(validBlocks)
			s.addKeylessRecord("x")
			s.addKeylessRecord("y")
			s.deliverBlock(s.chain.AppendBlock(s.addDecoys(newEntry("sy"))...))
			s.addEvent(Event{Kind: KindInbox, Node: recipient, ScannedHeight: 4, Omissions: []client.Omission{{Kind: client.OmissionHeldRecords, FirstHeight: 4, LastHeight: 4}}})
			s.deliverBlock(s.chain.AppendBlock(s.addDecoys(newEntry("sx1"))...))
			s.addEvent(Event{Kind: KindInbox, Node: recipient, Records: []ListedRecord{describeCopy("x", "sx1", 5), describeCopy("y", "sy", 4)}})
			s.addEvent(Event{Kind: KindInbox, Node: recipient, ScannedHeight: 5})
			s.deliverBlock(s.chain.AppendBlock(s.addDecoys(newEntry("sx2"))...))
			s.addEvent(Event{Kind: KindInbox, Node: shipper, Records: []ListedRecord{describeCopy("x", "sx2", 6), describeCopy("y", "sy", 4)}})
			test.mutate(s)
			s.addEvent(Event{Kind: KindFinal, Node: author})
			s.requireVerdict(t, test.expected)
		})
	}
}
