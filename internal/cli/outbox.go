package cli

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/spf13/cobra"

	"meridian.example/meridian/client"
)

func newOutboxCommand() *cobra.Command {
	command := &cobra.Command{
		Use:               "outbox",
		Short:             "List what this member has submitted",
		Long:              "List submissions in the order of submission, with recipients, time, state and why they wait.",
		Example:           "  meridian outbox --state queued\n  meridian outbox --newest-first --limit 10",
		Args:              cobra.NoArgs,
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	listing := &recordListing{readPage: (*client.Client).ReadOutbox}
	addStateFlag(command, &listing.query.Filter)
	listing.addFlags(command, setMemberAction(command, func(s *memberSession, _ []string) error {
		return listing.printRecords(s, s.printExcerpt)
	}))
	command.AddCommand(newDismissLossCommand())
	return command
}

func newDismissLossCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "dismiss-loss",
		Short: "Stop reporting a past loss of the outbox",
		Long: `After the loss of the outbox, lists may lack earlier public entries, and exit with 6. Run this
once you have repeated those requests, or do not need them listed. A later loss is reported again.`,
		Args:              cobra.NoArgs,
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	setMemberAction(command, func(s *memberSession, _ []string) error {
		_, err := callNode(s, func() (struct{}, error) { return struct{}{}, s.client.DismissOutboxLoss(s.ctx) })
		return err
	})
	return command
}

func newCancelCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "cancel ID...",
		Short: "Withdraw submissions that are not saved yet",
		Long: `Cancel each submission unless it is saved, or has been sent and may be. A cancelled
submission is never saved. The exit code is 0 only if all are cancelled.`,
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	command.Flags().Bool("json", false, "print one JSON object per cancelled submission")
	setMemberAction(command, (*memberSession).cancelSubmissions)
	return command
}

func (s *memberSession) cancelSubmissions(arguments []string) error {
	ids, err := parseEntryIDs(arguments)
	if err != nil {
		return err
	}
	var refusals []error
	for _, id := range ids {
		status, err := callNode(s, func() (client.EntryStatus, error) { return s.client.CancelEntry(s.ctx, id) })
		if err == nil {
			err = s.printEntryStatus(status)
		}
		if code := client.GetStatusCode(err); code == http.StatusConflict || code == http.StatusNotFound {
			refusals = append(refusals, fmt.Errorf("%s is not cancelled: %w", id, err))
		} else if err != nil {
			return err
		}
	}
	return errors.Join(refusals...)
}
