package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"meridian.example/meridian/internal/protocol/sizing"
	"meridian.example/meridian/internal/tools/bench"
	"meridian.example/meridian/internal/tools/devnet"
)

// drainTimeoutPerListedRecord gives a list of 10,000 records ten minutes.
const drainTimeoutPerListedRecord = 60 * time.Millisecond

func newBenchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "bench",
		Short: "Measure a local cluster under load and check every entry",
		Long: `Start a local cluster, offer an open-loop load with Zipf 1.0 authors, wait for the
queues to empty, and check every entry against a full copy of the ledger. The exit
status is nonzero on any wrong answer.

The subcommands run the same benchmark on separate machines.`,
		Args: cobra.NoArgs,
	}
	var options bench.LocalOptions
	setup, output := addBenchSetupFlags(command), addBenchOutputFlags(command)
	flags := command.Flags()
	flags.StringVar(&options.Directory, "dir", "", "keep data, logs and results here (default: a temporary directory, kept only on failure)")
	flags.IntVar(&options.MembersPerProcess, "members-per-process", devnet.MaxSwarmSize, "members that share a process")
	flags.DurationVar(&options.StartupTimeout, "startup-timeout", 5*time.Minute, "time for all members to become writable")
	flags.StringVar(&options.Fault.Action, "fault", "", "kill or freeze replicas during the load")
	flags.StringVar(&options.Fault.Target, "fault-target", "replica", "replica (one in every group) or quorum (a majority of one group)")
	flags.IntVar(&options.Fault.Group, "fault-group", 0, "group that loses its quorum")
	flags.IntVar(&options.Fault.Replica, "fault-replica", 0, "index of the first affected replica")
	flags.DurationVar(&options.Fault.Offset, "fault-at", 0, "offset of the fault in the load (default: a third of --duration)")
	flags.DurationVar(&options.Fault.Duration, "fault-duration", 0, "time until the replicas restart or resume (default: never)")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if options.Shape, options.Plan, err = setup.resolve(command); err != nil {
			return err
		}
		if !flags.Changed("fault-at") {
			options.Fault.Offset = (options.Plan.Duration / 3).Round(time.Millisecond)
		}
		flags.Visit(func(flag *pflag.Flag) {
			if strings.HasPrefix(flag.Name, "fault-") && options.Fault.Action == "" {
				err = fmt.Errorf("--%s needs --fault kill or --fault freeze", flag.Name)
			}
		})
		if err := errors.Join(err, options.Validate()); err != nil {
			return err
		}
		return runLocalBench(command, options, output)
	}
	command.AddCommand(newBenchPrepareCommand(), newBenchServerCommand(), newBenchMembersCommand(), newBenchReportCommand())
	return command
}

func runLocalBench(command *cobra.Command, options bench.LocalOptions, output *benchOutputFlags) (err error) {
	options.Progress = command.ErrOrStderr()
	if options.Directory == "" {
		if options.Directory, err = os.MkdirTemp("", "meridian-bench-"); err != nil {
			return err
		}
		defer func() {
			if err == nil || command.Context().Err() != nil {
				err = errors.Join(err, os.RemoveAll(options.Directory))
			} else {
				fmt.Fprintln(options.Progress, "Data and logs remain in", options.Directory)
			}
		}()
	}
	report, err := bench.RunLocal(command.Context(), options)
	if err != nil {
		return err
	}
	return output.printReport(command, report)
}

// benchSetupFlags are the flags that define the cluster and the load.
type benchSetupFlags struct {
	*shapeFlags
	plan bench.Plan
}

func addBenchSetupFlags(command *cobra.Command) *benchSetupFlags {
	f := &benchSetupFlags{newShapeFlags(), bench.DefaultPlan()}
	f.shape.MemberCount = 0
	f.IntVar(&f.shape.SwarmMemberCount, "members", 6000, "number of members")
	flags, plan := command.Flags(), &f.plan
	flags.AddFlagSet(f.FlagSet)
	flags.Float64Var(&plan.Rate, "rate", plan.Rate, "mean entries per second")
	flags.DurationVar(&plan.Duration, "duration", plan.Duration, "duration of the load")
	flags.Uint64Var(&plan.Seed, "seed", 0, "seed of the schedule (default: random)")
	flags.IntVar(&plan.OrderingKeyCount, "ordering-keys", plan.OrderingKeyCount, "ordering keys per author")
	flags.IntVar(&plan.ExternalMemberCount, "external-members", 0, "members at the end of the roster that the benchmark neither runs nor measures")
	flags.IntVar(&plan.APIMemberCount, "api-members", 0, "number of the busiest authors that post sealed records through the HTTP API (default 10, or 1 with --rate 0)")
	flags.IntVar(&plan.ShipperCount, "shippers", plan.ShipperCount, "a record goes to customs, the carrier and one of this many shippers, if the roster has them")
	flags.Float64Var(&plan.PortRate, "port-rate", 0, "mean records per second that the busiest author posts in addition to its part of --rate")
	flags.IntVar(&plan.ListSize, "list-size", 0, "records of a list that the busiest author posts at the start")
	flags.BoolVar(&plan.HasAPIOrderingKey, "api-ordering-key", false, "give all records outside the list one ordering key")
	flags.BoolVar(&plan.HasKeyPerRecord, "key-per-record", false, "give each record outside the list its own ordering key")
	flags.BoolVar(&plan.HasSmallRecords, "small-records", false, "make the records outside the list about 100 bytes, and send them only to customs")
	flags.IntVar(&plan.BurstMemberCount, "burst-members", 0, "members that each submit one more entry in the same second")
	flags.DurationVar(&plan.BurstOffset, "burst-at", 0, "offset of the burst in the load")
	flags.DurationVar(&plan.DrainTimeout, "drain-timeout", plan.DrainTimeout, "after the load, end the run if no entry is saved for this long")
	return f
}

// resolve applies the defaults that depend on other flags or on chance.
func (f *benchSetupFlags) resolve(command *cobra.Command) (devnet.Shape, bench.Plan, error) {
	if !command.Flags().Changed("seed") {
		f.plan.Seed = rand.Uint64N(1 << 53) // exact in every JSON parser
	}
	if !command.Flags().Changed("drain-timeout") {
		f.plan.DrainTimeout = max(f.plan.DrainTimeout, 10*f.shape.Parameters.RoundDuration, time.Duration(f.plan.ListSize)*drainTimeoutPerListedRecord)
	}
	if !command.Flags().Changed("api-members") {
		f.plan.APIMemberCount = f.plan.GetDefaultAPIMemberCount(f.shape.GetRosterSize())
	}
	if f.plan.Rate >= 0 && f.plan.PortRate >= 0 {
		f.load = sizing.Load{PeakRate: f.plan.Rate + f.plan.PortRate, MemberRate: f.plan.Rate*computeBusiestShare(f.shape.GetRosterSize()) + f.plan.PortRate}
	}
	err := f.scaleDefaults(command)
	return f.shape, f.plan, err
}

// computeBusiestShare returns the share of the first of memberCount Zipf 1.0 authors: the reciprocal
// of the harmonic number, in its asymptotic form.
func computeBusiestShare(memberCount int) float64 {
	const eulerGamma = 0.5772
	return min(1, 1/(math.Log(float64(memberCount)+0.5)+eulerGamma))
}

// benchOutputFlags select the forms of a report.
type benchOutputFlags struct {
	isJSON       bool
	latencyFile  string
	memberRanges []devnet.MemberRange
	distances    bench.Distances
}

func addBenchOutputFlags(command *cobra.Command) *benchOutputFlags {
	f := &benchOutputFlags{}
	command.Flags().BoolVar(&f.isJSON, "json", false, "print the report as one line of JSON")
	command.Flags().StringVar(&f.latencyFile, "latency-file", "", "write the latency of every entry to this CSV file")
	command.Flags().Func("member-range", "also report on the members with the roster indices `FIRST-LAST[@ROUND_TRIP]`; may be repeated", func(text string) error {
		indices, roundTripText, hasRoundTrip := strings.Cut(text, "@")
		roundTrip, err := time.ParseDuration(roundTripText)
		if hasRoundTrip && (err != nil || roundTrip < 0) {
			return errors.New("expected a round trip after @, such as 4000-5999@250ms")
		}
		firstText, lastText, _ := strings.Cut(indices, "-")
		first, firstErr := strconv.ParseUint(firstText, 10, 30)
		last, lastErr := strconv.ParseUint(lastText, 10, 30)
		if firstErr != nil || lastErr != nil || first > last {
			return errors.New("expected FIRST-LAST in ascending order, such as 4000-5999")
		}
		f.memberRanges = append(f.memberRanges, devnet.MemberRange{First: int(first), Count: int(last - first + 1)})
		f.distances.RangeRoundTrips = append(f.distances.RangeRoundTrips, roundTrip)
		return nil
	})
	return f
}

// printReport prints report and returns an error if it has a wrong answer.
func (f *benchOutputFlags) printReport(command *cobra.Command, r *bench.Report) (err error) {
	for _, members := range f.memberRanges {
		r.AddMemberRange(members)
	}
	r.AddBreakdown(f.distances)
	if f.isJSON {
		err = json.NewEncoder(command.OutOrStdout()).Encode(r)
	} else {
		_, err = fmt.Fprint(command.OutOrStdout(), formatBenchReport(r))
	}
	if f.latencyFile != "" {
		err = errors.Join(err, r.WriteLatencies(f.latencyFile))
	}
	return errors.Join(err, r.Err())
}
