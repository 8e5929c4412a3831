// Package cli defines the commands of the meridian program: flags, output and
// exit codes.
package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"meridian.example/meridian/internal/cli/display"
)

// exitError is an error that selects the exit code of the process.
type exitError struct {
	code int
	err  error
}

func (e *exitError) Error() string { return e.err.Error() }
func (e *exitError) Unwrap() error { return e.err }

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "meridian",
		Short:         "A shared ledger that hides which member wrote an entry",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(
		newServerCommand(),
		newMemberCommand(),
		newDevCommand(),
		newBenchCommand(),
		newSwarmCommand(),
		newKeyCommand(),
		newGenesisCommand(),
		newChangeCommand(),
		newSuccessionCommand(),
		newConfigurationCommand(),
		newCheckpointCommand(),
		newVerifyCommand(),
		newLeakcheckCommand(),
		newStoreCommand(),
		newVersionCommand(), newProbeCommand(),
		newSubmitCommand(),
		newStatusCommand(),
		newRosterCommand(),
		newInboxCommand(),
		newOutboxCommand(),
		newSearchCommand(),
		newShowCommand(),
		newCustodyCommand(),
		newCancelCommand(),
		newDiscloseCommand(),
		newShareCommand(),
		newTailCommand(),
		newExportCommand(),
		newReceiptCommand(),
	)
	return root
}

// Run executes the command that arguments select and returns its exit code.
// SIGINT and SIGTERM cancel the command's context.
func Run(arguments []string) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	root := newRootCommand()
	root.SetArgs(arguments)
	err := root.ExecuteContext(ctx)
	if err == nil {
		return 0
	}
	fmt.Fprint(os.Stderr, display.EscapeLines("meridian: "+err.Error(), ""))
	if exit, ok := errors.AsType[*exitError](err); ok {
		return exit.code
	}
	return 1
}
