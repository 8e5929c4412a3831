package history

import (
	"slices"
	"sort"
)

// heightSample is the highest block that had been delivered at a time.
type heightSample struct {
	time   int64
	height uint64
}

// loadKnownHeights stores ascending samples for each node, and under "" for all nodes.
func (c *checker) loadKnownHeights() {
	for _, event := range c.events[KindBlock] {
		for _, node := range []string{event.Node, ""} {
			if samples := c.knownHeights[node]; len(samples) == 0 || samples[len(samples)-1].height < event.Block.Height {
				c.knownHeights[node] = append(samples, heightSample{event.EndTime, event.Block.Height})
			}
		}
	}
}

// getKnownHeight returns the highest block that a member had delivered when event began.
// One round allows for the clock error of other nodes.
func (c *checker) getKnownHeight(event *Event) (height uint64) {
	for node, margin := range map[string]int64{event.Node: 0, "": int64(c.genesis.Configuration.Parameters.RoundDuration)} {
		samples := c.knownHeights[node]
		if end := sort.Search(len(samples), func(index int) bool { return samples[index].time >= event.StartTime-margin }); end > 0 {
			height = max(height, samples[end-1].height)
		}
	}
	return height
}

// checkUnsavedReceipts requires that a member calls no request unsaved that is in a block of any member.
func (c *checker) checkUnsavedReceipts() {
	for _, event := range c.events[KindUnsavedReceipt] {
		if r := c.requestsByKey[event.Key]; r != nil && r.isSaved && r.last.height <= c.getKnownHeight(event) {
			c.reportViolation(RuleBehind, "%s refused the receipt of %s, which is at %+v: %s", event.Node, r.Key, r.last, event.Error)
		}
	}
}

// checkFreshness requires that a member claims no end of its inbox or of the chain below a
// block that any member has, whatever happened to its disk. It must answer 503 instead.
func (c *checker) checkFreshness() {
	for _, event := range slices.Concat(c.events[KindInbox], c.events[KindCheckpoint], c.events[KindAbsentBlock]) {
		claimedHeight := event.ScannedHeight
		switch {
		case len(event.Records) > 0 || event.IsStale || event.StartTime < c.upgradeTime:
			continue
		case event.Kind == KindCheckpoint:
			claimedHeight = event.Checkpoint.Header.Height
		case event.Kind == KindAbsentBlock:
			claimedHeight = event.FromHeight - 1
		}
		c.countCase(RuleBehind)
		if known := c.getKnownHeight(event); claimedHeight < known {
			c.reportViolation(RuleBehind, "a %s event of %s at time %d ends at height %d, expected %d or status 503", event.Kind, event.Node, event.StartTime, claimedHeight, known)
		}
	}
}
