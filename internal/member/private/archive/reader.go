package archive

import (
	"cmp"
	"context"
	"iter"
	"math"
	"strings"
	"time"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/member/private/archive/textindex"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/ledger"
)

// SavedRecord is a saved record, or a public entry that this member sent.
type SavedRecord struct {
	ID ledger.Hash
	// RequestID is seal.ComputeRequestID, or ID for a public entry.
	RequestID ledger.Hash
	Author    string
	Fields    seal.Fields
	Body      []byte
	Cursor    Cursor
	// Completion is zero unless the record was held or shared. It is then the position of the entry that completed it.
	Completion Cursor
	// Round and Time are those of the block that completed the record.
	Round uint64
	Time  time.Time
	// FollowsGap means that the record was released without an earlier one of its author.
	FollowsGap bool
	// SharedBy is empty unless that member has shared the record. EntryIDs and Locations are then those of the share.
	SharedBy string
	// IsIncomplete means that a document lacks its content, or that a share has a record that is not proved.
	IsIncomplete bool

	IsSent, IsPublic, IsPacked, IsAuthorKeyRetired bool

	// EntryIDs and Locations are those of the whole pack for a packed record. Records share them,
	// so the caller must not modify them. The location of an entry without a proof is zero.
	EntryIDs  []ledger.Hash
	Locations []store.Location
}

// GetCompletion returns the position of the entry that completed the record. Its PackIndex is 0.
func (r *SavedRecord) GetCompletion() Cursor {
	return cmp.Or(r.Completion, Cursor{Height: r.Cursor.Height, Index: r.Cursor.Index})
}

// Query selects records. A zero field selects all.
type Query struct {
	// Text occurs in the body, as Matcher defines it. The record ID matches without that.
	Text   string
	ID     ledger.Hash
	Author string
	// Subject is that of the record, as IsSameSubject defines it. It needs Linked.
	Subject string
	// Linked, unless it has no archives, makes Text also match subjects. Text and Subject then also select the
	// records that acknowledge or correct a selected record of Linked, whatever its author and time.
	Linked Reader
	// Since and Until are inclusive.
	Since, Until time.Time
	// Cursor is the position after which the results start, in their order.
	Cursor       Cursor
	IsDescending bool
	// End excludes the records from this position on, in either order.
	End Cursor
}

// ParseID returns the ID that the text of a search denotes, or zero.
func ParseID(text string) ledger.Hash {
	if id, err := ledger.ParseHash(strings.ToLower(strings.TrimSpace(text))); err == nil {
		return id
	}
	return ledger.Hash{}
}

// ContainsCursor reports whether Cursor and End admit a record at cursor.
func (q *Query) ContainsCursor(cursor Cursor) bool {
	return !q.startsAfter(cursor) && !q.endsBefore(cursor)
}

func (q *Query) startsAfter(cursor Cursor) bool {
	return !q.IsDescending && cursor.Compare(q.Cursor) <= 0
}

func (q *Query) endsBefore(cursor Cursor) bool {
	return q.End != Cursor{} && cursor.Compare(q.End) >= 0 || q.IsDescending && q.Cursor != Cursor{} && cursor.Compare(q.Cursor) >= 0
}

// Page is a part of the results of a query.
type Page struct {
	Records []SavedRecord
	// Cursor is that of the last record, or of the query if there is none.
	Cursor  Cursor
	HasMore bool
	// ScannedHeight is the last block whose records were considered.
	ScannedHeight uint64
}

// Matcher decides whether a body contains the text of a query.
type Matcher = textindex.Matcher

// NewMatcher returns the matcher that Query.Text denotes.
func NewMatcher(text string) *Matcher { return textindex.NewMatcher(text) }

// IsSameSubject reports whether two subjects differ at most in case, or spell one container number.
func IsSameSubject(a, b string) bool { return textindex.IsSameSubject(a, b) }

// Reader reads one archive, or several as one. It is safe for concurrent use.
type Reader struct {
	archives      []*Archive
	trustedHeight uint64
}

// Merge returns the timeline of archives. A record that several of them hold appears once, from
// the first, or as received if it has version 3. Searches end at the lowest scanned height, so that a cursor skips nothing.
func Merge(archives ...*Archive) Reader { return Reader{archives: archives} }

// GetRecord returns the record whose ID or RequestID is id, or that id repeated.
func (r Reader) GetRecord(id ledger.Hash) (SavedRecord, error) {
	source, stored, err := r.findRecord(id)
	if err != nil {
		return SavedRecord{}, err
	}
	record, err := (&recordConverter{source: source}).convertRecord(stored)
	if err == nil {
		err = source.archive.checkBranch(&record)
	}
	return record, source.checkResult(err)
}

// GetSealedEntry returns an entry of a sealed record.
func (a *Archive) GetSealedEntry(id ledger.Hash) (ledger.Entry, error) {
	source := a.current.Load()
	value, _, err := source.findItem(computeEntryKey(id))
	if err := source.checkResult(err); err != nil || value.Entry == nil {
		return ledger.Entry{}, cmp.Or(err, ErrNotFound)
	}
	return value.Entry.getIncludedEntry().Entry, nil
}

// findRecord reports a failure of one archive only if no other has the record.
func (r Reader) findRecord(id ledger.Hash) (*snapshot, *storedRecord, error) {
	result := ErrNotFound
	for _, a := range r.archives {
		source := a.current.Load()
		stored, err := source.findRecord(id)
		if err := source.checkResult(err); err != nil {
			result = err
		} else if stored != nil {
			return source, stored, nil
		}
	}
	return nil, nil, result
}

func (r Reader) startSearch(query Query) *mergedSearch {
	merged := &mergedSearch{height: math.MaxUint64, isDescending: query.IsDescending}
	for _, a := range r.archives {
		source := a.current.Load()
		merged.searches, merged.height = append(merged.searches, newSearch(source, query)), min(merged.height, source.state.Coverage.Height)
		merged.searches[len(merged.searches)-1].skipsSelfAddressed = len(r.archives) > 1
	}
	return merged
}

// Search returns the results of query, as of the start of each iteration. An error ends the sequence.
func (r Reader) Search(ctx context.Context, query Query) iter.Seq2[SavedRecord, error] {
	return func(yield func(SavedRecord, error) bool) {
		for match, err := range r.startSearch(query).findMatches(ctx) {
			var record SavedRecord
			if err == nil {
				record, err = match.readRecord()
			}
			if !yield(record, err) || err != nil {
				return
			}
		}
	}
}

// ReadPage returns the first maxCount results. The page ends early once its bodies total
// maxSize bytes, and before a record that is unreadable, which the next page reports.
func (r Reader) ReadPage(ctx context.Context, query Query, maxCount, maxSize int) (Page, error) {
	merged := r.startSearch(query)
	page, size := Page{Records: []SavedRecord{}, Cursor: query.Cursor, ScannedHeight: merged.height}, 0
	for match, err := range merged.findMatches(ctx) {
		var record SavedRecord
		page.HasMore = len(page.Records) >= maxCount || size >= maxSize
		if err == nil && !page.HasMore {
			record, err = match.readRecord()
		}
		if err != nil && len(page.Records) == 0 {
			return Page{}, err
		}
		if err != nil || page.HasMore {
			page.HasMore = true
			break
		}
		page.Records, page.Cursor, size = append(page.Records, record), record.Cursor, size+len(record.Body)
	}
	return page, nil
}

// CountRecords returns the number of results of query without its cursor.
func (r Reader) CountRecords(ctx context.Context, query Query) (count int, err error) {
	query.Cursor = Cursor{}
	merged := r.startSearch(query)
	if only := merged.searches[0]; len(merged.searches) == 1 && query.Text == "" && query.Subject == "" && query.Author == "" && only.hasExactTimeRange() {
		err := only.source.checkResult(only.narrowRange(merged.height))
		return only.end - only.start, err
	}
	for _, err := range merged.findMatches(ctx) {
		if err != nil {
			return 0, err
		}
		count++
	}
	return count, nil
}
