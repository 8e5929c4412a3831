package cli

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/csv"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/cli/display"
	"meridian.example/meridian/internal/parallel"
)

// An export of entries fetches and encodes exportRangeCount ranges of
// exportRangeLength blocks concurrently, since JSON coding dominates its time.
const exportRangeCount, exportRangeLength = 8, 25

var exportFormats = []string{"jsonl", "csv"}

type exportFlags struct {
	format, after        string
	fromHeight, toHeight uint64
	isCSV                bool
}

// exportRow is one record or entry. Its CSV form is cells, the payload as text, and the
// payload in base64.
type exportRow struct {
	jsonValue any
	cells     []any
	payload   []byte
}

// entryOutput is the JSON form of a ledger entry.
type entryOutput struct {
	client.Entry
	Height uint64 `json:"height"`
	Round  uint64 `json:"round"`
	Index  int    `json:"index"`
	// Text is the payload, if that is UTF-8.
	Text string `json:"text,omitempty"`
}

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export [inbox|entries]",
		Short: "Write the inbox or the ledger's entries as JSON Lines or CSV",
		Long: `Write the received records (the default), or all entries of the retained blocks.

CSV is meant for spreadsheets: it starts with a byte order mark, escapes control
characters, and puts an apostrophe before text that would become a formula, number
or date. JSON Lines has the exact values.`,
		Example: `  meridian export inbox -o inbox.csv
  meridian export entries --from-height 1000 --to-height 2000 > entries.jsonl`,
		Args:      cobra.MatchAll(cobra.MaximumNArgs(1), cobra.OnlyValidArgs),
		ValidArgs: []string{"inbox", "entries"},
	}
	f, flags := new(exportFlags), command.Flags()
	flags.StringVar(&f.format, "format", "", "`FORMAT`, jsonl or csv (default: csv if --output ends in .csv, else jsonl)")
	flags.StringVar(&f.after, "after", "", "for inbox: start after the record with this `CURSOR`")
	flags.Uint64Var(&f.fromHeight, "from-height", 0, "for entries: first `HEIGHT` (default: the first retained)")
	flags.Uint64Var(&f.toHeight, "to-height", 0, "for entries: last `HEIGHT` (default: the latest)")
	outputPath := addOutputFileFlag(command)
	cobra.CheckErr(command.RegisterFlagCompletionFunc("format", cobra.FixedCompletions(exportFormats, cobra.ShellCompDirectiveNoFileComp)))
	setMemberAction(command, func(s *memberSession, arguments []string) error {
		isLedger := slices.Contains(arguments, "entries")
		switch {
		case f.format != "" && !slices.Contains(exportFormats, f.format):
			return newInputError("--format is %q, expected jsonl or csv", f.format)
		case isLedger && f.after != "":
			return newInputError("--after applies to 'export inbox': use --from-height")
		case !isLedger && (f.fromHeight != 0 || f.toHeight != 0):
			return newInputError("--from-height and --to-height apply to 'export entries': use --after")
		}
		columns, writeRows := []string{"id", "height", "round", "author", "is_author_key_retired"}, f.writeInboxRows
		if isLedger {
			columns, writeRows = []string{"id", "height", "round", "index"}, f.writeEntryRows
		}
		f.isCSV = cmp.Or(f.format, strings.TrimPrefix(strings.ToLower(filepath.Ext(*outputPath)), ".")) == "csv"
		return s.writeOutput(*outputPath, func(output io.Writer) error {
			if f.isCSV {
				// Without a byte order mark, spreadsheets assume a legacy encoding.
				_, err := io.WriteString(output, "\ufeff")
				if err = cmp.Or(err, writeCSVRow(output, append(columns, "text", "base64"))); err != nil {
					return err
				}
			}
			return writeRows(s, output)
		})
	})
	return command
}

func writeCSVRow(output io.Writer, cells []string) error {
	table := csv.NewWriter(output)
	table.UseCRLF = true
	return table.WriteAll([][]string{cells})
}

func (f *exportFlags) writeRow(output io.Writer, row exportRow) error {
	if f.isCSV {
		return writeCSVRow(output, row.formatCells())
	}
	return writeJSONLine(output, row.jsonValue)
}

func (r exportRow) formatCells() (cells []string) {
	for _, value := range append(r.cells, display.DecodeText(r.payload), base64.StdEncoding.EncodeToString(r.payload)) {
		if text, isText := value.(string); isText {
			value = display.EscapeCell(text)
		}
		cells = append(cells, fmt.Sprint(value))
	}
	return cells
}

func (f *exportFlags) writeInboxRows(s *memberSession, output io.Writer) error {
	return s.visitRecords(inboxSelection{after: f.after}, func(r client.Record) error {
		return f.writeRow(output, exportRow{newRecordOutput(r), []any{r.ID, r.Height, r.Round, r.Author, r.IsAuthorKeyRetired}, r.Body})
	})
}

func (f *exportFlags) writeEntryRows(s *memberSession, output io.Writer) error {
	status, err := callNode(s, func() (client.Status, error) { return s.client.GetStatus(s.ctx) })
	if err != nil {
		return err
	}
	height, lastHeight := cmp.Or(f.fromHeight, status.FirstHeight, 1), cmp.Or(f.toHeight, status.Height)
	if f.toHeight != 0 && height > f.toHeight {
		return newInputError("--to-height is %d, expected at least the first height, %d", f.toHeight, height)
	} else if highest := max(f.fromHeight, f.toHeight); highest > status.Height {
		return &exitError{exitCodeNotFound, fmt.Errorf("height %d is above the verified height, %d", highest, status.Height)}
	}
	var buffers [exportRangeCount]bytes.Buffer
	var failures [exportRangeCount]error
	for ; height <= lastHeight; height += exportRangeCount * exportRangeLength {
		parallel.ForEach(exportRangeCount, func(index int) {
			first := height + uint64(index)*exportRangeLength
			failures[index] = f.writeBlockRange(s, &buffers[index], first, min(first+exportRangeLength-1, lastHeight))
		})
		for index := range buffers {
			if _, err := buffers[index].WriteTo(output); err != nil || failures[index] != nil {
				return cmp.Or(err, failures[index])
			}
		}
	}
	return nil
}

func (f *exportFlags) writeBlockRange(s *memberSession, output io.Writer, height, lastHeight uint64) error {
	for height <= lastHeight {
		limit := int(min(lastHeight-height+1, client.MaxPageLength))
		page, err := callNode(s, func() (client.BlockPage, error) { return s.client.ListBlocks(s.ctx, height, limit) })
		if err != nil {
			return err
		} else if len(page.Blocks) == 0 {
			return &exitError{exitCodeIncomplete, fmt.Errorf("the node no longer has height %d: run the command again once it has caught up", height)}
		}
		for _, block := range page.Blocks {
			for index, entry := range block.Entries {
				value := entryOutput{entry, block.Height, block.Round, index, display.DecodeText(entry.Payload)}
				if err := f.writeRow(output, exportRow{value, []any{entry.ID, block.Height, block.Round, index}, entry.Payload}); err != nil {
					return err
				}
			}
		}
		height = page.NextHeight
	}
	return nil
}
