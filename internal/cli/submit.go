package cli

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/cli/batch"
	"meridian.example/meridian/internal/cli/display"
)

// slowBatchLength is the length from which a public batch with one ordering key gets a notice.
const slowBatchLength = 20

type submitFlags struct {
	batch.Options
	format                  batch.Format
	firstSubmissionTime     time.Time
	isJSONLines, shouldWait bool
}

// submitOutput is the JSON form of one submission's result.
type submitOutput struct {
	client.EntryStatus
	Source string `json:"source"`
}

func newSubmitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "submit [FILE...]",
		Short: "Post files as sealed records or public entries",
		Long: `Post each FILE, or standard input, as one record, or --split it into many:

  csv    each row, as a JSON object with the names of the header row
  json   each element of an array, or each event of an EPCIS or DCSA document
  jsonl  each line; the default for .jsonl and .ndjson files

A file above 65,536 bytes, of up to 16 MiB, becomes one document with its name and media
type. It uses the writes that other records leave, so later ones can arrive before it.
For a larger file, --hash-only posts a salted hash, which 'meridian verify --file' checks.

All input is validated before anything is posted. If a file can be read in two ways,
the error names the flag that decides. --dry-run shows the records.

Running the same command again resumes it, because the node recognizes the records
that it has accepted. To post equal input anew, pass a new --batch-id.

A node that has lost its outbox finds earlier records in its blocks, and refuses input
that may be older than those. --first-submitted states the age of the input.

An event of DCSA or EPCIS gets its container or object as the subject, and a retraction
or an error declaration corrects the record of its event.

Each recipient gets the records in their order. Those with one ordering key are also
saved in that order.`,
		Example: `  meridian submit --to carrier,insurer --wait event.json
  meridian submit --to trucker --subject TSTU0000001 --hands-to trucker gate-out.json
  echo 'Seal intact' | meridian submit --to terminal --acknowledges ID
  meridian submit --to bank --subject TSTU0000001 --wait bill-of-lading.pdf
  meridian submit --dry-run --split csv discharge.csv
  meridian submit --to carrier --split csv --ordering-field container discharge.csv
  echo 'Berth 4 is closed' | meridian submit --public`,
		Args: cobra.ArbitraryArgs,
	}
	f, flags := new(submitFlags), command.Flags()
	flags.StringSliceVar(&f.Recipients, "to", nil, "seal to the members with these comma-separated `NAMES`")
	flags.BoolVar(&f.IsPublic, "public", false, "post unencrypted, for every member to read for ever")
	command.MarkFlagsMutuallyExclusive("to", "public")
	f.addInputFlags(command)
	flags.Var(timeFlag{value: &f.firstSubmissionTime}, "first-submitted", "earliest `TIME` at which this input can have been posted, or now (default: a day ago, or the file's modification time if that is earlier)")
	flags.StringVar(&f.BatchID, "batch-id", "", "`NAME` under which each record is posted once (default: each file's content)")
	flags.StringVar(&f.OrderingKey, "ordering-key", "", "ordering `KEY` of all records")
	flags.StringVar(&f.OrderingField, "ordering-field", "", "`PATH` of the JSON field or CSV column with each record's ordering key, such as epcList.0")
	flags.BoolVar(&f.IsUnordered, "unordered", false, "save the records in any order")
	f.addFieldFlags(command)
	f.addFileFlags(command)
	refuseEmptyFlags(command, "subject", "subject-field", "hands-to", "name", "media-type")
	flags.BoolVar(&f.shouldWait, "wait", false, "wait until every record is saved")
	isDryRun := flags.Bool("dry-run", false, "print the records and post nothing; needs no node")
	isJSON := flags.Bool("json", false, "print one JSON object per record")
	command.MarkFlagsMutuallyExclusive("ordering-key", "ordering-field", "unordered")
	location := setMemberAction(command, f.submitFiles)
	runWithNode := command.RunE
	command.RunE = func(_ *cobra.Command, paths []string) error {
		if *isDryRun {
			return f.previewFiles(&memberSession{ctx: command.Context(), command: command, isJSON: *isJSON}, paths)
		}
		return runWithNode(command, paths)
	}
	cobra.CheckErr(command.RegisterFlagCompletionFunc("to", location.completeRecipients))
	return command
}

func (f *submitFlags) addFieldFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.Fields.Subject, "subject", "", "what the records are about, such as a container's `NUMBER`")
	flags.StringVar(&f.SubjectField, "subject-field", "", "`PATH` of the JSON field or CSV column with each record's subject")
	flags.StringVar(&f.Fields.HandsTo, "hands-to", "", "hand the subject over to the recipient `NAME`")
	flags.Func("acknowledges", "acknowledge the record `ID`", func(text string) error { return f.Fields.Acknowledges.UnmarshalText([]byte(text)) })
	flags.Func("corrects", "replace or retract this member's record `ID`", func(text string) error { return f.Fields.Corrects.UnmarshalText([]byte(text)) })
	command.MarkFlagsMutuallyExclusive("subject", "subject-field")
	for _, name := range []string{"subject", "subject-field", "hands-to", "acknowledges", "corrects"} {
		command.MarkFlagsMutuallyExclusive("public", name)
	}
}

func (f *submitFlags) submitFiles(s *memberSession, paths []string) error {
	if !f.IsPublic && !s.command.Flags().Changed("to") {
		return newInputError("no audience: pass --to NAMES to seal the records, or --public to let every member read them for ever")
	}
	if !f.IsPublic {
		if err := s.checkRecipients(f.Recipients); err != nil {
			return err
		}
	}
	builder, err := f.readInputs(s, paths)
	if err != nil {
		return err
	}
	f.announceFiles(s, builder)
	totalCount := len(builder.Submissions)
	if f.IsPublic && totalCount >= slowBatchLength && f.OrderingField == "" && !f.IsUnordered {
		s.printNotice("All %d entries share one ordering key, so one is saved per round. --ordering-field and --unordered are faster.", totalCount)
	}
	var statuses []client.EntryStatus
	s.runWithProgress("Queueing", totalCount, func(sender batch.Sender) {
		if err = sender.CheckReadings(s.ctx, builder); err == nil {
			statuses, err = sender.QueueRecords(s.ctx, builder, func(index int, eventID string) {
				s.printNotice("%s retracts the event %.100q, which this node has not sent. It is posted without a link.", builder.Sources[index], eventID)
			})
		}
	})
	if errors.Is(err, batch.ErrOtherReading) {
		return newInputError("%w\nNothing was posted", err)
	}
	if repeatedCount := countSaved(statuses); repeatedCount > 0 {
		s.printNotice("%d of %d already saved by an earlier run. To post equal input again, pass a new --batch-id.", repeatedCount, totalCount)
	}
	if s.announceTransfers(statuses); err == nil && f.shouldWait {
		err = s.waitUntilFinal(statuses)
	}
	return f.reportStatuses(s, builder.Sources, statuses, err)
}

// reportStatuses prints the outcome of a run that ended with err, and returns the command's error.
func (f *submitFlags) reportStatuses(s *memberSession, sources []string, statuses []client.EntryStatus, err error) error {
	err = cmp.Or(err, printStatuses(s, sources, statuses))
	if len(statuses) > 0 {
		audience := "readable by every member"
		if !f.IsPublic {
			audience = "sealed to " + strings.Join(f.Recipients, ", ")
		}
		s.printNotice("%d of %d accepted by the node, %d saved; %s.", len(statuses), len(sources), countSaved(statuses), audience)
	}
	if index := slices.IndexFunc(statuses, isBlockedStatus); index >= 0 {
		s.printNotice("%s is %s.", sources[index], formatState(statuses[index]))
	}
	switch code := client.GetStatusCode(err); {
	case err == nil:
		return cmp.Or(checkAbandoned(statuses), checkCancelling(sources, statuses))
	case code == http.StatusConflict && !f.firstSubmissionTime.IsZero():
		s.printNotice("If this input was never posted before, run the command again with the current time, over a minute after the time that the error names.")
	case code == http.StatusConflict:
		s.printNotice("If this input was never posted before, pass --first-submitted now.")
	case code == 0 || code >= http.StatusInternalServerError || code == http.StatusRequestTimeout:
		s.printNotice("Run the same command again to resume.")
	}
	return err
}

// printStatuses prints every status, even if the node stops answering.
func printStatuses(s *memberSession, sources []string, statuses []client.EntryStatus) (fetchErr error) {
	for index, status := range statuses {
		if fetchErr == nil {
			fetchErr = s.fillEntryIDs(&status)
		}
		state := formatState(client.EntryStatus{State: status.State, Height: status.Height})
		if err := s.printResult(submitOutput{status, sources[index]}, fmt.Sprintf("%s  %s  %s\n", status.ID, state, display.EscapeLine(sources[index]))); err != nil {
			return err
		}
	}
	return fetchErr
}

// isBlockedStatus reports whether a submission waits for more than its turn.
func isBlockedStatus(status client.EntryStatus) bool {
	return status.State.IsPending() && slices.Contains([]string{"paused", "not_active", "scanning", "missing_key", "held"}, status.Reason)
}

// checkAbandoned fails if the node has stopped trying to save one of statuses.
func checkAbandoned(statuses []client.EntryStatus) error {
	for _, status := range statuses {
		if !status.State.IsPending() && status.State != client.StateSaved {
			return &exitError{exitCodeRefused, fmt.Errorf("%s is %s; it is posted again only with a new --batch-id", status.ID, formatState(status))}
		}
	}
	return nil
}

// checkCancelling fails if one of statuses repeats a submission whose cancellation is stored, but undecided.
func checkCancelling(sources []string, statuses []client.EntryStatus) error {
	for index, status := range statuses {
		if status.Reason == "cancelling" {
			return &exitError{exitCodeIncomplete, fmt.Errorf(
				"%s is being cancelled, and is not sent again: run the command again to learn the outcome; a cancelled record is posted only with a new --batch-id", sources[index])}
		}
	}
	return nil
}

func countSaved(statuses []client.EntryStatus) (count int) {
	for _, status := range statuses {
		if status.State == client.StateSaved {
			count++
		}
	}
	return count
}

// checkRecipients refuses an empty --to, which an unset shell variable produces, so
// that a confidential record is not posted unencrypted. Revocation is left to the
// node, which accepts the repetition of an earlier request.
func (s *memberSession) checkRecipients(names []string) error {
	if count := len(names); count == 0 || count > client.MaxRecipientCount {
		return newInputError("--to has %d names, expected 1 to %d", count, client.MaxRecipientCount)
	}
	trimNames(names)
	return s.checkMemberNames("to", names...)
}

func trimNames(names []string) {
	for index, name := range names {
		names[index] = strings.TrimSpace(name)
	}
}
