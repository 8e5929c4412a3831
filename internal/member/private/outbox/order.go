package outbox

import (
	"encoding/binary"
	"slices"

	"meridian.example/meridian/ledger"
)

// OrderingRemedy tells a client how to keep independent records from waiting for each other.
const OrderingRemedy = "records without an ordering key are ordered per recipient; to send independent ones in parallel, " +
	"give each container or other subject its own Ordering-Key"

// NoOrderingKey is the StoredSubmission.OrderingKey of a single sealed record that does not share
// the empty key.
var NoOrderingKey ledger.Hash

var emptyOrderingKey = HashOrderingKey("")

// HashOrderingKey returns the StoredSubmission.OrderingKey of a client's key.
func HashOrderingKey(key string) ledger.Hash { return ledger.ComputeHash("ordering-key", []byte(key)) }

// TruncateOrderingKey returns the value of key in Pending.OrderingKeys.
func TruncateOrderingKey(key ledger.Hash) uint64 { return binary.BigEndian.Uint64(key[:]) }

// ListSharedKeys returns the distinct keys under which a request is ordered with others: those of
// its submissions, and then one for each recipient if a submission has no key or the empty one. The
// result is empty for an unordered request.
func (o *Outbox) ListSharedKeys(submissions []StoredSubmission, recipients []string) []uint64 {
	return o.live.listSharedKeys(submissions, recipients)
}

func (s *liveSet) listSharedKeys(submissions []StoredSubmission, recipients []string) (keys []uint64) {
	hasKeylessSubmission := false
	for index := range submissions {
		key := submissions[index].OrderingKey
		hasKeylessSubmission = hasKeylessSubmission || key == NoOrderingKey || key == emptyOrderingKey
		if key != NoOrderingKey {
			keys = append(keys, TruncateOrderingKey(key))
		}
	}
	slices.Sort(keys)
	keys = slices.Compact(keys)
	if hasKeylessSubmission && !s.skipsRecipientOrder {
		for _, name := range recipients {
			keys = append(keys, TruncateOrderingKey(ledger.ComputeHash("recipient-queue", []byte(name))))
		}
	}
	return keys
}

// newPending describes stored. An unordered request has the IDs of its submissions as keys.
func (s *liveSet) newPending(stored *Request) Pending {
	pending := Pending{
		Number: stored.Number, Order: stored.Order, Round: stored.Round, Kind: stored.Kind, IsBatch: stored.IsBatch, Checks: stored.Checks, UncheckedTime: stored.getEarliestUncheckedTime(),
		Recipients: stored.Recipients, OrderingKeys: s.listSharedKeys(stored.Submissions, stored.Recipients), EntryIDs: stored.ListEntryIDs(),
	}
	if len(stored.Submissions) == 0 {
		return pending
	}
	pending.FirstSequence, pending.IsUnordered = stored.Submissions[0].Sequence, len(pending.OrderingKeys) == 0
	if pending.IsUnordered {
		for index := range stored.Submissions {
			pending.OrderingKeys = append(pending.OrderingKeys, TruncateOrderingKey(stored.Submissions[index].ID))
		}
		slices.Sort(pending.OrderingKeys)
	}
	return pending
}
