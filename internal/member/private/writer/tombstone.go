package writer

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"math"
	"slices"
	"strconv"

	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/ledger"
)

// A tombstone is an entry that records a cancellation on the ledger, where it survives the loss
// of the outbox. No process sends a submission whose tombstone it finds.

// computeTombstoneKey uses the request and not its ID, which changes with the keys and the nonce.
// isPacked lets a repetition take the form, and thus the ID, of the original.
func computeTombstoneKey(submission *outbox.StoredSubmission, isPacked bool) ledger.Hash {
	if !hasIdempotencyKey(submission) {
		return submission.ID
	}
	return ledger.ComputeHash("tombstone-key", submission.IdempotencyKey[:], submission.Fingerprint[:], strconv.AppendBool(nil, isPacked))
}

// deriveTombstones returns, under each secret, the tombstones with key in the formats 2, 3 and 4. Without
// the secret none can be told from a decoy. Format 4 shares no bytes with format 2, so that nobody can link
// the tombstones of one submission.
func (k *keySource) deriveTombstones(key ledger.Hash) (tombstones []outbox.Entry) {
	for _, secret := range k.secrets {
		untagged, tagged := k.deriveTombstonePair(secret, key)
		_, independent := k.deriveTombstonePair(secret, ledger.ComputeHash("tagged-tombstone-key", key[:]))
		tombstones = append(tombstones, untagged, tagged, independent)
	}
	return tombstones
}

// deriveTombstonePair returns two entries that differ only in the prefix of their payloads.
func (k *keySource) deriveTombstonePair(secret [32]byte, key ledger.Hash) (untagged, tagged outbox.Entry) {
	info := ledger.ComputeHash("tombstone", k.ledgerID[:], key[:])
	material := must.Get(hkdf.Expand(sha256.New, secret[:], string(info[:]), randomEntrySize))
	seed, payload := [32]byte(material), material[ed25519.SeedSize:]
	publicKey := derivePublicKey(seed)
	buildEntry := func(payload []byte) outbox.Entry {
		return outbox.Entry{ID: ledger.Entry{PublicKey: publicKey, Payload: payload}.ID(), KeySeed: seed, Payload: payload}
	}
	tag := computeTombstoneTag(secret, publicKey)
	return buildEntry(payload), buildEntry(slices.Concat(tag, payload[len(tag):]))
}

// computeTombstoneTag returns the prefix of the payload by which an author recognizes its tombstone.
func computeTombstoneTag(secret [32]byte, publicKey ledger.PublicKey) []byte {
	info := ledger.ComputeHash("tombstone-tag", publicKey[:])
	return must.Get(hkdf.Expand(sha256.New, secret[:], string(info[:]), sha256.Size))
}

func (k *keySource) isOwnTombstone(entry ledger.Entry) bool {
	return slices.ContainsFunc(k.secrets, func(secret [32]byte) bool {
		return hmac.Equal(entry.Payload[:min(len(entry.Payload), sha256.Size)], computeTombstoneTag(secret, entry.PublicKey))
	})
}

// newTombstoneRequests returns the tombstones that a cancellation posts: that of format 2, which a standby
// of the third release finds too, and that of format 4, which the permanent index recognizes.
func (k *keySource) newTombstoneRequests(item *outbox.Item) (requests []*outbox.Request) {
	tombstones := k.deriveTombstones(computeTombstoneKey(&item.StoredSubmission, item.Request.Kind == outbox.KindPack))
	for _, tombstone := range [outbox.TombstonesPerCancellation]outbox.Entry{tombstones[len(tombstones)-3], tombstones[len(tombstones)-1]} {
		requests = append(requests, &outbox.Request{
			Kind: outbox.KindTombstone, Entries: []outbox.Entry{tombstone}, Round: item.Request.Round,
			Checks: outbox.Checks{IsUnique: true, NextSequence: math.MaxUint64},
		})
	}
	return requests
}

func (q *pastQuery) hasTombstone(submission *outbox.StoredSubmission) (bool, error) {
	keys, err := q.listTombstoneKeys(submission)
	if err != nil {
		return false, err
	}
	return q.hasTombstoneKey(keys...)
}

// listTombstoneKeys includes the IDs, which were the keys of all tombstones in outbox format version 2.
func (q *pastQuery) listTombstoneKeys(submission *outbox.StoredSubmission) ([]ledger.Hash, error) {
	keys, err := q.listVersion2IDs(submission)
	if err != nil {
		return nil, err
	}
	if q.request.Kind == outbox.KindPublic {
		for _, seed := range q.keys.listPublicSeeds(submission) {
			keys = append(keys, newEntry(seed, submission.Body).ID)
		}
	}
	if submission.ID != (ledger.Hash{}) && !slices.Contains(keys, submission.ID) {
		keys = append(keys, submission.ID)
	}
	if hasIdempotencyKey(submission) {
		keys = append(keys, computeTombstoneKey(submission, false), computeTombstoneKey(submission, true))
	}
	return keys, nil
}

func (t *tracker) hasTombstoneKey(keys ...ledger.Hash) (bool, error) {
	for _, key := range keys {
		for _, tombstone := range t.keys.deriveTombstones(key) {
			if t.sender.hasQueuedTombstone(tombstone.ID) {
				return true, nil
			}
			if _, isFound, err := t.coverage.findSavedTombstone(tombstone.ID); isFound || err != nil {
				return isFound, err
			}
		}
	}
	return false, nil
}
