package archive

// A record can acknowledge or correct another, which may be in the archive of the other direction. The
// index holds the latest record with each kind of link to a target, and each record names the previous one.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"meridian.example/meridian/internal/member/private/archive/textindex"
	"meridian.example/meridian/ledger"
)

const (
	// initialMatchLimit is the first value of linkFollower.matchLimit.
	initialMatchLimit = 1024
	// maxLinkedLag is the number of blocks by which the archive of a link's target may be behind.
	maxLinkedLag = 8
)

// Link names a record that acknowledges or corrects another.
type Link struct {
	ID     ledger.Hash
	Author string
	Cursor Cursor
}

func computeAcknowledgementKey(target ledger.Hash) ledger.Hash {
	return ledger.ComputeHash("archive/acknowledgement", target[:])
}

// computeCorrectionKey covers the correction's author, so a lookup with the target's finds only valid ones.
func computeCorrectionKey(target ledger.Hash, author string) ledger.Hash {
	return ledger.ComputeHash("archive/correction", target[:], []byte(author))
}

// listLinkKeys returns the keys of the acknowledgement and of the correction, or zero for each that r lacks.
func (r *storedRecord) listLinkKeys() (keys [2]ledger.Hash) {
	if target := r.Details.Fields.Acknowledges; target != (ledger.Hash{}) {
		keys[0] = computeAcknowledgementKey(target)
	}
	if target := r.Details.Fields.Corrects; target != (ledger.Hash{}) {
		keys[1] = computeCorrectionKey(target, r.Author)
	}
	return keys
}

func (r *storedRecord) hasLink() bool { return r.listLinkKeys() != [2]ledger.Hash{} }

// chainLinks sets stored.Details.PreviousLinks.
func (t *Transaction) chainLinks(stored *storedRecord) (err error) {
	for index, key := range stored.listLinkKeys() {
		if key != (ledger.Hash{}) && err == nil {
			_, stored.Details.PreviousLinks[index], err = t.findItem(key)
		}
	}
	t.features.addRecord(stored)
	return err
}

// features tells which fields the records of an archive may have.
type features struct {
	_                     struct{} `cbor:",toarray"`
	HasSubjects, HasLinks bool
}

func (f *features) addRecord(stored *storedRecord) {
	f.HasSubjects, f.HasLinks = f.HasSubjects || stored.Details.Fields.Subject != "", f.HasLinks || stored.hasLink()
}

// HasFields reports whether a record may have a subject or a link.
func (r Reader) HasFields() bool {
	return slices.ContainsFunc(r.archives, func(a *Archive) bool { return a.current.Load().state.Features != features{} })
}

// ListLinks returns the latest maxCount acknowledgements and corrections of each archive for the record
// id of author, oldest first. Only a record of that author is a correction.
func (r Reader) ListLinks(id ledger.Hash, author string, maxCount int) (acknowledgements, corrections []Link, _ error) {
	var links [2][]Link
	for _, a := range r.archives {
		source := a.current.Load()
		for index := 0; index < len(links) && source.state.Features.HasLinks; index++ {
			key, start := [...]ledger.Hash{computeAcknowledgementKey(id), computeCorrectionKey(id, author)}[index], len(links[index])
			_, offset, err := source.findItem(key)
			for count := 0; offset > 0 && count < maxCount && err == nil; count++ {
				var stored *storedRecord
				if stored, err = source.log.readRecord(offset); err != nil {
					break
				}
				// A record to oneself is listed once, and has the cursor that a timeline shows.
				if !stored.Details.IsSelfAddressed || len(r.archives) == 1 {
					links[index] = append(links[index], Link{stored.ID, stored.Author, stored.Cursor})
				}
				offset = stored.Details.PreviousLinks[index]
			}
			if err := source.checkResult(err); err != nil {
				return nil, nil, err
			}
			slices.Reverse(links[index][start:])
		}
	}
	return links[0], links[1], nil
}

// linkFollower decides whether a record is linked to a match, directly or through other records.
//
// Following the links of all matches forwards is quick if they are few. Following those of each row
// backwards is quick if the search soon ends. It does the latter until that has cost about as much as the former would.
type linkFollower struct {
	query   Query
	matcher *Matcher
	// isSelected holds the IDs of all linked records if isComplete. Otherwise it caches isTargetSelected.
	isSelected map[ledger.Hash]bool
	isComplete bool
	// cursors holds the cursors of those records, in any archive, if isComplete.
	cursors map[Cursor]bool
	// followForwards gives up beyond matchLimit matches. It is next tried after remainingRowCount rows.
	matchLimit, remainingRowCount int
}

// newLinkFollower prepares the search of rowCount rows of an archive that has scanned height.
func newLinkFollower(query Query, rowCount int, height uint64) (*linkFollower, error) {
	for _, a := range query.Linked.archives {
		if scanned := a.GetProgress().Height; scanned+maxLinkedLag < height {
			return nil, fmt.Errorf("%w: links can lead to records of the other direction, which are scanned up to height %d of %d", errRebuilding, scanned, height)
		}
	}
	f := &linkFollower{
		query:   Query{Text: query.Text, ID: query.ID, Subject: query.Subject, Linked: query.Linked},
		matcher: NewMatcher(query.Text), isSelected: map[ledger.Hash]bool{}, matchLimit: initialMatchLimit,
	}
	if rowCount <= initialMatchLimit { // A follower of the inbox does not search the whole archive.
		f.remainingRowCount = rowCount
	}
	return f, nil
}

// maySelectRow is false if isLinked is.
func (f *linkFollower) maySelectRow(ctx context.Context, row catalogRow) (_ bool, err error) {
	if row.hasLink && !f.isComplete {
		if f.remainingRowCount--; f.remainingRowCount < 0 {
			err = f.followForwards(ctx)
			f.remainingRowCount, f.matchLimit = f.matchLimit/2, 4*f.matchLimit
		}
	}
	return row.hasLink && (!f.isComplete || f.cursors[row.cursor]), err
}

// followForwards sets isComplete unless there are too many records.
func (f *linkFollower) followForwards(ctx context.Context) error {
	queue, err := f.listMatches(ctx)
	if err != nil || len(queue) > f.matchLimit {
		return err
	}
	isQueued, cursors, maxCount := map[ledger.Hash]bool{}, map[Cursor]bool{}, 4*f.matchLimit
	for index := 0; index < len(queue); index++ {
		for _, a := range f.query.Linked.archives {
			acknowledgements, corrections, err := Merge(a).ListLinks(queue[index].ID, queue[index].Author, maxCount)
			for _, link := range slices.Concat(acknowledgements, corrections) {
				if cursors[link.Cursor] = true; !isQueued[link.ID] {
					isQueued[link.ID], queue = true, append(queue, link)
				}
			}
			if err := cmp.Or(err, ctx.Err()); err != nil || len(queue) >= maxCount {
				return err
			}
		}
	}
	f.isSelected, f.cursors, f.isComplete = isQueued, cursors, true
	return nil
}

// listMatches follows no links, and stops beyond matchLimit.
func (f *linkFollower) listMatches(ctx context.Context) (matches []Link, _ error) {
	for _, a := range f.query.Linked.archives {
		direct := Merge(a).startSearch(f.query)
		direct.searches[0].ignoresLinks = true
		for match, err := range direct.findMatches(ctx) {
			if err != nil || len(matches) > f.matchLimit {
				return matches, err
			}
			stored, err := match.log.readRecord(match.row.recordOffset)
			if err := match.source.checkResult(err); err != nil {
				return nil, err
			}
			matches = append(matches, Link{ID: stored.ID, Author: stored.Author})
		}
	}
	return matches, nil
}

// isLinked reports whether stored acknowledges or corrects a selected record.
func (f *linkFollower) isLinked(stored *storedRecord) (bool, error) {
	if f.isComplete {
		return f.isSelected[stored.ID], nil
	}
	if isSelected, err := f.isTargetSelected(stored.Details.Fields.Acknowledges, ""); isSelected || err != nil {
		return isSelected, err
	}
	return f.isTargetSelected(stored.Details.Fields.Corrects, stored.Author)
}

// isTargetSelected reports whether the record id matches or is linked. author, unless empty, must be its author.
func (f *linkFollower) isTargetSelected(id ledger.Hash, author string) (bool, error) {
	if id == (ledger.Hash{}) {
		return false, nil
	}
	_, target, err := f.query.Linked.findRecord(id)
	if target == nil || author != "" && author != target.Author {
		return false, ignoreNotFound(err)
	}
	isSelected, isCached := f.isSelected[id]
	if !isCached {
		f.isSelected[id] = false // The alias of a repeated request can close a cycle.
		if isSelected = f.query.matchesRecord(f.matcher, target); !isSelected {
			isSelected, err = f.isLinked(target)
		}
		f.isSelected[id] = isSelected
	}
	return isSelected, err
}

func ignoreNotFound(err error) error {
	if errors.Is(err, ErrNotFound) {
		return nil
	}
	return err
}

// matchesRecord applies Text, ID and Subject, but follows no link. matcher is that of Text.
func (q *Query) matchesRecord(matcher *Matcher, stored *storedRecord) bool {
	subject := stored.Details.Fields.Subject
	return (q.Subject == "" || textindex.IsSameSubject(q.Subject, subject)) &&
		(q.Text == "" || stored.ID == q.ID || matcher.Matches(stored.Body) || subject != "" && matcher.Matches([]byte(subject)))
}
