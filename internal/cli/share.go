package cli

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"meridian.example/meridian/client"
)

func newShareCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "share --to NAMES [ID]",
		Short: "Give other members earlier records, with their proofs",
		Long: `Send the sealed records that 'meridian search' lists with the same flags, or the record ID
with those that acknowledge or correct it. The recipients verify them, and find them under
their original author and time, marked as shared by this member. They can prove them to
others, and the authors are not told. --dry-run only counts them.

Running the same command again sends nothing unless the matches have changed. If matches
may be missing or cannot be proved, the others are sent, and the exit code is 6.`,
		Example: `  meridian share --to surveyor --subject TSTU0000001 --dry-run
  meridian share --to surveyor --query TSTU0000001 --since 2026-03-01 --wait`,
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	share, flags := new(client.Share), command.Flags()
	flags.StringSliceVar(&share.Recipients, "to", nil, "share with the members with these comma-separated `NAMES`")
	flags.StringVar(&share.IdempotencyKey, "batch-id", "", "`NAME` under which the share is sent once (default: its records and recipients)")
	flags.BoolVar(&share.IsDryRun, "dry-run", false, "print the number of records and the duration, and send nothing")
	shouldWait := flags.Bool("wait", false, "wait until the share is saved")
	flags.Bool("json", false, "print JSON")
	addDirectionFlag(command, &share.Filter)
	addSubjectFlag(command, &share.Filter)
	location := setMemberAction(command, func(s *memberSession, arguments []string) error {
		ids, err := s.parseSelection(share.Filter, arguments)
		if err != nil {
			return err
		} else if len(ids) > 0 {
			share.Filter.Text = ids[0].String()
		}
		if err := s.checkRecipients(share.Recipients); err != nil {
			return err
		}
		return s.shareRecords(*share, *shouldWait)
	})
	addFilterFlags(command, location, &share.Filter)
	cobra.CheckErr(command.RegisterFlagCompletionFunc("to", location.completeRecipients))
	return command
}

func (s *memberSession) shareRecords(share client.Share, shouldWait bool) error {
	result, err := callNode(s, func() (client.ShareResult, error) { return s.client.ShareRecords(s.ctx, share) })
	if err != nil {
		return err
	} else if result.Status == nil {
		text := fmt.Sprintf("Records:\t%d\nSize:\t%s\nDuration:\tabout %s\n", result.RecordCount, formatFileSize(result.Size), formatSeconds(result.Seconds))
		return cmp.Or(s.printResult(result, text), s.checkOmissions(result.Omissions))
	}
	statuses := []client.EntryStatus{*result.Status}
	if s.announceTransfers(statuses); statuses[0].State == client.StateSaved {
		s.printNotice("An earlier run has shared the same records. To send them again, pass a new --batch-id.")
	}
	if shouldWait {
		err = s.waitUntilFinal(statuses)
	}
	result.Status = &statuses[0]
	state := formatState(client.EntryStatus{State: result.Status.State, Height: result.Status.Height})
	return cmp.Or(err, s.printResult(result, fmt.Sprintf("%s  %s  records: %d\n", result.Status.ID, state, result.RecordCount)),
		checkAbandoned(statuses), s.checkOmissions(result.Omissions))
}
