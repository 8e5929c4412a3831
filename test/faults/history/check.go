package history

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"meridian.example/meridian/client"
	"meridian.example/meridian/ledger"
)

// Rule names a class of violation. docs/fault-testing.md lists the promises.
type Rule string

// The classes of violation.
const (
	RuleLost         Rule = "lost"
	RuleQueued       Rule = "queued"
	RuleAltered      Rule = "altered"
	RuleDuplicated   Rule = "duplicated"
	RuleMisordered   Rule = "misordered"
	RuleForeign      Rule = "foreign"
	RuleFork         Rule = "fork"
	RuleCertificate  Rule = "certificate"
	RuleParticipants Rule = "participants"
	RuleRetracted    Rule = "retracted"
	RuleMisreported  Rule = "misreported"
	RuleIdempotency  Rule = "idempotency"
	RuleStream       Rule = "stream"
	RuleReceipt      Rule = "receipt"
	RuleInbox        Rule = "inbox"
	RuleDisclosed    Rule = "disclosed"
	RuleLinkable     Rule = "linkable"
	RuleTraffic      Rule = "traffic"
	RuleAllowance    Rule = "allowance"
	RuleQuorum       Rule = "quorum"
	RuleAlarm        Rule = "alarm"
	RuleStale        Rule = "stale"
	RuleUnheld       Rule = "unheld"
	RuleOverheld     Rule = "overheld"
	RulePadding      Rule = "padding"
	RulePublished    Rule = "published"
	RuleCancelled    Rule = "cancelled"
	RuleListing      Rule = "listing"
	RuleOmission     Rule = "omission"
	RuleDisclosure   Rule = "disclosure"
	RuleTime         Rule = "time"
	RuleBehind       Rule = "behind"
	RuleRotated      Rule = "rotated"
	RuleRevoked      Rule = "revoked"
	RuleBatch        Rule = "batch"
	RuleCollision    Rule = "collision"
	RuleChange       Rule = "change"
	RuleFailure      Rule = "failure"
	RuleProgress     Rule = "progress"
	RuleIncomplete   Rule = "incomplete"
)

var allRules = []Rule{
	RuleLost, RuleQueued, RuleAltered, RuleDuplicated, RuleMisordered, RuleForeign, RuleFork, RuleCertificate, RuleParticipants,
	RuleRetracted, RuleMisreported, RuleIdempotency, RuleStream, RuleReceipt, RuleInbox, RuleDisclosed, RuleLinkable,
	RuleTraffic, RuleAllowance, RuleQuorum, RuleAlarm, RuleStale, RuleUnheld, RuleOverheld, RuleBatch, RuleCollision,
	RulePadding, RulePublished, RuleCancelled, RuleListing, RuleOmission, RuleDisclosure, RuleTime, RuleBehind, RuleRotated, RuleRevoked,
	RuleChange, RuleFailure, RuleProgress, RuleIncomplete,
}

const maxExampleCount = 5

// Report is the result of Check.
type Report struct {
	EventCounts    map[Kind]int   `json:"event_counts"`
	FaultCounts    map[string]int `json:"fault_counts"`
	BlockCount     int            `json:"block_count"`
	VoidRoundCount uint64         `json:"void_round_count"`
	MaxRoundGap    uint64         `json:"max_round_gap"`
	EntryCount     int            `json:"entry_count"`
	RecordCount    int            `json:"sealed_record_count"`
	ChangeCount    int            `json:"configuration_change_count"`
	OrderedPairs   int            `json:"overlapping_ordered_pairs"`
	DecoyCount     int            `json:"decoy_count"`
	// WritingRoundCount and IdleRoundCount count the pairs of a member and a round,
	// with and without its entries, whose upload sizes were compared.
	WritingRoundCount int `json:"writing_round_count"`
	IdleRoundCount    int `json:"idle_round_count"`
	// FailoverRoundCount counts those among them in which an early part was sent twice.
	FailoverRoundCount int `json:"failover_round_count"`
	// UndisturbedRoundCount counts those in which that would have been a violation.
	UndisturbedRoundCount int `json:"undisturbed_round_count"`
	// HeldRestartCount counts the cases of RuleUnheld in which a restart or another
	// short outage interrupted the release.
	HeldRestartCount int `json:"held_restart_count"`
	// PackedCount counts the saved records that share a pack, and FailedCount the records that a revocation ended.
	PackedCount int `json:"packed_record_count"`
	FailedCount int `json:"failed_record_count"`
	// MergedCount counts the packed records that were submitted alone and share their pack, and
	// KeylessCount the saved records with Request.IsKeyless.
	MergedCount  int `json:"merged_record_count"`
	KeylessCount int `json:"keyless_record_count"`
	// SplitCount counts the records with several copies, and HeldCount the deliveries after a record that was saved later.
	SplitCount int `json:"split_record_count"`
	HeldCount  int `json:"held_record_count"`
	// BarrierCount counts the blocks in which the barrier after an absence was checked.
	BarrierCount int `json:"barrier_count"`
	// TableCounts has the number of blocks for each table state.
	TableCounts map[string]int `json:"table_counts"`
	// CaseCounts has the number of cases that each rule evaluated. A rule with 0 passed vacuously.
	CaseCounts      map[Rule]int `json:"case_counts"`
	ViolationCounts map[Rule]int `json:"violation_counts"`
	// Examples describes the first violations of each rule.
	Examples []string `json:"examples,omitempty"`
}

// GetError returns an error if any rule was violated.
func (r *Report) GetError() (err error) {
	for _, example := range r.Examples {
		err = errors.Join(err, errors.New(example))
	}
	return err
}

// position locates an entry in the ledger.
type position struct {
	height uint64
	index  int
}

// unknownIndex is the index of an entry of which only the block is known.
const unknownIndex = -1

// comparePositions returns 0 for two positions of one block if either has unknownIndex.
func comparePositions(a, b position) int {
	if min(a.index, b.index) == unknownIndex {
		return cmp.Compare(a.height, b.height)
	}
	return cmp.Or(cmp.Compare(a.height, b.height), cmp.Compare(a.index, b.index))
}

type checker struct {
	Report
	genesis *ledger.Genesis
	events  map[Kind][]*Event // sorted by EndTime
	// tips holds the genesis tip and the tip after each configuration change.
	tips           []ledger.Tip
	blocks         map[uint64]*client.Block
	headers        map[uint64]ledger.Header // by height, from receipts and checkpoints
	idPositions    map[ledger.Hash]position
	bodyPositions  map[ledger.Hash]position
	requests       []*request // in order of first transmission
	requestsByKey  map[string]*request
	requestsByBody map[ledger.Hash]*request
	knownHeights   map[string][]heightSample
	// upgradeTime is that of KindUpgrade, or 0. The previous release promised less.
	upgradeTime int64
}

func newChecker(genesis *ledger.Genesis, events []Event) *checker {
	c := &checker{
		Report:  Report{EventCounts: map[Kind]int{}, FaultCounts: map[string]int{}, CaseCounts: map[Rule]int{}, ViolationCounts: map[Rule]int{}, TableCounts: map[string]int{}},
		genesis: genesis, events: map[Kind][]*Event{}, blocks: map[uint64]*client.Block{}, headers: map[uint64]ledger.Header{},
		requestsByBody: map[ledger.Hash]*request{}, knownHeights: map[string][]heightSample{}, tips: []ledger.Tip{genesis.Tip()},
		idPositions: map[ledger.Hash]position{}, bodyPositions: map[ledger.Hash]position{}, requestsByKey: map[string]*request{},
	}
	for _, rule := range allRules {
		c.CaseCounts[rule] = 0
	}
	events = slices.Clone(events)
	slices.SortStableFunc(events, func(a, b Event) int { return cmp.Compare(a.EndTime, b.EndTime) })
	for index := range events {
		event := &events[index]
		c.events[event.Kind] = append(c.events[event.Kind], event)
		c.EventCounts[event.Kind]++
	}
	for _, event := range c.events[KindFault] {
		c.FaultCounts[event.Fault]++
	}
	for _, event := range c.events[KindUpgrade] {
		c.upgradeTime = event.EndTime
	}
	return c
}

// Check verifies the merged histories of all API members of the ledger of genesis.
func Check(genesis *ledger.Genesis, events []Event) *Report {
	c := newChecker(genesis, events)
	c.loadConfigurations()
	c.checkBlocks()
	c.checkChain()
	c.checkTips()
	c.checkPadding()
	c.loadKnownHeights()
	c.checkFreshness()
	c.loadRequests()
	c.checkRequests()
	c.checkOrder()
	c.checkProofs()
	c.checkUnsavedReceipts()
	c.checkInboxes()
	c.checkListings()
	c.checkDisclosures()
	c.checkRosterChanges()
	c.checkUnlinkability()
	c.checkBatches()
	entryCounts := c.checkAllowances()
	c.checkTraffic(entryCounts)
	c.checkTimelines(entryCounts)
	c.checkChanges()
	c.checkQuorumLosses()
	c.checkAlarms()
	c.checkReplicaHeights()
	c.checkCompletion()
	return &c.Report
}

func (c *checker) countCase(rules ...Rule) {
	for _, rule := range rules {
		c.CaseCounts[rule]++
	}
}

func (c *checker) reportViolation(rule Rule, format string, arguments ...any) {
	if c.ViolationCounts[rule]++; c.ViolationCounts[rule] <= maxExampleCount {
		c.Examples = append(c.Examples, string(rule)+": "+fmt.Sprintf(format, arguments...))
	}
}

// hasLoss reports whether node has an event of kind between the two times.
func (c *checker) hasLoss(kind Kind, node string, startTime, endTime int64) bool {
	return slices.ContainsFunc(c.events[kind], func(loss *Event) bool {
		return loss.Node == node && loss.EndTime >= startTime && loss.StartTime <= endTime
	})
}

// mayRegress reports whether the node of later may lack blocks that it had at earlier.
func (c *checker) mayRegress(earlier, later *Event) bool {
	return later.StartTime < earlier.EndTime ||
		c.hasLoss(KindLedgerLoss, later.Node, earlier.StartTime, later.EndTime) ||
		c.hasLoss(KindOutboxLoss, later.Node, earlier.StartTime, later.EndTime)
}

func (c *checker) checkCompletion() {
	for _, event := range c.events[KindFailure] {
		c.reportViolation(RuleFailure, "%s: %s", event.Node, event.Error)
	}
	lastEventTimes := map[string]int64{}
	for _, event := range slices.Concat(c.events[KindRequest], c.events[KindReplicaTip]) {
		lastEventTimes[event.Node] = event.EndTime
	}
	for _, event := range c.events[KindFinal] {
		c.countCase(RuleFailure, RuleProgress, RuleIncomplete)
		if event.Error != "" {
			c.reportViolation(RuleProgress, "%s did not recover: %s", event.Node, event.Error)
		}
		if event.EndTime >= lastEventTimes[event.Node] {
			delete(lastEventTimes, event.Node)
		}
	}
	for _, node := range slices.Sorted(maps.Keys(lastEventTimes)) {
		c.reportViolation(RuleIncomplete, "the history of %s has no final event", node)
	}
	if c.EntryCount == 0 {
		c.reportViolation(RuleIncomplete, "the history has no saved entry")
	}
}
