package cli

import (
	"io"

	"github.com/spf13/cobra"

	"meridian.example/meridian/client"
)

func newSearchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "search [TEXT]",
		Short: "Find sent and received records, as a timeline",
		Long: `List the saved records that this member sent or received and that contain TEXT or
have it as their ID, ordered by ledger time. Case, accents and the separators within an
identifier or a name do not matter: TSTU4100237 finds TSTU 410023-7. The search runs on
the node alone, and no server learns of it. 'meridian show ID' prints a whole record.
The records that acknowledge or correct a match are listed too.`,
		Example: `  meridian search TSTU0000001
  meridian search --counterparty carrier --since 2026-03-01 --until 2026-03-31 --count`,
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	listing := &recordListing{readPage: (*client.Client).ReadTimeline}
	addDirectionFlag(command, &listing.query.Filter)
	addSubjectFlag(command, &listing.query.Filter)
	listing.addFlags(command, setMemberAction(command, func(s *memberSession, arguments []string) error {
		if len(arguments) > 0 && command.Flags().Changed("query") {
			return newInputError("both TEXT and --query are set, expected at most one")
		} else if len(arguments) > 0 {
			listing.query.Filter.Text = arguments[0]
		}
		return listing.printRecords(s, s.printExcerpt)
	}))
	return command
}

func newShowCommand() *cobra.Command {
	command := &cobra.Command{
		Use:               "show ID",
		Short:             "Print one sent or received record",
		Long:              "Print a record with its counterparty, time and state. --output writes only its exact bytes, or the file of a document.",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	outputPath := command.Flags().StringP("output", "o", "", "write the body to a new `FILE`, or with - to standard output")
	command.Flags().Bool("json", false, "print JSON")
	command.MarkFlagsMutuallyExclusive("output", "json")
	addStaleFlag(command)
	setMemberAction(command, func(s *memberSession, arguments []string) error {
		ids, err := parseEntryIDs(arguments)
		if err != nil {
			return err
		}
		record, err := callNode(s, func() (client.Record, error) { return s.client.GetRecord(s.ctx, ids[0]) })
		if err != nil {
			return err
		} else if *outputPath == "" {
			return s.printRecord(record, "")
		}
		write := s.writeOutput
		if record.Kind.HasContent() {
			write = s.downloadOutput
		}
		return write(*outputPath, func(output io.Writer) error { return s.writeBody(output, record) })
	})
	return command
}
