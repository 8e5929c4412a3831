package history

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/member/private/hold"
	"meridian.example/meridian/ledger"
)

const (
	modelOutageRound = 20
	modelRoundCount  = 220
	modelBacklogSize = 110
)

// holdModel generates the history of a member that runs the hold rule, and that gets a backlog
// and misses blocks from modelOutageRound on. It also gets one entry in every fourth round.
type holdModel struct {
	missedCount int
	// isPause makes the outage's rounds void.
	isPause bool
	// restart, if set, is declared in the third round after the outage. The member misses two blocks then.
	restart Kind
	seed    uint64

	// The remaining fields plant faults. forgetDelay, unless 0, is the number of rounds after the
	// outage until the debts are lost. extraReleaseCount further entries leave in each round.
	forgetDelay, extraReleaseCount int
	// holdsNewEntries gives every entry the debt of the backlog.
	holdsNewEntries bool
}

// checkHistory applies only the rules of a timeline, so the blocks need no signatures.
func (m holdModel) checkHistory(genesis *ledger.Genesis) *Report {
	configuration, random := genesis.Configuration, rand.New(rand.NewPCG(m.seed, 0))
	rule, blocks, headers := hold.NewRule(random, hold.State{}), map[uint64]*client.Block{}, map[uint64]ledger.Header{}
	var events []Event
	var queue []client.Entry // Index is the entry's queue in rule.
	returnRound := modelOutageRound + m.missedCount
	for round := 1; round <= modelRoundCount; round++ {
		addEvent := func(event Event) {
			event.Node, event.StartTime = author, configuration.RoundStart(uint64(round)).Add(time.Duration(len(events))).UnixNano()
			event.EndTime = event.StartTime
			events = append(events, event)
		}
		isOutage, isRestarting := modelOutageRound <= round && round < returnRound, m.restart != "" && (round == returnRound+2 || round == returnRound+3)
		if isRestarting {
			addEvent(Event{Kind: m.restart})
		}
		addEvent(Event{Kind: KindTip, Tip: &client.Status{}, Health: &client.Health{
			Round: uint64(round), IsWritable: true, SentRoundCount: uint64(round), Traffic: []client.RoundTraffic{{Round: uint64(round), IsAccepted: !isOutage && !isRestarting}},
		}})
		block, participation := &client.Block{Height: uint64(len(blocks) + 1), Round: uint64(round), Table: ledger.TableDecoded.String()}, hold.ParticipationMissed
		if !isOutage && !isRestarting {
			participation = hold.ParticipationAccepted
			rule.StartRound(block.Round, len(configuration.Members))
			extraCount, waiting := m.extraReleaseCount, []client.Entry{}
			if m.forgetDelay > 0 && round >= returnRound+m.forgetDelay {
				extraCount = ledger.MaxWriteCount
			}
			for index, entry := range queue {
				if len(block.Entries) == ledger.MaxWriteCount || index >= extraCount && rule.CountReady(hold.QueueID(entry.Index)) == 0 {
					waiting = append(waiting, entry)
					continue
				}
				block.Entries = append(block.Entries, entry)
				rule.RemoveEntries(hold.QueueID(entry.Index), 1)
			}
			queue = waiting
		}
		if !isOutage || !m.isPause {
			header := ledger.Header{Height: block.Height, Round: block.Round, Rate: ledger.MaxRate}
			blocks[block.Height], headers[block.Height] = block, header
			rule.ObserveBlock(&header, participation, &configuration.Parameters)
			addEvent(Event{Kind: KindBlock, Block: block})
		}
		arrivalCount, arrivalRound := round%4/3, round+1
		if round == modelOutageRound || round == returnRound+20 {
			arrivalCount = modelBacklogSize
		}
		if m.holdsNewEntries {
			arrivalRound = min(arrivalRound, modelOutageRound+1)
		}
		for range arrivalCount {
			key := fmt.Sprint(len(events))
			entry := client.Entry{ID: HashBody([]byte(key)), Payload: []byte(key), Index: len(events)}
			queue = append(queue, entry)
			rule.AddEntries(hold.Arrival{Queue: hold.QueueID(entry.Index), Round: uint64(arrivalRound), Count: 1, IsBatch: arrivalCount > 1})
			addEvent(Event{Kind: KindRequest, Key: key, Request: &Request{OrderingKey: key, BodyHash: entry.ID}})
			addEvent(Event{Kind: KindResponse, Key: key, Status: &client.EntryStatus{ID: entry.ID, EntryIDs: []ledger.Hash{entry.ID}, State: client.StateQueued}})
		}
	}
	c := newChecker(genesis, events)
	c.blocks, c.headers = blocks, headers
	c.checkChain()
	c.loadRequests()
	c.checkRequests()
	c.checkTimelines(c.checkAllowances())
	return &c.Report
}

var modelGenesis = ledgertest.New(ledgertest.Options{MemberCount: 16}).Genesis

func TestCheckHoldRule(t *testing.T) {
	for name, test := range map[string]struct {
		model    holdModel
		expected Rule
	}{
		"held after an outage":                    {holdModel{missedCount: 60}, ""},
		"held after a pause":                      {holdModel{missedCount: 60, isPause: true}, ""},
		"held across a kill":                      {holdModel{missedCount: 60, restart: KindFault}, ""},
		"held across a power loss":                {holdModel{missedCount: 60, restart: KindLedgerLoss}, ""},
		"burst after an outage":                   {holdModel{missedCount: 60, forgetDelay: 1}, RuleUnheld},
		"burst after a pause":                     {holdModel{missedCount: 60, isPause: true, forgetDelay: 1}, RuleUnheld},
		"burst after a kill":                      {holdModel{missedCount: 60, restart: KindFault, forgetDelay: 2}, RuleUnheld},
		"burst after a power loss":                {holdModel{missedCount: 60, restart: KindLedgerLoss, forgetDelay: 2}, RuleUnheld},
		"fast release":                            {holdModel{missedCount: 60, extraReleaseCount: 5}, RuleUnheld},
		"new entries are held":                    {holdModel{missedCount: 60, holdsNewEntries: true}, RuleOverheld},
		"new entries are held after a power loss": {holdModel{missedCount: 60, restart: KindLedgerLoss, holdsNewEntries: true}, RuleOverheld},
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

func TestHoldRuleConforms(t *testing.T) {
	for seed := range 40 {
		report := holdModel{missedCount: seed * 3 / 2, isPause: seed%2 == 0, seed: uint64(seed)}.checkHistory(modelGenesis)
		if count := report.ViolationCounts[RuleUnheld] + report.ViolationCounts[RuleOverheld]; count > 0 {
			t.Errorf("seed %d has %d violations of the hold rules", seed, count)
		}
	}
}
