package writer

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"slices"
	"strconv"

	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/ledger"
)

// A tombstone is an entry that records a cancellation on the ledger, where it survives the loss
// of the outbox. No process sends a submission whose tombstone it finds.

// computeTombstoneKey uses the request and not its ID, which a rotation changes. isPacked is false for a
// public entry, and for a record that an earlier release sealed by itself.
func computeTombstoneKey(submission *outbox.Submission, isPacked bool) ledger.Hash {
	if !submission.HasIdempotencyKey() {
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

// newTombstoneRequest returns the tombstone of a cancelled request, in format 4.
func (k *keySource) newTombstoneRequest(cancelled *outbox.Request) *outbox.Request {
	tombstones := k.deriveTombstones(computeTombstoneKey(&cancelled.Submission, cancelled.Kind == outbox.KindSealed))
	return &outbox.Request{Submission: outbox.Submission{Kind: outbox.KindTombstone, Round: cancelled.Round}, Entries: tombstones[len(tombstones)-1:]}
}

func (q *pastQuery) hasTombstone() (bool, error) {
	keys, err := q.listVersion2TombstoneKeys()
	if err != nil {
		return false, err
	}
	if submission := &q.request.Submission; submission.HasIdempotencyKey() {
		keys = append(keys, computeTombstoneKey(submission, false))
		if submission.Kind != outbox.KindPublic {
			keys = append(keys, computeTombstoneKey(submission, true))
		}
	} else {
		keys = append(keys, submission.ID)
	}
	for _, key := range keys {
		for _, tombstone := range q.keys.deriveTombstones(key) {
			if q.sender.hasQueuedTombstone(tombstone.ID) {
				return true, nil
			}
			if _, isFound, err := q.coverage.findSavedTombstone(tombstone.ID); isFound || err != nil {
				return isFound, err
			}
		}
	}
	return false, nil
}
