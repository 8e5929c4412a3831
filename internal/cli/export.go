package cli

import (
	"cmp"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"meridian.example/meridian/client"
	"meridian.example/meridian/document"
	"meridian.example/meridian/ledger"
)

// exportKind is one argument of the export command.
type exportKind struct {
	// readPage is nil for the ledger's entries.
	readPage pageReader
	// columns and flags are separated by spaces. A flag of another kind is refused.
	columns, flags string
	// lastColumns is as in csvTable.
	lastColumns string
	maxBodySize int
}

const (
	recordColumns     = "id height round author is_author_key_retired text base64 time"
	fieldColumns      = "subject hands_to acknowledges corrects acknowledged_by corrected_by shared_by kind file_name"
	recordExportFlags = "after query counterparty since until"
)

var exportKinds = map[string]exportKind{
	"inbox":   {(*client.Client).ReadInbox, recordColumns, recordExportFlags + " subject", fieldColumns, client.MaxRecordSize},
	"outbox":  {(*client.Client).ReadOutbox, recordColumns + " to state", recordExportFlags + " state", fieldColumns + " record_id", client.MaxRecordSize},
	"records": {(*client.Client).ReadTimeline, recordColumns + " to state direction", recordExportFlags + " direction subject", fieldColumns + " record_id", client.MaxRecordSize},
	"entries": {nil, "id height round index text base64 time", "from-height to-height all", "", ledger.MaxPayloadSize},
}

type exportFlags struct {
	format               string
	listing              recordListing
	fromHeight, toHeight uint64
	includesAll          bool
	// table is nil for JSON Lines.
	table *csvTable
}

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export [inbox|outbox|records|entries]",
		Short: "Write records or the ledger's entries as JSON Lines or CSV",
		Long: `Write the received records (inbox, the default), the submissions (outbox), the saved
records of both directions (records), or the readable entries of the retained blocks
(entries). The exit code is 0 only if the output is complete.

CSV is meant for spreadsheets: it starts with a byte order mark, escapes control
characters, and puts an apostrophe before text that would become a formula, number
or date. A body that exceeds one cell continues in the columns text_2, base64_2 and
so on. JSON Lines has the exact values. Further columns have the subject, links, sharer
and file name; acknowledged_by and corrected_by list IDs, separated by spaces. The last
column of outbox and records, record_id, is the ID by which the recipients know a record.`,
		Example: `  meridian export inbox -o inbox.csv
  meridian export records --query TSTU0000001 -o container.csv
  meridian export entries --from-height 1000 --to-height 2000 > entries.jsonl`,
		Args:      cobra.MatchAll(cobra.MaximumNArgs(1), cobra.OnlyValidArgs),
		ValidArgs: slices.Sorted(maps.Keys(exportKinds)),
	}
	f, flags := new(exportFlags), command.Flags()
	addChoiceFlag(command, &f.format, "format", "`FORMAT`, by default csv only if --output ends in .csv", "jsonl", "csv")
	flags.StringVar(&f.listing.query.After, "after", "", "start after the record with this `CURSOR`")
	flags.Uint64Var(&f.fromHeight, "from-height", 0, "for entries: first `HEIGHT` (default: the first retained)")
	flags.Uint64Var(&f.toHeight, "to-height", 0, "for entries: last `HEIGHT` (default: the latest)")
	flags.BoolVar(&f.includesAll, "all", false, "for entries: also those that look random, which are decoys or sealed")
	addStateFlag(command, &f.listing.query.Filter)
	addDirectionFlag(command, &f.listing.query.Filter)
	addSubjectFlag(command, &f.listing.query.Filter)
	outputPath := addOutputFileFlag(command)
	addFilterFlags(command, setMemberAction(command, func(s *memberSession, arguments []string) error {
		return f.writeExport(s, append(arguments, "inbox")[0], *outputPath)
	}), &f.listing.query.Filter)
	return command
}

func (f *exportFlags) writeExport(s *memberSession, kindName, outputPath string) error {
	kind := exportKinds[kindName]
	for _, other := range exportKinds {
		for name := range strings.FieldsSeq(other.flags) {
			if s.command.Flags().Changed(name) && !slices.Contains(strings.Fields(kind.flags), name) {
				return newInputError("--%s does not apply to 'export %s', which has --%s", name, kindName, strings.ReplaceAll(kind.flags, " ", ", --"))
			}
		}
	}
	f.listing.readPage = kind.readPage
	err := s.writeOutput(outputPath, func(output io.Writer) error {
		if cmp.Or(f.format, strings.TrimPrefix(strings.ToLower(filepath.Ext(outputPath)), ".")) == "csv" {
			f.table = newCSVTable(strings.Fields(kind.columns), strings.Fields(kind.lastColumns), kind.maxBodySize)
			if err := f.table.writeHeader(output); err != nil {
				return err
			}
		}
		if kind.readPage == nil {
			return f.writeEntryRows(s, output)
		}
		_, err := f.listing.visitRecords(s, func(record client.Record) error { return f.writeRecordRow(output, newRecordOutput(record)) })
		return err
	})
	return cmp.Or(err, f.listing.checkComplete(s))
}

func (f *exportFlags) writeRecordRow(output io.Writer, r recordOutput) error {
	var audience string
	if r.Direction == client.DirectionSent {
		audience = describeAudience(r.Record)
	}
	values := []any{
		r.ID, r.Height, r.Round, r.Author, r.IsAuthorKeyRetired, r.Text, r.Body, r.Time, audience, string(r.State), string(r.Direction),
		r.Subject, r.HandsTo, formatOptionalID(r.Acknowledges), formatOptionalID(r.Corrects), joinLinkIDs(r.AcknowledgedBy), joinLinkIDs(r.CorrectedBy),
		r.SharedBy, string(r.Kind), cmp.Or(r.File, new(document.Manifest)).Name,
	}
	if f.table != nil && slices.Contains(f.table.lastColumns, "record_id") {
		values = append(values, cmp.Or(r.RecordID, r.ID))
	}
	return f.writeRow(output, r, values...)
}

func formatOptionalID(id ledger.Hash) string {
	if id == (ledger.Hash{}) {
		return ""
	}
	return id.String()
}

func joinLinkIDs(links []client.Link) string {
	ids := make([]string, len(links))
	for index, link := range links {
		ids[index] = link.ID.String()
	}
	return strings.Join(ids, " ")
}

// writeRow writes jsonValue, or as many of csvValues as there are columns.
func (f *exportFlags) writeRow(output io.Writer, jsonValue any, csvValues ...any) error {
	if f.table == nil {
		return writeJSONLine(output, jsonValue)
	}
	return f.table.writeRow(output, csvValues)
}
