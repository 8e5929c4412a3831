package curve

import (
	"filippo.io/edwards25519"
	"github.com/cloudflare/circl/dh/x25519"
)

// SharedSecretBatchSize is a number of public keys at which ComputeSharedSecrets reaches its
// full speed, and takes at most about 2 ms.
const SharedSecretBatchSize = 32

// kernel is an implementation of the multiplications. All kernels return equal results.
type kernel interface {
	newTable(point *edwards25519.Point) *Table
	// sumTerms takes tables of the same kernel. It runs in constant time if isSecret is set.
	sumTerms(lists [][]Term, isSecret bool) []*edwards25519.Point
	sumPublicProducts(scalars []*edwards25519.Scalar, points []*edwards25519.Point) *edwards25519.Point
	multiplyPoints(scalars []*edwards25519.Scalar, points []*edwards25519.Point) []*edwards25519.Point
	computeSharedSecrets(privateKey *[32]byte, publicKeys [][32]byte) [][32]byte
}

var activeKernel = listKernels()[0]

// listKernels returns the kernels that the processor can run, fastest first.
func listKernels() []kernel { return append(listVectorKernels(), portableKernel{}) }

// SumPublicProducts returns the sum of scalars[i] * points[i], for slices of equal length.
// Its timing depends on scalars.
func SumPublicProducts(scalars []*edwards25519.Scalar, points []*edwards25519.Point) *edwards25519.Point {
	return activeKernel.sumPublicProducts(scalars, points)
}

// MultiplyPoints returns scalars[i] * points[i] for each i, in constant time. The slices have
// equal length. Up to eight products cost as much as one.
func MultiplyPoints(scalars []*edwards25519.Scalar, points []*edwards25519.Point) []*edwards25519.Point {
	return activeKernel.multiplyPoints(scalars, points)
}

// ComputeSharedSecrets returns X25519(privateKey, publicKeys[i]) of RFC 7748 for each i. The
// secret of a public key of small order is all zeros, which the caller must refuse. The timing
// depends only on the number of keys.
func ComputeSharedSecrets(privateKey *[32]byte, publicKeys [][32]byte) [][32]byte {
	return activeKernel.computeSharedSecrets(privateKey, publicKeys)
}

type portableKernel struct{}

func (portableKernel) newTable(point *edwards25519.Point) *Table {
	return &Table{rows: computeTableRows(point, portablePassCount)}
}

func (portableKernel) sumTerms(lists [][]Term, isSecret bool) (sums []*edwards25519.Point) {
	for _, terms := range lists {
		sums = append(sums, sumTermsPortable(terms, isSecret))
	}
	return sums
}

func (portableKernel) sumPublicProducts(scalars []*edwards25519.Scalar, points []*edwards25519.Point) *edwards25519.Point {
	return new(edwards25519.Point).VarTimeMultiScalarMult(scalars, points)
}

func (portableKernel) multiplyPoints(scalars []*edwards25519.Scalar, points []*edwards25519.Point) (products []*edwards25519.Point) {
	for index, point := range points {
		products = append(products, new(edwards25519.Point).ScalarMult(scalars[index], point))
	}
	return products
}

func (portableKernel) computeSharedSecrets(privateKey *[32]byte, publicKeys [][32]byte) [][32]byte {
	secrets := make([][32]byte, len(publicKeys))
	for index := range publicKeys {
		x25519.Shared((*x25519.Key)(&secrets[index]), (*x25519.Key)(privateKey), (*x25519.Key)(&publicKeys[index]))
	}
	return secrets
}
