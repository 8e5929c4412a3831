package bench

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/tools/devnet"
)

// apiOrderingKey is the key of all records if Plan.HasAPIOrderingKey is set.
const apiOrderingKey = "shipments"

// errStalled ends a run in which no entry was saved for Plan.DrainTimeout.
var errStalled = errors.New("drain-timeout expired")

// apiRun is the part of a run that the client of one `meridian member` process performs.
type apiRun struct {
	setup    *Setup
	member   int
	client   *client.Client
	workload *workload
	result   *result
}

func runAPIMember(ctx context.Context, setup *Setup, options MemberOptions) (_ *result, err error) {
	var ports devnet.PortReservation
	defer ports.Release()
	address, err := ports.ReserveAddress()
	if err != nil {
		return nil, err
	}
	r := &apiRun{setup: setup, member: options.First}
	process, err := r.prepareProcess(options.getSwarmDirectory(), address)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	process.OnExit = cancel
	if err := process.Start(); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, process.Stop()) }()
	startTime, err := options.getStartTime(ctx, func(ctx context.Context) error {
		if err := devnet.WaitUntil(ctx, func() bool { return r.isWritable(ctx) }); err != nil {
			return err
		}
		return os.WriteFile(devnet.GetReadyPath(options.getSwarmDirectory()), nil, 0o600)
	})
	if err != nil {
		return nil, err
	}
	r.workload, r.result = setup.newWorkload(startTime), newResult(setup, startTime, 1)
	if err := r.runLoad(ctx); err != nil {
		return nil, err
	}
	return r.result, r.recordTipAndInbox(ctx)
}

// prepareProcess writes the member's files, with default settings, and creates r.client.
func (r *apiRun) prepareProcess(directory, apiAddress string) (*devnet.Process, error) {
	directory, pathErr := filepath.Abs(directory)
	executable, executableErr := os.Executable()
	if err := errors.Join(pathErr, executableErr); err != nil {
		return nil, err
	}
	layout, files := *r.setup.Layout, devnet.GetNodeFiles(directory)
	layout.Addresses.MemberAPIs = append(make([]string, r.member), apiAddress)
	if err := layout.PrepareMember(r.member, files); err != nil {
		return nil, err
	}
	token, err := os.ReadFile(files.APITokenFile)
	if err != nil {
		return nil, err
	}
	r.client, err = client.New("http://"+apiAddress, string(token))
	return &devnet.Process{
		Name: r.getName(r.member), Command: []string{executable, "member", "--config", files.SettingsFile}, LogFile: filepath.Join(directory, "member.log"),
	}, err
}

func (r *apiRun) getName(member int) string {
	return r.setup.Genesis.Configuration.Members[member].Name
}

func (r *apiRun) isWritable(ctx context.Context) bool {
	health, err := r.client.GetHealth(ctx)
	return err == nil && health.Height > 0 && health.IsWritable
}

// retryWhileUnavailable repeats request for as long as it fails with status 503.
func retryWhileUnavailable[T any](ctx context.Context, request func() (T, error)) (response T, err error) {
	waitErr := devnet.WaitUntil(ctx, func() bool {
		response, err = request()
		return client.GetStatusCode(err) != http.StatusServiceUnavailable
	})
	return response, errors.Join(waitErr, err)
}

// runLoad posts the member's records and returns once the run is over. After a stall, the
// report counts what is missing as wrong.
func (r *apiRun) runLoad(ctx context.Context) error {
	if err := devnet.SleepUntil(ctx, r.workload.startTime); err != nil {
		return err
	}
	r.result.Members[0] = memberRecord{Index: r.member, IsOverdue: !r.isWritable(ctx)}
	// A process that has started late may not listen yet.
	if err := devnet.WaitUntil(ctx, func() bool { _, err := r.client.GetHealth(ctx); return err == nil }); err != nil {
		return err
	}
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return r.postRecords(ctx) })
	tasks.Go(func() error { return r.waitUntilDrained(ctx) })
	if err := tasks.Wait(); !errors.Is(err, errStalled) {
		return err
	}
	return nil
}

// postRecords posts each record at its scheduled time, and the end marker once all are saved.
func (r *apiRun) postRecords(ctx context.Context) error {
	w := r.workload
	r.result.Submissions = w.listSubmissions(devnet.MemberRange{First: r.member, Count: 1})
	tasks, recordContext := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		for index := range r.result.Submissions {
			record := &r.result.Submissions[index]
			if err := r.postRecord(recordContext, record); err != nil {
				return fmt.Errorf("post record %d: %w", record.Index, err)
			}
			if !record.IsRejected {
				tasks.Go(func() error { return r.waitUntilSaved(recordContext, record) })
			}
		}
		return nil
	})
	if err := tasks.Wait(); err != nil {
		return err
	}
	_, err := r.submit(ctx, client.Submission{IsPublic: true, Payload: w.generateEndMarker(r.member), IdempotencyKey: "end"})
	return err
}

func (r *apiRun) submit(ctx context.Context, request client.Submission) (client.EntryStatus, error) {
	return retryWhileUnavailable(ctx, func() (client.EntryStatus, error) { return r.client.Submit(ctx, request) })
}

func (r *apiRun) postRecord(ctx context.Context, record *entryOutcome) error {
	w := r.workload
	request := client.Submission{Payload: w.generatePayload(record.Index), IdempotencyKey: strconv.Itoa(record.Index)}
	for _, recipient := range w.listRecipients(record.Index) {
		request.Recipients = append(request.Recipients, r.getName(recipient))
	}
	if w.plan.HasAPIOrderingKey {
		request.OrderingKey = apiOrderingKey
	}
	if err := devnet.SleepUntil(ctx, w.startTime.Add(w.arrivals[record.Index].offset)); err != nil {
		return err
	}
	status, err := r.submit(ctx, request)
	record.ID, record.IsRejected = status.ID, client.GetStatusCode(err) == http.StatusTooManyRequests
	if record.IsRejected {
		return nil
	}
	return err
}

func (r *apiRun) waitUntilSaved(ctx context.Context, record *entryOutcome) error {
	status, err := r.client.WaitUntilSaved(ctx, record.ID)
	if errors.Is(err, client.ErrNotSaved) {
		return nil // The report counts the record as lost.
	}
	if err != nil {
		return fmt.Errorf("get status of record %d: %w", record.Index, err)
	}
	record.SavedOffset, record.Position = time.Since(r.workload.startTime), position{status.Height, status.Index}
	record.EntryIDs, record.Attempts, record.Collisions = status.EntryIDs, status.Attempts, status.Collisions
	return nil
}

// waitUntilDrained returns nil at the final block of the run, or errStalled.
func (r *apiRun) waitUntilDrained(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	progress := newDrainProgress(r.workload, r.setup.Genesis.Configuration)
	timer := time.AfterFunc(progress.getStallTimeout(), func() { cancel(errStalled) })
	defer timer.Stop()
	for block, err := range r.client.FollowBlocks(ctx, client.BlockQuery{FromHeight: 1}) {
		if err != nil {
			return errors.Join(context.Cause(ctx), err)
		}
		for _, entry := range block.Entries {
			progress.addPayload(entry.Payload)
		}
		if progress.isFinalRound(block.Round) {
			break
		}
		timer.Reset(progress.getStallTimeout())
	}
	return nil
}

// recordTipAndInbox allows stale reads, because the chain stops as the other members leave.
func (r *apiRun) recordTipAndInbox(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, r.setup.Plan.DrainTimeout)
	defer cancel()
	r.client.AllowsStaleReads = true
	status, err := r.client.GetStatus(ctx)
	if err != nil {
		return err
	}
	member := &r.result.Members[0]
	member.Height, member.Hash = status.Height, status.Hash
	for query := (client.InboxQuery{Wait: 100 * time.Millisecond}); ; {
		page, err := retryWhileUnavailable(ctx, func() (client.InboxPage, error) { return r.client.ReadInbox(ctx, query) })
		if err != nil {
			return fmt.Errorf("read the inbox up to height %d: %w", status.Height, err)
		}
		if len(page.Records) == 0 && page.ScannedHeight >= status.Height {
			return nil
		}
		for _, record := range page.Records {
			member.Inbox = append(member.Inbox, receivedRecord{record.ID, record.Author, hashPayload(record.Body), record.Height})
		}
		query.After = page.Cursor
	}
}
