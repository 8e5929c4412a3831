package cli

import (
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
