package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"meridian.example/meridian/internal/tools/devnet"
)

func newSwarmCommand() *cobra.Command {
	var layoutDirectory string
	options := devnet.SwarmOptions{GetRetainBlocks: func(int) uint64 { return devnet.SwarmRetainBlocks }}
	command := &cobra.Command{
		Use:   "swarm",
		Short: "Run many cover-traffic members of a development cluster in one process",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			layout, err := devnet.LoadLayout(layoutDirectory)
			if err != nil {
				return err
			}
			swarm, err := layout.StartSwarm(options)
			if err != nil {
				return err
			}
			ctx := command.Context()
			if err = swarm.WaitUntilReady(ctx); err == nil {
				err = devnet.WaitUntil(ctx, func() bool { return swarm.GetFailure() != nil })
			}
			return errors.Join(ignoreInterruption(ctx, err), swarm.Close())
		},
	}
	addDirectoryFlag(command, &layoutDirectory, "layout", "directory written by dev or bench prepare")
	addDirectoryFlag(command, &options.DataDirectory, "data-dir", "directory for the members' data")
	addMemberRangeFlags(command, &options.MemberRange)
	return command
}
