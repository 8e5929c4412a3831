package curve

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/cloudflare/circl/group"

	"meridian.example/meridian/internal/must"
)

func TestRistrettoMatchesIndependentLibrary(t *testing.T) {
	random, encoded := rand.NewChaCha8([32]byte{1}), make([]byte, RistrettoSize)
	sum, expectedSum := new(point).Set(identity), group.Ristretto255.Identity()
	for range 4096 {
		must.Get(random.Read(encoded))
		encoded[RistrettoSize-1] &= 0x7f // TestRistrettoAcceptsOnlyCanonicalEncodings covers this bit.
		element, err := DecodeRistretto(encoded)
		expected := group.Ristretto255.NewElement()
		if expectedErr := expected.UnmarshalBinary(encoded); (err == nil) != (expectedErr == nil) {
			t.Fatalf("decoding %x gives error %v, expected %v", encoded, err, expectedErr)
		}
		if err == nil && !bytes.Equal(AppendRistretto(nil, sum.Add(sum, element)), must.Get(expectedSum.Add(expectedSum, expected).MarshalBinary())) {
			t.Fatalf("the sums differ after adding %x", encoded)
		}
	}
}
