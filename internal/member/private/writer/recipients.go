package writer

// Format version 1 stored no recipients. Its key seeds still tell, at one X25519 operation per
// key, whether a record is sealed to a given member.

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/gate"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/ledger"
)

// recipientTest reports whether a submission is known to be sealed to one member.
type recipientTest func(*outbox.Request) (bool, error)

// newRecipientTest returns a test that accepts every submission if name is empty.
func (l *lister) newRecipientTest(name string) recipientTest {
	listKeys := sync.OnceValue(func() (keys []ledger.PublicKey) {
		l.tracker.roster.visitMemberKeys(func(member *ledger.Member, _ *ledger.Header, _ bool) {
			if member.Name == name {
				keys = append(keys, member.SealKey)
			}
		})
		return keys
	})
	return func(stored *outbox.Request) (_ bool, err error) {
		if name == "" || stored.Kind != outbox.KindMigrated || len(stored.Entries) == 0 {
			return name == "" || slices.Contains(stored.Recipients, name), nil
		}
		first := stored.Entries[0]
		entry := seal.Entry{KeySeed: first.KeySeed}
		if first.Payload != nil {
			entry.Entry = ledger.Entry{PublicKey: derivePublicKey(first.KeySeed), Payload: first.Payload}
		} else if sent := l.sent.getArchive(); sent != nil {
			entry.Entry, err = sent.GetSealedEntry(first.ID)
		}
		if err != nil && !errors.Is(err, archive.ErrNotFound) {
			return false, err
		}
		for _, key := range gate.All(listKeys()) {
			if seal.OpenWithKeySeed(l.store.Tip().LedgerID, entry, key) != nil {
				return true, nil
			}
		}
		return false, nil
	}
}

// findLastMigratedSequence returns the number of submissions from format version 1. They precede
// all others, and have no time of submission.
func (l *lister) findLastMigratedSequence() (uint64, error) {
	if cached := l.lastMigratedSequence.Load(); cached != nil {
		return *cached, nil
	}
	low, high := uint64(0), l.outbox.GetLastSequence()
	for low < high {
		middle := (low + high + 1) / 2
		switch stored, err := l.outbox.FindSequence(middle); {
		case err != nil && !errors.Is(err, ErrNotFound):
			return 0, err
		case err == nil && stored.SubmittedAt == 0:
			low = middle
		default:
			high = middle - 1
		}
	}
	l.lastMigratedSequence.Store(&low)
	return low, nil
}

// listMigratedItems yields the submissions from format version 1 that filter selects without its recipient.
func (l *lister) listMigratedItems(filter outbox.Filter, cursor uint64, isDescending bool) storedSequence {
	return func(yield func(*outbox.Request, error) bool) {
		last, err := l.findLastMigratedSequence()
		if err != nil {
			yield(nil, err)
		} else if last > 0 {
			filter.Recipient, filter.EndSequence = "", min(last+1, cmp.Or(filter.EndSequence, last+1))
			l.outbox.ListRequests(filter, cursor, isDescending)(yield)
		}
	}
}
