package seal

import (
	"bytes"
	"crypto/ecdh"
	"testing"

	"filippo.io/edwards25519"
	"github.com/oasisprotocol/curve25519-voi/curve"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/ledger"
)

// Seven of eight random points are outside the subgroup of prime order.
func TestSharedSecretMatchesX25519(t *testing.T) {
	var encodings [][]byte
	for _, point := range curve.EIGHT_TORSION {
		encodings = append(encodings, must.Get(point.MarshalBinary()))
	}
	for index := range byte(200) {
		encoded := ledger.ComputeHash("test/point", []byte{index})
		encodings = append(encodings, encoded[:])
	}
	for _, encoded := range encodings {
		point, err := decodeOneTimeKey(ledger.PublicKey(encoded))
		expectedPoint, expectedErr := new(edwards25519.Point).SetBytes(encoded)
		if (err == nil) != (expectedErr == nil) {
			t.Fatalf("point %x: error is %v, expected %v", encoded, err, expectedErr)
		}
		if err != nil {
			continue
		}
		seed := ledger.ComputeHash("test/key", encoded)
		key := must.Get(ecdh.X25519().NewPrivateKey(seed[:]))
		expected, expectedErr := key.ECDH(must.Get(ecdh.X25519().NewPublicKey(expectedPoint.BytesMontgomery())))
		if secret, isValid := computeSharedSecret(key, point); isValid != (expectedErr == nil) || isValid && !bytes.Equal(secret[:], expected) {
			t.Errorf("point %x: got %x, %t, expected %x, %v", encoded, secret, isValid, expected, expectedErr)
		}
	}
}
