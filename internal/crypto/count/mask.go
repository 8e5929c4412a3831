package count

import (
	"encoding/binary"
	"fmt"

	"meridian.example/meridian/internal/crypto/curve"
)

const (
	// MaskCommitmentSize is the size of a MaskCommitment in bytes.
	MaskCommitmentSize = curve.AffineSize

	// maskSize is the size of a mask's integer in bytes. Three masks and a total
	// stay below the group order, so their sum is the same as over the integers.
	maskSize = 31
)

// Mask is a random integer that two groups share, with a blinding factor.
// It must mask only one Sum: two openings reveal their difference.
type Mask struct{ opening opening }

// MaskCommitment is the Pedersen commitment to a Mask.
type MaskCommitment [MaskCommitmentSize]byte

// DeriveMask expands the secret seed of a pair of groups.
func DeriveMask(seed [32]byte) Mask {
	integer := curve.ComputeHash("count/mask", seed[:])
	return Mask{opening{value: *curve.ReduceScalar(integer[:maskSize]), blinding: *curve.HashToScalar("count/mask-blinding", seed[:])}}
}

// GetLowBits returns the mask modulo 2^64.
func (m *Mask) GetLowBits() uint64 { return getLowBits(&m.opening.value) }

func getLowBits(value *scalar) uint64 { return binary.LittleEndian.Uint64(value.Bytes()) }

// ComputeCommitment returns the commitment that the third group receives.
func (m *Mask) ComputeCommitment() MaskCommitment {
	return MaskCommitment(curve.AppendAffine(nil, m.opening.computeCommitment()))
}

// OpenMasked returns the opening of the group's own column plus mask.
func (s *Sum) OpenMasked(mask *Mask) Share {
	masked := s.share
	masked.add(&mask.opening)
	return masked.encodeShare()
}

// MaskedTotal accumulates the masked openings of the three groups.
type MaskedTotal struct {
	sum   *Sum
	value scalar
}

// NewMaskedTotal returns a total that holds the group's own opening under mask.
func (s *Sum) NewMaskedTotal(mask *Mask) *MaskedTotal {
	return &MaskedTotal{sum: s, value: *new(scalar).Add(&s.share.value, &mask.opening.value)}
}

// AddOpening adds masked, provided that it opens the column of group plus commitment.
func (t *MaskedTotal) AddOpening(group uint8, commitment *MaskCommitment, masked *Share) error {
	var (
		decoded  opening
		expected point
	)
	if err := decoded.decodeShare(masked); err != nil {
		return fmt.Errorf("count: opening of group %d: %w", group, err)
	}
	if err := curve.DecodeAffine(commitment[:], &expected); err != nil {
		return fmt.Errorf("count: mask commitment of group %d: %w", group, err)
	}
	if !decoded.matchesCommitment(expected.Add(&expected, t.sum.getColumn(int(group)))) {
		return fmt.Errorf("count: opening of group %d does not match its commitments", group)
	}
	t.value.Add(&t.value, &decoded.value)
	return nil
}

// GetLowBits returns, once every group's opening is added, the total count plus
// the three masks, modulo 2^64.
func (t *MaskedTotal) GetLowBits() uint64 { return getLowBits(&t.value) }
