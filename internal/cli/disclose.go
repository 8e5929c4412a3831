package cli

import (
	"cmp"
	"errors"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"meridian.example/meridian/client"
	"meridian.example/meridian/ledger"
)

func newDiscloseCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "disclose [ID]",
		Short: "Write an offline proof of the author, time and content of records",
		Long: `Write one file that proves the author, ledger time and exact body of a sealed record
that this member sent or received. Without an ID it covers all sealed records that
'meridian search' lists with the same flags. 'meridian verify' checks it with the
genesis file alone. If matches may be missing or cannot be proved, the file holds the
others, and the exit code is 6.

Whoever obtains the file can read those records and prove their authors to others.
It holds the content of each document. It reveals no long-term key and no other record.`,
		Example: `  meridian disclose ID -o record.json
  meridian disclose --query TSTU0000001 --since 2026-03-01 -o claim.json`,
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	var filter client.RecordFilter
	outputPath := addOutputFileFlag(command)
	addDirectionFlag(command, &filter)
	addSubjectFlag(command, &filter)
	trustedHeight := addTrustedHeightFlag(command)
	addFilterFlags(command, setMemberAction(command, func(s *memberSession, arguments []string) error {
		s.client.TrustedHeight = *trustedHeight
		ids, err := s.parseSelection(filter, arguments)
		if err != nil {
			return err
		}
		incomplete := new(client.IncompleteError)
		err = s.downloadOutput(*outputPath, func(output io.Writer) error {
			// A refusal precedes all output, so a repetition writes nothing twice.
			_, err := callNode(s, func() (any, error) {
				if len(ids) > 0 {
					return nil, s.client.DiscloseRecord(s.ctx, output, ids[0])
				}
				return nil, s.client.DiscloseRecords(s.ctx, output, filter)
			})
			if errors.As(err, &incomplete) {
				return nil
			}
			return err
		})
		if err == nil && len(ids) > 0 {
			s.warnOfCorrection(ids[0])
		}
		return cmp.Or(err, s.checkOmissions(incomplete.Omissions))
	}), &filter)
	return command
}

// parseSelection returns the ID in arguments, if any. It requires either that or a filter.
func (s *memberSession) parseSelection(filter client.RecordFilter, arguments []string) ([]ledger.Hash, error) {
	// An unset shell variable must not widen a disclosure.
	if s.command.Flags().Changed("query") && strings.TrimSpace(filter.Text) == "" {
		return nil, newInputError("--query is empty, which would match every record")
	}
	ids, err := parseEntryIDs(arguments)
	if hasFilter := filter != (client.RecordFilter{}); err == nil && hasFilter == (len(ids) > 0) {
		err = newInputError("expected either an ID, or flags such as --query that select records")
	}
	return ids, err
}

// warnOfCorrection prints a notice if the record id is known to be corrected.
func (s *memberSession) warnOfCorrection(id ledger.Hash) {
	if record, err := s.client.GetRecord(s.ctx, id); err == nil && len(record.CorrectedBy) > 0 {
		s.printNotice("Its author has corrected this record in %s. To disclose that too, pass --query with the ID.", record.CorrectedBy[0].ID)
	}
}
