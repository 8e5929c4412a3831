package cli

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"meridian.example/meridian/internal/testutil"
)

func TestOtherReadingOfAPostedFileIsRefused(parent *testing.T) {
	const (
		csv, resumed = "--split csv ", "--split csv --pad-rows --summary-rows "
		table        = "id,kg\nA1,5\nA2,6\n"
		dittoMarks   = "id,note,kg\nA1,x,1\nA2,\",2\nA3,\",4\n"
	)
	for _, c := range []struct{ text, first, second, expected string }{
		{table + "Rows,2", csv + "--summary-rows keep", csv + "--summary-rows omit", resumed + "keep"},
		{table + "Rows,2", csv + "--summary-rows omit", csv + "--record-lines 4", resumed + "omit"},
		{table + "Total,11\n(2 rows)", csv + "--pad-rows --summary-rows omit --record-lines 5", csv + "--summary-rows omit", resumed + "omit --record-lines 5"},
		{table + strings.Repeat("Total,11\nA1,5\nA2,6\n", 9), csv + "--summary-rows omit", csv + "--summary-rows keep", resumed + "omit"},
		{table + "TBA,unknown\nTotal,11", csv + "--header-line 1 --summary-rows omit --record-lines 4", csv + "--header-line 1 --summary-rows keep", resumed + "omit --record-lines 4 --header-line 1"},
		{table + "Total,11\nTotal,5,400", csv + "--summary-rows omit", csv + "--summary-rows omit --record-lines 4", resumed + "omit"},
		{table + "Total,11\nTotal,5,", csv + "--summary-rows omit --record-lines 4", csv + "--summary-rows omit", resumed + "omit --record-lines 4"},
		// Each first run posts what the third release posts with --summary-rows omit.
		{"id,kg\n" + strings.Repeat("A1,5\nA2,7\nSubtotal,12\nAverage,6\n", 3), csv + "--summary-rows omit --record-lines 5,9,13", csv + "--summary-rows omit", resumed + "omit --record-lines 5,9,13"},
		{"id,kg\n" + strings.Repeat("A1,5\nA2,7\nSubtotal,12\nRows,2\n", 3), csv + "--summary-rows omit --record-lines 5,9,13", csv + "--summary-rows omit", resumed + "omit --record-lines 5,9,13"},
		{dittoMarks, csv + "--quotes enclose", csv + "--quotes text", resumed + "keep --quotes enclose"},
		{table + `"A3",7`, csv + "--quotes text", csv, resumed + "keep --quotes text"},
		{table + "id,kg\nA3,7", csv + "--record-lines 4", csv, resumed + "keep --record-lines 4"},
		{table + "id,kg\nA3,7\nTotal,18", csv + "--summary-rows omit --record-lines 4", csv + "--summary-rows keep", resumed + "omit --record-lines 4"},
		{table + "id,kg\nA3,7", csv, csv + "--record-lines 4", resumed + "keep"},
		{table, csv, csv + "--header-line 1 --columns container,weight", resumed + "keep --header-line 1"},
		{"Vessel,Nord\n" + table, csv + "--header-line 1 --summary-rows keep", csv + "--header-line 2", resumed + "keep --header-line 1"},
		{`{"sender":"a","events":[{"id":1}]}`, "--split json --envelope omit", "--split json --envelope keep", "--split json --envelope omit"},
	} {
		for _, audience := range []string{"--public", "--to member-1"} {
			parent.Run(audience+" "+c.second, func(parent *testing.T) {
				t, line := newMemberTest(parent), "submit input.txt "+audience+" "
				t.writeFile("input.txt", c.text)
				output := t.runCommand("%s", line+c.first)
				queuedCount := t.node.Writer().GetQueuedCount()
				t.expectExitCode(exitCodeInvalidInput, line+c.second, "with only "+c.expected+".")
				testutil.RequireEqual(parent, "output of the resumed run", t.runCommand("%s", line+c.expected), output)
				testutil.RequireEqual(parent, "queued entries", t.node.Writer().GetQueuedCount(), queuedCount)
				t.runCommand("%s --batch-id again", line+c.second)
				testutil.RequireEqual(parent, "a new batch is queued", t.node.Writer().GetQueuedCount() > queuedCount, true)
			})
		}
	}
}

// The flags of the second command do not lead to the reading of the first.
func TestKnownIssueOtherReadingPostsAFileAgain(parent *testing.T) {
	for _, c := range []struct{ text, first, second string }{
		{"A1,5\nA2,6", "--columns id,kg", "--columns id,weight"},
		{"id,kg\nA1,5\nA2,6", "--header-line 1 --columns container,weight", ""},
	} {
		parent.Run(c.first, func(parent *testing.T) {
			t, errPostedAgain := newMemberTest(parent), errors.New("an unchanged file was queued again")
			t.writeFile("input.csv", c.text)
			t.runCommand("submit --public --split csv input.csv %s", c.first)
			queuedCount := t.node.Writer().GetQueuedCount()
			t.runCommand("submit --public --split csv input.csv %s", c.second)
			var result error
			if t.node.Writer().GetQueuedCount() == queuedCount+2 {
				result = errPostedAgain
			}
			testutil.ExpectFailure(parent, errPostedAgain, result)
		})
	}
}

func TestCopyOfAFileInOneCommandIsPostedOnce(parent *testing.T) {
	for _, flags := range []string{"--public", "--to member-1", "--public --unordered", "--to member-1 --batch-id call-7"} {
		for _, isPostedEarlier := range []bool{false, true} {
			parent.Run(fmt.Sprint(flags, " ", isPostedEarlier), func(parent *testing.T) {
				t := newMemberTest(parent)
				t.writeFile("list.csv", "id,kg\nA1,5\nA1,5\n")
				t.writeFile("copy.csv", "id;kg\r\nA1;5\r\nA1;5\r\n")
				t.writeFile("other.csv", "id,kg\nA1,5\n")
				if isPostedEarlier {
					t.runCommand("submit --split csv list.csv %s", flags)
				}
				var ids []string
				for line := range strings.Lines(t.runCommand("submit --split csv list.csv other.csv copy.csv %s", flags)) {
					ids = append(ids, strings.Fields(line)[0])
				}
				testutil.RequireEqual(parent, "IDs of the copy", fmt.Sprint(ids[3:]), fmt.Sprint(ids[:2]))
				t.cluster.SaveQueuedEntries()
				testutil.RequireEqual(parent, "saved records", strings.Count(t.runCommand("outbox --json"), "\n"), 3)
			})
		}
	}
}
