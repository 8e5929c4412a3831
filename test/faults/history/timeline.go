package history

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/ledger"
)

// timeline is one member's part in the chain.
type timeline struct {
	*checker
	node string
	// ownRequests are in order of first transmission.
	ownRequests []*request
	// samples are the tips with a health, and clockSamples those of a writable member.
	samples, clockSamples []*Event
	// steps has one element per block other than the closing ones, in ascending order.
	steps []step
}

// step describes one block as one member's client saw it.
type step struct {
	height uint64
	round  int
	// isAccepted reports that the member took part in the block. Otherwise it missed it, unless
	// isUnsampled: the block then follows the last sample.
	isAccepted, isUnsampled bool
	// isBarred reports a block of the attempt window after an absence, which carries no entry of the member.
	// mayBeBarred also reports it where the history cannot show whether the member was absent, and after a start.
	isBarred, mayBeBarred bool
	// hasTable is false for an overflowed, damaged, absent or muted table.
	hasTable bool
	// mayAllowRetries reports an accepted share in a table that was neither decoded nor empty. Its time counts as carried.
	mayAllowRetries bool
	// entryCount counts the member's entries in the block.
	entryCount int
	// deliveryRound is the round in which the member first served the block.
	deliveryRound int
}

func (s step) isGood() bool { return s.isAccepted && s.hasTable }

// isCertainlyGood excludes barriers, and blocks that the member got so late that it may count them as missed.
func (s step) isCertainlyGood() bool {
	return s.isGood() && !s.mayBeBarred && s.deliveryRound <= s.round+sendDelay
}

func (c *checker) checkTimelines(entryCounts map[memberRound]int) {
	for _, t := range c.listTimelines(entryCounts) {
		startedCounts := t.countStartedRequests()
		for _, o := range t.listOutages() {
			t.checkHeldRelease(o, startedCounts)
		}
		t.checkBarriers()
		t.checkFullSpeedRelease(t.listBacklogSteps())
		t.checkCollisions()
	}
}

// listTimelines returns a timeline for each member with requests and health samples.
func (c *checker) listTimelines(entryCounts map[memberRound]int) (timelines []*timeline) {
	byNode := map[string]*timeline{}
	for _, r := range c.requests {
		byNode[r.Node] = cmp.Or(byNode[r.Node], &timeline{checker: c, node: r.Node})
		byNode[r.Node].ownRequests = append(byNode[r.Node].ownRequests, r)
	}
	for _, event := range c.listHealthSamples() {
		if t := byNode[event.Node]; t != nil {
			if t.samples = append(t.samples, event); event.Health.IsWritable {
				t.clockSamples = append(t.clockSamples, event)
			}
		}
	}
	for _, node := range slices.Sorted(maps.Keys(byNode)) {
		if t := byNode[node]; len(t.clockSamples) > 0 && len(c.blocks) > 0 {
			t.loadSteps(entryCounts)
			t.markPossibleBarriers()
			t.markStartBarriers()
			t.markCertainBarriers()
			timelines = append(timelines, t)
		}
	}
	return timelines
}

// listAcceptedRounds presumes the acceptance of submissions that the member
// counted while no recorder was reading its traffic.
func (t *timeline) listAcceptedRounds() map[uint64]bool {
	isAccepted, previous := map[uint64]bool{}, client.Health{}
	for _, event := range t.samples {
		health := event.Health
		if health.SentRoundCount < previous.SentRoundCount {
			previous.SentRoundCount = 0 // The member has restarted.
		}
		unlistedCount, endRound := int(health.SentRoundCount-previous.SentRoundCount)-len(health.Traffic), health.Round+1
		if len(health.Traffic) > 0 {
			endRound = health.Traffic[0].Round
		}
		for round := max(int(previous.Round)+1, int(endRound)-unlistedCount*maxStride); round < int(endRound); round++ {
			isAccepted[uint64(round)] = true
		}
		for _, traffic := range health.Traffic {
			isAccepted[traffic.Round] = isAccepted[traffic.Round] || traffic.IsAccepted
		}
		previous = *health
	}
	return isAccepted
}

func (t *timeline) loadSteps(entryCounts map[memberRound]int) {
	isAccepted, deliveryRounds := t.listAcceptedRounds(), map[uint64]int{}
	for _, event := range slices.Backward(t.events[KindBlock]) {
		if event.Node == t.node {
			deliveryRounds[event.Block.Height] = t.getRound(event.EndTime)
		}
	}
	lastRound := t.getRound(t.samples[len(t.samples)-1].StartTime)
	for _, height := range slices.DeleteFunc(slices.Sorted(maps.Keys(t.blocks)), t.isClosing) {
		round := t.blocks[height].Round
		entryCount := entryCounts[memberRound{t.node, round}]
		t.steps = append(t.steps, step{
			height: height, round: int(round), isAccepted: isAccepted[round] || entryCount > 0, isUnsampled: int(round) > lastRound,
			mayAllowRetries: (isAccepted[round] || entryCount > 0) && t.blocks[height].Table != ledger.TableDecoded.String() &&
				t.blocks[height].Table != ledger.TableMuted.String() && len(t.blocks[height].Entries) > 0,
			hasTable: t.blocks[height].Table == ledger.TableDecoded.String(), entryCount: entryCount, deliveryRound: cmp.Or(deliveryRounds[height], math.MaxInt),
		})
	}
}

// getRound converts a time of the member's recorder to the member's round. It uses
// the next health sample, so the recorder's clock need not agree with ledger time.
func (t *timeline) getRound(unixNanoseconds int64) int {
	index := sort.Search(len(t.clockSamples)-1, func(index int) bool { return t.clockSamples[index].StartTime >= unixNanoseconds })
	sample := t.clockSamples[index]
	configuration := t.getConfiguration(sample.Tip.Height + 1)
	return int(sample.Health.Round + configuration.RoundAt(time.Unix(0, unixNanoseconds)) - configuration.RoundAt(time.Unix(0, sample.StartTime)))
}

// findStepAfter returns the index of the first step after round, or len(t.steps).
func (t *timeline) findStepAfter(round int) int {
	return sort.Search(len(t.steps), func(index int) bool { return t.steps[index].round > round })
}

// getQueuedRound returns the round from which the outbox certainly held r until it
// was saved, or math.MaxInt.
func (t *timeline) getQueuedRound(r *request) int {
	if r.acknowledgedTime == math.MaxInt64 || r.StartTime < t.upgradeTime || t.hasLoss(KindOutboxLoss, t.node, r.StartTime, r.savedTime) {
		return math.MaxInt
	}
	return t.getRound(r.acknowledgedTime)
}

// isUninterrupted reports whether each round from firstRound to lastRound has a decoded
// table in which the member took part.
func (t *timeline) isUninterrupted(firstRound, lastRound int) bool {
	first, end := t.findStepAfter(firstRound-1), t.findStepAfter(lastRound)
	return first < end && end-first == lastRound-firstRound+1 && !slices.ContainsFunc(t.steps[first:end], func(s step) bool { return !s.isGood() })
}
