//go:build goexperiment.simd && amd64

package curve

import (
	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"

	"meridian.example/meridian/internal/crypto/curve/avx2"
	"meridian.example/meridian/internal/crypto/curve/avx512"
	"meridian.example/meridian/internal/crypto/curve/radix"
	"meridian.example/meridian/internal/must"
)

// vectorKernel converts the arguments of the functions of one vector package.
type vectorKernel struct {
	laneCount      int
	sumTableTerms  func([][]radix.Term) []*edwards25519.Point
	sumProducts    func([]radix.Digits, []*edwards25519.Point) *edwards25519.Point
	multiplyDigits func([]radix.Digits, []*edwards25519.Point) []*edwards25519.Point
	runLadders     func(scalar *[32]byte, x, z []field.Element)
}

func listVectorKernels() (kernels []kernel) {
	if avx512.IsSupported() {
		kernels = append(kernels, &vectorKernel{avx512.LaneCount, avx512.SumTerms, avx512.SumPublicProducts, avx512.MultiplyPoints, avx512.RunLadders})
	}
	if avx2.IsSupported() {
		kernels = append(kernels, &vectorKernel{avx2.LaneCount, avx2.SumTerms, avx2.SumPublicProducts, avx2.MultiplyPoints, avx2.RunLadders})
	}
	return kernels
}

func (k *vectorKernel) newTable(point *edwards25519.Point) *Table {
	rows := computeTableRows(point, k.laneCount)
	table := &Table{vectorRows: make([]radix.Row, len(rows))}
	for rowIndex := range rows {
		for column, entry := range &rows[rowIndex] {
			for coordinate, element := range [...]*field.Element{&entry.sum, &entry.difference, &entry.product} {
				for index, limb := range radix.SplitElement(element) {
					table.vectorRows[rowIndex][coordinate][index][column] = limb
				}
			}
		}
	}
	return table
}

func (k *vectorKernel) sumTerms(lists [][]Term, _ bool) []*edwards25519.Point {
	converted := make([][]radix.Term, len(lists))
	for listIndex, terms := range lists {
		converted[listIndex] = make([]radix.Term, len(terms))
		defer clear(converted[listIndex])
		for index, term := range terms {
			converted[listIndex][index] = radix.Term{Digits: radix.ComputeDigits(term.Scalar), Rows: term.Table.vectorRows}
		}
	}
	return k.sumTableTerms(converted)
}

// sumPublicProducts moves the scalars of about 128 bits to the end, where they share their lanes.
func (k *vectorKernel) sumPublicProducts(scalars []*edwards25519.Scalar, points []*edwards25519.Point) *edwards25519.Point {
	const shortDigitCount = radix.DigitCount/2 + 1
	digits, ordered := make([]radix.Digits, len(points)), make([]*edwards25519.Point, len(points))
	longCount, shortStart := 0, len(points)
	for index, point := range points {
		scalar := radix.ComputeDigits(scalars[index])
		if [radix.DigitCount - shortDigitCount]int8(scalar[shortDigitCount:]) == [radix.DigitCount - shortDigitCount]int8{} {
			shortStart--
			digits[shortStart], ordered[shortStart] = scalar, point
		} else {
			digits[longCount], ordered[longCount] = scalar, point
			longCount++
		}
	}
	return k.sumProducts(digits, ordered)
}

func (k *vectorKernel) multiplyPoints(scalars []*edwards25519.Scalar, points []*edwards25519.Point) []*edwards25519.Point {
	digits := make([]radix.Digits, len(points))
	defer clear(digits)
	for index := range digits {
		digits[index] = radix.ComputeDigits(scalars[index])
	}
	return k.multiplyDigits(digits, points)
}

func (k *vectorKernel) computeSharedSecrets(privateKey *[32]byte, publicKeys [][32]byte) [][32]byte {
	scalar := *privateKey
	defer clear(scalar[:])
	scalar[0], scalar[31] = scalar[0]&0xf8, scalar[31]&0x7f|0x40
	x, z := make([]field.Element, len(publicKeys)), make([]field.Element, len(publicKeys))
	for index := range x {
		must.Get(x[index].SetBytes(publicKeys[index][:]))
	}
	k.runLadders(&scalar, x, z)
	invertElements(z)
	secrets := make([][32]byte, len(publicKeys))
	for index := range secrets {
		secrets[index] = [32]byte(x[index].Multiply(&x[index], &z[index]).Bytes())
	}
	return secrets
}
