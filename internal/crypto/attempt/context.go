package attempt

import (
	"crypto/subtle"
	"encoding/binary"
	"fmt"

	"filippo.io/edwards25519"

	"meridian.example/meridian/internal/crypto/curve"
)

type (
	point  = edwards25519.Point
	scalar = edwards25519.Scalar
)

// Round identifies a round. A change of the round duration repeats numbers, but not under one configuration.
type Round struct {
	LedgerID, ConfigurationHash [32]byte
	Number                      uint64
}

// Encode returns the bytes by which hashes cover r.
func (r Round) Encode() []byte {
	encoded := append(append(make([]byte, 0, 72), r.LedgerID[:]...), r.ConfigurationHash[:]...)
	return binary.LittleEndian.AppendUint64(encoded, r.Number)
}

// PublicKey is the compressed public part of a session key. It needs no proof of possession:
// the three groups' shares are hashed and not added, so a group's key affects only its own share.
type PublicKey [32]byte

// Digest identifies a Context. A member's submission, the audit lists and the aggregators'
// session all name it, so that no table holds attempts under different keys.
type Digest [hashSize]byte

// Context is a round with the session keys of its three aggregators. It is immutable.
type Context struct {
	round  Round
	keys   [GroupCount]PublicKey
	points [GroupCount]point
	digest Digest
}

// NewContext fails if one of keys is not a curve point.
func NewContext(round Round, keys [GroupCount]PublicKey) (*Context, error) {
	c := &Context{round: round, keys: keys, digest: ComputeDigest(round, keys)}
	for group, key := range keys {
		if _, err := c.points[group].SetBytes(key[:]); err != nil {
			return nil, fmt.Errorf("attempt: key %x of group %d for round %d is not a curve point", key, group, round.Number)
		}
	}
	return c, nil
}

// ComputeDigest returns the digest of NewContext(round, keys), without curve arithmetic.
func ComputeDigest(round Round, keys [GroupCount]PublicKey) Digest {
	digest := curve.ComputeHash("attempt/context", round.Encode(), keys[0][:], keys[1][:], keys[2][:])
	return Digest(digest[:])
}

// GetDigest returns the digest of c.
func (c *Context) GetDigest() Digest { return c.digest }

// maskHead turns a representative into the head for encrypted, and that head into the
// representative. A blind change of the body thus gives an unrelated point.
func (c *Context) maskHead(input *representative, encrypted *body) (output representative) {
	mask := curve.ComputeHash("attempt/head", c.digest[:], encrypted[:])
	subtle.XORBytes(output[:], input[:], mask[:])
	return output
}

// deriveCipherKey takes the encodings of 8 times the three shares. The proofs do not cover a
// component of small order, with which a group could garble an attempt that it alone can still read.
func (c *Context) deriveCipherKey(ephemeral *representative, shares []byte) CipherKey {
	digest := curve.ComputeHash("attempt/cipher-key", c.digest[:], ephemeral[:], shares[:GroupCount*curve.AffineSize])
	return CipherKey(digest[:])
}

// computeChallenge covers all of plaintext but the response.
func (c *Context) computeChallenge(plaintext *body) *scalar {
	return curve.HashToScalar("attempt/challenge", c.digest[:], plaintext[:responseOffset], plaintext[lengthOffset:])
}
