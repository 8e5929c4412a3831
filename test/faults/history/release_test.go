package history

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/member/private/release"
	"meridian.example/meridian/ledger"
)

const (
	modelOutageRound = 20
	modelRoundCount  = 220
	modelBacklogSize = 110
)

type outageCause int

const (
	causeUnknown outageCause = iota
	causePartition
	causeFreeze
	causeExclusion
)

// releaseModel generates the history of a member that runs the release rule, misses blocks from modelOutageRound
// on, and gets a backlog in the middle of that outage. It also gets one entry in every fourth round.
type releaseModel struct {
	missedCount int
	// isMissedAgain, if not nil, adds further rounds to the outage.
	isMissedAgain func(round int) bool
	// After restartRound, the rule keeps only its stored state, and the member is not writable for startRoundCount rounds.
	restartRound, startRoundCount int
	// outageNamedRounds is that of the outage's last header.
	outageNamedRounds uint32
	// isPause makes the outage's rounds void.
	isPause bool
	// cause is what the member's health shows during the outage. It sends nothing for barredCount rounds after it.
	cause       outageCause
	barredCount int
	// The health shows the first excludedCount of those rounds as missed through one group.
	excludedCount int
	// restart, if set, is declared in the third round after the outage. The member misses two blocks then.
	restart Kind
	seed    uint64
	// The recorder stops reading the member's health after lastSampleRound, and the history
	// ends after lastRound, unless they are 0.
	lastSampleRound, lastRound int
	// countArrivals, if not nil, replaces the load by single submissions.
	countArrivals     func(round int) int
	hasOneOrderingKey bool

	// The remaining fields plant faults. forgetDelay, unless 0, is the number of rounds after the
	// outage until the held time is lost. extraReleaseCount further entries leave in each round.
	forgetDelay, extraReleaseCount int
	// holdsNewEntries gives every entry the time of the backlog.
	holdsNewEntries bool
	// The first unbarredCount rounds of barredCount carry entries.
	unbarredCount int
	// creditsBarrier releases time in the rounds of barredCount.
	creditsBarrier bool
	// maxBatchWriteCount, unless 0, limits the writes of batches even when the roster has no backlog.
	maxBatchWriteCount int
	// Entries that arrive from firstDelayedRound on wait for delayRounds rounds after their release.
	firstDelayedRound, delayRounds int
}

type modelEntry struct {
	client.Entry
	// position is ownPosition until the member exchanges it.
	position, ownPosition release.Position
	isBatch, isListHead   bool
	// delayRounds is the remaining part of releaseModel.delayRounds.
	round, delayRounds int
}

func restartRule(rule *release.Rule, tip ledger.Tip, queue []modelEntry) *release.Rule {
	var positions []release.Position
	for index := range queue {
		queue[index].position, positions = queue[index].ownPosition, append(positions, queue[index].ownPosition)
	}
	return release.NewRule(rule.GetState(), positions, tip)
}

// takeEntries splits queue into the entries that the member sends and those that wait.
func (m releaseModel) takeEntries(rule *release.Rule, queue []modelEntry, roundsSinceReturn int) (sent []client.Entry, waiting []modelEntry) {
	release.ExchangePositions(rule, queue, func(entry *modelEntry) *release.Position {
		if entry.isBatch || !m.hasOneOrderingKey {
			return nil
		}
		return &entry.position
	})
	extraIndex := slices.IndexFunc(queue, func(entry modelEntry) bool { return !entry.isBatch && !rule.IsReleased(entry.position) })
	if !rule.HasExtraRelease(0) {
		extraIndex = len(queue)
	}
	extraCount := m.extraReleaseCount
	if m.forgetDelay > 0 && roundsSinceReturn >= m.forgetDelay {
		extraCount = ledger.DefaultWriteCount
	}
	_, batchLimit := rule.DivideWrites(ledger.DefaultWriteCount, 0, ledger.DefaultWriteCount)
	batchLimit = min(batchLimit, cmp.Or(m.maxBatchWriteCount, release.LimitStreamWrites(ledger.DefaultWriteCount)))
	for index, entry := range queue {
		isReleased := entry.isBatch && rule.IsListReleased(entry.position) || (!entry.isBatch || entry.isListHead) && rule.IsReleased(entry.position)
		if len(sent) == ledger.DefaultWriteCount || entry.isBatch && batchLimit == 0 || index >= extraCount && index != extraIndex && !isReleased {
			waiting = append(waiting, entry)
			continue
		}
		if entry.delayRounds > 0 && entry.round >= m.firstDelayedRound {
			entry.delayRounds--
			waiting = append(waiting, entry)
			continue
		}
		if entry.isBatch {
			batchLimit--
		}
		sent = append(sent, entry.Entry)
	}
	return sent, waiting
}

// checkHistory applies only the rules of a timeline, so the blocks need no signatures.
func (m releaseModel) checkHistory(genesis *ledger.Genesis) *Report {
	c := m.generateHistory(genesis)
	c.checkTimelines(c.checkAllowances())
	return &c.Report
}

// generateHistory returns a checker that has loaded the blocks and the requests.
func (m releaseModel) generateHistory(genesis *ledger.Genesis) *checker {
	configuration, random := genesis.Configuration, rand.New(rand.NewPCG(m.seed, 0))
	rule, blocks, headers := release.NewRule(release.State{}, nil, ledger.Tip{Configuration: configuration}), map[uint64]*client.Block{}, map[uint64]ledger.Header{}
	var events []Event
	var queue []modelEntry
	returnRound, sentRoundCount, missCount := modelOutageRound+m.missedCount, uint64(0), 0
	for round := 1; round <= cmp.Or(m.lastRound, modelRoundCount); round++ {
		addEvent := func(event Event) {
			event.Node, event.StartTime = author, configuration.RoundStart(uint64(round)).Add(time.Duration(len(events))).UnixNano()
			event.EndTime = event.StartTime
			events = append(events, event)
		}
		isOutage, isRestarting := modelOutageRound <= round && round < returnRound, m.restart != "" && (round == returnRound+2 || round == returnRound+3)
		isOutage = isOutage || m.isMissedAgain != nil && m.isMissedAgain(round)
		isStarting := m.restartRound < round && round <= m.restartRound+m.startRoundCount
		if m.cause == causePartition && round == modelOutageRound {
			addEvent(Event{Kind: KindFault, Fault: MemberPartition})
		}
		if isRestarting {
			addEvent(Event{Kind: m.restart})
		}
		if round <= cmp.Or(m.lastSampleRound, modelRoundCount) && (m.cause != causeFreeze || !isOutage) {
			traffic := client.RoundTraffic{Round: uint64(round), UploadBytes: 1, IsAccepted: !isOutage && !isRestarting}
			if isOutage && m.cause == causePartition && round >= returnRound-2 { // The connections have timed out.
				traffic.UploadBytes = 0
			}
			if m.cause == causeExclusion && modelOutageRound <= round && round < returnRound+m.excludedCount {
				traffic.IsAccepted = false
				missCount++
			}
			sentRoundCount++
			addEvent(Event{Kind: KindTip, Tip: &client.Status{Round: uint64(round - 1)}, Health: &client.Health{
				Round: uint64(round), IsWritable: !isStarting, SentRoundCount: sentRoundCount, Traffic: []client.RoundTraffic{traffic},
				Groups: []client.GroupHealth{{MissCount: missCount}, {}, {}},
			}})
		}
		block, participation := &client.Block{Height: uint64(len(blocks) + 1), Round: uint64(round), Table: ledger.TableDecoded.String()}, release.ParticipationMissed
		if !isOutage && !isRestarting {
			participation = release.ParticipationAccepted
			rule.StartRound(block.Round)
			if !isStarting && (round < returnRound+m.unbarredCount || round >= returnRound+m.barredCount) {
				block.Entries, queue = m.takeEntries(rule, queue, round-returnRound)
			} else if !m.creditsBarrier {
				rule.CancelRounds(block.Round)
			}
		}
		if !isOutage || !m.isPause {
			header := ledger.Header{Height: block.Height, Round: block.Round, Rate: ledger.DefaultWriteCount * ledger.RateOne}
			if round == returnRound-1 {
				header.NamedRounds = m.outageNamedRounds
			}
			blocks[block.Height], headers[block.Height] = block, header
			rule.ObserveBlock(&header, configuration, participation)
			addEvent(Event{Kind: KindBlock, Block: block})
		}
		if round == m.restartRound {
			rule, sentRoundCount = restartRule(rule, ledger.Tip{Height: uint64(len(blocks)), Round: blocks[uint64(len(blocks))].Round, Configuration: configuration}, queue), 0
		}
		arrivalCount, arrivalRound := round%4/3, round+1
		if round == modelOutageRound+m.missedCount/2 || round == returnRound+20 {
			arrivalCount = modelBacklogSize
		}
		if m.barredCount > 0 && returnRound-1 <= round && round <= returnRound+m.barredCount { // Each round of a barrier could carry an entry.
			arrivalCount = max(arrivalCount, 1)
		}
		if m.countArrivals != nil {
			arrivalCount = m.countArrivals(round)
		}
		if m.holdsNewEntries {
			arrivalRound = min(arrivalRound, modelOutageRound+m.missedCount/2+1)
		}
		position := release.NewPosition(uint64(arrivalRound), random.Uint64())
		for index := range arrivalCount {
			key := fmt.Sprint(len(events))
			orderingKey, isBatch := key, arrivalCount == modelBacklogSize
			if m.hasOneOrderingKey {
				orderingKey = "1"
			}
			if !isBatch {
				position = release.NewPosition(uint64(arrivalRound), random.Uint64())
			}
			entry := modelEntry{client.Entry{ID: HashBody([]byte(key)), Payload: []byte(key)}, position, position, isBatch, index < listHeadCount, arrivalRound, m.delayRounds}
			queue = append(queue, entry)
			addEvent(Event{Kind: KindRequest, Key: key, Request: &Request{OrderingKey: orderingKey, BodyHash: entry.ID}})
			addEvent(Event{Kind: KindResponse, Key: key, Stream: int64(round * (arrivalCount / modelBacklogSize)), Status: &client.EntryStatus{ID: entry.ID, EntryIDs: []ledger.Hash{entry.ID}, State: client.StateQueued}})
		}
	}
	c := newChecker(genesis, events)
	c.blocks, c.headers = blocks, headers
	c.checkChain()
	c.loadRequests()
	c.checkRequests()
	return c
}

var (
	modelGenesis = ledgertest.New(ledgertest.Options{MemberCount: 16}).Genesis
	largeGenesis = ledgertest.New(ledgertest.Options{MemberCount: 1500}).Genesis
)

func TestCheckReleaseRule(t *testing.T) {
	for name, test := range map[string]struct {
		model    releaseModel
		expected Rule
	}{
		"held after an outage":                    {releaseModel{missedCount: 60}, ""},
		"held after a pause":                      {releaseModel{missedCount: 60, isPause: true}, ""},
		"held across a kill":                      {releaseModel{missedCount: 60, restart: KindFault}, ""},
		"held across a power loss":                {releaseModel{missedCount: 60, restart: KindLedgerLoss}, ""},
		"burst after an outage":                   {releaseModel{missedCount: 60, forgetDelay: 1}, RuleUnheld},
		"burst after a pause":                     {releaseModel{missedCount: 60, isPause: true, forgetDelay: 1}, RuleUnheld},
		"burst after a kill":                      {releaseModel{missedCount: 60, restart: KindFault, forgetDelay: 2}, RuleUnheld},
		"burst after a power loss":                {releaseModel{missedCount: 60, restart: KindLedgerLoss, forgetDelay: 2}, RuleUnheld},
		"barrier after a partition":               {releaseModel{missedCount: 60, cause: causePartition, barredCount: 3}, ""},
		"barrier after a freeze":                  {releaseModel{missedCount: 60, cause: causeFreeze, barredCount: 3}, ""},
		"no barrier after an exclusion":           {releaseModel{missedCount: 60, cause: causeExclusion}, ""},
		"no barrier after a partition":            {releaseModel{missedCount: 60, cause: causePartition}, RuleUnheld},
		"short barrier after a partition":         {releaseModel{missedCount: 60, cause: causePartition, barredCount: 2}, RuleUnheld},
		"short barrier after a freeze":            {releaseModel{missedCount: 60, cause: causeFreeze, barredCount: 2}, RuleUnheld},
		"long barrier under a gap":                {releaseModel{missedCount: 60, cause: causeFreeze, barredCount: 6, outageNamedRounds: 0b101010}, ""},
		"short barrier under a gap":               {releaseModel{missedCount: 60, cause: causeFreeze, barredCount: 5, outageNamedRounds: 0b101010}, RuleUnheld},
		"fast release":                            {releaseModel{missedCount: 60, extraReleaseCount: 5}, RuleUnheld},
		"new entries are held":                    {releaseModel{missedCount: 60, holdsNewEntries: true}, RuleOverheld},
		"new entries are held after a power loss": {releaseModel{missedCount: 60, restart: KindLedgerLoss, holdsNewEntries: true}, RuleOverheld},
	} {
		t.Run(name, func(t *testing.T) {
			report := test.model.checkHistory(modelGenesis)
			for _, rule := range []Rule{RuleUnheld, RuleOverheld} {
				if (report.ViolationCounts[rule] > 0) != (rule == test.expected) || report.CaseCounts[rule] == 0 {
					t.Errorf("rule %s has %d violations in %d cases, expected cases and violations only of %q", rule, report.ViolationCounts[rule], report.CaseCounts[rule], test.expected)
				}
			}
			if (report.HeldRestartCount > 0) != (test.model.restart != "") {
				t.Errorf("HeldRestartCount is %d with the restart %q", report.HeldRestartCount, test.model.restart)
			}
		})
	}
}

// With rounds of 125 ms the barrier has 16 rounds, which the statistical rules can resolve.
func TestCheckLongBarrier(t *testing.T) {
	genesis := ledgertest.New(ledgertest.Options{MemberCount: 16}).Genesis
	genesis.Configuration.Parameters = genesis.Configuration.Parameters.WithRoundDuration(125 * time.Millisecond)
	for name, test := range map[string]struct {
		model    releaseModel
		expected Rule
	}{
		"time is held in the barrier":     {releaseModel{missedCount: 31, cause: causeFreeze, barredCount: 16}, ""},
		"time is released in the barrier": {releaseModel{missedCount: 31, cause: causeFreeze, barredCount: 16, creditsBarrier: true}, RuleUnheld},
		"late barrier":                    {releaseModel{missedCount: 16, cause: causeFreeze, barredCount: 16, unbarredCount: 3}, RuleUnheld},
		"barrier after an exclusion":      {releaseModel{missedCount: 20, cause: causeExclusion, barredCount: 16}, RuleOverheld},
		"barrier after a short break":     {releaseModel{missedCount: 15, cause: causeFreeze, barredCount: 16}, RuleOverheld},
	} {
		report := test.model.checkHistory(genesis)
		for _, rule := range []Rule{RuleUnheld, RuleOverheld} {
			if (report.ViolationCounts[rule] > 0) != (rule == test.expected) {
				t.Errorf("%s: rule %s has %d violations, expected violations only of %q", name, rule, report.ViolationCounts[rule], test.expected)
			}
		}
	}
}

// A new process holds its arrivals until its height is confirmed, which takes up to 2 rounds, and for an attempt window of 16.
func TestOverheldExcusesOnlyTheBarrierOfARestart(t *testing.T) {
	genesis := ledgertest.New(ledgertest.Options{MemberCount: 16}).Genesis
	genesis.Configuration.Parameters = genesis.Configuration.Parameters.WithRoundDuration(125 * time.Millisecond)
	for startRoundCount, isViolation := range map[int]bool{16: false, 18: false, 28: true} {
		for _, missedCount := range []int{0, 45} {
			model := releaseModel{missedCount: missedCount, restartRound: modelOutageRound + missedCount + 2, startRoundCount: startRoundCount, countArrivals: func(int) int { return 1 }}
			if count := model.checkHistory(genesis).ViolationCounts[RuleOverheld]; (count > 0) != isViolation {
				t.Errorf("a start of %d rounds after %d missed ones has %d violations of %s, expected isViolation = %t", startRoundCount, missedCount, count, RuleOverheld, isViolation)
			}
		}
	}
}

// The barrier must add nothing to the tolerance for a member that withholds entries after it.
// The reference has the same blocks, but a longer outage in place of the barrier.
func TestBarrierExcusesNoLaterRound(t *testing.T) {
	const window = 3
	violationCount := 0
	for missedCount := 44; missedCount < 48; missedCount++ {
		for extraCount := range 16 {
			expected := releaseModel{missedCount: missedCount, cause: causeExclusion, barredCount: window + extraCount, excludedCount: window}.checkHistory(modelGenesis).ViolationCounts[RuleOverheld]
			count := releaseModel{missedCount: missedCount, barredCount: window + extraCount}.checkHistory(modelGenesis).ViolationCounts[RuleOverheld]
			if violationCount += count; count < expected {
				t.Errorf("a wait of %d rounds after %d missed ones and the barrier has %d violations, expected at least %d", extraCount, missedCount, count, expected)
			}
		}
	}
	if violationCount == 0 {
		t.Errorf("no wait violates %s", RuleOverheld)
	}
}

func TestTruncatedHistoryViolatesNoReleaseRule(t *testing.T) {
	submitDuring := func(firstRound, endRound int) func(int) int {
		return func(round int) int {
			if round < firstRound || round >= endRound {
				return 0
			}
			return ledger.DefaultWriteCount
		}
	}
	for name, model := range map[string]releaseModel{
		"rounds after the last sample": {missedCount: 60, lastSampleRound: modelOutageRound + 62, countArrivals: submitDuring(modelOutageRound, modelOutageRound+8)},
		"entries that are still queued": {missedCount: 60, lastRound: modelOutageRound + 72, hasOneOrderingKey: true, countArrivals: func(round int) int {
			return submitDuring(modelOutageRound, modelOutageRound+12)(round) + submitDuring(modelOutageRound+60, modelRoundCount)(round)
		}},
	} {
		if report := model.checkHistory(largeGenesis); report.ViolationCounts[RuleUnheld] > 0 {
			t.Errorf("%s: violations are %v, expected none of %q", name, report.ViolationCounts, RuleUnheld)
		}
	}
}

func TestBatchesOfLargeRosterAreLimitedOnlyWhileItDrains(t *testing.T) {
	for _, writeCount := range []int{0, 1} {
		for _, missedCount := range []int{0, 5, 30} {
			report := releaseModel{missedCount: missedCount, isPause: true, maxBatchWriteCount: writeCount}.checkHistory(largeGenesis)
			if count := report.ViolationCounts[RuleOverheld]; (count > 0) != (writeCount > 0) {
				t.Errorf("a pause of %d rounds with maxBatchWriteCount = %d has %d violations of %q", missedCount, writeCount, count, RuleOverheld)
			}
		}
	}
}

func TestListMayLeaveOnlyOneWriteUnused(t *testing.T) {
	for writeCount, isViolation := range map[int]bool{ledger.DefaultWriteCount - 1: false, ledger.DefaultWriteCount - 2: true} {
		if count := (releaseModel{maxBatchWriteCount: writeCount}).checkHistory(modelGenesis).ViolationCounts[RuleOverheld]; (count > 0) != isViolation {
			t.Errorf("maxBatchWriteCount = %d has %d violations of %q", writeCount, count, RuleOverheld)
		}
	}
}

func TestReleaseRuleConforms(t *testing.T) {
	for seed := range 40 {
		report := releaseModel{missedCount: seed * 3 / 2, isPause: seed%2 == 0, seed: uint64(seed)}.checkHistory(modelGenesis)
		if count := report.ViolationCounts[RuleUnheld] + report.ViolationCounts[RuleOverheld]; count > 0 {
			t.Errorf("seed %d has %d violations of the release rules", seed, count)
		}
	}
}
