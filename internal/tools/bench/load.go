package bench

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/daemon"
	"meridian.example/meridian/internal/member/private/writer"
	"meridian.example/meridian/internal/tools/devnet"
)

// loadGenerator submits the entries of a range of members. Each author has one
// goroutine that submits in schedule order without waiting for earlier entries to
// be saved, and each submitted entry has one that waits for it.
type loadGenerator struct {
	workload     *workload
	members      devnet.MemberRange
	tasks        *errgroup.Group
	submissions  []entryOutcome // complete once tasks has ended
	pendingCount atomic.Int64   // entries that are neither saved nor rejected
}

func newLoadGenerator(w *workload, members devnet.MemberRange, tasks *errgroup.Group) *loadGenerator {
	g := &loadGenerator{workload: w, members: members, tasks: tasks, submissions: w.listSubmissions(members)}
	g.pendingCount.Store(int64(len(g.submissions)))
	return g
}

// startAuthors starts the goroutines. They end without an error when ctx ends.
func (g *loadGenerator) startAuthors(ctx context.Context, members []*daemon.Member) {
	queues := make(map[int][]*entryOutcome)
	for index := range g.submissions {
		record := &g.submissions[index]
		author := g.workload.arrivals[record.Index].author
		queues[author] = append(queues[author], record)
	}
	for author, queue := range queues {
		g.tasks.Go(func() error { return g.runAuthor(ctx, members[author-g.members.First], queue) })
	}
}

func (g *loadGenerator) runAuthor(ctx context.Context, member *daemon.Member, queue []*entryOutcome) error {
	for _, record := range queue {
		entry := g.workload.arrivals[record.Index]
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(entry.offset - time.Since(g.workload.startTime)):
		}
		switch err := g.submitEntry(member.Writer(), record); {
		case errors.Is(err, writer.ErrFull):
			record.IsRejected = true
			g.pendingCount.Add(-1)
		case err != nil:
			return fmt.Errorf("submit entry %d to member %d: %w", record.Index, entry.author, err)
		default:
			g.tasks.Go(func() error { return g.waitUntilSaved(ctx, member, record) })
		}
	}
	return nil
}

func (g *loadGenerator) submitEntry(outbox *writer.Writer, record *entryOutcome) error {
	orderingKey := strconv.Itoa(g.workload.arrivals[record.Index].orderingKey)
	statuses, err := outbox.Submit([]writer.SubmissionInput{{
		IsPublic: true, Body: g.workload.generatePayload(record.Index), IdempotencyKey: strconv.Itoa(record.Index), OrderingKey: orderingKey,
	}})
	if err == nil {
		record.ID, record.AcceptedOffset = statuses[0].ID, time.Since(g.workload.startTime)
	}
	return err
}

func (g *loadGenerator) waitUntilSaved(ctx context.Context, member *daemon.Member, record *entryOutcome) error {
	for {
		changed := member.Changed()
		status, err := member.Writer().GetStatus(record.ID)
		if err != nil {
			return fmt.Errorf("get status of entry %d: %w", record.Index, err)
		}
		record.Attempts, record.Collisions = status.Attempts, status.Collisions
		if status.State == writer.StateSaved {
			record.SavedOffset = time.Since(g.workload.startTime)
			record.Position = position{status.Location.Height, status.Location.Index}
			g.pendingCount.Add(-1)
			return nil
		}
		select {
		case <-ctx.Done():
			if client.State(status.State).IsPending() {
				record.QueuedOffset = time.Since(g.workload.startTime)
			}
			return nil
		case <-changed:
		}
	}
}
