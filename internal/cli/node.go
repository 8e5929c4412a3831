package cli

import (
	"context"
	"errors"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/daemon"
	"meridian.example/meridian/internal/upgrade"
)

func newServerCommand() *cobra.Command {
	return newNodeCommand("server", "Run a replica or a stand-alone worker", config.LoadServerSettings, daemon.RunServer)
}

func newMemberCommand() *cobra.Command {
	command := newNodeCommand("member", "Run a member node with its API and console", config.LoadMemberSettings, daemon.RunMember)
	// This process inherits that SIGHUP is ignored.
	command.AddCommand(&cobra.Command{
		Use: daemon.PrivateCommandName, Short: "Run the private half for the member node that has started this process", Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return daemon.RunPrivateProcess(command.Context()) },
	})
	return command
}

func newProbeCommand() *cobra.Command {
	return &cobra.Command{
		Use: upgrade.ProbeCommandName, Short: "Tell the node of the previous protocol whether the ledger has switched", Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return upgrade.Probe(command.Context(), command.InOrStdin())
		},
	}
}

func newNodeCommand[Settings any](name, summary string, load func(path string) (Settings, error), run func(context.Context, Settings) error) *cobra.Command {
	var path string
	command := &cobra.Command{
		Use:   name + " --config FILE",
		Short: summary,
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			// A node has nothing to reload on SIGHUP, and systemd counts an exit by it as a success.
			signal.Ignore(syscall.SIGHUP)
			settings, err := load(path)
			if err != nil {
				return err
			}
			err = run(command.Context(), settings)
			if due, isDue := errors.AsType[*upgrade.Due](err); isDue {
				select {
				case <-command.Context().Done():
					return nil // A signal has ended the node meanwhile. Its next start switches.
				default:
					return due.Execute()
				}
			}
			return err
		},
	}
	command.Flags().StringVar(&path, "config", "", "TOML settings `file` of the node")
	cobra.CheckErr(command.MarkFlagRequired("config"))
	cobra.CheckErr(command.MarkFlagFilename("config", "toml"))
	return command
}
