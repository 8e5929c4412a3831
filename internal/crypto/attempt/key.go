package attempt

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"

	"meridian.example/meridian/internal/crypto/curve"
)

// ErrKeyRetired reports a session key that its KeyStore does not hold, or no longer holds.
var ErrKeyRetired = errors.New("attempt: session key is retired or belongs to another process")

// Nonce distinguishes the session keys of one group and round. It is public.
type Nonce [16]byte

// SessionKey is the public description of one aggregator's decryption key for one round. Every
// replica of the aggregator's group can derive the secret key from Nonce.
type SessionKey struct {
	_         struct{} `cbor:",toarray"`
	Nonce     Nonce
	PublicKey PublicKey
}

// ListPublicKeys returns the argument of NewContext for keys.
func ListPublicKeys(keys [GroupCount]SessionKey) (publicKeys [GroupCount]PublicKey) {
	for group, key := range keys {
		publicKeys[group] = key.PublicKey
	}
	return publicKeys
}

// deriveSecretKey hashes groupSecret, so the shares of one key say nothing about those of another.
func deriveSecretKey(groupSecret []byte, round Round, nonce Nonce) *scalar {
	return curve.HashToScalar("attempt/session-key", groupSecret, round.Encode(), nonce[:])
}

// DeriveSessionKey returns the key of nonce. Before a replica votes for a candidate, it checks
// that this equals the candidate's key of its group. A decision could otherwise be undecryptable.
func DeriveSessionKey(groupSecret []byte, round Round, nonce Nonce) SessionKey {
	secret := deriveSecretKey(groupSecret, round, nonce)
	defer func() { *secret = scalar{} }()
	return SessionKey{Nonce: nonce, PublicKey: PublicKey(new(point).ScalarBaseMult(secret).Bytes())}
}

// KeyStore holds the session keys that one process may still open a table under. It must stay in
// memory. A second aggregator, a restarted process and a repeated round then all have other keys,
// whatever happens to disks and clocks. It is not safe for concurrent use.
type KeyStore struct {
	seed       [64]byte
	nonceCount uint64
	keys       map[Round]SessionKey
}

// NewKeyStore reads 32 bytes from random. entropy holds the replica's identity and its wall
// clock, so that nonces repeat only if both random and the clock do.
func NewKeyStore(entropy []byte, random io.Reader) (*KeyStore, error) {
	var fresh [32]byte
	if _, err := io.ReadFull(random, fresh[:]); err != nil {
		return nil, fmt.Errorf("attempt: read %d random bytes: %w", len(fresh), err)
	}
	return &KeyStore{seed: curve.ComputeHash("attempt/nonce-seed", fresh[:], entropy), keys: map[Round]SessionKey{}}, nil
}

// GetKey returns the key for round, and creates one if there is none. groupSecret is that of
// round's configuration. After RetireKey or RemoveKeys, the round gets an unrelated key.
func (s *KeyStore) GetKey(groupSecret []byte, round Round) SessionKey {
	key, exists := s.keys[round]
	if !exists {
		s.nonceCount++
		nonce := curve.ComputeHash("attempt/nonce", s.seed[:], binary.LittleEndian.AppendUint64(nil, s.nonceCount))
		key = DeriveSessionKey(groupSecret, round, Nonce(nonce[:]))
		s.keys[round] = key
	}
	return key
}

// RetireKey permits the caller to open one table under key. It succeeds at most once for each
// result of GetKey, and otherwise returns ErrKeyRetired.
func (s *KeyStore) RetireKey(round Round, key SessionKey) error {
	if stored, exists := s.keys[round]; !exists || stored != key {
		return fmt.Errorf("%w: round %d", ErrKeyRetired, round.Number)
	}
	delete(s.keys, round)
	return nil
}

// RemoveKeys retires the keys of the rounds for which isExpired holds, which bounds the store.
func (s *KeyStore) RemoveKeys(isExpired func(Round) bool) {
	maps.DeleteFunc(s.keys, func(round Round, _ SessionKey) bool { return isExpired(round) })
}
