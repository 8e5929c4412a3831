// Code generated from ../avx512 by go generate. DO NOT EDIT.

//go:build goexperiment.simd && amd64

package avx2

import (
	"simd/archsimd"
	"slices"

	"filippo.io/edwards25519"

	"meridian.example/meridian/internal/crypto/curve/radix"
)

var (
	tableStates   statePool[tableState]
	productStates statePool[productState]
	digitSums     statePool[[radix.DigitCount]point]
)

// tableState first sums the digits i, i+LaneCount, ... of one list of terms in lane i of current. It
// then moves that lane to passes[i], which has a lane for each list.
type tableState struct {
	adder
	current point
	passes  [LaneCount]point
}

// SumTerms returns the sum of each list of terms, in constant time.
func SumTerms(lists [][]radix.Term) (sums []*edwards25519.Point) {
	s := tableStates.acquireState()
	defer tableStates.releaseState(s)
	for chunk := range slices.Chunk(lists, LaneCount) {
		s.sumLists(chunk)
		for lane := range chunk {
			sums = append(sums, s.current.getLane(lane))
		}
	}
	return sums
}

// sumLists leaves the sum of lists[i] in lane i of s.current.
func (s *tableState) sumLists(lists [][]radix.Term) {
	for listIndex, terms := range lists {
		s.current.setIdentity()
		for termIndex := range terms {
			term := &terms[termIndex]
			for rowIndex := range term.Rows {
				for lane := range LaneCount {
					s.setDigit(lane, term.Digits[rowIndex*LaneCount+lane])
				}
				s.selectFromRow(&term.Rows[rowIndex])
				s.addAffineAddend(&s.current)
			}
		}
		for lane := range s.passes {
			s.passes[lane].copyLane(listIndex, &s.current, lane)
		}
	}
	s.combineDigits(&s.current, s.passes[:])
}

// combineDigits sets total to the sum of 16^i * sums[i], and clears the upper vector bits.
func (s *adder) combineDigits(total *point, sums []point) {
	total.setIdentity()
	for index := len(sums) - 1; index >= 0; index-- {
		s.setPoint(&sums[index])
		s.addAddend(total)
		if index > 0 {
			s.shiftDigit(total)
		}
	}
	archsimd.ClearAVXUpperBits()
}

// productState multiplies one point per lane.
type productState struct {
	adder
	current   point
	multiples multiples
}

// loadPoints sets the multiples of up to LaneCount points. The other lanes hold no valid point.
func (s *productState) loadPoints(points []*edwards25519.Point) {
	for lane, point := range points {
		s.current.setLane(lane, point)
	}
	s.computeMultiples(&s.multiples, &s.current)
}

// addDigits adds to each lane of total its point times digits[lane][position]. Further lanes stay unchanged.
func (s *productState) addDigits(total *point, digits []radix.Digits, position int) {
	for lane := range LaneCount {
		s.setDigit(lane, 0)
	}
	for lane := range digits {
		s.setDigit(lane, digits[lane][position])
	}
	s.selectMultiple(&s.multiples)
	s.addAddend(total)
}

// MultiplyPoints returns digits[i] * points[i] for each i, in constant time.
func MultiplyPoints(digits []radix.Digits, points []*edwards25519.Point) (products []*edwards25519.Point) {
	s := productStates.acquireState()
	defer productStates.releaseState(s)
	for start := 0; start < len(points); start += LaneCount {
		end := min(start+LaneCount, len(points))
		s.loadPoints(points[start:end])
		s.current.setIdentity()
		for position := radix.DigitCount - 1; position >= 0; position-- {
			s.addDigits(&s.current, digits[start:end], position)
			if position > 0 {
				s.shiftDigit(&s.current)
			}
		}
		archsimd.ClearAVXUpperBits()
		for lane := range end - start {
			products = append(products, s.current.getLane(lane))
		}
	}
	return products
}

// SumPublicProducts returns the sum of digits[i] * points[i]. It skips a position at which all
// digits of LaneCount neighbors are 0, so short scalars should be adjacent.
func SumPublicProducts(digits []radix.Digits, points []*edwards25519.Point) *edwards25519.Point {
	s, sums := productStates.acquireState(), digitSums.acquireState()
	defer productStates.releaseState(s)
	defer digitSums.releaseState(sums)
	for position := range sums {
		sums[position].setIdentity()
	}
	for start := 0; start < len(points); start += LaneCount {
		end := min(start+LaneCount, len(points))
		archsimd.ClearAVXUpperBits()
		s.loadPoints(points[start:end])
		for position := range sums {
			var union int8
			for index := start; index < end; index++ {
				union |= digits[index][position]
			}
			if union != 0 {
				s.addDigits(&sums[position], digits[start:end], position)
			}
		}
	}
	s.combineDigits(&s.current, sums[:])
	total := edwards25519.NewIdentityPoint()
	for lane := range min(LaneCount, len(points)) {
		total.Add(total, s.current.getLane(lane))
	}
	return total
}
