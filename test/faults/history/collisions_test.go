package history

import (
	"testing"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/testutil"
)

// In this history the record x has a copy of two entries for recipient at height 4, and
// its last copy of one entry for shipper at height 5.
func TestCheckCollisionsOfASplitRecord(t *testing.T) {
	for name, test := range map[string]struct {
		attemptCount, collisionCount, caseCount int
		expected                                Rule
	}{
		"no retry":                        {3, 0, 0, ""},
		"reported collision":              {4, 1, 1, ""},
		"unreported collision":            {4, 0, 1, RuleCollision},
		"one of two collisions reported":  {5, 1, 1, RuleCollision},
		"saved entries called collisions": {4, 3, 1, RuleCollision},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(validBlocks)
			s.addKeylessRecord("x")
			s.addHealth(client.Health{Round: 4, IsWritable: true})
			firstCopy, lastCopy := describeCopy("x", "sx1", 4), describeCopy("x", "sx3", 5)
			firstCopy.EntryIDs = append(firstCopy.EntryIDs, getID("sx2"))
			s.deliverBlock(s.chain.AppendBlock(s.addDecoys(newEntry("sx1"), newEntry("sx2"))...))
			s.deliverBlock(s.chain.AppendBlock(s.addDecoys(newEntry("sx3"))...))
			s.addEvent(Event{Kind: KindInbox, Node: recipient, Records: []ListedRecord{firstCopy}})
			s.addEvent(Event{Kind: KindInbox, Node: shipper, Records: []ListedRecord{lastCopy}})
			s.addEvent(Event{Kind: KindStatus, Node: author, Key: "x", Status: &client.EntryStatus{
				ID: lastCopy.ID, EntryIDs: lastCopy.EntryIDs, State: client.StateSaved, Height: 5, Round: 5, Time: getRoundStart(5),
				Attempts: test.attemptCount, Collisions: test.collisionCount,
			}})
			s.addEvent(Event{Kind: KindFinal, Node: author})
			s.requireVerdict(t, test.expected)
			testutil.RequireEqual(t, "cases of the rule", Check(s.chain.Genesis, s.events).CaseCounts[RuleCollision], test.caseCount)
		})
	}
}
