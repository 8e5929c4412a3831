package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"meridian.example/meridian/internal/tools/devnet"
)

// MemberOptions configures RunMembers.
type MemberOptions struct {
	devnet.MemberRange
	// Kind selects the members of the range that run: "real", "swarm", or "" for all.
	Kind string
	// MembersPerProcess bounds a process. A larger range runs in child processes.
	MembersPerProcess int
	// DataDirectory receives one new subdirectory per process.
	DataDirectory   string
	ResultDirectory string
	// StartTime is the start of the load. If StartFile is set instead, the members
	// wait until they are writable and until that file holds a JSON time.
	StartTime time.Time
	StartFile string
	// FinishTimeout, unless 0, is the time after the load at which the members stop waiting and record their state.
	FinishTimeout time.Duration
}

// resultTimeout is the time after FinishTimeout within which a process writes its result.
const resultTimeout = 20 * time.Second

// limitRun returns a context that ends with errRunOver at extension after FinishTimeout.
func (o MemberOptions) limitRun(ctx context.Context, w *workload, extension time.Duration) (context.Context, context.CancelFunc) {
	if o.FinishTimeout == 0 {
		return context.WithCancel(ctx)
	}
	return context.WithDeadlineCause(ctx, w.getEndTime().Add(o.FinishTimeout+extension), errRunOver)
}

// ignoreRunOver returns nil if ctx has ended with errRunOver, and otherwise err.
func ignoreRunOver(ctx context.Context, err error) error {
	if errors.Is(context.Cause(ctx), errRunOver) {
		return nil
	}
	return err
}

const kindReal, kindSwarm = "real", "swarm"

// getName returns the name of the result file and of the data directory.
func (o MemberOptions) getName() string { return strings.TrimSuffix(o.GetName()+"-"+o.Kind, "-") }

func (o MemberOptions) getSwarmDirectory() string { return filepath.Join(o.DataDirectory, o.getName()) }

func (o MemberOptions) validate(setup *Setup) error {
	if o.StartFile == "" && time.Since(o.StartTime) > setup.Plan.Duration {
		return fmt.Errorf("the load with start-time %s has already ended", o.StartTime.Format(time.RFC3339))
	}
	if o.Kind != "" && o.Kind != kindReal && o.Kind != kindSwarm {
		return fmt.Errorf("kind is %q, expected %s or %s", o.Kind, kindReal, kindSwarm)
	}
	if directory := o.getSwarmDirectory(); devnet.FileExists(directory) {
		return fmt.Errorf("%s exists; every run needs a new data-dir", directory)
	}
	return errors.Join(
		o.Validate(setup.CountMeasuredMembers()), devnet.CheckRange("members-per-process", o.MembersPerProcess, 1, devnet.MaxSwarmSize),
		devnet.CheckRange("finish-timeout", o.FinishTimeout, 0, maxDuration),
	)
}

// getStartTime returns the start of the load with a monotonic reading, so that a
// step of the calendar clock changes no latency.
func (o MemberOptions) getStartTime(ctx context.Context, waitUntilReady func(context.Context) error) (time.Time, error) {
	startTime := o.StartTime
	if o.StartFile != "" {
		if err := waitUntilReady(ctx); err != nil {
			return startTime, err
		}
		if err := devnet.WaitUntil(ctx, func() bool { return devnet.FileExists(o.StartFile) }); err != nil {
			return startTime, err
		}
		if err := devnet.ReadJSON(o.StartFile, &startTime); err != nil {
			return startTime, err
		}
	}
	now := time.Now()
	return now.Add(startTime.Sub(now)), nil
}

// splitRange returns the members of each process that Kind selects. A real member has its own.
func (o MemberOptions) splitRange(w *workload) (parts []devnet.MemberRange) {
	first := o.First
	addSwarms := func(end int) {
		parts = append(parts, devnet.MemberRange{First: first, Count: end - first}.Split(o.MembersPerProcess)...)
	}
	for _, member := range w.realMembers {
		if o.Contains(member) {
			addSwarms(member)
			parts, first = append(parts, devnet.MemberRange{First: member, Count: 1}), member+1
		}
	}
	addSwarms(o.First + o.Count)
	return slices.DeleteFunc(parts, func(part devnet.MemberRange) bool {
		return o.Kind != "" && w.isRealMember(part.First) != (o.Kind == kindReal)
	})
}

// RunMembers runs a range of members until the whole load of all machines is saved
// or stalls, and writes one result file to ResultDirectory. If child processes fail, the file has the results of the others.
func RunMembers(ctx context.Context, setup *Setup, options MemberOptions) error {
	if err := options.validate(setup); err != nil {
		return err
	}
	if err := os.MkdirAll(options.ResultDirectory, 0o700); err != nil {
		return err
	}
	run, w := runSwarm, setup.newWorkload(time.Time{})
	if partCount := len(options.splitRange(w)); partCount == 0 {
		return fmt.Errorf("%s has no member of the kind %s", options.GetName(), options.Kind)
	} else if partCount > 1 || options.Kind != "" {
		run = runMemberProcesses
	} else if w.isRealMember(options.First) {
		run = runRealMember
	}
	record, err := run(ctx, setup, options)
	if record == nil {
		return err
	}
	return errors.Join(err, devnet.WriteJSON(filepath.Join(options.ResultDirectory, options.getName()+resultFileSuffix), record))
}

func runMemberProcesses(ctx context.Context, setup *Setup, options MemberOptions) (_ *result, err error) {
	options.ResultDirectory = options.getSwarmDirectory()
	processes, err := newMemberProcesses(setup, options)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, processes.Stop()) }()
	if err := processes.Start(); err != nil {
		return nil, err
	}
	startTime, err := options.getStartTime(ctx, func(ctx context.Context) error { return waitUntilReady(ctx, processes, options) })
	if err != nil {
		return nil, err
	}
	w, traces := setup.newWorkload(startTime), make(chan memberTrace, 1)
	ctx, cancel := options.limitRun(ctx, w, resultTimeout)
	go func() { traces <- traceProcess(ctx, setup, w, options.MemberRange) }()
	runErr := devnet.WaitUntil(ctx, func() bool { return haveExited(processes) })
	cancel()
	for _, process := range processes {
		runErr = errors.Join(runErr, process.GetFailure())
	}
	merged, err := readResults(setup, []string{options.ResultDirectory})
	if err == nil {
		merged.Traces = append(merged.Traces, <-traces)
	}
	return merged, errors.Join(runErr, err)
}

// waitUntilReady creates the ready file of the whole range once each of its processes has one.
func waitUntilReady(ctx context.Context, processes devnet.Processes, options MemberOptions) error {
	isStarting := func(p *devnet.Process) bool {
		return !devnet.FileExists(devnet.GetReadyPath(filepath.Join(options.DataDirectory, p.Name)))
	}
	if err := processes.WaitUntil(ctx, func() bool { return !slices.ContainsFunc(processes, isStarting) }); err != nil {
		return err
	}
	directory := options.getSwarmDirectory()
	return errors.Join(os.MkdirAll(directory, 0o700), os.WriteFile(devnet.GetReadyPath(directory), nil, 0o600))
}

func haveExited(processes devnet.Processes) bool {
	return !slices.ContainsFunc(processes, (*devnet.Process).IsRunning)
}

func readResults(setup *Setup, roots []string) (*result, error) {
	paths, err := findFiles(roots, resultFileSuffix)
	if err != nil {
		return nil, err
	}
	return mergeResultFiles(paths, setup.Genesis.LedgerID())
}

// newMemberProcesses returns one `bench members` process for each part of the range.
func newMemberProcesses(setup *Setup, options MemberOptions) (processes devnet.Processes, err error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	startFlag := "--start-time=" + options.StartTime.Format(time.RFC3339Nano)
	if options.StartFile != "" {
		startFlag = "--start-file=" + options.StartFile
	}
	for _, part := range options.splitRange(setup.newWorkload(time.Time{})) {
		processes = append(processes, &devnet.Process{
			Name:    part.GetName(),
			LogFile: filepath.Join(options.DataDirectory, "logs", part.GetName()+".log"),
			Command: []string{
				executable, "bench", "members", "--layout", setup.Directory, startFlag,
				"--first", strconv.Itoa(part.First), "--count", strconv.Itoa(part.Count),
				"--data-dir", options.DataDirectory, "--results", options.ResultDirectory, "--finish-timeout", options.FinishTimeout.String(),
			},
		})
	}
	return processes, nil
}
