package writer

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/ledger"
)

// keySource derives one-time keys from the member's entry secrets, and is the writer's
// source of random bytes. It is safe for concurrent use.
type keySource struct {
	ledgerID ledger.Hash
	// secrets holds the retired secrets, oldest first, and then the current one.
	secrets [][32]byte

	mutex  sync.Mutex
	random io.Reader
}

func newKeySource(ledgerID ledger.Hash, keyring *config.Keyring, random io.Reader) *keySource {
	return &keySource{ledgerID: ledgerID, secrets: append(slices.Clone(keyring.RetiredEntrySecrets), keyring.EntrySecret), random: random}
}

// Read implements io.Reader.
func (k *keySource) Read(buffer []byte) (int, error) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.random.Read(buffer)
}

func (k *keySource) drawNonce() (nonce [32]byte, err error) {
	if _, err := io.ReadFull(k, nonce[:]); err != nil {
		return nonce, fmt.Errorf("read random nonce: %w", err)
	}
	return nonce, nil
}

// getKeyFileID returns a value that a rotation keeps, and a newly generated key file changes.
func (k *keySource) getKeyFileID() uint64 {
	hash := ledger.ComputeHash("key-file-id", k.secrets[0][:])
	return binary.BigEndian.Uint64(hash[:])
}

// getSecretID returns the outbox.Progress.CheckedSecretID of the current secret.
func (k *keySource) getSecretID() uint32 {
	hash := ledger.ComputeHash("entry-secret-id", k.secrets[len(k.secrets)-1][:])
	return binary.BigEndian.Uint32(hash[:]) | 1
}

// deriveSeeds returns a submission's seed under each secret, or one random seed if
// idempotencyKey is empty.
//
// A public entry uses the last, so that a retired secret cannot identify it. A sealed
// record uses the first, so that its recipients recognize a repetition after any rotation;
// its entries depend on the current secret too.
func (k *keySource) deriveSeeds(fingerprint ledger.Hash, idempotencyKey string) ([][32]byte, error) {
	if idempotencyKey != "" {
		return computeSeeds(k.secrets, k.computeSeedInput(fingerprint, idempotencyKey, nil)), nil
	}
	nonce, err := k.drawNonce()
	return computeSeeds(k.secrets[len(k.secrets)-1:], k.computeSeedInput(fingerprint, "", nonce[:])), err
}

func (k *keySource) computeSeedInput(fingerprint ledger.Hash, idempotencyKey string, nonce []byte) []byte {
	input := ledger.ComputeHash("one-time-key", k.ledgerID[:], fingerprint[:], []byte(idempotencyKey), nonce)
	return input[:]
}

func computeSeeds(secrets [][32]byte, input []byte) [][32]byte {
	seeds := make([][32]byte, len(secrets))
	for index, secret := range secrets {
		mac := hmac.New(sha256.New, secret[:])
		mac.Write(input)
		mac.Sum(seeds[index][:0])
	}
	return seeds
}

// listPublicSeeds returns the stored seeds of a public submission, and those that a repetition has
// under the secrets that were added since.
func (k *keySource) listPublicSeeds(submission *outbox.Submission) [][32]byte {
	if len(submission.SeedInput) == 0 {
		return submission.Seeds
	}
	added := slices.DeleteFunc(computeSeeds(k.secrets, submission.SeedInput), func(seed [32]byte) bool { return slices.Contains(submission.Seeds, seed) })
	return slices.Concat(submission.Seeds, added)
}

// listAlternateIDs is outbox.Options.ListAlternateIDs.
func (k *keySource) listAlternateIDs(submission *outbox.Submission) (ids []ledger.Hash) {
	for _, seed := range k.listPublicSeeds(submission) {
		if id := newEntry(seed, submission.Body).ID; id != submission.ID {
			ids = append(ids, id)
		}
	}
	return ids
}

// lacksPublicSeeds reports whether listPublicSeeds is incomplete, because an earlier release stored
// the submission without its SeedInput, and the key was rotated since. Format version 1 had one secret and no Seeds.
func (k *keySource) lacksPublicSeeds(submission *outbox.Submission) bool {
	return submission.HasIdempotencyKey() && len(submission.SeedInput) == 0 && max(len(submission.Seeds), 1) < len(k.secrets)
}

// randomEntrySize is the size of the seed and the payload of a decoy or a tombstone.
const randomEntrySize = ed25519.SeedSize + ledger.MaxPayloadSize

func derivePublicKey(seed [32]byte) ledger.PublicKey {
	return ledger.GetPublicKey(ed25519.NewKeyFromSeed(seed[:]))
}

func newEntry(seed [32]byte, payload []byte) outbox.Entry {
	entry := ledger.Entry{PublicKey: derivePublicKey(seed), Payload: payload}
	return outbox.Entry{ID: entry.ID(), KeySeed: seed, Payload: payload}
}
