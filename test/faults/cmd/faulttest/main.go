// Command faulttest prepares, records and checks a fault test whose nodes run on
// separate machines. The machines share only a copy of the layout directory.
package main

import (
	"context"
	"encoding/json"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/test/faults/history"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newRootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{Use: "faulttest", Short: "Run a fault test on separate machines", SilenceUsage: true}
	root.PersistentFlags().String("layout", "layout", "directory written by prepare")
	root.AddCommand(newPrepareCommand(), newConfigureCommand(), newRecordCommand(), newDeclareCommand(), &cobra.Command{
		Use: "check HISTORY...", Short: "Merge the history files of all members and check every promise",
		Args: cobra.MinimumNArgs(1), RunE: runWithLayout(checkHistories),
	})
	return root
}

func getLayoutDirectory(command *cobra.Command) string { return command.Flag("layout").Value.String() }

func runWithLayout(run func(*cobra.Command, *devnet.Layout, []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		layout, err := devnet.LoadLayout(getLayoutDirectory(command))
		if err != nil {
			return err
		}
		return run(command, layout, arguments)
	}
}

func checkHistories(command *cobra.Command, layout *devnet.Layout, paths []string) error {
	events, err := history.ReadFiles(paths...)
	if err != nil {
		return err
	}
	report := history.Check(layout.Genesis, events)
	if err := json.NewEncoder(command.OutOrStdout()).Encode(report); err != nil {
		return err
	}
	return report.GetError()
}
