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

// deriveEntry returns an entry that cannot be told from a decoy without secret.
func (k *keySource) deriveEntry(secret [32]byte, key ledger.Hash, isTagged bool) outbox.Entry {
	info := ledger.ComputeHash("tombstone", k.ledgerID[:], key[:])
	material := must.Get(hkdf.Expand(sha256.New, secret[:], string(info[:]), randomEntrySize))
	seed, payload := [32]byte(material), material[ed25519.SeedSize:]
	publicKey := derivePublicKey(seed)
	if isTagged {
		copy(payload, computeTombstoneTag(secret, publicKey))
	}
	return outbox.Entry{ID: ledger.Entry{PublicKey: publicKey, Payload: payload}.ID(), KeySeed: seed, Payload: payload}
}

// deriveTombstone shares no bytes with the untagged tombstone that earlier releases derived from key, so that
// nobody can link the two.
func (k *keySource) deriveTombstone(secret [32]byte, key ledger.Hash) outbox.Entry {
	return k.deriveEntry(secret, ledger.ComputeHash("tagged-tombstone-key", key[:]), true)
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

func (k *keySource) newTombstoneRequest(cancelled *outbox.Request) *outbox.Request {
	tombstone := k.deriveTombstone(k.secrets[len(k.secrets)-1], computeTombstoneKey(&cancelled.Submission, cancelled.Kind == outbox.KindSealed))
	return &outbox.Request{Submission: outbox.Submission{Kind: outbox.KindTombstone, Round: cancelled.Round}, Entries: []outbox.Entry{tombstone}}
}

func (q *pastQuery) hasTombstone() (bool, error) {
	submission := &q.request.Submission
	keys := []ledger.Hash{computeTombstoneKey(submission, false)}
	if submission.HasIdempotencyKey() && submission.Kind != outbox.KindPublic {
		keys = append(keys, computeTombstoneKey(submission, true))
	}
	ids, err := q.listUntaggedTombstoneIDs(keys)
	if err != nil {
		return false, err
	}
	for _, secret := range q.keys.secrets {
		for _, key := range keys {
			ids = append(ids, q.keys.deriveTombstone(secret, key).ID)
		}
	}
	for _, id := range ids {
		if q.sender.hasQueuedTombstone(id) {
			return true, nil
		}
		if _, isFound, err := q.coverage.findSavedTombstone(id); isFound || err != nil {
			return isFound, err
		}
	}
	return false, nil
}
