package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/meridian/internal/tools/devnet"
)

// startDelay lets every process read the start file and generate the schedule.
const startDelay = time.Second

// LocalOptions configures RunLocal.
type LocalOptions struct {
	// Directory receives the layout, the nodes' data, logs and results.
	Directory string
	// Shape must have only swarm members.
	Shape             devnet.Shape
	Plan              Plan
	Fault             Fault
	MembersPerProcess int
	// StartupTimeout bounds the wait until all members are writable.
	StartupTimeout time.Duration
	// Progress receives one line per phase.
	Progress io.Writer
}

// Validate checks everything except Directory.
func (o LocalOptions) Validate() error {
	return errors.Join(
		o.Shape.Validate(), o.Plan.Validate(o.Shape.GetRosterSize()), o.Fault.validate(o.Shape, o.Plan),
		devnet.CheckRange("members-per-process", o.MembersPerProcess, 1, devnet.MaxSwarmSize),
		devnet.CheckRange("startup-timeout", o.StartupTimeout, time.Second, maxDuration),
	)
}

type localRun struct {
	options                    LocalOptions
	cluster                    *devnet.Cluster
	startFile, resultDirectory string
}

// RunLocal runs all parts of a benchmark as child processes of the running
// program, which must be meridian, and returns the report.
func RunLocal(ctx context.Context, options LocalOptions) (*Report, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	if devnet.HasLayout(options.Directory) {
		return nil, fmt.Errorf("dir %s already contains a cluster; every run needs a new directory", options.Directory)
	}
	options.Plan.DrainTimeout = min(options.Plan.DrainTimeout+options.Fault.Duration, maxDuration)
	cluster, err := devnet.Open(options.Directory, devnet.Options{Shape: options.Shape})
	if err != nil {
		return nil, err
	}
	r := &localRun{options, cluster, filepath.Join(cluster.Directory, "start.json"), filepath.Join(cluster.Directory, "results")}
	setup, err := savePlan(cluster.Layout, options.Plan)
	if err == nil {
		err = r.startCluster(ctx, setup)
	}
	if err == nil {
		err = r.runLoad(ctx)
	}
	if closeError := cluster.Close(); closeError != nil {
		fmt.Fprintln(options.Progress, "Warning:", closeError)
	}
	if err != nil {
		return nil, err
	}
	return ComputeReport(setup, []string{r.resultDirectory}, Window{})
}

// startCluster runs the cluster's nodes with the bench subcommands and waits until
// all members are writable.
func (r *localRun) startCluster(ctx context.Context, setup *Setup) (err error) {
	c := r.cluster
	for _, server := range c.Servers {
		server.Command = []string{
			server.Command[0], "bench", "server", "--layout", c.Directory, "--data-dir", c.Directory, "--results", r.resultDirectory,
			"--group", fmt.Sprint(server.ID.Group), "--index", fmt.Sprint(server.ID.Index),
		}
	}
	c.Swarms, err = newMemberProcesses(setup, MemberOptions{
		MemberRange: devnet.MemberRange{Count: setup.CountMeasuredMembers()}, MembersPerProcess: r.options.MembersPerProcess,
		DataDirectory: c.Directory, ResultDirectory: r.resultDirectory, StartFile: r.startFile,
	})
	if err != nil {
		return err
	}
	fmt.Fprintf(r.options.Progress, "Starting %d servers and %d members in %s\n", len(c.Servers), setup.CountMeasuredMembers(), c.Directory)
	launchTime := time.Now()
	if err := c.Start(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, r.options.StartupTimeout, fmt.Errorf("startup-timeout of %s expired", r.options.StartupTimeout))
	defer cancel()
	if err := errors.Join(c.WriteManifest(), c.WaitUntilReady(ctx)); err != nil {
		return err
	}
	fmt.Fprintf(r.options.Progress, "The members are ready after %.1fs\n", time.Since(launchTime).Seconds())
	return nil
}

// runLoad publishes the start time and waits until the member processes have ended.
func (r *localRun) runLoad(ctx context.Context) error {
	plan, startTime := r.options.Plan, time.Now().Add(startDelay)
	if err := devnet.WriteJSON(r.startFile, startTime); err != nil {
		return err
	}
	fmt.Fprintf(r.options.Progress, "Offering %g entries per second for %s with seed %d\n", plan.Rate+plan.PortRate, plan.Duration, plan.Seed)
	tasks, ctx := errgroup.WithContext(ctx)
	faultContext, cancelFault := context.WithCancel(ctx)
	if r.options.Fault.Action != "" {
		tasks.Go(func() error { return r.injectFault(faultContext, startTime) })
	}
	tasks.Go(func() error {
		defer cancelFault()
		return r.cluster.ListProcesses().WaitUntil(ctx, func() bool { return haveExited(r.cluster.Swarms) })
	})
	return tasks.Wait()
}
