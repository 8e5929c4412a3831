package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/ledger"
)

// errRunOver ends the tasks of a run at its final block, or once no entry was saved for Plan.DrainTimeout.
var errRunOver = errors.New("the run is over")

// realMemberRun is the part of a run that the client of one `meridian member` process performs.
type realMemberRun struct {
	setup    *Setup
	member   int
	process  *devnet.Process
	client   *client.Client
	workload *workload
	result   *result
	// receivedOffsets holds, by ID, when the followed inbox yielded each record.
	receivedOffsets map[ledger.Hash]time.Duration
}

func runRealMember(ctx context.Context, setup *Setup, options MemberOptions) (_ *result, err error) {
	var ports devnet.PortReservation
	defer ports.Release()
	address, err := ports.ReserveAddress()
	if err != nil {
		return nil, err
	}
	r := &realMemberRun{setup: setup, member: options.First, receivedOffsets: make(map[ledger.Hash]time.Duration)}
	r.process, err = r.prepareProcess(options.getSwarmDirectory(), address)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	r.process.OnExit = cancel
	if err := r.process.Start(); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.process.Stop()) }()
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
	loadContext, stopLoad := options.limitRun(ctx, r.workload, 0)
	defer stopLoad()
	if err := ignoreRunOver(loadContext, r.runLoad(loadContext)); err != nil {
		return nil, err
	}
	finalContext, stopRecording := options.limitRun(ctx, r.workload, resultTimeout/2)
	defer stopRecording()
	if err := r.recordFinalState(finalContext); err != nil {
		return nil, err
	}
	return r.result, nil
}

// prepareProcess writes the member's files, with default settings, and creates r.client.
func (r *realMemberRun) prepareProcess(directory, apiAddress string) (*devnet.Process, error) {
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

func (r *realMemberRun) getName(member int) string {
	return r.setup.Genesis.Configuration.Members[member].Name
}

func (r *realMemberRun) isWritable(ctx context.Context) bool {
	health, err := r.client.GetHealth(ctx)
	return err == nil && health.Height > 0 && health.IsWritable
}

// runLoad posts the member's records and follows its inbox until the run is over or stalls.
func (r *realMemberRun) runLoad(ctx context.Context) error {
	r.result.Submissions = r.workload.listSubmissions(devnet.MemberRange{First: r.member, Count: 1})
	if err := devnet.SleepUntil(ctx, r.workload.startTime); err != nil {
		return err
	}
	r.result.Members[0] = memberRecord{Index: r.member, IsOverdue: !r.isWritable(ctx)}
	// A process that has started late may not listen yet.
	var startHeight uint64
	if err := devnet.WaitUntil(ctx, func() bool {
		health, err := r.client.GetHealth(ctx)
		startHeight = health.Height
		return err == nil
	}); err != nil {
		return err
	}
	if time.Since(r.workload.startTime) > r.setup.Shape.Parameters.RoundDuration/2 {
		startHeight = 0 // Entries of the load may be saved already.
	}
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return r.postRecords(ctx) })
	tasks.Go(func() error { return r.followInbox(ctx) })
	tasks.Go(func() error {
		// Following the blocks costs the member processor time, so it starts after the measurement.
		if err := r.measureUsage(ctx); err != nil {
			return err
		}
		return r.waitUntilDrained(ctx, max(startHeight, 1))
	})
	if err := tasks.Wait(); !errors.Is(err, errRunOver) {
		return err
	}
	return nil
}

// measureUsage records the resources of both processes of the member until the load ends.
func (r *realMemberRun) measureUsage(ctx context.Context) error {
	pids := r.process.ListPIDs()
	initialSeconds, _ := readProcessUsage(pids)
	initial, initialErr := r.client.GetHealth(ctx)
	if err := errors.Join(initialErr, devnet.SleepUntil(ctx, r.workload.getEndTime())); err != nil {
		return err
	}
	member := &r.result.Members[0]
	member.CPUSeconds, member.ResidentBytes = readProcessUsage(pids)
	member.CPUSeconds -= initialSeconds
	r.result.CPUSeconds = member.CPUSeconds
	final, err := r.client.GetHealth(ctx)
	member.SentRoundCount, member.UploadBytes, member.DownloadBytes =
		final.SentRoundCount-initial.SentRoundCount, final.UploadBytes-initial.UploadBytes, final.DownloadBytes-initial.DownloadBytes
	return err
}

func (r *realMemberRun) followInbox(ctx context.Context) error {
	for record, err := range r.client.FollowInbox(ctx, client.InboxQuery{}) {
		if err != nil {
			return fmt.Errorf("follow the inbox: %w", err)
		}
		r.receivedOffsets[record.ID] = time.Since(r.workload.startTime)
	}
	return nil
}

// waitUntilDrained returns errRunOver unless it fails.
func (r *realMemberRun) waitUntilDrained(ctx context.Context, fromHeight uint64) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	progress := newDrainProgress(r.workload, r.setup.Genesis.Configuration)
	timer := time.AfterFunc(progress.getStallTimeout(), func() { cancel(errRunOver) })
	defer timer.Stop()
	for block, err := range r.client.FollowBlocks(ctx, client.BlockQuery{FromHeight: fromHeight}) {
		if err != nil {
			return errors.Join(context.Cause(ctx), err)
		}
		for _, entry := range block.Entries {
			progress.addPayload(block.Round, entry.Payload)
		}
		if progress.isFinalRound(block.Round) {
			break
		}
		timer.Reset(progress.getStallTimeout())
	}
	return errRunOver
}

// recordFinalState allows stale reads, because the chain stops as the other members leave. If the run
// is over before the inbox has reached the tip, it records the inbox so far.
func (r *realMemberRun) recordFinalState(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, r.setup.Plan.DrainTimeout)
	defer cancel()
	r.client.AllowsStaleReads = true
	if err := r.recordFinalStatuses(ctx); err != nil {
		return err
	}
	status, err := r.client.GetStatus(ctx)
	if err != nil {
		return err
	}
	member := &r.result.Members[0]
	member.Height, member.Hash = status.Height, status.Hash
	for query := (client.InboxQuery{Wait: 100 * time.Millisecond}); ; {
		page, err := retryWhileUnavailable(ctx, func() (client.InboxPage, error) { return r.client.ReadInbox(ctx, query) })
		if err != nil {
			member.IsInboxLagging = true
			return ignoreRunOver(ctx, fmt.Errorf("read the inbox up to height %d: %w", status.Height, err))
		}
		if len(page.Records) == 0 && page.ScannedHeight >= status.Height {
			return nil
		}
		for _, record := range page.Records {
			offset := cmp.Or(r.receivedOffsets[record.ID], time.Since(r.workload.startTime))
			member.Inbox = append(member.Inbox, receivedRecord{record.ID, record.Author, hashPayload(record.Body), record.Height, offset})
		}
		query.After = page.Cursor
	}
}
