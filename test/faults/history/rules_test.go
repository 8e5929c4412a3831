package history

import (
	"fmt"
	"math"
	"net/http"
	"slices"
	"testing"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/submission"
	"meridian.example/meridian/ledger"
)

func (s *scenario) getTip(height int) *client.Status {
	header := s.chain.Blocks[height-1].Header
	return &client.Status{Height: header.Height, Round: header.Round, Hash: header.Hash()}
}

func (s *scenario) addHealth(health client.Health) {
	s.addEvent(Event{Kind: KindTip, Node: author, Tip: s.getTip(3), Health: &health})
}

const frameOverhead = node.FrameHeaderSize + protocol.SubmissionHeaderSize

// addUpload reports earlyCount early parts, lateCount late parts and extraSize bytes in round 2.
func addUpload(earlyCount, lateCount, extraSize int, isAccepted bool) func(*scenario) {
	return addTraffic(earlyCount, lateCount, client.RoundTraffic{UploadBytes: extraSize, IsAccepted: isAccepted})
}

func addTraffic(earlyCount, lateCount int, traffic client.RoundTraffic) func(*scenario) {
	p := fixture.Genesis.Configuration.Parameters
	traffic.Round = 2
	traffic.UploadBytes += earlyCount*(frameOverhead+submission.GetEarlySize(p)) + lateCount*(frameOverhead+submission.GetLateSize(p))
	return func(s *scenario) { s.addHealth(client.Health{Traffic: []client.RoundTraffic{traffic}}) }
}

func addFailover(earlyCount, abandonedCount int) func(*scenario) {
	return addTraffic(earlyCount, 3, client.RoundTraffic{IsAccepted: true, AbandonedPartCount: abandonedCount})
}

func addStripeRequests(count int) func(*scenario) {
	return addTraffic(3, 3, client.RoundTraffic{IsAccepted: true, UploadBytes: count * frameOverhead, StripeRequestCount: count})
}

func TestFailoversMustNotFollowWrites(t *testing.T) {
	// Members 0 and 1 write in every round, and members 2 and 3 never.
	for failingMembers, expectedCount := range map[[2]int]int{{0, 1}: 1, {2, 3}: 1, {1, 2}: 0} {
		hasFailovers, entryCounts := map[memberRound]bool{}, map[memberRound]int{}
		for index := range 120 {
			member := index % 4
			key := memberRound{fmt.Sprint(member), uint64(index / 4)}
			hasFailovers[key], entryCounts[key] = slices.Contains(failingMembers[:], member), 1-member/2
		}
		c := newChecker(fixture.Genesis, nil)
		c.checkFailovers(hasFailovers, entryCounts)
		if count := c.ViolationCounts[RuleTraffic]; count != expectedCount {
			t.Errorf("failovers of members %v give %d violations, expected %d", failingMembers, count, expectedCount)
		}
	}
}

func TestFailoverNeedsAnObservedCause(t *testing.T) {
	const round = 20
	for name, test := range map[string]struct {
		undisturbedMember       string
		firstRound, missedRound uint64
		expected                bool
	}{
		"no disturbance":       {author, round - 1, 0, false},
		"recent disturbance":   {author, round, 0, true},
		"another member's log": {"other", 1, 0, true},
		"recent miss":          {author, 1, round - 8, true},
		"old miss":             {author, 1, round - 9, false},
		"miss without a fault": {"", 1, round - 1, false},
	} {
		c := newChecker(fixture.Genesis, []Event{{Kind: KindNoFault, Node: test.undisturbedMember, StartTime: getRoundStart(test.firstRound).UnixNano(), EndTime: math.MaxInt64}})
		accepted := map[memberRound]bool{}
		for number := range uint64(round) {
			accepted[memberRound{author, number}] = false
		}
		delete(accepted, memberRound{author, test.missedRound})
		if hasCause := c.hasFailoverCause(memberRound{author, round}, fixture.Genesis.Configuration, accepted); hasCause != test.expected {
			t.Errorf("%s: hasFailoverCause is %t, expected %t", name, hasCause, test.expected)
		}
	}
}

func addStall(roundCount uint64, alarms ...client.Alarm) func(*scenario) {
	return func(s *scenario) {
		s.addHealth(client.Health{})
		s.addHealth(client.Health{SentRoundCount: roundCount, Alarms: alarms})
	}
}

// addStallAfterAcceptance adds a stall without an alarm. In its last sample, missCount
// unaccepted submissions follow an accepted one.
func addStallAfterAcceptance(missCount int) func(*scenario) {
	return func(s *scenario) {
		traffic := make([]client.RoundTraffic, 1+missCount)
		traffic[0].IsAccepted = true
		s.addHealth(client.Health{})
		s.addHealth(client.Health{SentRoundCount: alarmRoundCount, Traffic: traffic})
	}
}

// addQuorumLoss declares a loss between two rounds, and a tip of round 3 in round 5.
func addQuorumLoss(startRound, endRound uint64) func(*scenario) {
	return func(s *scenario) {
		getTime := func(round uint64) int64 { return s.chain.Genesis.Configuration.RoundStart(round).UnixNano() }
		s.events = append(s.events,
			Event{Kind: KindQuorumLoss, StartTime: getTime(startRound), EndTime: getTime(endRound)},
			Event{Kind: KindTip, Node: recipient, EndTime: getTime(5), Tip: s.getTip(3)})
		s.findEvent(KindTip, 0).Kind = KindFault
	}
}

func restartReplica(height int) func(*scenario) {
	return func(s *scenario) {
		s.addEvent(Event{Kind: KindReplicaTip, Tip: s.getTip(3)})
		s.addEvent(Event{Kind: KindReplicaTip, Tip: s.getTip(height)})
		s.addEvent(Event{Kind: KindFinal})
	}
}

func TestCheckPrivacyAndOutages(t *testing.T) {
	for name, test := range map[string]struct {
		expected Rule
		mutate   func(*scenario)
	}{
		"scheduled upload":         {"", addUpload(3, 3, 0, true)},
		"requests to standbys":     {"", addStripeRequests(3)},
		"fourth request":           {RuleTraffic, addStripeRequests(4)},
		"undeclared request":       {RuleTraffic, addUpload(3, 3, frameOverhead, true)},
		"repetition to one worker": {RuleTraffic, addFailover(4, 0)},
		"second repetition":        {RuleTraffic, addFailover(5, 1)},
		"one more byte":            {RuleTraffic, addUpload(3, 3, 1, true)},
		"smaller accepted upload":  {RuleTraffic, addUpload(2, 2, 0, true)},
		"unreachable group":        {"", addUpload(2, 2, 0, false)},
		"partial share":            {RuleTraffic, addUpload(2, 2, 50, false)},
		"fourth share":             {RuleTraffic, addUpload(4, 4, 0, false)},
		"failover":                 {"", addFailover(4, 1)},
		"failover without a fault": {RuleTraffic, func(s *scenario) {
			addFailover(4, 1)(s)
			s.events = append(s.events, Event{Kind: KindNoFault, EndTime: math.MaxInt64})
		}},
		"short stall":              {"", addStall(alarmRoundCount - 1)},
		"stall with alarm":         {"", addStall(alarmRoundCount, client.Alarm{})},
		"stall without alarm":      {RuleAlarm, addStall(alarmRoundCount)},
		"recent acceptance":        {"", addStallAfterAcceptance(3)},
		"old acceptance":           {RuleAlarm, addStallAfterAcceptance(4)},
		"block without quorum":     {RuleQuorum, addQuorumLoss(1, 9)},
		"round before quorum loss": {"", addQuorumLoss(2, 9)},
		"block after quorum loss":  {"", addQuorumLoss(1, 5)},
		"lost last certificate":    {"", restartReplica(2)},
		"ready before catch-up":    {RuleStale, restartReplica(1)},
		"forked replica":           {RuleFork, func(s *scenario) { restartReplica(3)(s); s.findEvent(KindReplicaTip, 1).Tip.Hash[0]++ }},
		"unfinished replica":       {RuleIncomplete, func(s *scenario) { s.addEvent(Event{Kind: KindReplicaTip, Tip: s.getTip(3)}) }},
		"repeated one-time key":    {RuleLinkable, func(s *scenario) { s.findBlock(1).Entries[0].PublicKey = s.findBlock(0).Entries[0].PublicKey }},
		"unpadded record":          {RuleLinkable, func(s *scenario) { s.findBlock(2).Entries[0].Payload = []byte("s") }},
		"plaintext record":         {RuleDisclosed, func(s *scenario) { s.findEvent(KindRequest, 3).Request.BodyPrefix = []byte("s") }},
		"author in plain receipt":  {RuleLinkable, func(s *scenario) { s.findEvent(KindReceipt, 0).Receipt.Authorship = &ledger.Authorship{} }},
		"missing authorship":       {RuleReceipt, func(s *scenario) { s.findEvent(KindReceipt, 0).Statement = "claim" }},
		"oversized block": {RuleAllowance, func(s *scenario) {
			s.findBlock(2).Entries = append(s.findBlock(2).Entries, make([]client.Entry, s.chain.Genesis.Configuration.Parameters.RoundCapacity)...)
		}},
		"too many writes": {RuleAllowance, func(s *scenario) {
			var entries []ledger.Entry
			for index := range s.chain.Genesis.Configuration.Parameters.WriteCount + 1 {
				key := fmt.Sprint(index)
				entries = append(entries, newEntry(key))
				s.addEvent(Event{Kind: KindRequest, Node: author, Key: key, Request: &Request{BodyHash: HashBody([]byte(key))}})
			}
			s.addEvent(Event{Kind: KindBlock, Node: author, Block: convertBlock(s.chain.AppendBlock(entries...))})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(validBlocks)
			test.mutate(s)
			s.requireVerdict(t, test.expected)
		})
	}
}

func TestConcurrentRequestsAreOrderedOnlyWithinBatch(t *testing.T) {
	s := newScenario([][]string{{"b", "r"}, {"a", "r2"}, {"s"}})
	first, second := s.findEvent(KindResponse, 0), s.findEvent(KindResponse, 1)
	first.EndTime = second.EndTime
	s.requireVerdict(t, "")
	first.Stream, second.Stream = 1, 1
	s.requireVerdict(t, RuleMisordered)
}

// addBatch makes an unrepeated batch of request a and a request with payload.
func addBatch(payload string, isInvalid bool) func(*scenario) {
	return func(s *scenario) {
		s.events = slices.DeleteFunc(s.events, func(event Event) bool { return event.Key == payload || event.Kind == KindResponse && event.Key == "a" })
		first := s.findEvent(KindRequest, 0)
		first.Stream, first.Request.IsInInvalidBatch = 1, isInvalid
		s.addEvent(Event{Kind: KindRequest, Node: author, Stream: 1, Key: payload, Request: &Request{BodyHash: HashBody([]byte(payload)), IsInInvalidBatch: isInvalid}})
		s.addEvent(Event{Kind: KindFinal, Node: author})
	}
}

// addRetry reports that request b, which was sent in round 1, was saved in round 2.
func addRetry(collisionCount int) func(*scenario) {
	return func(s *scenario) {
		s.addHealth(client.Health{Round: 1, IsWritable: true})
		s.addEvent(Event{Kind: KindStatus, Node: author, Key: "b", Status: &client.EntryStatus{
			ID: getID("b"), State: client.StateSaved, Height: 2, Round: 2, Time: getRoundStart(2), Attempts: 2, Collisions: collisionCount,
		}})
	}
}

func addChange(voidRoundCount uint64) func(*scenario) {
	return func(s *scenario) {
		s.saveChange(&ledger.Change{Parameters: new(s.chain.Genesis.Configuration.Parameters)})
		s.chain.Chain.Tip.Round += voidRoundCount
		s.deliverBlock(s.chain.AppendBlock(s.addDecoys()...))
		s.events = append(s.events, Event{Kind: KindNoFault, EndTime: math.MaxInt64})
	}
}

func TestCheckBatchesCollisionsAndChanges(t *testing.T) {
	for name, test := range map[string]struct {
		evaluated, expected Rule
		mutate              func(*scenario)
	}{
		"whole batch":         {RuleBatch, "", addBatch("b", false)},
		"partial batch":       {RuleBatch, RuleBatch, addBatch("x", false)},
		"saved invalid batch": {RuleBatch, RuleBatch, addBatch("b", true)},
		"refused invalid batch": {RuleBatch, "", func(s *scenario) {
			s.addEvent(Event{Kind: KindRequest, Node: author, Stream: 1, Key: "x", Request: &Request{IsInInvalidBatch: true}})
			s.addEvent(Event{Kind: KindResponse, Node: author, Key: "x", StatusCode: http.StatusBadRequest})
			s.addEvent(Event{Kind: KindFinal, Node: author})
		}},
		"reported collision":   {RuleCollision, "", addRetry(1)},
		"unreported collision": {RuleCollision, RuleCollision, addRetry(0)},
		"one void round":       {RuleChange, "", addChange(1)},
		"two void rounds":      {RuleChange, RuleChange, addChange(2)},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(validBlocks)
			if count, exists := Check(s.chain.Genesis, s.events).CaseCounts[test.evaluated]; !exists || count != 0 {
				t.Fatalf("the report lists rule %s: %t, with %d cases, expected it with 0", test.evaluated, exists, count)
			}
			test.mutate(s)
			s.requireVerdict(t, test.expected)
			if count := Check(s.chain.Genesis, s.events).CaseCounts[test.evaluated]; count != 1 {
				t.Fatalf("rule %s has %d cases, expected 1", test.evaluated, count)
			}
		})
	}
}

func TestEjectionIsACauseOfFailoversForTwoRounds(t *testing.T) {
	const round = 20
	configuration, accepted := modelGenesis.Configuration, map[memberRound]bool{}
	for number := range uint64(round) {
		accepted[memberRound{author, number}] = false
	}
	for ejectionRound, expected := range map[uint64]bool{round - 3: false, round - 2: true, round: true, round + 1: false} {
		c := newChecker(modelGenesis, []Event{
			{Kind: KindNoFault, Node: author, EndTime: math.MaxInt64}, {Kind: KindEjection, StartTime: configuration.RoundStart(ejectionRound).UnixNano()},
		})
		if hasCause := c.hasFailoverCause(memberRound{author, round}, configuration, accepted); hasCause != expected {
			t.Errorf("an ejection in round %d: hasFailoverCause is %t in round %d, expected %t", ejectionRound, hasCause, round, expected)
		}
	}
}
