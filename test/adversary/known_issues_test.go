package adversary

import (
	"errors"
	"fmt"
	"testing"

	"meridian.example/meridian/internal/member/private/writer"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/test/internal/dishonest"
	"meridian.example/meridian/test/internal/lockstep"
)

var errMemberMuted = errors.New("dishonest servers of one group keep a member's entries out of the ledger")

// Honest servers must not be accused. A quarter of the members send nothing to honestGroup.
func TestKnownIssuePartialSubmissionsBlameAnHonestGroup(t *testing.T) {
	t.Parallel()
	errFalseAlarm := errors.New("the alarm exclusion is raised although all servers are honest")
	c, _ := startDishonestMembers(t, lockstep.Options{MemberCount: 12}, 3, func(a dishonest.Author) dishonest.Plan {
		plan := dishonest.NewPlan(a.BuildHonest(nil))
		plan.Active[0].Early[honestGroup], plan.Active[0].Late[honestGroup] = nil, nil
		return plan
	})
	c.RunRounds(5)
	var result error
	if newCoalition(t, role{}, c).hasServerAlarm(telemetry.AlarmExclusion) {
		result = errFalseAlarm
	}
	testutil.ExpectFailure(t, errFalseAlarm, result)
}

// Rounds must go on while every group has an honest majority. The worker can become the
// aggregator, whose table is the group's sum.
func TestKnownIssueWorkerThatWithholdsItsTableHaltsTheLedger(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	errHalted := errors.New("one dishonest worker stops all blocks")
	c := startCoalition(t, oneWorker)
	c.dropSent(func(frame *lockstep.Frame) bool { return frame.WorkerTable != nil || getSum(frame) != nil })
	records, _ := c.recordRounds(oneServerRoundCount)
	var result error
	if count := computeLongestRun(records, hasBlock, nil); count > maxExcludedRoundCount {
		result = fmt.Errorf("%w: for %d rounds, expected at most %d", errHalted, count, maxExcludedRoundCount)
	}
	testutil.ExpectFailure(t, errHalted, result)
}

// The start-up barrier needs a confirmed height from every group.
func TestKnownIssueOneGroupMutesARestartedMember(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	c := startCoalition(t, newGroupRole(0))
	c.rewriteSent(func(frame *lockstep.Frame) bool {
		return frame.Kind == protocol.KindWelcome && frame.To.Member == c.target && editHeader(frame, func(welcome *protocol.Welcome) { welcome.Height += 1000 })
	})
	c.Members[c.target].Stop()
	c.StartMember(c.target)
	entry := c.SubmitEntry(c.target)
	c.RunRounds(oneServerRoundCount)
	testutil.RequireEqual(t, "round of the latest block", c.ReadLatestBlock().Header.Round, c.GetRound())
	var result error
	if c.GetStatus(entry).State != writer.StateSaved {
		result = fmt.Errorf("%w: for all %d rounds after its restart", errMemberMuted, oneServerRoundCount)
	}
	testutil.ExpectFailure(t, errMemberMuted, result)
	c.stopDeviating()
}
