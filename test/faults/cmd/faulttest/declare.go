package main

import (
	"time"

	"github.com/spf13/cobra"

	"meridian.example/meridian/test/faults/history"
)

func newDeclareCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "declare quorum_loss|no_fault|upgrade HISTORY", Short: "Append a declaration about the whole cluster to a history file of its own",
		Args: cobra.ExactArgs(2),
	}
	duration := command.Flags().Duration("duration", 0, "length of the declared interval, which begins now")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		event := history.Event{Kind: history.Kind(arguments[0]), StartTime: history.GetTime()}
		writer, _, err := history.OpenWriter(arguments[1])
		if err != nil {
			return err
		}
		time.Sleep(*duration)
		writer.Append(event)
		return writer.Close()
	}
	return command
}
