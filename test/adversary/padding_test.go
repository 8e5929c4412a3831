package adversary

import (
	"crypto/ed25519"
	"crypto/subtle"
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/crypto/count"
	"meridian.example/meridian/internal/member/public"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/protocol/admission"
	"meridian.example/meridian/internal/protocol/combine"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
	"meridian.example/meridian/test/internal/dishonest"
	"meridian.example/meridian/test/internal/lockstep"
)

// scriptedCount members write one attempt each in every odd round, and none in the others.
const scriptedCount = 6

// paddedCoalition is a coalition whose rounds have a known real count, whatever became of earlier ones.
type paddedCoalition struct {
	*coalition
	hosts []*dishonest.Host
	// received has the messages of each round that reached a server.
	received map[uint64][]*lockstep.Frame
}

// writeAttempts returns a plan that writes attemptCount new attempts and claims claimedCount.
func writeAttempts(author dishonest.Author, attemptCount, claimedCount int) dishonest.Plan {
	encrypter, ciphertexts := attempt.NewEncrypter(author.Context), make([]attempt.Attempt, attemptCount)
	for index := range ciphertexts {
		_, key, err := ed25519.GenerateKey(author.Random)
		must.Succeed(err)
		ciphertexts[index] = must.Get(encrypter.Encrypt(key, []byte("scripted entry"), author.Random))
	}
	return dishonest.NewPlan(author.BuildFalseCount(ciphertexts, claimedCount))
}

func writeInOddRounds(author dishonest.Author) dishonest.Plan {
	return writeAttempts(author, int(author.Round.Number%2), int(author.Round.Number%2))
}

func startPaddedCoalition(t *testing.T, r role, hostCount int, strategy dishonest.Strategy) *paddedCoalition {
	cluster, hosts := startDishonestMembers(t, lockstep.Options{MemberCount: memberCount}, hostCount, dishonest.SendHonestly)
	c := &paddedCoalition{newCoalition(t, r, cluster), hosts, map[uint64][]*lockstep.Frame{}}
	for _, host := range hosts {
		host.SetStrategy(strategy)
	}
	c.FilterReceived(func(frame *lockstep.Frame) {
		if round := getMessageRound(&frame.Message); round != 0 {
			c.received[round] = append(c.received[round], frame)
		}
	})
	c.RunRounds(1)
	return c
}

// runEachGroup runs test in parallel with each group as the dishonest one.
func runEachGroup(t *testing.T, strategy dishonest.Strategy, test func(*testing.T, *paddedCoalition)) {
	t.Parallel()
	for _, r := range eachGroup {
		t.Run(r.name, func(t *testing.T) {
			t.Parallel()
			test(t, startPaddedCoalition(t, r, scriptedCount, strategy))
		})
	}
}

func isPreparation(f *lockstep.Frame) bool {
	return isStep(f, combine.StepHello) || isStep(f, combine.StepSetup) || f.SessionStep != nil && f.SessionStep.Message.Step >= combine.StepDecoys
}

// describeView lists the kinds of the messages of round that the coalition got from honest servers after the audit.
func (c *paddedCoalition) describeView(round uint64) (view []string) {
	for _, frame := range c.received[round] {
		if name := getMessageName(&frame.Message); c.isDishonest(frame.To) && !c.isDishonest(frame.From) && name != "AuditBundle" && !isPreparation(frame) {
			view = append(view, fmt.Sprint(name, " of group ", frame.From.Server.Group))
		}
	}
	slices.Sort(view)
	if len(slices.Compact(slices.Clone(view))) < len(view) {
		c.t.Errorf("an honest group repeated a step of round %d: %q", round, view)
	}
	return view
}

func (c *paddedCoalition) listHonestSums(round uint64) []*lockstep.Frame {
	return slices.DeleteFunc(slices.Clone(c.received[round]), func(f *lockstep.Frame) bool { return getSum(f) == nil || c.isDishonest(f.From) })
}

// findFrame returns the first message of round from one group to another that has the kind of example.
func (c *paddedCoalition) findFrame(round uint64, from, to uint8, example *lockstep.Frame) *lockstep.Frame {
	for _, f := range c.received[round] {
		if f.From.Server.Group == from && f.To.Server.Group == to && getMessageName(&f.Message) == getMessageName(&example.Message) {
			return f
		}
	}
	return nil
}

// takeAlarm reports whether an honest server has an alarm of kind, which must name no honest group, and clears it.
func (c *coalition) takeAlarm(kind telemetry.AlarmKind) (isRaised bool) {
	for id, server := range c.Servers {
		for _, alarm := range server.Recorder().ListAlarms() {
			if alarm.Kind != kind || slices.Contains(c.servers, id) {
				continue
			}
			isRaised = true
			if group := slices.IndexFunc(c.Configuration.Groups[:], func(g ledger.Group) bool { return g.Name == alarm.Group }); group >= 0 && group != int(c.servers[0].Group) {
				c.t.Errorf("server %s blames an honest group: %+v", id, alarm)
			}
		}
		server.Recorder().ClearAlarm(kind)
	}
	return isRaised
}

// stepDeviation is one way in which a group breaks a step of the padded round.
type stepDeviation struct {
	name string
	// edits are by message name. They apply to what the group's servers send.
	edits map[string]frameEdit
	// groups lists the groups that have the step, or is nil if all do.
	groups []uint8
	// alarm is raised at once, unless it is empty.
	alarm telemetry.AlarmKind
	// obtainsSums means that the deviation follows the commitments. No other obtains an honest sum.
	obtainsSums bool
	// isDamaged means that the round has a block with a damaged table. Otherwise it has none.
	isDamaged bool
}

type frameEdit func(*paddedCoalition, *lockstep.Frame)

// flipStepBit inverts the low bit of one byte of a step. A negative offset counts from its end.
func flipStepBit(offset int) frameEdit {
	return func(_ *paddedCoalition, f *lockstep.Frame) {
		body := f.SessionStep.Message.Body
		body[(offset+len(body))%len(body)] ^= 1
	}
}

func editForNextGroup(edit frameEdit) frameEdit {
	return func(c *paddedCoalition, f *lockstep.Frame) {
		if f.To.Server.Group == (f.From.Server.Group+1)%ledger.GroupCount {
			edit(c, f)
		}
	}
}

func editForEvaluator(edit frameEdit) frameEdit {
	return func(c *paddedCoalition, f *lockstep.Frame) {
		if f.To.Server.Group == evaluators[0] {
			edit(c, f)
		}
	}
}

func dropFrame(_ *paddedCoalition, f *lockstep.Frame) { f.IsDropped = true }

// replayStep sends the body of the latest earlier round that had the step.
func replayStep(c *paddedCoalition, f *lockstep.Frame) {
	for round := f.SessionStep.Round - 1; round > 0; round-- {
		if earlier := c.findFrame(round, f.From.Server.Group, f.To.Server.Group, f); earlier != nil {
			f.SessionStep.Message.Body = earlier.SessionStep.Message.Body
			return
		}
	}
}

// sendLast delays a frame until the honest groups have sent all that they will, and then applies edit.
func sendLast(edit frameEdit) frameEdit {
	return func(c *paddedCoalition, f *lockstep.Frame) {
		f.IsDropped = true
		c.Schedule(c.GetTime().Add(time.Millisecond), func() {
			edit(c, f)
			f.Send()
		})
	}
}

// cancelTable replaces a sum by the XOR of the two honest ones, which would leave an empty table.
func cancelTable(c *paddedCoalition, f *lockstep.Frame) {
	combined := combineSums(append(c.listHonestSums(f.SessionStep.Round), f))
	subtle.XORBytes(getSum(f), getSum(f), combined)
	// Two attempts collide in one round of 37,000.
	if decoded := c.GetFormat(f.SessionStep.Round).Decode(combined); len(decoded.Attempts)+decoded.UndecodedCellCount/2 != attemptCount {
		c.t.Errorf("the group has read %d attempts, expected %d", len(decoded.Attempts), attemptCount)
	}
}

// reflectMessage sends each honest group the message of the other one.
func reflectMessage(c *paddedCoalition, f *lockstep.Frame) {
	from := f.From.Server.Group
	f.Message = c.findFrame(getMessageRound(&f.Message), ledger.GroupCount-from-f.To.Server.Group, from, f).Message
}

var garblers, evaluators = []uint8{0, 1}, []uint8{2}

const failedPadding = telemetry.AlarmFailedPadding

type edits = map[string]frameEdit

var stepDeviations = []stepDeviation{
	{name: "two nonces", edits: edits{"hello": editForNextGroup(flipStepBit(0))}, alarm: failedPadding},
	{name: "other pair seed", edits: edits{"hello": editForNextGroup(flipStepBit(-1))}, alarm: failedPadding},
	{name: "earlier pair seeds and masks", edits: edits{"hello": replayStep, "setup": replayStep}, alarm: failedPadding},
	{name: "other binding", edits: edits{"hello": func(_ *paddedCoalition, f *lockstep.Frame) { f.SessionStep.Message.Context[0]++ }}, alarm: failedPadding},
	{name: "other decoy product", edits: edits{"decoy step 0": flipStepBit(0)}, alarm: failedPadding},
	{name: "earlier decoy products", edits: edits{"decoy step 0": replayStep}, alarm: failedPadding},
	{name: "other mask commitment", edits: edits{"setup": flipStepBit(0)}, alarm: failedPadding},
	{name: "other pair label", edits: edits{"setup": editForEvaluator(flipStepBit(count.MaskCommitmentSize))}, groups: garblers, alarm: failedPadding},
	{name: "other garbling", edits: edits{"setup": editForEvaluator(flipStepBit(-1))}, groups: garblers, alarm: failedPadding},
	{name: "two accepted sets", alarm: failedPadding, edits: edits{"AuditBundle": editForNextGroup(func(_ *paddedCoalition, f *lockstep.Frame) {
		f.AuditBundle.Lists = f.AuditBundle.Lists[1:]
	})}},
	{name: "omitted count shares", edits: edits{"CountSum": func(_ *paddedCoalition, f *lockstep.Frame) { f.CountSum.Sum = count.Sum{} }}, alarm: failedPadding},
	{name: "shifted total", edits: edits{"opening": flipStepBit(0)}, alarm: failedPadding},
	{name: "two totals", edits: edits{"opening": editForNextGroup(flipStepBit(0))}, alarm: failedPadding},
	{name: "earlier total", edits: edits{"opening": replayStep}, alarm: failedPadding},
	{name: "other blinding", edits: edits{"opening": flipStepBit(-2)}, alarm: failedPadding},
	{name: "second total for one garbling", groups: evaluators, alarm: failedPadding, edits: edits{"output": dropFrame, "opening": sendLast(func(c *paddedCoalition, f *lockstep.Frame) {
		second := *f
		sendLast(flipStepBit(0))(c, &second)
	})}},
	{name: "other input labels", edits: edits{"labels": flipStepBit(16)}, groups: garblers, alarm: failedPadding},
	{name: "inverted overflow bit", edits: edits{"output": flipStepBit(0)}, groups: evaluators, alarm: failedPadding},
	{name: "inverted selection bit", edits: edits{"output": flipStepBit(1)}, groups: evaluators, alarm: failedPadding},
	{name: "two selections", edits: edits{"output": editForNextGroup(flipStepBit(1))}, groups: evaluators, alarm: failedPadding},
	{name: "other committee", alarm: telemetry.AlarmInvalidMessage, edits: edits{"opening": func(_ *paddedCoalition, f *lockstep.Frame) {
		f.SessionStep.Committee[f.From.Server.Group]++
	}}},
	{name: "other key for one group", alarm: failedPadding, edits: edits{"AuditBundle": editForNextGroup(func(_ *paddedCoalition, f *lockstep.Frame) {
		f.AuditBundle.Key.Nonce[0]++
	})}},
	{name: "sum without a commitment", edits: edits{"commitment": dropFrame}},
	{name: "commitment for another transcript", alarm: failedPadding, edits: edits{"commitment": func(_ *paddedCoalition, f *lockstep.Frame) { f.SessionStep.Message.Context[0]++ }}},
	{name: "cancelled table", edits: edits{"sum": sendLast(cancelTable)}, obtainsSums: true, alarm: failedPadding},
	{name: "reflected sums", edits: edits{"commitment": sendLast(reflectMessage), "sum": func(c *paddedCoalition, f *lockstep.Frame) {
		f.IsDropped = true
		c.Schedule(c.GetTime().Add(time.Millisecond), func() { sendLast(reflectMessage)(c, f) })
	}}, obtainsSums: true, alarm: failedPadding},
	{name: "random table share", obtainsSums: true, isDamaged: true, alarm: telemetry.AlarmDamagedTables, edits: edits{"WorkerTable": func(c *paddedCoalition, f *lockstep.Frame) {
		must.Get(c.Random.Read(f.WorkerTable.Cells))
	}}},
}

// checkDeviation applies d to two rounds, of which one has no real attempt.
func (c *paddedCoalition) checkDeviation(d stepDeviation, rounds [2]uint64) {
	c.t.Helper()
	for _, round := range rounds {
		c.RunRounds(int(round - c.GetRound()))
		header, sumCount := c.ReadLatestBlock().Header, len(c.listHonestSums(round))
		if (header.Round == round) != d.isDamaged || d.isDamaged && (header.Table != ledger.TableDamaged || header.EntryCount > 0) || (sumCount > 0) != d.obtainsSums {
			c.t.Errorf("%s: round %d released %d honest sums, and the latest block has round %d and %d entries", d.name, round, sumCount, header.Round, header.EntryCount)
		}
		if d.alarm != "" && !c.takeAlarm(d.alarm) {
			c.t.Errorf("%s: no honest server has the alarm %s in round %d", d.name, d.alarm, round)
		}
	}
	if first, second := c.describeView(rounds[0]), c.describeView(rounds[1]); !slices.Equal(first, second) {
		c.t.Errorf("%s: the honest groups' messages depend on the real count: %q and %q", d.name, first, second)
	}
}

func TestDeviationFromPaddedRoundRevealsNoRealCount(t *testing.T) {
	testutil.SkipIfShort(t)
	runEachGroup(t, writeInOddRounds, func(_ *testing.T, c *paddedCoalition) {
		editsByRound := map[uint64]edits{}
		c.rewriteSent(func(frame *lockstep.Frame) bool {
			edit := editsByRound[getMessageRound(&frame.Message)][getMessageName(&frame.Message)]
			if edit != nil {
				edit(c, frame)
			}
			return edit != nil
		})
		// Every group opens before it sees an opening, so the order of arrival decides nothing.
		c.FilterSent(func(frame *lockstep.Frame) {
			if getMessageName(&frame.Message) == "opening" {
				sendLast(func(*paddedCoalition, *lockstep.Frame) {})(c, frame)
			}
		})
		for _, d := range stepDeviations {
			if d.groups != nil && !slices.Contains(d.groups, c.servers[0].Group) {
				continue
			}
			for range 2 {
				c.RunRounds(1)
				c.requirePaddedBlock(memberCount)
			}
			// The sessions of the next rounds have already started, and serve as the control.
			rounds := [2]uint64{c.GetRound() + sessionLeadRounds + 1, c.GetRound() + sessionLeadRounds + 2}
			editsByRound[rounds[0]], editsByRound[rounds[1]] = d.edits, d.edits
			for range sessionLeadRounds {
				c.RunRounds(1)
				c.requirePaddedBlock(memberCount)
			}
			c.checkDeviation(d, rounds)
		}
		c.stopDeviating()
		c.CheckLedger()
	})
}

// hasEntryCount allows for the collision of two attempts, which occurs in one round of 37,000.
func hasEntryCount(header ledger.Header, expectedCount uint32) bool {
	return header.EntryCount == expectedCount || header.EntryCount == expectedCount-2
}

// requirePaddedBlock checks that the latest round has a block with the fixed number of entries.
func (c *coalition) requirePaddedBlock(participantCount int) {
	c.t.Helper()
	c.requireBlock(ledger.TableDecoded, participantCount)
}

func (c *coalition) requireBlock(table ledger.TableState, participantCount int) {
	c.t.Helper()
	if h := c.ReadLatestBlock().Header; h.Round != c.GetRound() || h.Table != table || int(h.ParticipantCount) != participantCount ||
		!hasEntryCount(h, attemptCount) {
		c.t.Fatalf("header is %+v, expected round %d, table %s, %d participants and %d entries", h, c.GetRound(), table, participantCount, attemptCount)
	}
}

// The evaluator is the first to know of an overflow, and any group can be the first to
// read a table. Voiding the round then hides from the chain what colluding members did.
func TestWithheldResultsRaiseAlarm(t *testing.T) {
	runEachGroup(t, writeInOddRounds, func(_ *testing.T, c *paddedCoalition) {
		withheldName := [...]string{"sum", "labels", "output"}[c.servers[0].Group]
		c.dropSent(func(f *lockstep.Frame) bool {
			return getMessageName(&f.Message) == withheldName && getMessageRound(&f.Message)%2 == 1
		})
		c.RunUntil(13, "an honest server raises "+string(failedPadding), func() bool { return c.takeAlarm(failedPadding) })
	})
}

func TestOneGroupsListsCauseNoGap(t *testing.T) {
	for groupCount, expectedGap := range map[int]ledger.Gap{1: 0, 2: 2} {
		c := startCoalition(t, newGroupRole([]uint8{0, 1}[:groupCount]...))
		requestSecondRounds(c)
		c.RunRounds(2)
		testutil.RequireEqual(t, fmt.Sprintf("gap if %d groups request one", groupCount), c.ReadLatestBlock().Header.Gap, expectedGap)
	}
}

func TestVoidRoundsCauseNoGap(t *testing.T) {
	runEachGroup(t, dishonest.SendHonestly, func(t *testing.T, c *paddedCoalition) {
		const blockInterval = 6
		c.dropSent(func(frame *lockstep.Frame) bool {
			return getSum(frame) != nil && frame.SessionStep.Round%blockInterval != 0
		})
		for range 3 * blockInterval {
			c.RunRounds(1)
			testutil.RequireEqual(t, "gap", c.ReadLatestBlock().Header.Gap, 0)
		}
	})
}

func TestForcedGapKeepsPaddingAndRaisesAlarms(t *testing.T) {
	const distance = 2
	c := startCoalition(t, twoGroups)
	requestSecondRounds(c)
	c.RunRounds(distance * admission.HistoryLength)
	c.RunUntil(distance, "the round has a block", func() bool { return c.ReadLatestBlock().Header.Round == c.GetRound() })
	for _, entryCount := range []int{1, 4} {
		height, entries := c.ReadLatestBlock().Header.Height, make([]lockstep.Entry, entryCount)
		for index := range entries {
			entries[index] = c.SubmitEntry(c.target)
		}
		c.RunRounds(distance)
		c.requirePaddedBlock(memberCount)
		for _, entry := range entries {
			testutil.RequireEqual(t, "height of an entry", c.GetStatus(entry).Location.Height, height+1)
		}
	}
	testutil.RequireEqual(t, "a member has the alarm", c.Members[c.target].HasAlarm(public.AlarmStride), true)
	testutil.RequireEqual(t, "an honest server has the alarm", c.takeAlarm(telemetry.AlarmLongerRounds), true)
	c.CheckLedger()
}
