package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/daemon"
	"meridian.example/meridian/internal/tools/devnet"
)

const (
	defaultDevDiskGigabytes = 20
	// memberDiskFraction of the disk limit is for the members' windows of recent blocks.
	memberDiskFraction = 0.5
)

func newDevCommand() *cobra.Command {
	var directory string
	var maxDiskGigabytes float64
	flags := newShapeFlags()
	flags.IntVar(&flags.shape.MemberCount, "members", flags.shape.MemberCount, "members with their own process and API")
	flags.IntVar(&flags.shape.SwarmMemberCount, "swarm-members", 0, "additional members that send only cover traffic")
	flags.IntVar(&flags.shape.MachineCount, "machines", 0, "machines of the first member, 2 or 3 to replicate its outbox (default 1)")
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a complete cluster on this machine",
		Long: `Run three groups of replicas and some members as separate processes on loopback
ports, until SIGINT or SIGTERM. DIR/cluster.json lists the nodes once every member
has verified a block. A node that dies is reported and not restarted.

Replicas keep every block. Members keep their records and a window of recent blocks.
The cluster stops, without losing data, when DIR exceeds --max-disk-gb.

One directory holds the keys of all groups, so this cluster offers no anonymity.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if err := devnet.CheckRange("max-disk-gb", maxDiskGigabytes, 0.0001, 1e6); err != nil {
				return err
			}
			maxDiskSize := maxDiskGigabytes * devnet.Gigabyte
			if directory != "" && devnet.HasLayout(directory) {
				err = flags.checkExisting(command, directory)
			} else {
				err = flags.scaleDefaults(command)
			}
			if err == nil && directory == "" {
				directory, err = os.MkdirTemp("", "meridian-dev-")
			}
			if err != nil {
				return err
			}
			daemon.IgnoreBrokenPipes() // The nodes end with this process.
			cluster, err := devnet.Open(directory, devnet.Options{Shape: flags.shape, MemberDiskSize: int64(maxDiskSize * memberDiskFraction)})
			if err != nil {
				return err
			}
			err = runDevCluster(command.Context(), cluster, int64(maxDiskSize), command.OutOrStdout(), command.ErrOrStderr())
			return errors.Join(ignoreInterruption(command.Context(), err), cluster.Close())
		},
	}
	command.Flags().StringVar(&directory, "dir", "", "cluster directory; an existing one resumes (default: a new temporary directory)")
	command.Flags().Float64Var(&maxDiskGigabytes, "max-disk-gb", defaultDevDiskGigabytes, "size of the cluster directory at which the cluster stops")
	command.Flags().AddFlagSet(flags.FlagSet)
	return command
}

// ignoreInterruption returns nil if err only reports that a signal ended ctx.
func ignoreInterruption(ctx context.Context, err error) error {
	if errors.Is(err, context.Cause(ctx)) {
		return nil
	}
	return err
}

func runDevCluster(ctx context.Context, cluster *devnet.Cluster, maxDiskSize int64, output, errorOutput io.Writer) error {
	if err := devnet.CheckDiskUsage(cluster.Directory, maxDiskSize); err != nil {
		return explainDiskLimit(cluster, err)
	}
	startTime := time.Now()
	fmt.Fprintf(output, "Starting %d servers and %d members in %s\n", len(cluster.Servers), cluster.Shape.GetRosterSize(), cluster.Directory)
	for _, process := range cluster.ListProcesses() {
		process.OnExit = func(exit error) { fmt.Fprintln(errorOutput, exit) }
	}
	if err := cluster.Start(); err != nil {
		return err
	}
	if err := cluster.WaitUntilReady(ctx); err != nil {
		return err
	}
	if err := cluster.WriteManifest(); err != nil {
		return err
	}
	member := cluster.Members[0]
	fmt.Fprintf(output, `Ready after %.1[1]fs. Nodes, tokens and logs are listed in %[2]s

Post a first record, which is sealed to %[7]s:
  curl -H 'Authorization: Bearer %[4]s' --data-binary 'Container discharged' '%[3]s/v1/records?to=%[7]s'

Or use the commands, in another terminal:
  %[5]s
  echo 'Container discharged' | meridian submit --to %[7]s --wait
  meridian search Container

Open the console:
  %[3]s/#token=%[4]s

Decoys, which look like sealed records, fill every block. Readable entries are printed.
The cluster stops at %.3[6]g GB of disk space. Press Ctrl-C to stop it earlier.

`, time.Since(startTime).Seconds(), cluster.GetManifestPath(), member.APIURL, member.APIToken, formatConfigExport(member.SettingsFile),
		float64(maxDiskSize)/devnet.Gigabyte, cluster.Members[1%len(cluster.Members)].Name)
	// A goroutine prints, so that a full output pipe cannot block the shutdown.
	go cluster.WatchBlocks(ctx, func(block client.Block) { fmt.Fprint(output, formatDevBlock(block)) })
	return explainDiskLimit(cluster, devnet.WatchDiskUsage(ctx, cluster.Directory, maxDiskSize))
}

func explainDiskLimit(cluster *devnet.Cluster, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("the cluster is stopped and its data is intact: %w; delete the directory, or resume with --dir %s and a higher --max-disk-gb or more free space",
		err, cluster.Directory)
}
