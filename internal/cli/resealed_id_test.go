package cli

import (
	"errors"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestTextOutputHasTheIDOfAResealedRecord(t *testing.T) {
	for recordID, isExpected := range map[ledger.Hash]bool{{}: false, {2}: true} {
		var output strings.Builder
		session := &memberSession{command: &cobra.Command{}}
		session.command.SetOut(&output)
		testutil.RequireSuccess(t, session.printEntryStatus(client.EntryStatus{ID: ledger.Hash{1}, RecordID: recordID}))
		for _, text := range []string{output.String(), formatRecord(client.Record{ID: ledger.Hash{1}, RecordID: recordID}, "")} {
			testutil.RequireEqual(t, "record_id in "+text, strings.Contains(text, recordID.String()), isExpected)
		}
	}
}

func TestKnownIssueCSVExportLacksTheIDOfAResealedRecord(t *testing.T) {
	errMissingID := errors.New("the CSV row lacks record_id")
	record := client.Record{ID: ledger.Hash{0xab}, RecordID: ledger.Hash{0xcd}, Direction: client.DirectionSent}
	formatRow := func(table *csvTable) string {
		var output strings.Builder
		testutil.RequireSuccess(t, (&exportFlags{table: table}).writeRecordRow(&output, newRecordOutput(record)))
		return output.String()
	}
	testutil.RequireEqual(t, "record_id in JSON Lines", strings.Contains(formatRow(nil), record.RecordID.String()), true)
	for _, kind := range []exportKind{exportKinds["outbox"], exportKinds["records"]} {
		row := formatRow(newCSVTable(strings.Fields(kind.columns), kind.maxBodySize))
		testutil.RequireEqual(t, "id in "+row, strings.Contains(row, record.ID.String()), true)
		var result error
		if !strings.Contains(row, record.RecordID.String()) {
			result = errMissingID
		}
		testutil.ExpectFailure(t, errMissingID, result)
	}
}
