package cli

import (
	"encoding/csv"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/must"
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

func TestCSVExportEndsWithTheIDThatRecipientsKnow(t *testing.T) {
	id, newID := ledger.Hash{0xab}, ledger.Hash{0xcd}
	for _, kind := range []exportKind{exportKinds["outbox"], exportKinds["records"]} {
		for recordID, expected := range map[ledger.Hash]ledger.Hash{{}: id, newID: newID} {
			var output strings.Builder
			f := &exportFlags{table: newCSVTable(strings.Fields(kind.columns), strings.Fields(kind.lastColumns), kind.maxBodySize)}
			testutil.RequireSuccess(t, f.table.writeHeader(&output))
			record := client.Record{ID: id, RecordID: recordID, Direction: client.DirectionSent, Body: make([]byte, client.MaxRecordSize)}
			testutil.RequireSuccess(t, f.writeRecordRow(&output, newRecordOutput(record)))
			rows := must.Get(csv.NewReader(strings.NewReader(output.String())).ReadAll())
			last := len(rows[0]) - 1
			testutil.RequireEqual(t, "id and last column", [3]string{rows[1][0], rows[0][last], rows[1][last]}, [3]string{id.String(), "record_id", expected.String()})
		}
	}
}
