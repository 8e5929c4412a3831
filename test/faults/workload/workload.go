// Package workload drives member APIs as a careful application would, and records
// a history. It repeats a request with its idempotency key until it is saved.
package workload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/ledger"
	"meridian.example/meridian/test/faults/history"
)

const (
	requestTimeout = 5 * time.Second
	retryInterval  = 200 * time.Millisecond
)

// MinTableRosterSize is the smallest roster whose default table carries 40 entries a second.
const MinTableRosterSize = 50

// Options configures Run.
type Options struct {
	Layout *devnet.Layout
	// Members are the members to drive. Only their Index and API fields are used.
	Members []*devnet.Member
	// Replicas are the replicas whose admin endpoints are polled.
	Replicas []ledger.ServerID
	History  *history.Writer
	// PreviousEvents are those of an interrupted run, whose requests Run completes.
	PreviousEvents []history.Event
	// Rate is the number of entries per second of all of the layout's API members.
	Rate float64
	// PortRate, unless 0, is the number of further sealed events per second of the last API member. It also submits lists.
	PortRate float64
	Seed     uint64
	// Backlogs, if not nil, delivers numbers of further public requests that a member creates at once.
	Backlogs <-chan int
	// UnrepeatedBatchInterval, if not 0, is the number of a member's requests after which it also
	// submits a batch that it does not repeat. Every second such batch is invalid. A request without
	// an audience follows each.
	UnrepeatedBatchInterval int
	// ProgressTimeout is how long a member may make no progress after the load.
	ProgressTimeout time.Duration
	// OutageKind, if set, is recorded whenever an API does not answer. It declares
	// what faults that the caller cannot observe may do to a member's disk.
	OutageKind history.Kind
}

// driver is the application of one member.
type driver struct {
	Options
	member *devnet.Member
	name   string
	// streamHeight is the last height that the event stream delivered.
	streamHeight atomic.Uint64
	// healthRound is the round of the last recorded health, and belongs to pollMember.
	healthRound uint64

	mutex    sync.Mutex
	requests []*request
}

// Run offers the load until loadEnd is closed. It then waits until all requests
// are saved, and reads each member's statuses, ledger and inbox again.
func Run(ctx context.Context, options Options, loadEnd <-chan struct{}) error {
	if count := options.Layout.Shape.MemberCount; options.PortRate > 0 && count < minPortMemberCount {
		return fmt.Errorf("the layout has %d API members, and a port needs at least %d", count, minPortMemberCount)
	}
	failures := make([]error, len(options.Members)+len(options.Replicas))
	var tasks, drains sync.WaitGroup
	drains.Add(len(options.Members))
	for index, member := range options.Members {
		d := &driver{Options: options, member: member, name: options.getMemberName(member.Index)}
		tasks.Go(func() { failures[index] = d.driveMember(ctx, loadEnd, &drains) })
	}
	for index, id := range options.Replicas {
		tasks.Go(func() { failures[len(options.Members)+index] = options.watchReplica(ctx, id, loadEnd) })
	}
	tasks.Wait()
	return errors.Join(failures...)
}

func (o Options) getMemberName(index int) string {
	return o.Layout.Genesis.Configuration.Members[index].Name
}

// restoreRequests also restores the statuses: repeating an acknowledged request
// instead of polling it would conceal that the node has lost it.
func (d *driver) restoreRequests() {
	requestsByKey, isUnrepeated := map[string]*request{}, map[string]bool{}
	for _, event := range d.PreviousEvents {
		if event.Kind == history.KindRequest && event.Node == d.name {
			r := &request{Request: *event.Request, key: event.Key, isRecorded: true}
			d.requests, requestsByKey[r.key] = append(d.requests, r), r
			isUnrepeated[r.key] = event.Stream != 0
		} else if r := requestsByKey[event.Key]; r != nil && event.Status != nil {
			r.status = *event.Status
		}
	}
	d.requests = slices.DeleteFunc(d.requests, func(r *request) bool { return isUnrepeated[r.key] && r.status.State == "" })
}

// driveMember reads the final inbox only once all drains are done, so that it has the records of all members.
func (d *driver) driveMember(ctx context.Context, loadEnd <-chan struct{}, drains *sync.WaitGroup) error {
	d.restoreRequests()
	d.recordOutage(0, errors.New("the recorder was not running"))
	ctx, cancel := context.WithCancel(ctx)
	clientContext, stopClients := context.WithCancel(ctx)
	defer stopClients()
	var stream, clients sync.WaitGroup
	stream.Go(func() { repeatStep(ctx, d.followEvents) })
	random, inbox := rand.New(rand.NewPCG(d.Seed, ^uint64(d.member.Index))), d.newInboxReader()
	searchRandom := rand.New(rand.NewPCG(^d.Seed, uint64(d.member.Index)))
	steps := []func(context.Context) error{
		d.followCheckpoints,
		func(ctx context.Context) error { return d.searchRecords(ctx, searchRandom) },
		func(ctx context.Context) error { return d.pollMember(ctx, random) },
		func(ctx context.Context) error { _, err := inbox.readPage(ctx, time.Second); return err },
	}
	for sender := range senderCount {
		steps = append(steps, func(ctx context.Context) error { return d.sendRequests(ctx, sender) })
	}
	for _, step := range steps {
		clients.Go(func() { repeatStep(clientContext, step) })
	}
	var port sync.WaitGroup
	if d.isPort() {
		port.Go(func() { d.generateEvents(ctx, loadEnd) })
	}
	d.generateRequests(ctx, loadEnd)
	port.Wait()
	err := d.drainRequests(ctx)
	if err != nil {
		// Answers about blocks after the last one read below could not be checked.
		stopClients()
		clients.Wait()
		err = errors.Join(err, d.recordFinalStatuses(ctx))
	}
	drains.Done()
	drains.Wait()
	err = errors.Join(err, d.completeHistory(ctx))
	cancel()
	clients.Wait()
	stream.Wait()
	return d.recordFinal(d.name, err)
}

func repeatStep(ctx context.Context, step func(context.Context) error) {
	for devnet.SleepUntil(ctx, time.Now().Add(retryInterval)) == nil {
		_ = step(ctx) // Failures are expected during faults; completeHistory detects a lasting one.
	}
}

// recordFinal ends the history of node, and returns err with the node's name.
func (o Options) recordFinal(node string, err error) error {
	final := history.Event{Kind: history.KindFinal, Node: node}
	if err != nil {
		final.Error, err = err.Error(), fmt.Errorf("%s: %w", node, err)
	}
	o.History.Append(final)
	return err
}

func (d *driver) recordEvent(event history.Event) {
	event.Node = d.name
	d.History.Append(event)
}

func (d *driver) recordOutage(startTime int64, err error) {
	if d.OutageKind != "" && err != nil && client.GetStatusCode(err) == 0 && !errors.Is(err, context.Canceled) {
		d.recordEvent(history.Event{Kind: d.OutageKind, StartTime: startTime, Error: err.Error()})
	}
}

// callAPI runs call with a timeout, and also returns the time at which it began.
func callAPI[T any](ctx context.Context, d *driver, call func(context.Context) (T, error)) (T, int64, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	startTime := history.GetTime()
	result, err := call(ctx)
	d.recordOutage(startTime, err)
	return result, startTime, err
}

// RetryUntilDone repeats step until it succeeds. It returns the last error once
// the progress that step reports has not grown for timeout.
func RetryUntilDone(ctx context.Context, timeout time.Duration, step func() (progress uint64, err error)) error {
	deadline, maxProgress := time.Now().Add(timeout), uint64(0)
	for {
		progress, err := step()
		if progress > maxProgress {
			deadline, maxProgress = time.Now().Add(timeout), progress
		}
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("no progress for %s: %w", timeout, err)
		}
		if cause := devnet.SleepUntil(ctx, time.Now().Add(retryInterval)); cause != nil {
			return errors.Join(cause, err)
		}
	}
}

// drainRequests waits until every request is finished, also in a poll of all statuses.
func (d *driver) drainRequests(ctx context.Context) error {
	waitUntilSaved := func() (uint64, error) {
		unsaved := d.selectRequests(func(r *request) bool { return !r.isFinished() })
		if len(unsaved) > 0 {
			return uint64(len(d.requests) - len(unsaved)), fmt.Errorf("%d requests are not saved, starting with %s", len(unsaved), unsaved[0].key)
		}
		return 0, nil
	}
	return d.runSteps(ctx,
		waitUntilSaved,
		func() (uint64, error) {
			return 0, d.pollStatuses(ctx, d.selectRequests(func(r *request) bool { return r.status.State != stateRefused }))
		},
		waitUntilSaved,
	)
}

// completeHistory reads the member's whole ledger, outbox and inbox.
func (d *driver) completeHistory(ctx context.Context) error {
	var finalHeight uint64
	nextHeight, inbox := uint64(1), d.newInboxReader()
	return d.runSteps(ctx,
		func() (_ uint64, err error) { finalHeight, err = d.readCheckpoint(ctx, false); return 0, err },
		func() (_ uint64, err error) {
			nextHeight, err = d.readBlocks(ctx, nextHeight, finalHeight)
			return nextHeight, err
		},
		func() (uint64, error) { return 0, d.readFinalOutbox(ctx) },
		func() (uint64, error) { return 0, inbox.readToHeight(ctx, finalHeight) },
		func() (uint64, error) {
			if height := d.streamHeight.Load(); height < finalHeight {
				return height, fmt.Errorf("the event stream is at height %d, expected %d", height, finalHeight)
			}
			return 0, nil
		},
	)
}

func (d *driver) runSteps(ctx context.Context, steps ...func() (uint64, error)) error {
	for _, step := range steps {
		if err := RetryUntilDone(ctx, d.ProgressTimeout, step); err != nil {
			return err
		}
	}
	return nil
}
