package cli

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/meridian/internal/protocol/sizing"
	"meridian.example/meridian/internal/tools/bench"
	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/ledger"
)

func newBenchPrepareCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "prepare",
		Short:   "Write the layout of a benchmark for separate machines",
		Example: "  meridian bench prepare --layout layout --servers a0:7000,a1:7000,a2:7000 \\\n    --servers b0:7000,b1:7000,b2:7000 --servers c0:7000,c1:7000,c2:7000",
		Args:    cobra.NoArgs,
	}
	var directory string
	var groups []string
	flags := addBenchSetupFlags(command)
	addDirectoryFlag(command, &directory, "layout", "output directory")
	command.Flags().StringArrayVar(&groups, "servers", nil, "HOST:PORT,... of one group's replicas, then its workers; give it once per group")
	command.RunE = func(command *cobra.Command, _ []string) error {
		var servers [ledger.GroupCount][]string
		if len(groups) != len(servers) {
			return fmt.Errorf("--servers is given %d times, expected once for each of %d groups", len(groups), len(servers))
		}
		for group := range servers {
			servers[group] = strings.Split(groups[group], ",")
		}
		if !flags.Changed("workers") {
			flags.shape.WorkerCount = max(0, len(servers[0])-flags.shape.ReplicaCount)
		}
		shape, plan, err := flags.resolve(command)
		if err != nil {
			return err
		}
		setup, err := bench.Prepare(directory, shape, servers, plan)
		if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "%sCopy %s to every machine.\n", formatSizing(sizing.Summarize(setup.Genesis.Configuration)), setup.Directory)
		}
		return err
	}
	return command
}

// setBenchAction adds --layout to command and runs action with the loaded setup.
func setBenchAction(command *cobra.Command, action func(setup *bench.Setup, arguments []string) error) {
	var directory string
	addDirectoryFlag(command, &directory, "layout", "directory written by bench prepare")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		setup, err := bench.LoadSetup(directory)
		if err != nil {
			return err
		}
		return action(setup, arguments)
	}
}

func newBenchServerCommand() *cobra.Command {
	command := &cobra.Command{Use: "server", Short: "Run one server of a layout and sample its CPU time", Args: cobra.NoArgs}
	var options bench.ServerOptions
	addDirectoryFlag(command, &options.DataDirectory, "data-dir", "directory for the server's data; an existing one resumes")
	addDirectoryFlag(command, &options.ResultDirectory, "results", "directory for the sample file")
	flags := command.Flags()
	flags.Uint8Var(&options.ID.Group, "group", 0, "group of the server, 0 to 2")
	flags.Uint8Var(&options.ID.Index, "index", 0, "index of the server in its group's --servers list")
	flags.StringVar(&options.AdminAddress, "admin-address", "", "loopback HOST:PORT for metrics")
	flags.Uint32Var(&options.FanoutMbitPerSecond, "fanout-mbit-per-second", 0, "pace at which a block goes to the members (default: that of the server setting)")
	flags.BoolVar(&options.HasLostDisk, "lost-disk", false, "the replica ran before and must recover an empty --data-dir from its peers")
	setBenchAction(command, func(setup *bench.Setup, _ []string) error { return bench.RunServer(command.Context(), setup, options) })
	return command
}

func newBenchMembersCommand() *cobra.Command {
	command := &cobra.Command{Use: "members", Short: "Run a range of a layout's members and write their result", Args: cobra.NoArgs}
	var options bench.MemberOptions
	addDirectoryFlag(command, &options.DataDirectory, "data-dir", "directory for the members' data")
	addDirectoryFlag(command, &options.ResultDirectory, "results", "directory for the result file")
	addMemberRangeFlags(command, &options.MemberRange)
	flags := command.Flags()
	flags.IntVar(&options.MembersPerProcess, "members-per-process", devnet.MaxSwarmSize, "members that share a process")
	flags.Func("start-time", "start of the load in RFC 3339 or Unix seconds, the same on all machines", func(text string) (err error) {
		options.StartTime, err = parseLoadStartTime(text)
		return err
	})
	flags.StringVar(&options.StartFile, "start-file", "", "wait until this file holds the start time as a JSON string")
	flags.StringVar(&options.Kind, "kind", "", "run only the range's real members, which post or receive sealed records, or only its swarm members (default: both)")
	flags.DurationVar(&options.FinishTimeout, "finish-timeout", 0, "stop waiting this long after the load, and write the result within 20s more (default: wait while entries are being saved)")
	command.MarkFlagsOneRequired("start-time", "start-file")
	command.MarkFlagsMutuallyExclusive("start-time", "start-file")
	setBenchAction(command, func(setup *bench.Setup, _ []string) error { return bench.RunMembers(command.Context(), setup, options) })
	return command
}

func parseLoadStartTime(text string) (time.Time, error) {
	if seconds, err := strconv.ParseUint(text, 10, 33); err == nil {
		return time.Unix(int64(seconds), 0), nil
	}
	if startTime, err := time.Parse(time.RFC3339, text); err == nil {
		return startTime, nil
	}
	return time.Time{}, errors.New("expected RFC 3339, such as 2030-01-31T12:00:00Z, or Unix seconds")
}

func newBenchReportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "report RESULTS...",
		Short: "Merge the result files at or below the given paths and check every entry",
		Args:  cobra.MinimumNArgs(1),
	}
	output := addBenchOutputFlags(command)
	var window bench.Window
	command.Flags().DurationVar(&window.From, "from", 0, "offset in the load from which latencies and phases count; the check covers the whole run")
	command.Flags().DurationVar(&window.Until, "until", 0, "offset in the load until which they count (default: its end)")
	command.Flags().DurationVar(&output.distances.MemberRoundTrip, "member-round-trip", 0, "round trip between a member and a server, for the limit")
	command.Flags().DurationVar(&output.distances.ServerRoundTrip, "server-round-trip", 0, "round trip between two servers, for the limit")
	setBenchAction(command, func(setup *bench.Setup, paths []string) error {
		report, err := bench.ComputeReport(setup, paths, window)
		if err != nil {
			return err
		}
		if expected := ledger.GroupCount * len(setup.Addresses.Servers[0]); report.SampledServers != expected {
			command.PrintErrf("Warning: server_cores covers only %d of %d servers\n", report.SampledServers, expected)
		}
		return output.printReport(command, report)
	})
	return command
}
