package attempt

import (
	"math/big"
	"slices"
	"testing"

	"meridian.example/meridian/internal/crypto/curve"
	"meridian.example/meridian/internal/testutil"
)

// mapByDefinition returns the compressed point of r, from the Montgomery equation in integers.
func mapByDefinition(r representative) [32]byte {
	one, a := big.NewInt(1), big.NewInt(486662)
	prime := new(big.Int).Sub(new(big.Int).Lsh(one, 255), big.NewInt(19))
	add := func(x, y *big.Int) *big.Int { return new(big.Int).Mod(new(big.Int).Add(x, y), prime) }
	multiply := func(x, y *big.Int) *big.Int { return new(big.Int).Mod(new(big.Int).Mul(x, y), prime) }
	divide := func(x, y *big.Int) *big.Int { return multiply(x, new(big.Int).ModInverse(y, prime)) }

	sign := r[31] & 0x80
	r[31] &^= sign
	slices.Reverse(r[:])
	element := new(big.Int).SetBytes(r[:])
	u := divide(new(big.Int).Neg(a), add(one, multiply(add(element, element), element)))
	if big.Jacobi(multiply(u, add(multiply(u, add(u, a)), one)), prime) < 0 {
		u = add(new(big.Int).Neg(u), new(big.Int).Neg(a))
	}
	encoded := divide(add(u, big.NewInt(-1)), add(u, one)).FillBytes(make([]byte, 32))
	slices.Reverse(encoded)
	if u.Sign() != 0 {
		encoded[31] |= sign
	}
	return [32]byte(encoded)
}

func TestMapMatchesTheDefinition(t *testing.T) {
	f, inputs := newFixture(testRound), listEdgeRepresentatives()
	for range 200 {
		inputs = append(inputs, representative(f.generateBytes(representativeSize)))
	}
	for _, r := range inputs {
		testutil.RequireEqual(t, "point", [32]byte(r.decodePoint(new(point)).Bytes()), mapByDefinition(r))
	}
}

func TestGeneratedRepresentativeHasItsLogarithm(t *testing.T) {
	stream := newKeystream([64]byte{})
	for range 200 {
		r, logarithm := generateRepresentative(stream)
		testutil.RequireEqual(t, "equality of the points", r.mapToSubgroup(new(point)).Equal(new(point).ScalarBaseMult(logarithm)), 1)
	}
	if !curve.HasSmallOrder(&torsionPoints[0]) || hasPrimeOrder(&torsionPoints[2]) {
		t.Error("torsionPoints[0] does not have the order 8")
	}
}
