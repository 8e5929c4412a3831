package cli

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"

	"github.com/spf13/cobra"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/cli/batch"
	"meridian.example/meridian/ledger"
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
submission is never saved. The exit code is 0 only if all are cancelled, and 5 if the
node has stored the other cancellations but cannot confirm them yet.`,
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
	// Every ID is asked for before any is repeated, because the node sends those that it is not told of.
	failures := map[ledger.Hash]error{}
	_, _ = callNode(s, func() (_ any, busyErr error) { // failures has the errors
		var silenceErr error // Each further request would wait as long.
		for _, id := range ids {
			if err, isAsked := failures[id]; !isAsked || batch.IsBusy(err) {
				if failures[id] = silenceErr; silenceErr == nil {
					failures[id] = s.cancelSubmission(id)
				}
			}
			if errors.Is(failures[id], client.ErrSilent) {
				silenceErr = failures[id]
			}
			if batch.IsBusy(failures[id]) {
				busyErr = cmp.Or(busyErr, failures[id])
			}
		}
		return nil, busyErr
	})
	var refusals, pending []error
	for _, id := range ids {
		if err := failures[id]; errors.Is(err, errCancellationPending) {
			pending = append(pending, fmt.Errorf("%s: %w", id, err))
		} else if _, isRefusal := errors.AsType[*client.Error](err); isRefusal {
			refusals = append(refusals, fmt.Errorf("%s is not cancelled: %w", id, err))
		} else if err != nil {
			refusals = append(refusals, fmt.Errorf("%s may not be cancelled: %w", id, err))
		}
	}
	if len(refusals) == 0 && len(pending) > 0 {
		return &exitError{exitCodeIncomplete, errors.Join(pending...)}
	}
	return errors.Join(append(refusals, pending...)...)
}

var errCancellationPending = errors.New("the cancellation is pending; run the command again later")

func (s *memberSession) cancelSubmission(id ledger.Hash) error {
	status, err := s.client.CancelEntry(s.ctx, id)
	if err == nil {
		return s.printEntryStatus(status)
	}
	if code := client.GetStatusCode(err); code == http.StatusConflict || code == http.StatusServiceUnavailable {
		staleClient := *s.client
		staleClient.AllowsStaleReads = true
		if status, statusErr := staleClient.GetEntry(s.ctx, id, 0); statusErr == nil && status.Reason == "cancelling" {
			return fmt.Errorf("%w: %w", errCancellationPending, err)
		}
	}
	return err
}
