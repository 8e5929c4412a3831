package adversary

import (
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/member/public"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/test/internal/lockstep"
)

const (
	// maxExcludedRoundCount is the promised bound for one dishonest server. Two groups
	// can exclude a member for good, but not from more blocks than this without an alarm.
	maxExcludedRoundCount = 5
	// One server deviates long enough for the target to return to it twice.
	oneServerRoundCount, twoGroupRoundCount = 18, 10
)

var (
	claimAcceptance  = reportOutcome(protocol.OutcomeAccepted)
	blameOtherGroups = reportOutcome(protocol.BlameGroup(1) | protocol.BlameGroup(honestGroup))
)

// scenario is run with one dishonest server of the given role, and with two groups.
type scenario struct {
	name       string
	role       role
	deviations []deviation
	// isHarmless means that the target must be in every round, also with two groups.
	isHarmless bool
	// The alarms that the target and an honest server must show, unless empty.
	memberAlarm string
	serverAlarm telemetry.AlarmKind
}

var scenarios = []scenario{
	{name: "false tag", role: oneWorker, deviations: []deviation{falsifyTag}, memberAlarm: public.AlarmExcluded},
	{name: "false listing", role: oneWorker, deviations: []deviation{listTargetFalsely}, isHarmless: true},
	{name: "omission reported as acceptance", role: oneWorker, deviations: []deviation{omitTarget, claimAcceptance}, memberAlarm: public.AlarmExcluded},
	{name: "omission blamed on others", role: oneWorker, deviations: []deviation{omitTarget, blameOtherGroups}, memberAlarm: public.AlarmExcluded},
	{name: "acceptance reported as omission by others", role: oneWorker, deviations: []deviation{blameOtherGroups}, memberAlarm: public.AlarmExcluded},
	{name: "no response", role: oneWorker, deviations: []deviation{ignoreTarget}, memberAlarm: public.AlarmExcluded},
	{name: "stale allowance", role: oneWorker, deviations: []deviation{enforceStaleAllowance}, memberAlarm: public.AlarmExcluded, serverAlarm: telemetry.AlarmExclusion},
	{name: "gap for the target", role: oneWorker, deviations: []deviation{reportStallToTarget}, isHarmless: true},
	{name: "withheld stripes", role: oneWorker, deviations: []deviation{withholdFrames(false)}, isHarmless: true},
	{name: "withheld blocks", role: oneWorker, deviations: []deviation{withholdFrames(true)}, isHarmless: true},
	{name: "forged blocks", role: oneWorker, deviations: []deviation{forgeBlocks}, memberAlarm: public.AlarmInvalidFrame, serverAlarm: telemetry.AlarmInvalidMessage},
	{name: "false block signatures", role: oneAggregator, deviations: []deviation{falsifyBlockSignatures}},
	{name: "future time for the target", role: oneWorker, deviations: []deviation{falsifyTargetTime(time.Hour)}, memberAlarm: public.AlarmClock},
	{name: "past time for the target", role: oneWorker, deviations: []deviation{falsifyTargetTime(-time.Hour)}, memberAlarm: public.AlarmClock},
	{name: "future time for servers", role: oneAggregator, deviations: []deviation{falsifyHeartbeatTime}},
	{name: "replayed frames", role: oneAggregator, deviations: []deviation{replayFrames}, isHarmless: true},
	{name: "omission audited after the report deadline", role: oneAggregator, deviations: []deviation{omitTarget, claimAcceptance, delayAudit(90)}, memberAlarm: public.AlarmExcluded},
	{name: "omission in an audit two rounds overdue", role: oneAggregator, deviations: []deviation{omitTarget, claimAcceptance, delayAudit(190)}, memberAlarm: public.AlarmExcluded},
	{name: "overdue omission blamed on others", role: oneAggregator, deviations: []deviation{omitTarget, blameOtherGroups, delayAudit(90)}, memberAlarm: public.AlarmExcluded},
	{name: "equivocated bundles", role: oneAggregator, deviations: []deviation{equivocateBundles}, serverAlarm: telemetry.AlarmFailedPadding},
	{name: "corrupted sums", role: oneAggregator, deviations: []deviation{corruptSums}, serverAlarm: telemetry.AlarmDamagedTables},
}

// aggregatorScenarios work against honest workers, which a dishonest group does not have.
var aggregatorScenarios = []scenario{
	{name: "copied listing", deviations: []deviation{copyTargetItem}, serverAlarm: telemetry.AlarmFailedPadding},
	{name: "omitted worker", deviations: []deviation{omitTarget, omitTargetWorker}, memberAlarm: public.AlarmExcluded, serverAlarm: telemetry.AlarmExclusion},
	{name: "omission alternating with void rounds", deviations: []deviation{omitTarget, voidRoundsWithTarget}, memberAlarm: public.AlarmExcluded},
	// Two void rounds end the role before a target can reach the aggregator from its other worker. So each of
	// these has a target that starts there, and one that stays away.
	{name: "overdue omission alternating with void rounds", deviations: []deviation{omitTarget, claimAcceptance, delayAudit(90), voidRoundsWithTarget}, memberAlarm: public.AlarmExcluded},
	{name: "overdue omission alternating with void rounds at the standby", deviations: []deviation{selectStandbyTarget, omitTargetIfItArrives, delayAudit(90), voidRoundsWithTarget}, memberAlarm: public.AlarmExcluded},
	{name: "long overdue omission alternating with void rounds", deviations: []deviation{omitTarget, claimAcceptance, delayAudit(190), voidRoundsWithTarget}, memberAlarm: public.AlarmExcluded},
	{name: "long overdue omission alternating with void rounds at the standby", deviations: []deviation{selectStandbyTarget, omitTargetIfItArrives, delayAudit(190), voidRoundsWithTarget}, memberAlarm: public.AlarmExcluded},
	{name: "long overdue omission of a worker", deviations: []deviation{omitTarget, claimAcceptance, delayAudit(190), omitTargetWorker}, memberAlarm: public.AlarmExcluded},
	{name: "long overdue omission of a worker at the standby", deviations: []deviation{selectStandbyTarget, omitTargetIfItArrives, delayAudit(190), omitTargetWorker}, memberAlarm: public.AlarmExcluded},
}

// roundRecord is the target's experience of one round.
type roundRecord struct {
	// isServed is true if the round's block has an entry of the target.
	hasBlock, isServed bool
	// isAccepted is the member's own belief, which controls its release rule.
	isAccepted, hasAlarm bool
}

var normalRound = roundRecord{hasBlock: true, isServed: true, isAccepted: true}

func isServed(r roundRecord) bool { return r.isServed }
func hasBlock(r roundRecord) bool { return r.hasBlock }

// computeLongestRun returns the most records that satisfy isCounted between two that
// satisfy isReset.
func computeLongestRun(records []roundRecord, isReset, isCounted func(roundRecord) bool) (longest int) {
	length := 0
	for _, record := range records {
		if isReset(record) {
			length = 0
		} else if isCounted == nil || isCounted(record) {
			length++
		}
		longest = max(longest, length)
	}
	return longest
}

// recordRounds gives the target one new entry per round while the servers deviate.
// It also returns by how many blocks the target's ledger copy fell behind at most.
func (c *coalition) recordRounds(roundCount int) (records []roundRecord, maxLag uint64) {
	firstRound, target := c.GetRound()+1, c.Members[c.target]
	var entries []lockstep.Entry
	for range roundCount {
		entries = append(entries, c.SubmitEntry(c.target))
		c.RunRounds(1)
		records = append(records, roundRecord{hasAlarm: len(target.GetHealth().Alarms) > 0 || c.hasServerAlarm(telemetry.AlarmDamagedTables)})
		maxLag = max(maxLag, c.ReadLatestBlock().Header.Height-target.Store().Tip().Height)
	}
	c.stopDeviating()
	getRecord := func(round uint64) *roundRecord {
		if index := round - firstRound; index < uint64(roundCount) {
			return &records[index]
		}
		return new(roundRecord)
	}
	for _, block := range c.CheckLedger() {
		getRecord(block.Header.Round).hasBlock = true
	}
	for _, entry := range entries {
		getRecord(c.GetStatus(entry).Location.Round).isServed = true
	}
	for _, traffic := range target.GetHealth().Traffic {
		getRecord(traffic.Round).isAccepted = traffic.IsAccepted
	}
	return records, maxLag
}

func (s scenario) checkExclusion(t *testing.T, c *coalition) {
	disclosures := recordDisclosures(c)
	for _, install := range s.deviations {
		install(c)
	}
	isOneServer, roundCount := len(c.servers) == 1, twoGroupRoundCount
	if isOneServer {
		roundCount = oneServerRoundCount
	}
	records, maxLag := c.recordRounds(roundCount)
	disclosures.checkInvariants()

	excludedRun := computeLongestRun(records, isServed, nil)
	unacceptedRun := computeLongestRun(records, func(r roundRecord) bool { return r.isAccepted }, nil)
	undetectedRun := computeLongestRun(records, func(r roundRecord) bool { return r.isServed || r.hasAlarm }, hasBlock)
	t.Logf("longest runs: %d excluded, %d reported as not accepted, %d without an alarm; lag %d", excludedRun, unacceptedRun, undetectedRun, maxLag)
	if s.isHarmless && excludedRun > 0 || isOneServer && max(excludedRun, unacceptedRun) > maxExcludedRoundCount ||
		undetectedRun > maxExcludedRoundCount || maxLag > maxExcludedRoundCount {
		t.Errorf("a run or the lag exceeds its limit; rounds: %v", records)
	}
	if s.memberAlarm != "" && !c.Members[c.target].HasAlarm(s.memberAlarm) {
		t.Errorf("the target's alarms are %v, expected %s", c.Members[c.target].GetHealth().Alarms, s.memberAlarm)
	}
	if s.serverAlarm != "" && !c.hasServerAlarm(s.serverAlarm) {
		t.Errorf("no honest server has the alarm %s", s.serverAlarm)
	}
	if excludedRun == roundCount && !records[roundCount-1].hasAlarm {
		t.Errorf("the target was excluded from all %d rounds without an alarm", roundCount)
	}
}

func TestDishonestServersCannotExcludeMemberUndetected(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for _, s := range scenarios {
		t.Run(s.name, func(t *testing.T) { runRoles(t, s.checkExclusion, s.role, twoGroups) })
	}
	for _, s := range aggregatorScenarios {
		t.Run(s.name, func(t *testing.T) { runRoles(t, s.checkExclusion, oneAggregator) })
	}
}

// Progress assumes that servers only crash, so one worker can void every round in which
// it cannot omit the target. That stops all members, and must be visible.
func TestSelectiveHaltRaisesAlarmsAndYieldsFewBlocks(t *testing.T) {
	t.Parallel()
	c := startCoalition(t, oneWorker)
	var omissionRound uint64
	rejectMembers(c, func(member int) bool {
		if member == c.target {
			omissionRound = c.GetRound()
		}
		return member == c.target
	})
	c.dropSent(func(frame *lockstep.Frame) bool {
		return (frame.WorkerTable != nil || getSum(frame) != nil) && c.GetRound() != omissionRound
	})
	firstHeight := c.ReadLatestBlock().Header.Height
	c.SubmitEntry(c.target)
	c.RunRounds(25)
	blockCount := c.ReadLatestBlock().Header.Height - firstHeight
	if t.Logf("%d blocks in 25 rounds", blockCount); blockCount > maxExcludedRoundCount || !c.Members[c.target].HasAlarm(public.AlarmExcluded) {
		t.Errorf("%d blocks lack the target, whose alarms are %v", blockCount, c.Members[c.target].GetHealth().Alarms)
	}
	for index, m := range c.Members {
		if !m.HasAlarm(public.AlarmNoBlocks) {
			t.Errorf("member %d has alarms %v, expected %s", index, m.GetHealth().Alarms, public.AlarmNoBlocks)
		}
	}
	c.stopDeviating()
	c.CheckLedger()
}

// recordOverdueExclusion makes every round overdue, and then omits the target.
func (c *coalition) recordOverdueExclusion() []roundRecord {
	delayFrames(c, 90, func(frame *lockstep.Frame) bool { return frame.WorkerTable != nil })
	delayAudit(90)(c)
	c.RunRounds(16)
	for _, install := range []deviation{omitTarget, claimAcceptance, voidRoundsWithTarget} {
		install(c)
	}
	records, _ := c.recordRounds(twoGroupRoundCount)
	return records
}

// A worker that delays its tables becomes the aggregator of a ledger that is always
// overdue. A delay is then no fault, and only the bound in blocks remains.
func TestAlwaysOverdueAggregatorExcludesFromFewBlocks(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	c := startCoalition(t, oneWorker)
	records := c.recordOverdueExclusion()
	blockRun := computeLongestRun(records, isServed, hasBlock)
	t.Logf("longest run: %d rounds, %d blocks", computeLongestRun(records, isServed, nil), blockRun)
	if blockRun > maxExcludedRoundCount || !c.Members[c.target].HasAlarm(public.AlarmExcluded) {
		t.Errorf("%d consecutive blocks lack the target, whose alarms are %v", blockRun, c.Members[c.target].GetHealth().Alarms)
	}
}

// An overloaded ledger looks like this one. The defences above must not harm it.
func TestAlwaysOverdueLedgerKeepsItsAggregator(t *testing.T) {
	t.Parallel()
	c := startCoalition(t, twoGroups)
	d, firstRound := recordDisclosures(c), c.GetRound()+1
	delayAudit(90)(c)
	reportOutcome(protocol.OutcomeUnknown)(c)
	records, _ := c.recordRounds(oneServerRoundCount)
	var aggregators []uint8
	for index, record := range records[:len(records)-1] {
		if record != normalRound {
			t.Fatalf("round %d is %+v, expected %+v", index, record, normalRound)
		}
		aggregators = append(aggregators, d.decodeCandidate(firstRound + uint64(index)).Aggregators[honestGroup])
	}
	if distinct := slices.Compact(aggregators); len(distinct) > 2 {
		t.Errorf("the honest group's aggregators were %v, expected at most one change", distinct)
	}
}

// This is the control of the alarm assertions above.
func TestHonestServersRaiseNoAlarm(t *testing.T) {
	t.Parallel()
	c := startCoalition(t, role{})
	records, _ := c.recordRounds(oneServerRoundCount)
	if slices.ContainsFunc(records, func(r roundRecord) bool { return r != normalRound }) {
		t.Errorf("rounds are %+v, expected all served and accepted without an alarm", records)
	}
	for id, server := range c.Servers {
		if alarms := server.Recorder().ListAlarms(); len(alarms) > 0 {
			t.Errorf("server %s has alarms %v, expected none", id, alarms)
		}
	}
}

func TestAlwaysOverdueAggregatorMutesNoMember(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	if count := computeLongestRun(startCoalition(t, oneWorker).recordOverdueExclusion(), isServed, nil); count > maxExcludedRoundCount {
		t.Errorf("the target is not served for %d rounds, expected at most %d", count, maxExcludedRoundCount)
	}
}
