package history

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/ledger"
)

const (
	modelArrivalRate = 2 // entries per round
	modelOutageRound = 60
	modelRoundCount  = 160
)

// pacingModel generates the history of a member that misses blocks from modelOutageRound on.
type pacingModel struct {
	missedCount int
	// The member paces its entries for pacedCount rounds after the outage.
	pacedCount int
	// pausedCount void rounds precede the outage.
	pausedCount int
	// restart, if set, is declared in the third round after the outage. The member misses two blocks then.
	restart Kind
	// earlierBlockCount blocks precede the load. With isDiskEmpty, the outage ends with an empty disk.
	earlierBlockCount      int
	isDiskEmpty, hasDecoys bool
	seed                   uint64
}

func drawPoisson(random *rand.Rand, mean float64) (count int) {
	for sum := random.ExpFloat64(); sum < mean; sum += random.ExpFloat64() {
		count++
	}
	return count
}

// checkHistory applies only the pacing rules, so the blocks need no signatures.
func (m pacingModel) checkHistory(genesis *ledger.Genesis) *Report {
	configuration, random := genesis.Configuration, rand.New(rand.NewPCG(m.seed, 0))
	var events []Event
	var queue []client.Entry
	blocks := map[uint64]*client.Block{}
	outageRound := m.earlierBlockCount + modelOutageRound
	returnRound, sentRoundCount := outageRound+m.missedCount, uint64(0)
	for round := 1; round <= m.earlierBlockCount+modelRoundCount; round++ {
		addEvent := func(event Event) {
			event.Node, event.StartTime = author, configuration.RoundStart(uint64(round)).Add(time.Duration(len(events))).UnixNano()
			event.EndTime = event.StartTime
			events = append(events, event)
		}
		isVoid := outageRound-m.pausedCount <= round && round < outageRound
		isRestarting := m.restart != "" && (round == returnRound+2 || round == returnRound+3)
		isAccepted := !isVoid && !isRestarting && (round < outageRound || round >= returnRound)
		if sentRoundCount++; isRestarting {
			sentRoundCount = 1
			addEvent(Event{Kind: m.restart})
		}
		if m.isDiskEmpty && round == returnRound-1 {
			addEvent(Event{Kind: KindEmptyDisk})
		}
		addEvent(Event{Kind: KindTip, Tip: &client.Status{}, Health: &client.Health{
			Round: uint64(round), IsWritable: true, SentRoundCount: sentRoundCount, Traffic: []client.RoundTraffic{{Round: uint64(round), IsAccepted: isAccepted}},
		}})
		count := 0
		if isAccepted {
			// The entries of the previous round are not ready yet.
			count = min(max(0, len(queue)-modelArrivalRate), configuration.Parameters.WriteCount)
		}
		if returnRound <= round && round < returnRound+m.pacedCount {
			rate := releaseRateFactor * modelArrivalRate
			if m.isDiskEmpty {
				rate *= float64(round-outageRound) / float64(round-outageRound+emptyDiskBlockCount)
			}
			count = min(count, drawPoisson(random, rate))
		}
		if !isVoid {
			block := &client.Block{Height: uint64(len(blocks) + 1), Round: uint64(round), Entries: slices.Clone(queue[:count])}
			blocks[block.Height], queue = block, queue[count:]
			addEvent(Event{Kind: KindBlock, Block: block})
		}
		for index := 0; index < modelArrivalRate && round > m.earlierBlockCount; index++ {
			key := fmt.Sprint(round, "/", index)
			entry := client.Entry{ID: HashBody([]byte(key)), Payload: []byte(key)}
			queue = append(queue, entry)
			addEvent(Event{Kind: KindRequest, Key: key, Request: &Request{OrderingKey: key, BodyHash: entry.ID}})
			addEvent(Event{Kind: KindResponse, Key: key, Status: &client.EntryStatus{ID: entry.ID, State: client.StateQueued}})
		}
	}
	c := newChecker(genesis, events)
	c.blocks = blocks
	c.loadConfigurations()
	if m.hasDecoys {
		c.tips = append(c.tips, ledger.Tip{Height: uint64(len(blocks)) + 1, Configuration: &ledger.Configuration{Parameters: ledger.DefaultParameters()}})
	}
	for height, block := range blocks {
		c.admissions[height] = ledger.Admission{Allowance: uint8(configuration.Parameters.WriteCount), Probability: fullProbability}
		for index, entry := range block.Entries {
			c.indexEntry(entry, position{height, index})
		}
	}
	c.loadRequests()
	c.checkRequests()
	c.checkTimelines(c.checkAllowances())
	return &c.Report
}

func TestCheckPacing(t *testing.T) {
	genesis := ledgertest.New(ledgertest.Options{}).NewChain().Genesis
	for name, test := range map[string]struct {
		model pacingModel
		// evaluated must have a case, and be the only violated rule if isViolated.
		evaluated  Rule
		isViolated bool
	}{
		"paced after long outage":         {pacingModel{missedCount: 45, pacedCount: 135}, RuleUnpaced, false},
		"burst after long outage":         {pacingModel{missedCount: 45}, RuleUnpaced, true},
		"pacing ends early":               {pacingModel{missedCount: 45, pacedCount: 10}, RuleUnpaced, true},
		"paced across kill":               {pacingModel{missedCount: 45, pacedCount: 135, restart: KindFault}, RuleUnpaced, false},
		"burst after kill":                {pacingModel{missedCount: 45, pacedCount: 2, restart: KindFault}, RuleUnpaced, true},
		"paced across power loss":         {pacingModel{missedCount: 45, pacedCount: 135, restart: KindLedgerLoss}, RuleUnpaced, false},
		"burst after power loss":          {pacingModel{missedCount: 45, pacedCount: 2, restart: KindLedgerLoss}, RuleUnpaced, true},
		"lost outbox ends pacing":         {pacingModel{missedCount: 45, pacedCount: 2, restart: KindOutboxLoss}, RuleAllowance, false},
		"paced after empty disk":          {pacingModel{missedCount: 20, pacedCount: 1800, earlierBlockCount: 600, isDiskEmpty: true}, RuleUnpaced, false},
		"burst after empty disk":          {pacingModel{missedCount: 20, earlierBlockCount: 600, isDiskEmpty: true}, RuleUnpaced, true},
		"empty disk on short ledger":      {pacingModel{missedCount: 20, isDiskEmpty: true}, RuleOverpaced, false},
		"burst after short outage":        {pacingModel{missedCount: 20}, RuleOverpaced, false},
		"paced after short outage":        {pacingModel{missedCount: 20, pacedCount: 60}, RuleOverpaced, true},
		"paced after short power loss":    {pacingModel{missedCount: 10, pacedCount: 60, restart: KindLedgerLoss}, RuleOverpaced, true},
		"paced within the tolerance":      {pacingModel{missedCount: 28, pacedCount: 90}, RuleOverpaced, false},
		"burst within the tolerance":      {pacingModel{missedCount: 32}, RuleOverpaced, false},
		"drain after pause":               {pacingModel{pausedCount: 20, pacedCount: 40}, RuleOverpaced, false},
		"paced after stall with decoys":   {pacingModel{pausedCount: 26, missedCount: 15, pacedCount: 120, hasDecoys: true}, RuleOverpaced, false},
		"paced after stall without decoy": {pacingModel{pausedCount: 26, missedCount: 20, pacedCount: 120}, RuleOverpaced, true},
	} {
		t.Run(name, func(t *testing.T) {
			report := test.model.checkHistory(genesis)
			for _, rule := range []Rule{RuleUnpaced, RuleOverpaced} {
				if expected := test.isViolated && rule == test.evaluated; (report.ViolationCounts[rule] > 0) != expected {
					t.Errorf("rule %s has %d violations, expected any: %t", rule, report.ViolationCounts[rule], expected)
				}
			}
			if report.CaseCounts[test.evaluated] == 0 {
				t.Errorf("rule %s has no case", test.evaluated)
			}
		})
	}
}

func TestPacingCaseCounts(t *testing.T) {
	genesis := ledgertest.New(ledgertest.Options{}).NewChain().Genesis
	for model, expected := range map[pacingModel][3]int{
		{}:                                 {0, 0, 0},
		{missedCount: 20}:                  {0, 0, 1},
		{missedCount: 50, pacedCount: 150}: {1, 0, 0},
		{missedCount: 50, pacedCount: 150, restart: KindFault}: {1, 1, 0},
	} {
		report := model.checkHistory(genesis)
		if actual := [3]int{report.CaseCounts[RuleUnpaced], report.PacedRestartCount, report.ShortOutageCount}; actual != expected {
			t.Errorf("%+v has %v paced returns, paced restarts and short outages, expected %v", model, actual, expected)
		}
	}
}

func TestPoissonReleaseConforms(t *testing.T) {
	genesis := ledgertest.New(ledgertest.Options{}).NewChain().Genesis
	for seed := range uint64(200) {
		missedCount := longOutageBlockCount + int(seed%30)
		report := pacingModel{missedCount: missedCount, pacedCount: pacedRoundsPerBlock * missedCount, seed: seed}.checkHistory(genesis)
		if count := report.ViolationCounts[RuleUnpaced] + report.ViolationCounts[RuleOverpaced]; count > 0 {
			t.Errorf("seed %d has %d violations of the pacing rules", seed, count)
		}
	}
}
