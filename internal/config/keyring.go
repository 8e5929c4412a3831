package config

import (
	"cmp"
	"crypto/ecdh"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"slices"

	"meridian.example/meridian/internal/crypto/envelope"
	"meridian.example/meridian/ledger"
)

const secretSize = 32

// Keyring holds the secret keys of one node or operator, newest last. Rotation
// appends a key, and a node uses the one that the configuration names.
type Keyring struct {
	SigningKeys []ed25519.PrivateKey
	// SealKeys decrypt records that are sealed to a member.
	SealKeys []*ecdh.PrivateKey
	// GroupKeys create a group's decryption shares. Only replicas hold them.
	GroupKeys []*envelope.SecretKey
	// EntrySecret derives a member's one-time keys. It is zero in other keyrings.
	EntrySecret [secretSize]byte
	// RetiredEntrySecrets derived the one-time keys of requests from before a rotation.
	// They only serve to recognize those requests and to prove their authorship.
	RetiredEntrySecrets [][secretSize]byte
}

// GenerateSigningKeyring returns the keyring of an operator or a server. Like
// the other generators, it is a deterministic function of the bytes of random.
func GenerateSigningKeyring(random io.Reader) (*Keyring, error) {
	seed, err := readSecret(random)
	if err != nil {
		return nil, err
	}
	return &Keyring{SigningKeys: []ed25519.PrivateKey{ed25519.NewKeyFromSeed(seed[:])}}, nil
}

// GenerateMemberKeyring returns a signing key, a seal key and an entry secret.
func GenerateMemberKeyring(random io.Reader) (*Keyring, error) {
	keyring, signingErr := GenerateSigningKeyring(random)
	scalar, sealErr := readSecret(random)
	entrySecret, entryErr := readSecret(random)
	if err := cmp.Or(signingErr, sealErr, entryErr); err != nil {
		return nil, err
	}
	keyring.EntrySecret = entrySecret
	return keyring, keyring.appendSealKey(scalar)
}

// GenerateGroupKeyring returns a group's encryption key.
func GenerateGroupKeyring(random io.Reader) (*Keyring, error) {
	key, err := envelope.GenerateKey(random)
	if err != nil {
		return nil, err
	}
	return &Keyring{GroupKeys: []*envelope.SecretKey{key}}, nil
}

func readSecret(random io.Reader) (value secret, err error) {
	if _, err := io.ReadFull(random, value[:]); err != nil {
		return secret{}, fmt.Errorf("read random bytes: %w", err)
	}
	return value, nil
}

func (k *Keyring) appendSealKey(scalar secret) error {
	key, err := ecdh.X25519().NewPrivateKey(scalar[:])
	if err == nil {
		k.SealKeys = append(k.SealKeys, key)
	}
	return err
}

// Merge appends the keys of other. It refuses two different entry secrets.
func (k *Keyring) Merge(other *Keyring) error {
	entrySecret := cmp.Or(k.EntrySecret, other.EntrySecret)
	if entrySecret != cmp.Or(other.EntrySecret, k.EntrySecret) {
		return errors.New("keyrings have different values of entry_secret, so they belong to different members")
	}
	k.EntrySecret = entrySecret
	k.RetiredEntrySecrets = append(k.RetiredEntrySecrets, other.RetiredEntrySecrets...)
	k.SigningKeys = append(k.SigningKeys, other.SigningKeys...)
	k.SealKeys = append(k.SealKeys, other.SealKeys...)
	k.GroupKeys = append(k.GroupKeys, other.GroupKeys...)
	return nil
}

// Rotate appends the keys of generated, and retires a member's entry secret in favor of
// that of generated.
func (k *Keyring) Rotate(generated *Keyring) error {
	if k.EntrySecret != (secret{}) && generated.EntrySecret != (secret{}) {
		k.RetiredEntrySecrets, k.EntrySecret = append(k.RetiredEntrySecrets, k.EntrySecret), generated.EntrySecret
	}
	return k.Merge(generated)
}

// HasKeysOf reports whether k holds every key and the entry secret of other.
func (k *Keyring) HasKeysOf(other *Keyring) bool {
	lacksSigningKey := func(key ed25519.PrivateKey) bool { return k.FindSigningKey(ledger.GetPublicKey(key)) == nil }
	lacksGroupKey := func(key *envelope.SecretKey) bool { return k.FindGroupKey(key.PublicKey()) == nil }
	lacksSealKey := func(key *ecdh.PrivateKey) bool {
		return !slices.ContainsFunc(k.SealKeys, func(own *ecdh.PrivateKey) bool { return own.Equal(key) })
	}
	return k.EntrySecret == other.EntrySecret && !slices.ContainsFunc(other.SigningKeys, lacksSigningKey) &&
		!slices.ContainsFunc(other.GroupKeys, lacksGroupKey) && !slices.ContainsFunc(other.SealKeys, lacksSealKey)
}

// FindSigningKey returns the private half of publicKey, or nil.
func (k *Keyring) FindSigningKey(publicKey ledger.PublicKey) ed25519.PrivateKey {
	for _, key := range k.SigningKeys {
		if ledger.GetPublicKey(key) == publicKey {
			return key
		}
	}
	return nil
}

// FindGroupKey returns the secret half of publicKey, or nil.
func (k *Keyring) FindGroupKey(publicKey envelope.PublicKey) *envelope.SecretKey {
	for _, key := range k.GroupKeys {
		if key.PublicKey() == publicKey {
			return key
		}
	}
	return nil
}
