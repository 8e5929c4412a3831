package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/cli/display"
)

func newInboxCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "inbox",
		Short: "Read the records that are sealed to this member",
		Long: `Print the received records, oldest first, with control characters escaped.
--json and --output-directory give the exact bytes. To continue later, pass the
cursor of the last record as --after.`,
		Args:              cobra.NoArgs,
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	var selection inboxSelection
	flags := command.Flags()
	flags.StringVar(&selection.after, "after", "", "start after the record with this `CURSOR`")
	flags.UintVar(&selection.limit, "limit", 0, "stop after `N` records (default: no limit)")
	flags.BoolVarP(&selection.shouldFollow, "follow", "f", false, "keep waiting for new records")
	outputDirectory := flags.String("output-directory", "", "save each body as `DIRECTORY`/ID instead of printing it")
	flags.Bool("json", false, "print one JSON object per record")
	cobra.CheckErr(command.MarkFlagDirname("output-directory"))
	setMemberAction(command, func(s *memberSession, _ []string) error {
		isEmpty := true
		err := s.visitRecords(selection, func(record client.Record) error {
			isEmpty = false
			return s.printRecord(record, *outputDirectory)
		})
		if selection.shouldFollow {
			return s.ignoreSignal(err)
		} else if err == nil && isEmpty {
			s.printNotice("No records.")
		}
		return err
	})
	return command
}

// inboxSelection selects received records. A limit of 0 selects all.
type inboxSelection struct {
	after        string
	limit        uint
	shouldFollow bool
}

func (s *memberSession) visitRecords(selection inboxSelection, visit func(client.Record) error) error {
	query := client.InboxQuery{After: selection.after, Limit: int(min(selection.limit, client.MaxPageLength))}
	if selection.shouldFollow {
		query.Wait = longPollDuration
	}
	for visitedCount := uint(0); ; {
		page, err := callNode(s, func() (client.InboxPage, error) { return s.client.ReadInbox(s.ctx, query) })
		if err != nil || (len(page.Records) == 0 && !selection.shouldFollow) {
			return err
		}
		for _, record := range page.Records {
			visitedCount++
			if err := visit(record); err != nil || visitedCount == selection.limit {
				return err
			}
		}
		query.After = page.Cursor
	}
}

// printRecord indents the body, so that it cannot imitate the heading of another record.
func (s *memberSession) printRecord(record client.Record, outputDirectory string) error {
	heading := fmt.Sprintf("Record %s\nFrom %s, height %d, cursor %s\n", record.ID, record.Author, record.Height, record.Cursor)
	if record.IsAuthorKeyRetired {
		heading += "Warning: the signing key was retired before the record was saved. Confirm it with its author.\n"
	}
	body := describePayload(record.Body)
	if outputDirectory != "" {
		path, err := saveInDirectory(outputDirectory, record.ID.String(), record.Body)
		if err != nil {
			return err
		}
		body = "Saved as " + path
	}
	return s.printResult(newRecordOutput(record), display.EscapeLines(heading, "")+display.EscapeLines(body, "    ")+"\n")
}
