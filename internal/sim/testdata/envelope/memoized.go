package envelope

import (
	"bytes"
	"encoding/binary"
	"slices"

	"filippo.io/edwards25519"

	"meridian.example/meridian/internal/sim/testdata/memo"
)

type createdShares struct {
	shares  []*edwards25519.Point
	encoded []byte
}

var (
	ephemerals     memo.Cache[*edwards25519.Point]
	ownShares      memo.Cache[createdShares]
	receivedShares memo.Cache[[]*edwards25519.Point]
	decryptions    memo.Cache[[]Plaintext]
)

func decodeVerifiedEphemeral(c Context, ciphertext []byte) (*edwards25519.Point, error) {
	return ephemerals.Get(func() (*edwards25519.Point, error) { return computeEphemeral(c, ciphertext) },
		c.LedgerID[:], binary.BigEndian.AppendUint64(nil, c.Round), c.Key.encoded, ciphertext)
}

// CreateShares memoizes computeShares.
func (b *Batch) CreateShares(group int, key *SecretKey) ([]byte, error) {
	created, err := ownShares.Get(func() (createdShares, error) {
		encoded, err := b.computeShares(group, key)
		return createdShares{b.shares[group], encoded}, err
	}, b.digest, []byte{byte(group)}, key.scalar.Bytes())
	if err == nil {
		b.shares[group], b.encodedShares[group] = created.shares, created.encoded
	}
	return bytes.Clone(created.encoded), err
}

func (b *Batch) decodeVerifiedShares(group int, encoded []byte) ([]*edwards25519.Point, error) {
	return receivedShares.Get(func() ([]*edwards25519.Point, error) { return b.computeVerifiedShares(group, encoded) }, b.digest, []byte{byte(group)}, encoded)
}

// Decrypt memoizes computePlaintexts.
func (b *Batch) Decrypt() []Plaintext {
	plaintexts, _ := decryptions.Get(func() ([]Plaintext, error) { return b.computePlaintexts(), nil }, b.digest, b.encodedShares[0], b.encodedShares[1], b.encodedShares[2])
	return slices.Clone(plaintexts)
}
