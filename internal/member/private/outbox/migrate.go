package outbox

import (
	"fmt"
	"iter"
	"maps"
	"slices"

	"meridian.example/meridian/ledger"
)

// legacyLog is the state of a log of the format versions 1 to 4.
type legacyLog struct {
	groups map[uint64]*loggedGroup
	// numbers maps the first entry IDs of format version 1, which had no numbers.
	numbers map[ledger.Hash]uint64
}

// loggedGroup is the latest state of the group at offset.
type loggedGroup struct {
	offset      int64
	memberCount int
	progress    legacyProgress
	cancelled   []uint16
}

// applyLegacyTransaction applies frames, of which the last is a commit.
func (o *Outbox) applyLegacyTransaction(frames []frame) error {
	l := o.legacy
	for _, applied := range frames {
		switch g := applied.Group; {
		case g != nil:
			if g.version1Member != nil {
				g.Number = uint64(len(l.groups)) + 1
				l.numbers[g.version1Member.ID] = g.Number
			}
			if l.groups[g.Number] != nil {
				return fmt.Errorf("file %q repeats request %d at offset %d: %w", logFileName, g.Number, applied.offset, ErrDamaged)
			}
			l.groups[g.Number] = &loggedGroup{applied.offset, g.MemberCount, g.Progress, g.Cancelled}
		case applied.GroupUpdate != nil:
			update := applied.GroupUpdate
			if logged := l.groups[max(update.Number, l.numbers[update.entryID])]; logged != nil && len(logged.progress.Locations) == len(update.Progress.Locations) {
				logged.progress = update.Progress
			}
		case applied.MemberCancellation != nil:
			if logged := l.groups[applied.MemberCancellation.Number]; logged != nil {
				logged.cancelled = append(logged.cancelled, applied.MemberCancellation.Index)
			}
		case applied.Commit != nil:
			o.applyCommit(applied.content, nil)
		default:
			delete(l.groups, applied.Removal)
		}
	}
	return nil
}

// countPending returns 0 if l is nil.
func (l *legacyLog) countPending() (count int) {
	if l == nil {
		return 0
	}
	for _, logged := range l.groups {
		for index := range uint16(logged.memberCount) {
			if !slices.Contains(logged.cancelled, index) && slices.Contains(logged.progress.Locations, Location{}) {
				count++
			}
		}
	}
	return count
}

// listLegacyRequests yields the converted requests of the log, without numbers. An error is the last value.
func (o *Outbox) listLegacyRequests() iter.Seq2[*Request, error] {
	return func(yield func(*Request, error) bool) {
		for _, number := range slices.Sorted(maps.Keys(o.legacy.groups)) {
			var requests []locatedRequest
			logged := o.legacy.groups[number]
			read, err := o.reader.readDurableFrame(logged.offset, isLegacyGroup)
			if err == nil {
				read.Group.Progress, read.Group.Cancelled = logged.progress, logged.cancelled
				requests, _, err = o.reader.convertGroup(read.Group, read.end)
			}
			if err != nil {
				yield(nil, err)
				return
			}
			for _, request := range requests {
				if !yield(request.Request, nil) {
					return
				}
			}
		}
	}
}

// migrateLog atomically replaces a log of an earlier format version. The outbox must then be opened again.
func (o *Outbox) migrateLog() (err error) {
	s := &snapshot{cursor: o.cursor, historySize: o.history.size.Load()}
	if o.reader.format == version1Format {
		if o.counters.Sequence, err = o.convertVersion1History(s); err != nil {
			return err
		}
	}
	return o.replaceLog(s, func(yield func(*Request, error) bool) {
		for request, err := range o.listLegacyRequests() {
			if err == nil && request.Sequence == 0 {
				o.counters.assignNumbers(request)
			} else if err == nil {
				o.counters.Number++
				request.Number = o.counters.Number
			}
			if !yield(request, err) {
				return
			}
		}
	})
}
