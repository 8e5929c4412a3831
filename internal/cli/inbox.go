package cli

import (
	"cmp"
	"io"

	"github.com/spf13/cobra"

	"meridian.example/meridian/client"
)

func newInboxCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "inbox",
		Short: "Read the records that are sealed to this member",
		Long: `Print the received records, oldest first. Control characters and bytes that are not
UTF-8 are escaped; --json and --output-directory give the exact bytes. To continue
later, pass the cursor of the last record as --after.`,
		Args:              cobra.NoArgs,
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	listing, flags := &recordListing{readPage: (*client.Client).ReadInbox}, command.Flags()
	flags.StringVar(&listing.query.After, "after", "", "start after the record with this `CURSOR`")
	shouldFollow := flags.BoolP("follow", "f", false, "keep waiting for new records")
	outputDirectory := flags.String("output-directory", "", "save each body or document as `DIRECTORY`/ID instead of printing it")
	cobra.CheckErr(command.MarkFlagDirname("output-directory"))
	addSubjectFlag(command, &listing.query.Filter)
	listing.addFlags(command, setMemberAction(command, func(s *memberSession, _ []string) error {
		printRecord := func(record client.Record) error { return s.printRecord(record, *outputDirectory) }
		if *shouldFollow {
			var omissions []client.Omission
			s.client.OnOmission = func(omission client.Omission) {
				s.printNotice("%s", omission.Detail)
				if listing.limit > 0 {
					omissions = append(omissions, omission)
				}
			}
			if err := followSequence(s, s.client.FollowInbox(s.ctx, listing.query), listing.limit, printRecord); err != nil {
				return err
			}
			return s.checkOmissions(omissions)
		}
		return listing.printRecords(s, printRecord)
	}))
	for _, name := range []string{"follow", "after"} {
		command.MarkFlagsMutuallyExclusive(name, "newest-first", "count")
	}
	command.AddCommand(newSendersCommand(), newBlockCommand(), newUnblockCommand())
	return command
}

func (s *memberSession) printRecord(record client.Record, outputDirectory string) error {
	var body string
	if outputDirectory != "" && !record.IsIncomplete { // A hostile author must not stop the command.
		path, err := writeInDirectory(outputDirectory, record.ID.String(), func(output io.Writer) error { return s.writeBody(output, record) })
		if err != nil {
			return err
		}
		if body = "Saved as " + path; record.File != nil {
			body = describeBody(record.Kind, record.Body) + "\n" + body
		}
	} else if outputDirectory != "" {
		s.printNotice("Record %s is incomplete, and is not saved.", record.ID)
	}
	if s.isJSON {
		return s.printResult(newRecordOutput(record), "")
	}
	return s.printResult(nil, formatRecord(record, cmp.Or(body, describeBody(record.Kind, record.Body))))
}
