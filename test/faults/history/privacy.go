package history

import (
	"bytes"
	"cmp"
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
	entryCounts := map[memberRound]int{}
	for _, r := range c.requests {
		for _, location := range r.positions {
			key, limit := memberRound{r.Node, c.blocks[location.height].Round}, c.getConfiguration(location.height).Parameters.WriteCount
			if entryCounts[key]++; entryCounts[key] == limit+1 {
				c.reportViolation(RuleAllowance, "block %d has more than %d entries of %s", location.height, limit, r.Node)
			}
		}
	}
	c.CaseCounts[RuleAllowance] = len(c.blocks) + len(entryCounts)
	return entryCounts
}

// checkTraffic requires one upload size per configuration for accepted submissions.
// Any other submission may lack the shares of unreachable groups.
func (c *checker) checkTraffic(entryCounts map[memberRound]int) {
	sequences := map[uint64]uint64{} // by round
	for height, block := range c.blocks {
		sequences[block.Round] = c.getConfiguration(height).Sequence
	}
	sizes, isCompared := make([]int, len(c.tips)), map[memberRound]bool{}
	samples := c.listHealthSamples()
	for _, event := range samples {
		for _, traffic := range event.Health.Traffic {
			sequence, hasBlock := sequences[traffic.Round]
			if !hasBlock || !traffic.IsAccepted {
				continue
			}
			isCompared[memberRound{event.Node, traffic.Round}] = true
			if sizes[sequence] = cmp.Or(sizes[sequence], traffic.UploadBytes); traffic.UploadBytes != sizes[sequence] {
				c.reportViolation(RuleTraffic, "%s sent %d bytes in round %d, expected %d", event.Node, traffic.UploadBytes, traffic.Round, sizes[sequence])
			}
		}
	}
	for key := range isCompared {
		c.WritingRoundCount += min(1, entryCounts[key])
	}
	c.CaseCounts[RuleTraffic] = len(isCompared)
	c.IdleRoundCount = len(isCompared) - c.WritingRoundCount
	for _, event := range samples {
		for _, traffic := range event.Health.Traffic {
			// A size of 0 belongs to a configuration without an accepted submission.
			if !slices.ContainsFunc(sizes, func(size int) bool {
				return size == 0 || traffic.UploadBytes <= size && traffic.UploadBytes*ledger.GroupCount%size == 0
			}) {
				c.reportViolation(RuleTraffic, "%s sent %d bytes in round %d, expected 0 to 3 thirds of one of %v", event.Node, traffic.UploadBytes, traffic.Round, sizes)
			}
		}
	}
}

func (c *checker) listHealthSamples() []*Event {
	return slices.DeleteFunc(slices.Clone(c.events[KindTip]), func(event *Event) bool { return event.Health == nil })
}
