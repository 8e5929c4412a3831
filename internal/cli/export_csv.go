package cli

import (
	"encoding/base64"
	"encoding/csv"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/cli/display"
)

// maxSpreadsheetRowCount is the number of rows, with the header, that Excel and LibreOffice load.
const maxSpreadsheetRowCount = 1 << 20

// csvTable writes rows that a spreadsheet loads without loss. It is safe for concurrent use.
type csvTable struct {
	columns []string
	// continuationCounts has, by column name, the number of extra columns at the end of a row
	// in which a value continues if it exceeds one cell.
	continuationCounts map[string]int
	// lastColumns follow the extra columns, and have the last values of a row.
	lastColumns []string
	rowCount    atomic.Int64
}

func newCSVTable(columns, lastColumns []string, maxBodySize int) *csvTable {
	return &csvTable{columns: columns, lastColumns: lastColumns, continuationCounts: map[string]int{
		"text":   maxBodySize * display.MaxEscapeLength / display.MinCellPartLength,
		"base64": base64.StdEncoding.EncodedLen(maxBodySize) / display.MinCellPartLength,
	}}
}

func (t *csvTable) writeHeader(output io.Writer) error {
	names := slices.Clone(t.columns)
	for _, name := range t.columns {
		for index := range t.continuationCounts[name] {
			names = append(names, fmt.Sprint(name, "_", index+2))
		}
	}
	names = append(names, t.lastColumns...)
	// Without a byte order mark, spreadsheets assume a legacy encoding.
	_, err := io.WriteString(output, "\ufeff"+strings.Join(names, ",")+"\r\n")
	return err
}

// writeRow writes as many of values as there are columns.
func (t *csvTable) writeRow(output io.Writer, values []any) error {
	if t.rowCount.Add(1) >= maxSpreadsheetRowCount {
		return newInputError("the export exceeds the %d rows that a spreadsheet loads: select fewer, or pass --format jsonl", maxSpreadsheetRowCount)
	}
	cells := make([]string, len(t.columns))
	for index, name := range t.columns {
		parts := formatCells(values[index])
		parts = append(parts, make([]string, max(1+t.continuationCounts[name]-len(parts), 0))...)
		cells[index] = parts[0]
		cells = append(cells, parts[1:]...)
	}
	for _, value := range values[len(values)-len(t.lastColumns):] {
		cells = append(cells, formatCells(value)[0])
	}
	writer := csv.NewWriter(output)
	writer.UseCRLF = true
	return writer.WriteAll([][]string{cells})
}

// formatCells returns at least one cell.
func formatCells(value any) []string {
	switch value := value.(type) {
	case string:
		return display.EscapeCells(value)
	case []byte:
		return display.EscapeCells(base64.StdEncoding.EncodeToString(value))
	case time.Time:
		return []string{formatLedgerTime(value)}
	}
	return []string{fmt.Sprint(value)}
}
