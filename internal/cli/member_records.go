package cli

// Reading and printing records, for the commands that list them.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/cli/display"
	"meridian.example/meridian/ledger"
)

// excerptLength is the number of characters of a body in a list.
const excerptLength = 300

// pageReader is a method of client.Client that lists records.
type pageReader func(*client.Client, context.Context, client.RecordQuery) (client.RecordPage, error)

// recordListing is the flags of a command that lists records.
type recordListing struct {
	readPage pageReader
	query    client.RecordQuery
	// limit is 0 for all records.
	limit         uint
	isNewestFirst bool
	// omissions holds those of all pages so far.
	omissions []client.Omission
	// allowsStale is true if the user accepts an answer from a node that is behind.
	allowsStale bool
}

func (l *recordListing) addFlags(command *cobra.Command, location *nodeLocation) {
	addFilterFlags(command, location, &l.query.Filter)
	flags := command.Flags()
	flags.UintVar(&l.limit, "limit", 0, "stop after `N` records (default: no limit)")
	flags.BoolVar(&l.isNewestFirst, "newest-first", false, "reverse the order")
	flags.BoolVar(&l.query.ShouldCount, "count", false, "print only the number of matching records")
	flags.Bool("json", false, "print one JSON object per record")
	command.MarkFlagsMutuallyExclusive("count", "limit")
}

func (l *recordListing) fetchPage(s *memberSession, query client.RecordQuery) (client.RecordPage, error) {
	page, err := callNode(s, func() (client.RecordPage, error) { return l.readPage(s.client, s.ctx, query) })
	l.allowsStale = s.client.AllowsStaleReads
	for _, omission := range page.Omissions {
		// A count or a height in Detail can grow between two pages.
		isRepeated := func(known client.Omission) bool {
			return known == omission || known.Kind == omission.Kind && omission.LastHeight == 0
		}
		if slices.ContainsFunc(l.omissions, isRepeated) {
			continue
		}
		l.omissions = append(l.omissions, omission)
		if l.allowsStale && isAcceptedByStale(omission) {
			s.printNotice("%s", omission.Detail)
		}
	}
	return page, err
}

// visitRecords fetches each page while it visits the previous one.
func (l *recordListing) visitRecords(s *memberSession, visit func(client.Record) error) (visitedCount uint, _ error) {
	query := l.query
	cursor := &query.After
	if l.isNewestFirst {
		query.Before, cursor = client.InboxEnd, &query.Before
	}
	query.Limit = int(min(l.limit, client.MaxPageLength))
	page, fetchErr := l.fetchPage(s, query)
	for fetchErr == nil && len(page.Records) > 0 {
		var fetch sync.WaitGroup
		records := page.Records
		*cursor, page = page.Cursor, client.RecordPage{}
		if l.limit > 0 && uint(len(records)) >= l.limit-visitedCount {
			records = records[:l.limit-visitedCount]
		} else {
			fetch.Go(func() { page, fetchErr = l.fetchPage(s, query) })
		}
		for _, record := range records {
			if err := visit(record); err != nil {
				fetch.Wait()
				return visitedCount, err
			}
			visitedCount++
		}
		fetch.Wait()
	}
	return visitedCount, fetchErr
}

func isAcceptedByStale(omission client.Omission) bool { return omission.Kind == client.OmissionBehind }

// checkComplete fails if the node may lack some of the selected records.
func (l *recordListing) checkComplete(s *memberSession) error {
	if l.allowsStale {
		return s.checkOmissions(l.omissions)
	}
	return s.checkNoOmission(l.omissions)
}

func (s *memberSession) checkOmissions(omissions []client.Omission) error {
	return s.checkNoOmission(slices.DeleteFunc(slices.Clone(omissions), isAcceptedByStale))
}

// checkNoOmission only prints those of blocked senders, which the member has chosen.
func (s *memberSession) checkNoOmission(omissions []client.Omission) error {
	var incomplete client.IncompleteError
	for _, omission := range omissions {
		if omission.Kind == client.OmissionBlockedSender {
			s.printNotice("%s", display.EscapeLine(omission.Detail))
		} else {
			incomplete.Omissions = append(incomplete.Omissions, omission)
		}
	}
	if len(incomplete.Omissions) == 0 {
		return nil
	}
	return &exitError{exitCodeAlarm, &incomplete}
}

// printRecords prints the selected records with printRecord, or their count.
func (l *recordListing) printRecords(s *memberSession, printRecord func(client.Record) error) error {
	if l.query.ShouldCount {
		page, err := l.fetchPage(s, client.RecordQuery{Filter: l.query.Filter, Limit: 1, ShouldCount: true})
		if err != nil || page.Count == nil {
			return cmp.Or(err, errors.New("the node's response has no count"))
		}
		return cmp.Or(s.printResult(map[string]int{"count": *page.Count}, fmt.Sprintln(*page.Count)), l.checkComplete(s))
	}
	count, err := l.visitRecords(s, printRecord)
	if err != nil {
		return err
	}
	s.printNotice("Records listed: %d.", count)
	return l.checkComplete(s)
}

// printExcerpt prints the start of a body, and all of it with --json.
func (s *memberSession) printExcerpt(record client.Record) error {
	if s.isJSON {
		return s.printResult(newRecordOutput(record), "")
	}
	body := strings.Join(strings.Fields(describeBody(record.Kind, record.Body)), " ")
	if excerpt := fmt.Sprintf("%.*s", excerptLength, body); excerpt != body {
		body = excerpt + " ..."
	}
	return s.printResult(nil, formatRecord(record, body))
}

func formatRecord(record client.Record, body string) string {
	party := "From " + record.Author
	if record.Direction == client.DirectionSent {
		party = "To " + describeAudience(record)
	}
	heading := fmt.Sprintf("Record %s\n%s, %s, %s", record.ID, party, formatLedgerTime(record.Time),
		formatState(client.EntryStatus{State: record.State, Height: record.Height, Detail: record.Detail, Progress: record.Progress}))
	heading += formatResealedID(record.RecordID)
	if record.Cursor != "" {
		heading += ", cursor " + record.Cursor
	}
	if record.IsAuthorKeyRetired {
		heading += "\n" + retiredKeyWarning
	}
	if record.FollowsGap {
		heading += "\nWarning: the author's previous record had not arrived."
	}
	return joinHeadingAndBody(heading+formatOrigin(record)+formatLinks(record), body)
}

// formatResealedID returns the suffix of a state for client.EntryStatus.RecordID, or "" if that is zero.
func formatResealedID(recordID ledger.Hash) string {
	if recordID == (ledger.Hash{}) {
		return ""
	}
	return ", sealed again as " + recordID.String()
}

// joinHeadingAndBody indents the body, so that it cannot imitate the heading of another record.
// On lines of its own, right-to-left text is not reordered with the heading.
func joinHeadingAndBody(heading, body string) string {
	return display.EscapeLines(heading, "") + display.EscapeLines(body, "    ") + "\n"
}

const retiredKeyWarning = "Warning: the signing key was retired before the record was saved. Confirm it with its author."

func describeAudience(record client.Record) string {
	if record.IsPublic {
		return "every member"
	}
	return cmp.Or(strings.Join(record.Recipients, " and "), "unknown recipients")
}
