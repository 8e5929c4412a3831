package machines

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/internal/tools/devnet"
)

func isSameRecord(a, b client.Record) bool {
	return a.ID == b.ID && a.State == b.State && a.Height == b.Height && slices.Equal(a.Recipients, b.Recipients) && slices.Equal(a.Body, b.Body)
}

func (m *memberTest) waitForEmptyQueue(node *devnet.Member) {
	m.Helper()
	m.waitUntil("the queue of "+node.Name+" is empty", func(ctx context.Context) bool {
		status, err := node.Client.GetStatus(ctx)
		return err == nil && status.QueuedCount == 0
	})
}

// readOutboxes returns the outbox of each of nodes, and calls readOthers in between. A request whose client has
// timed out can take effect at any time, so it repeats everything if the first outbox has grown meanwhile.
func (m *memberTest) readOutboxes(nodes []*devnet.Member, readOthers func()) (outboxes [][]client.Record) {
	m.Helper()
	for ; ; outboxes = nil {
		initialCount := len(m.readOutbox(nodes[0]))
		for _, node := range nodes {
			m.waitForEmptyQueue(node)
			outboxes = append(outboxes, m.readOutbox(node))
		}
		if readOthers(); len(m.readOutbox(nodes[0])) == initialCount {
			return outboxes
		}
	}
}

// findPositions returns the positions of each body in the inbox of member 1, and -1 for each entry with that payload.
func (w *workload) findPositions() map[string][]int {
	w.Helper()
	positions, counterparty := map[string][]int{}, w.Members[1].Client
	for position, record := range w.readInbox(w.Members[1]) {
		positions[string(record.Body)] = append(positions[string(record.Body)], position)
		testutil.RequireEqual(w, "FollowsGap", record.FollowsGap, false)
	}
	for height := range callUntilAnswered(w.memberTest, "the height is read", counterparty.GetStatus).Height {
		block := callUntilAnswered(w.memberTest, "a block is read", func(ctx context.Context) (client.Block, error) { return counterparty.GetBlock(ctx, height+1) })
		for _, entry := range block.Entries {
			positions[string(entry.Payload)] = append(positions[string(entry.Payload)], -1)
		}
	}
	return positions
}

// checkRecords compares what the first count machines and member 1 have with what was acknowledged. The clients have stopped.
func (w *workload) checkRecords(count int) {
	w.Helper()
	var positions map[string][]int
	outboxes := w.readOutboxes(w.Machines[:count], func() { positions = w.findPositions() })
	for index, outbox := range outboxes {
		testutil.RequireEqual(w, w.Machines[index].Name+" has the outbox of the first machine", slices.EqualFunc(outboxes[0], outbox, isSameRecord), true)
	}
	for body, copies := range positions {
		testutil.RequireEqual(w, fmt.Sprintf("copies of %.50q", body), len(copies), 1)
	}
	lastPosition := -1
	for _, a := range w.acknowledged {
		index := slices.IndexFunc(outboxes[0], func(r client.Record) bool { return r.ID == a.id })
		testutil.RequireEqual(w, fmt.Sprintf("the outbox has %.50q", a.body), index >= 0, true)
		switch state := outboxes[0][index].State; {
		case state == client.StateCancelled && a.mayBeCancelled && len(positions[a.body]) == 0:
		case state != client.StateSaved || a.isCancelled || len(positions[a.body]) == 0:
			w.Errorf("%+v is %s, and has the positions %v", a, state, positions[a.body])
		case a.isOrdered && positions[a.body][0] < lastPosition:
			w.Errorf("%+v precedes an earlier record", a)
		case a.isOrdered:
			lastPosition = positions[a.body][0]
		}
	}
	for _, body := range w.refusedBodies {
		testutil.RequireEqual(w, fmt.Sprintf("copies of %q, which got status 503", body), len(positions[body]), 0)
	}
	w.checkSubscription(count)
	cancelledCount, consumedCount := w.countConfirmations()
	w.Logf("%d acknowledged submissions, %d of them cancelled; %d of %d replies consumed", len(w.acknowledged), cancelledCount, consumedCount, len(w.replyIDs))
	testutil.RequireEqual(w, "the workload has cancelled and consumed records", cancelledCount > 0 && consumedCount > 0, true)
}

// checkSubscription requires of each machine that every reply has been returned before or still is, and no consumed one again.
func (w *workload) checkSubscription(count int) {
	w.Helper()
	w.waitForEmptyQueue(w.Members[1])
	for _, machine := range w.Machines[:count] {
		subscriptions := callUntilAnswered(w.memberTest, "the subscriptions are read", machine.Client.ListSubscriptions)
		testutil.RequireEqual(w, "number of subscriptions of "+machine.Name, len(subscriptions), 1)
		remaining := w.readAllRecords(func(ctx context.Context, cursor string) (client.RecordPage, error) {
			return machine.Client.ReadInbox(ctx, client.InboxQuery{After: cmp.Or(cursor, subscriptions[0].Cursor)})
		})
		for _, id := range w.replyIDs {
			isConsumed, wasReturned := w.isConsumed[id]
			if isRemaining := slices.ContainsFunc(remaining, func(r client.Record) bool { return r.ID == id }); isRemaining && isConsumed {
				w.Errorf("%s has lost the cursor after the reply %s", machine.Name, id)
			} else if !isRemaining && !wasReturned {
				w.Errorf("the subscription of %s has skipped the reply %s", machine.Name, id)
			}
		}
	}
}
