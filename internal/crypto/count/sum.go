package count

import (
	"encoding/binary"
	"errors"
	"fmt"

	"filippo.io/edwards25519"

	"meridian.example/meridian/internal/crypto/curve"
)

// SumSize is the size of an encoded Sum in bytes.
const SumSize = ShareSize + groupCount*curve.AffineSize

// Sum holds, for a set of claims, the sum of one group's shares and the sum of
// each group's commitments. The zero value is the sum of no claims. It is
// secret, and leaves its group only through OpenMasked.
type Sum struct {
	share opening
	// columns are identity points unless hasColumns is set.
	columns    [groupCount]point
	hasColumns bool
}

func (s *Sum) getColumn(group int) *point {
	if !s.hasColumns {
		return edwards25519.NewIdentityPoint()
	}
	return &s.columns[group]
}

// Add adds a verified claim.
func (s *Sum) Add(c *Claim) { s.Merge(&Sum{share: c.share, columns: c.commitments, hasColumns: true}) }

// Merge adds the claims of other, a Sum of the same group.
func (s *Sum) Merge(other *Sum) {
	s.share.add(&other.share)
	for group := range s.columns {
		s.columns[group].Add(s.getColumn(group), other.getColumn(group))
	}
	s.hasColumns = true
}

// MarshalBinary returns SumSize bytes: the share, then the three columns.
func (s Sum) MarshalBinary() ([]byte, error) {
	share := s.share.encodeShare()
	return s.AppendColumns(share[:]), nil
}

// AppendColumns appends the public part of s, which is equal in all groups.
func (s *Sum) AppendColumns(output []byte) []byte {
	return curve.AppendAffine(output, s.getColumn(0), s.getColumn(1), s.getColumn(2))
}

// UnmarshalBinary parses the output of MarshalBinary. An error leaves s unchanged.
func (s *Sum) UnmarshalBinary(data []byte) error {
	if len(data) != SumSize {
		return fmt.Errorf("count: sum has %d bytes, expected %d", len(data), SumSize)
	}
	decoded := Sum{hasColumns: true}
	if err := errors.Join(
		decoded.share.decodeShare((*Share)(data)),
		curve.DecodeAffine(data[ShareSize:], &decoded.columns[0], &decoded.columns[1], &decoded.columns[2]),
	); err != nil {
		return fmt.Errorf("count: sum: %w", err)
	}
	*s = decoded
	return nil
}

// Reconstruct returns the total of the three groups' sums over the same claims.
// No server holds all three: it serves tests and the simulator's checkers.
func Reconstruct(sums [groupCount]Sum) (int, error) {
	var total opening
	for group := range sums {
		total.add(&sums[group].share)
	}
	low := total.value.Bytes()[:4]
	if curve.ReduceScalar(low).Equal(&total.value) != 1 {
		return 0, errors.New("count: total exceeds 32 bits, so the sums cover different claims")
	}
	return int(binary.LittleEndian.Uint32(low)), nil
}
