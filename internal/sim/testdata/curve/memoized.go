package curve

import "meridian.example/meridian/internal/sim/testdata/memo"

var (
	verifyingKeys, expandedKeys memo.Cache[*VerifyingKey]
	verifications               memo.Cache[bool]
)

// NewVerifyingKey memoizes computeVerifyingKey.
func NewVerifyingKey(encoded [32]byte) (*VerifyingKey, error) {
	return verifyingKeys.Get(func() (*VerifyingKey, error) { return computeVerifyingKey(encoded) }, encoded[:])
}

// NewExpandedKey memoizes computeExpandedKey.
func NewExpandedKey(encoded [32]byte) (*VerifyingKey, error) {
	return expandedKeys.Get(func() (*VerifyingKey, error) { return computeExpandedKey(encoded) }, encoded[:])
}

// Verify memoizes computeVerification.
func (k *VerifyingKey) Verify(message []byte, signature [64]byte) bool {
	isValid, _ := verifications.Get(func() (bool, error) { return k.computeVerification(message, signature), nil }, k.encoded[:], signature[:], message)
	return isValid
}
