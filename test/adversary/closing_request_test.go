package adversary

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
	"meridian.example/meridian/test/internal/lockstep"
)

// requestClosingBlock makes the dishonest aggregator endorse the closing candidate of round.
func (c *coalition) requestClosingBlock(round uint64) {
	sender := c.servers[0]
	identity := &protocol.Identity{LedgerID: c.LedgerID, Configuration: c.Configuration, Self: sender, Key: c.Servers[sender].Key}
	identity.EndorseCandidate(&protocol.Candidate{Round: round, Table: ledger.TableAbsent}, func(message *protocol.Message, recipients ...ledger.ServerID) {
		for _, recipient := range recipients {
			if recipient == sender {
				c.DeliverToSelf(sender, *message)
			} else {
				c.SendMessage(sender, recipient, *message)
			}
		}
	})
}

// listVoidCauses returns the labels of the void rounds that server id has counted, as "group reason".
func (c *coalition) listVoidCauses(id ledger.ServerID) (causes []string) {
	for _, family := range must.Get(c.Servers[id].Recorder().Registry.Gather()) {
		for _, metric := range family.GetMetric() {
			if labels := metric.GetLabel(); family.GetName() == "meridian_void_rounds_total" && metric.GetCounter().GetValue() > 0 {
				causes = append(causes, labels[0].GetValue()+" "+labels[1].GetValue())
			}
		}
	}
	return causes
}

// All lists take 30% of a round, which is timely. The requester still gets the sums of the closed round.
func TestKnownIssueRequestedClosingBlockBlamesHonestWorkers(t *testing.T) {
	t.Parallel()
	errFalseBlame := errors.New("a round that a dishonest aggregator has closed is blamed on an honest group")
	c := startCoalition(t, oneAggregator)
	closedRound, sumCount := c.GetRound()+4, 0
	c.FilterSent(func(frame *lockstep.Frame) {
		if frame.IsDropped = frame.AuditList != nil; frame.IsDropped {
			c.Schedule(c.GetInstant(frame.AuditList.Round, 30), frame.Send)
		}
		if getSum(frame) != nil && frame.SessionStep.Round == closedRound && c.isDishonest(frame.To) {
			sumCount++
		}
	})
	c.Schedule(c.GetInstant(closedRound, 5), func() { c.requestClosingBlock(closedRound) })
	c.RunRounds(11)
	for _, block := range c.CheckLedger() {
		testutil.RequireEqual(t, fmt.Sprint("IsClosing in round ", block.Header.Round), block.Header.IsClosing(), block.Header.Round == closedRound)
	}
	var result error
	ownCause := c.Configuration.Groups[honestGroup].Name + " " + string(telemetry.VoidMissingLists)
	if causes := c.listVoidCauses(honestAggregator); slices.Contains(causes, ownCause) {
		result = fmt.Errorf("%w: its aggregator counts %q, and the requester got %d honest sums", errFalseBlame, causes, sumCount)
	}
	testutil.ExpectFailure(t, errFalseBlame, result)
}
