package history

import (
	"bytes"
	"maps"
	"slices"

	"meridian.example/meridian/ledger"
)

// memberRound identifies one member's submission.
type memberRound struct {
	node  string
	round uint64
}

// checkUnlinkability requires that no two entries share a key, and that a sealed
// record's entries show neither its length nor its body.
func (c *checker) checkUnlinkability() {
	keyHeights := map[ledger.PublicKey]uint64{}
	for _, height := range slices.Sorted(maps.Keys(c.blocks)) {
		for _, entry := range c.blocks[height].Entries {
			c.countCase(RuleLinkable)
			if earlier, exists := keyHeights[entry.PublicKey]; exists {
				c.reportViolation(RuleLinkable, "entry %s at height %d repeats a one-time key of height %d", entry.ID, height, earlier)
			}
			keyHeights[entry.PublicKey] = height
		}
	}
	for _, r := range c.requests {
		if !r.isSealed() {
			continue
		}
		for _, location := range r.positions {
			payload := c.blocks[location.height].Entries[location.index].Payload
			if len(payload) != ledger.MaxPayloadSize {
				c.reportViolation(RuleLinkable, "the entry of %s at %+v has %d bytes, expected %d", r.Key, location, len(payload), ledger.MaxPayloadSize)
			}
			c.countCase(RuleDisclosed)
			if prefix := r.Request.BodyPrefix; len(prefix) > 0 && bytes.Contains(payload, prefix) {
				c.reportViolation(RuleDisclosed, "the entry at %+v contains plaintext of %s", location, r.Key)
			}
		}
	}
}

// checkAllowances checks the number of entries per block and per member, and returns the latter.
func (c *checker) checkAllowances() map[memberRound]int {
	for _, height := range slices.Sorted(maps.Keys(c.blocks)) {
		if count, limit := len(c.blocks[height].Entries), c.getConfiguration(height).Parameters.RoundCapacity; count > limit {
			c.reportViolation(RuleAllowance, "block %d has %d entries, limit is %d", height, count, limit)
		}
	}
	entryCounts, isCounted := map[memberRound]int{}, map[position]bool{}
	for _, r := range c.requests {
		for _, location := range r.positions {
			if isCounted[location] {
				continue // The records of a pack share its entries.
			}
			isCounted[location] = true
			key, limit := memberRound{r.Node, c.blocks[location.height].Round}, c.getConfiguration(location.height).Parameters.WriteCount
			if entryCounts[key]++; entryCounts[key] == limit+1 {
				c.reportViolation(RuleAllowance, "block %d has more than %d entries of %s", location.height, limit, r.Node)
			}
		}
	}
	c.CaseCounts[RuleAllowance] = len(c.blocks) + len(entryCounts)
	return entryCounts
}

func (c *checker) listHealthSamples() []*Event {
	return slices.DeleteFunc(slices.Clone(c.events[KindTip]), func(event *Event) bool { return event.Health == nil || event.StartTime < c.upgradeTime })
}
