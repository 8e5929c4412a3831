package sim

import (
	"cmp"
	"flag"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/internal/testutil"
)

var runsAllMutations = flag.Bool("sim.mutations", false, "also run the mutations that take minutes")

// mutation is a planted bug, and the property that must expose it.
type mutation struct {
	name         string
	property     Property
	unsyncedRole Role
	edits        []testutil.Edit
	// scenario is the test that exposes the bug, or empty for TestSeeds.
	scenario string
}

func (m mutation) withScenario(name string) mutation {
	m.scenario = name
	return m
}

func newMutation(name string, property Property, edits ...testutil.Edit) mutation {
	return mutation{name: name, property: property, edits: edits}
}

var defaultMutations = []mutation{
	{name: "member skips fsync", property: PropertyDurability, unsyncedRole: RoleMember},
	{name: "replica skips fsync", property: PropertyDurability, unsyncedRole: RoleReplica},
	newMutation("replica skips recovery", PropertySingleVote, testutil.ReplaceSource(
		"internal/server/replica/recovery.go", "r.recovery.replies.Finish(r.newConsensusOptions(), r.Storage.state.Consensus)", "r.Storage.state.Consensus, true",
	)),
	newMutation("member retries early", PropertyRetry, testutil.ReplaceSource(
		"internal/member/private/writer/chain.go", "\ts.countCollisions()\n", "\ts.endAttempts(func(sent *attempt) bool { return sent.round+2 <= s.view.NextRound })\n",
	)),
}

var otherMutations = []mutation{
	newMutation("members are no witnesses", PropertySingleVote, testutil.ReplaceSource(
		"internal/protocol/witness/monitor.go", "peerHeight >= view.tip.Height", "true",
	), testutil.ReplaceSource(
		"internal/server/server.go", "s.worker.Tick()", "s.worker.SetWitnessedHeight(1e9); $0",
	), testutil.ReplaceSource(
		"internal/server/replica/proposal.go", "candidate.WitnessedHeight > tip.Height", "false",
	)),
	newMutation("member sends no proof", PropertyAgreement, testutil.ReplaceSource(
		"internal/protocol/witness/monitor.go", "peerHeight >= view.tip.Height", "true",
	)).withScenario("TestSingleWitnessProtectsItsBlocks"),
	newMutation("replica votes below a witness", PropertyAgreement, testutil.ReplaceSource(
		"internal/server/replica/replica.go", " && !r.isSuspended", "",
	), testutil.ReplaceSource(
		"internal/server/replica/proposal.go", "candidate.WitnessedHeight > tip.Height", "false",
	)).withScenario("TestSingleWitnessProtectsItsBlocks"),
	newMutation("aggregator endorses a change at once", PropertyAgreement, testutil.ReplaceSource(
		"internal/server/change.go", "delay := ", "delay := 0 * ",
	)).withScenario("TestChangeWithoutATableWaitsForWitnesses"),
	newMutation("worker reports its height from before a checkpoint", PropertyResumption, testutil.ReplaceSource(
		"internal/server/chain.go", "s.worker.SkipTo(&response.Checkpoint.Header)", "",
	)).withScenario("TestWorkerListsMembersAfterACheckpointInAPause"),
	newMutation("member takes a report for current", PropertyFreshness, testutil.ReplaceSource(
		"internal/member/public/connection.go", " - protocol.MaxStatusAge", "",
	)).withScenario("TestReportFromOldHeartbeatsAnswersNoLaterRead"),
	newMutation("member stays on an isolated worker", PropertyProgress, testutil.ReplaceSource(
		"internal/member/public/connection.go", "l.pool.recordEjections(c.worker, &report, l.host.Now())", "",
	)).withScenario("TestMembersLeaveIsolatedServers/workers_of_one_group"),
	newMutation("member uploads nothing", PropertyRestoration, testutil.ReplaceSource(
		"internal/protocol/witness/frames.go", "Window = 100_000", "Window = 0",
	)),
	newMutation("restored replicas wait for an initialized one", PropertyRestoration, testutil.ReplaceSource(
		"internal/protocol/consensus/recovery.go", "o.Height > 1 &&", "false &&",
	)).withScenario("TestRestoredBackupsContinueTheChainAcrossAChange"),
	newMutation("retired keys prove a fork", PropertyProgress, testutil.ReplaceSource(
		"internal/protocol/witness/monitor.go", "if previous.tip", "if false && previous.tip",
	)).withScenario("TestForkUnderARetiredKeyEndsWithTheChange"),
	newMutation("retired keys prove a height", PropertyProgress, testutil.ReplaceSource(
		"internal/protocol/witness/monitor.go", "!view.canVerifyLater(&witnessed.Header)", "witnessed.Header.Height <= view.tip.Height",
	)),
	newMutation("node forgets a fork", PropertyDetection, testutil.ReplaceSource(
		"internal/protocol/witness/fork.go", "\tm.selectFork()\n", "",
	)).withScenario("TestForkStopsAllNodesAcrossRestarts"),
	newMutation("member ignores the start-up barrier", PropertyRetry, testutil.ReplaceSource(
		"internal/member/public/node.go", "BarrierRound: links.barrierRound", "BarrierRound: min(links.barrierRound, chain.tip.Round)",
	)).withScenario("TestRestartedMemberWaitsForItsUndecidedAttempt"),
	newMutation("member ignores the attempt window", PropertyRetry, testutil.ReplaceSource(
		"internal/member/mailbox/view.go", "protocol.GetAttemptWindowEnd(", "1e6+$0",
	)),
	newMutation("aggregator ignores min_participants", PropertySum, testutil.ReplaceSource(
		"internal/server/aggregator/bundle.go", "acceptedCount >= a.Configuration.MinParticipants()", "acceptedCount >= 1",
	), testutil.ReplaceSource(
		"internal/server/aggregator/bundle.go", "mutedCount < a.Configuration.MinParticipants()", "$0 && r.audit.acceptedCount >= a.Configuration.MinParticipants()",
	)),
	newMutation("aggregator sums the shares of a muted table", PropertyTable, testutil.ReplaceSource(
		"internal/server/aggregator/tables.go", "r.tables = nil; r.audit.isMuted", "$0 && false",
	)),
	newMutation("aggregator sends a partial sum", PropertyTable, testutil.ReplaceSource(
		"internal/protocol/reduction/collector.go", "c.missing[index] = remaining", "$0[:0]",
	)),
	newMutation("worker keeps excluded shares", PropertyTable, testutil.ReplaceSource(
		"internal/protocol/submission/release.go", "accumulator.RemoveEarly(share)", "_ = share",
	)),
	newMutation("aggregator reveals its sum first", PropertySum, testutil.ReplaceSource(
		"internal/protocol/combine/stages.go", "{step: StepCommitment,", "{step: noStep,",
	)),
	newMutation("aggregator opens an overflowed table", PropertyPadding, testutil.ReplaceSource(
		"internal/protocol/combine/select.go", "if isOverflow {", "if false {",
	)),
	newMutation("aggregator selects no decoy", PropertyPadding, testutil.ReplaceSource(
		"internal/crypto/selection/bundles.go", "c.addAND(output, isOverflow)", "output",
	)),
	newMutation("member claims no attempt", PropertyPadding, testutil.ReplaceSource(
		"internal/protocol/submission/prepared.go", "count.Prove(digest[:], usedCount,", "count.Prove(digest[:], 0,",
	)),
	newMutation("replica decides on prevotes", PropertyDecryption, testutil.ReplaceSource(
		"internal/protocol/consensus/rules.go", "precommits.findQuorum(&i.options, kindPrecommit,", "prevotes.findQuorum(&i.options, kindPrevote,",
	)),
	newMutation("replica releases shares on a lock", PropertyDecryption, testutil.ReplaceSource(
		"internal/server/replica/order.go", "if output.Decision != nil {",
		"if l := h.instance.GetState().Lock; l != nil { h.decision = &consensus.Decision{Value: l.Value} }; $0",
	)),
	newMutation("replica releases shares before it saves the decision", PropertyDurability, testutil.ReplaceSource(
		"internal/server/replica/order.go", "if output.State != nil &&", "$0 output.Decision == nil &&",
	)),
	newMutation("replica skips the fsync of a decision", PropertyDurability, testutil.ReplaceSource(
		"internal/server/replica/storage.go", "next := durableState{", "s.stateFile.SkipsSync = state.Decision != nil && block == nil; next := durableState{",
	), testutil.ReplaceSource(
		"internal/storage/store/statefile.go", "type StateFile struct {", "type StateFile struct { SkipsSync bool",
	), testutil.ReplaceSource(
		"internal/storage/store/statefile.go", "return writeDurably(f.file,", "if f.SkipsSync { _, err := f.file.WriteAt(f.frame, getSlotOffset(slot)); return err }; return writeDurably(f.file,",
	)),
	newMutation("worker omits padding", PropertyTraffic, testutil.ReplaceSource(
		"internal/protocol/delivery/content.go", "max(len(data), getPaddedContentSize(parameters))", "len(data)",
	)),
	newMutation("aggregator ignores a list's configuration", PropertyNoFalseAlarm, testutil.ReplaceSource(
		"internal/server/aggregator/bundle.go", "list.ConfigurationSequence != a.Configuration.Sequence", "false",
	)),
	newMutation("member scans slower than the chain grows", PropertyProgress, testutil.ReplaceSource(
		"internal/member/public/storage.go", "4 * scanRoundInterval", "scanRoundInterval / 2",
	)).withScenario("TestMemberRepairsABlockThatItHasScanned"),
	newMutation("replica recovers a lock as a decision", PropertyDecryption, testutil.ReplaceSource(
		"internal/protocol/consensus/recovery.go", "\treturn state, true\n",
		"if l := state.Lock; l != nil { state.Decision = &Decision{Value: l.Value, View: l.View, Precommits: l.Prevotes} }; return state, true\n",
	)),
	newMutation("replica repeats values that are in transit", PropertyRecovery, testutil.ReplaceSource(
		"internal/server/replica/repeat.go", "isRepeat &&", "false &&",
	)).withScenario("TestLoadScenarios/slow_links_of_a_small_roster_decide"),
	newMutation("worker is silent while it has a backlog", PropertyRecovery, testutil.ReplaceSource(
		"internal/server/worker/fanout.go", "w.notifyMissingMembers(round)", "",
	)).withScenario("TestLoadScenarios/stall_moves_no_members"),
	newMutation("worker requests no lead", PropertyRecovery, testutil.ReplaceSource(
		"internal/protocol/admission/request.go", "if lead <= window ||", "if true ||",
	)).withScenario("TestServiceTargets/near_processors_at_60%"),
	newMutation("member uses a round twice", PropertyTraffic, testutil.ReplaceSource(
		"internal/member/public/submit.go", " && round > s.getLastRound(round)", "",
	)).withScenario("TestIdleMemberRepeatsNoRoundInWhichItCouldAttempt"),
	newMutation("member ignores renumbered rounds", PropertyTraffic, testutil.ReplaceSource(
		"internal/member/public/schedule.go", "n.sender.lastRound, n.sender.takenRound, n.sender.epoch = 0, 0,", "_, n.sender.epoch = 0,",
	)).withScenario("TestMembersSendSharesForRenumberedRounds"),
}

func TestMutationsMatchTheSource(t *testing.T) {
	for _, m := range slices.Concat(otherMutations, recordMutations) {
		t.Run(m.name, func(t *testing.T) { testutil.WriteOverlay(t, m.edits...) })
	}
}

func TestMutationIsDetected(t *testing.T) {
	testutil.SkipIfShort(t)
	mutations := defaultMutations
	if *runsAllMutations {
		mutations = slices.Concat(mutations, otherMutations, recordMutations)
	}
	for _, m := range mutations {
		t.Run(m.name, func(t *testing.T) {
			binaryPath := filepath.Join(t.TempDir(), "sim.test")
			buildBinary(t, binaryPath, m.edits...)
			arguments := []string{"-test.run=^" + cmp.Or(m.scenario, "TestSeeds") + "$", "-sim.count=2000", "-sim.until=" + string(m.property), "-sim.unsynced=" + string(m.unsyncedRole)}
			if m.property == PropertyRecovery {
				arguments = append(arguments, "-sim.load", "-sim.count=1")
			}
			output, _ := runBinary(t, binaryPath, arguments...)
			violation := regexp.MustCompile(fmt.Sprintf(`seed \d+: property %q.*`, m.property)).FindString(output)
			if violation == "" {
				t.Fatalf("no seed violated the property %q:\n%s", m.property, output)
			}
			t.Log(violation)
		})
	}
}

// This shows that checkResumption must permit the wait for a hidden decision.
func TestResumptionWithoutIntactDisksForks(t *testing.T) {
	testutil.SkipIfShort(t)
	binaryPath := filepath.Join(t.TempDir(), "sim.test")
	buildBinary(t, binaryPath, testutil.ReplaceSource("internal/protocol/consensus/quorum.go", "excludedCount >= overlap", "excludedCount >= overlap-1"))
	output, _ := runBinary(t, binaryPath, "-test.run=^TestQuorumWaitsForHiddenBlocks$")
	if !strings.Contains(output, fmt.Sprintf("property %q", PropertyAgreement)) {
		t.Fatalf("the property %q is not violated:\n%s", PropertyAgreement, output)
	}
}
