package envelope

import (
	"crypto/ed25519"
	"encoding/hex"
	"testing"

	"meridian.example/meridian/internal/must"
)

// With S = 0 and points of small order, the cofactored equation always holds, and the
// cofactorless one holds for some messages.
func TestSignatureRuleMatchesStandardLibrary(t *testing.T) {
	points := []string{
		"0100000000000000000000000000000000000000000000000000000000000000", // order 1
		"0100000000000000000000000000000000000000000000000000000000000080", // order 1, non-canonical
		"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f", // order 1, non-canonical
		"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f", // order 2
		"0000000000000000000000000000000000000000000000000000000000000000", // order 4
		"26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05", // order 8
	}
	c, counts := newFixture(0).context, map[bool]int{}
	for index := range 8 * len(points) * len(points) {
		key, commitment := points[index%len(points)], points[index/len(points)%len(points)]
		body := make([]byte, bodySize)
		copy(body, must.Get(hex.DecodeString(key+commitment)))
		body[lengthOffset+1], body[payloadOffset] = 1, byte(index)
		expected := ed25519.Verify(body[:signatureOffset], c.computeAttemptDigest([]byte{byte(index)}), body[signatureOffset:lengthOffset])
		if _, isValid := decodeBody(c, body); isValid != expected {
			t.Errorf("key %s, R %s: isValid is %t, expected %t", key, commitment, isValid, expected)
		}
		counts[expected]++
	}
	if len(counts) != 2 {
		t.Errorf("results are %v, expected both valid and invalid signatures", counts)
	}
}
