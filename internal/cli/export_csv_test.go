package cli

import (
	"encoding/base64"
	"encoding/csv"
	"io"
	"strings"
	"testing"
	"unicode/utf16"
	"unicode/utf8"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/cli/display"
	"meridian.example/meridian/internal/testutil"
)

func TestLargestRecordsFitSpreadsheetCells(parent *testing.T) {
	const maxCellLength = 32_767
	t := newMemberTest(parent)
	var bodies []string
	for _, unit := range []string{"=", "7", "\xfb", "\x01", "🚢", "港\"\n"} {
		bodies = append(bodies, strings.Repeat(unit, client.MaxRecordSize/len(unit)))
		t.submitText(bodies[len(bodies)-1], "--to member-0")
	}
	t.cluster.SaveQueuedEntries()
	rows, err := csv.NewReader(strings.NewReader(t.runCommand("export --format csv"))).ReadAll()
	t.requireSuccess(err)
	testutil.RequireEqual(t, "row count", len(rows), 1+len(bodies))
	for index, body := range bodies {
		values := map[string]string{}
		for column, cell := range rows[1+index] {
			if length := len(utf16.Encode([]rune(cell))); length > maxCellLength || !utf8.ValidString(cell) || strings.HasPrefix(cell, "=") {
				t.Errorf("cell %s of record %d has length %d and starts with %.9q, expected text of at most %d", rows[0][column], index, length, cell, maxCellLength)
			}
			name, _, _ := strings.Cut(rows[0][column], "_")
			values[name] += strings.TrimPrefix(cell, "'")
		}
		if values["text"] != display.EscapeLine(body) || values["base64"] != base64.StdEncoding.EncodeToString([]byte(body)) {
			t.Errorf("the cells of record %d do not join to its body", index)
		}
	}
}

func TestRowsBeyondASpreadsheetAreRefused(t *testing.T) {
	table := newCSVTable([]string{"height"}, nil, 0)
	table.rowCount.Store(1_048_574)
	testutil.RequireSuccess(t, table.writeRow(io.Discard, []any{1}))
	if err := table.writeRow(io.Discard, []any{2}); err == nil || !strings.Contains(err.Error(), "--format jsonl") {
		t.Errorf("error for line 1,048,577 is %v, expected one that names --format jsonl", err)
	}
}
