package countleak

import (
	"crypto/subtle"
	"fmt"
	"maps"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/member/private/writer"
	"meridian.example/meridian/internal/member/public"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/combine"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
	"meridian.example/meridian/test/internal/lockstep"
)

const lockstepMemberCount = 6

// capture holds a real cluster's messages, by round.
type capture struct {
	*lockstep.Cluster
	submissions lockstep.Submissions
	sums        map[uint64][ledger.GroupCount][]byte
	// paddingSizes is the total size of the session's messages between the hellos and the commitments.
	paddingSizes map[uint64]int
	// excluded lists the submissions whose late part did not reach group 0.
	excluded map[lockstep.SubmissionID]bool
}

func isSum(frame *lockstep.Frame) bool {
	return frame.SessionStep != nil && frame.SessionStep.Message.Step == combine.StepSum
}

func startCapture(t *testing.T) *capture {
	cluster := lockstep.Start(t, lockstep.Options{MemberCount: lockstepMemberCount})
	c := &capture{cluster, cluster.RecordSubmissions(), map[uint64][ledger.GroupCount][]byte{}, map[uint64]int{}, map[lockstep.SubmissionID]bool{}}
	c.FilterSent(func(frame *lockstep.Frame) {
		switch id, _, isPart := frame.GetSubmission(); {
		case isPart:
			frame.IsDropped = c.excluded[id] && frame.Kind == protocol.KindLatePart && frame.To.Server.Group == 0
		case isSum(frame):
			const saltSize = 32
			sums := c.sums[frame.SessionStep.Round]
			sums[frame.From.Server.Group] = frame.SessionStep.Message.Body[saltSize:]
			c.sums[frame.SessionStep.Round] = sums
		case frame.SessionStep != nil && frame.SessionStep.Message.Step != combine.StepCommitment && frame.SessionStep.Message.Step != combine.StepHello:
			c.paddingSizes[frame.SessionStep.Round] += len(frame.SessionStep.Message.Body)
		}
	})
	c.RunRounds(2)
	return c
}

// listRealAttempts opens all three shares of each accepted submission, which no attacker can.
func (c *capture) listRealAttempts(round uint64) (attempts []attempt.Attempt) {
	for member := range lockstepMemberCount {
		id := lockstep.SubmissionID{Round: round, Member: member}
		if parts := c.submissions[id]; !c.excluded[id] && parts.Late[0] != nil {
			attempts = append(attempts, c.GetFormat(round).Decode(c.ExpandWrite(id, parts)).Attempts...)
		}
	}
	return attempts
}

// listTableAttempts returns what a group decodes from the three sums.
func (c *capture) listTableAttempts(round uint64) []attempt.Attempt {
	cells := make([]byte, c.GetFormat(round).GetTableSize())
	for _, sum := range c.sums[round] {
		subtle.XORBytes(cells, cells, sum)
	}
	return c.GetFormat(round).Decode(cells).Attempts
}

// roundView is the part of a round that the model predicts from its real count.
type roundView struct {
	attemptCount, usedDecoyCount int
	// The remaining fields are those of the latest block.
	blockRound       uint64
	entryCount, rate uint32
	state            ledger.TableState
}

const viewMismatch = "the real view differs from the model's"

// The script has bursts that fill and overflow a table, exclusions and cancelled tables.
func TestModelMatchesRealProtocol(t *testing.T) {
	c := startCapture(t)
	l := newModelLedger(newPrimitives(c.Configuration.Parameters, lockstepMemberCount), 1)
	l.tip = c.ReadLatestBlock().Header
	l.round, l.schedule = l.tip.Round, l.schedule.Append(&l.tip)
	c.FilterSent(func(frame *lockstep.Frame) {
		frame.IsDropped = l.deviation.isCancelled && isSum(frame) && frame.From.Server.Group == 0
	})
	var alarm overflowAlarm
	realCounts, paddingSizes := map[int]bool{}, map[int]bool{}
	for index, entryCount := range []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 3, 2, 0, 0, 0, 4, 1, 0, 0, 9, 24, 24, 0, 0, 0, 0, 0, 0, 0} {
		l.startRound(deviation{isCancelled: index == 9})
		c.excluded[lockstep.SubmissionID{Round: l.round}] = index == 14
		for entry := range entryCount {
			c.SubmitEntry(entry % lockstepMemberCount)
		}
		c.RunRounds(1)
		realAttempts, attempts, header := c.listRealAttempts(l.round), c.listTableAttempts(l.round), c.ReadLatestBlock().Header
		actual := roundView{len(attempts), 0, header.Round, header.EntryCount, header.GetRate(), header.Table}
		for _, decoded := range attempts {
			actual.usedDecoyCount += selectIf(!slices.Contains(realAttempts, decoded), 1)
		}
		o := new(variant).observeRound(l, roundContext{}, 0, len(realAttempts))
		l.finishRound(len(realAttempts), nil)
		if expected := (roundView{int(o.attemptCount), max(0, int(o.attemptCount)-len(realAttempts)), l.tip.Round, l.tip.EntryCount, l.tip.GetRate(), l.tip.Table}); actual != expected {
			t.Fatalf("%s for %d real attempts: %+v, expected %+v", viewMismatch, len(realAttempts), actual, expected)
		}
		realCounts[min(len(realAttempts), l.parameters.GetAttemptCount()+1)], paddingSizes[c.paddingSizes[l.round]] = true, true
		alarm.addTable(o.isOverflow)
	}
	testutil.RequireEqual(t, "distinct real counts", len(realCounts), l.parameters.GetAttemptCount()+2)
	testutil.RequireEqual(t, fmt.Sprint("distinct sizes of padding messages among ", slices.Collect(maps.Keys(paddingSizes))), len(paddingSizes), 1)
	testutil.RequireEqual(t, "member alarm", c.Members[1].HasAlarm(public.AlarmOverflow), alarm.isRaisedByMember)
	testutil.RequireEqual(t, "server alarm", strings.Contains(c.Servers[ledger.ServerID{Group: 1}].Log.String(), string(telemetry.AlarmOverflowedTables)), alarm.isRaisedByServer)
}

func TestRealProtocolWithoutPaddingDiffersFromModel(t *testing.T) {
	testutil.SkipIfShort(t)
	skipUnlessLong(t)
	overlay := testutil.WriteOverlay(t, testutil.ReplaceSource("internal/protocol/combine/reveal.go", "s.decoys.AddTo(s.table,", "s.decoys.AddTo(bytes.Clone(s.table),"))
	output, err := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlay, "-run", "TestModelMatchesRealProtocol", ".").CombinedOutput()
	if !strings.Contains(string(output), viewMismatch) {
		t.Errorf("the result is %v, expected %q:\n%s", err, viewMismatch, output)
	}
}

func TestReturningMemberSavesNewEntriesWithinTenRounds(t *testing.T) {
	skipUnlessLong(t)
	c := lockstep.Start(t, lockstep.Options{MemberCount: lockstepMemberCount, Parameters: ledger.DefaultParameters().WithRosterSize(lockstepMemberCount)})
	isCut := true
	c.FilterSent(func(frame *lockstep.Frame) {
		frame.IsDropped = isCut && (frame.From.Member == 0 || frame.To.Member == 0)
	})
	c.RunRounds(20)
	isCut = false
	entries := c.SubmitEntries(0, 20)
	c.RunUntil(10, "20 entries are saved", func() bool {
		return !slices.ContainsFunc(entries, func(entry lockstep.Entry) bool { return c.GetStatus(entry).State != writer.StateSaved })
	})
}
