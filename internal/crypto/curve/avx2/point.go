// Code generated from ../avx512 by go generate. DO NOT EDIT.

//go:build goexperiment.simd && amd64

package avx2

import (
	"simd/archsimd"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"

	"meridian.example/meridian/internal/crypto/curve/radix"
	"meridian.example/meridian/internal/must"
)

// point is one Edwards point per lane, in extended coordinates of magnitude 1.
type point struct{ x, y, z, t element }

// addend is a point as y+x, y-x, 2dt and 2z, of magnitude at most 2.
type addend struct{ sum, difference, product, twiceZ element }

func (p *point) listCoordinates() [4]*element { return [...]*element{&p.x, &p.y, &p.z, &p.t} }

func (p *point) setLane(lane int, value *edwards25519.Point) {
	x, y, z, t := value.ExtendedCoordinates()
	for index, coordinate := range [...]*field.Element{x, y, z, t} {
		p.listCoordinates()[index].setLane(lane, coordinate)
	}
}

func (p *point) getLane(lane int) *edwards25519.Point {
	var values [4]field.Element
	for index, coordinate := range p.listCoordinates() {
		coordinate.getLane(lane, &values[index])
	}
	return must.Get(new(edwards25519.Point).SetExtendedCoordinates(&values[0], &values[1], &values[2], &values[3]))
}

func (p *point) copyLane(lane int, source *point, sourceLane int) {
	for index := range radix.LimbCount {
		viewLanes(&p.x[index])[lane] = viewLanes(&source.x[index])[sourceLane]
		viewLanes(&p.y[index])[lane] = viewLanes(&source.y[index])[sourceLane]
		viewLanes(&p.z[index])[lane] = viewLanes(&source.z[index])[sourceLane]
		viewLanes(&p.t[index])[lane] = viewLanes(&source.t[index])[sourceLane]
	}
}

func (p *point) setIdentity() {
	p.x.set(&constants.zero)
	p.y.set(&constants.one)
	p.z.set(&constants.one)
	p.t.set(&constants.zero)
}

func (q *addend) setPoint(p *point) {
	setSumAndDifference(&q.sum, &q.difference, &p.y, &p.x)
	q.product.multiply(&p.t, &constants.twiceCurveD)
	q.twiceZ.add(&p.z, &p.z)
}

// adder holds the operand and the temporaries of additions.
type adder struct {
	addend
	a, b, c, d, e, f, g, h element
	// These fields hold one digit per lane. A mask is all ones or zero.
	magnitudes, columns, zeroMasks, signMasks lanes
}

// addAddend adds s.addend to p, by the complete formula of RFC 8032, section 5.1.4.
func (s *adder) addAddend(p *point) {
	s.d.multiply(&p.z, &s.twiceZ)
	s.completeAddition(p)
}

// addAffineAddend is addAddend for z = 1.
func (s *adder) addAffineAddend(p *point) {
	s.d.add(&p.z, &p.z)
	s.completeAddition(p)
}

// completeAddition needs 2*Z1*Z2 in s.d. Only f and g reach magnitude 3.
func (s *adder) completeAddition(p *point) {
	setSumAndDifference(&s.b, &s.a, &p.y, &p.x)
	s.c.multiply(&p.t, &s.product)
	s.a.multiply(&s.difference, &s.a)
	s.b.multiply(&s.sum, &s.b)
	setSumAndDifference(&s.g, &s.f, &s.d, &s.c)
	p.z.multiply(&s.f, &s.g)
	setSumAndDifference(&s.h, &s.e, &s.b, &s.a)
	p.x.multiply(&s.e, &s.f)
	p.y.multiply(&s.g, &s.h)
	p.t.multiply(&s.e, &s.h)
}

// shiftDigit multiplies p by 2^radix.DigitBits. In a doubling, e has magnitude 3 and f has 4.
func (s *adder) shiftDigit(p *point) {
	for range radix.DigitBits {
		s.e.add(&p.x, &p.y)
		s.a.square(&p.x)
		s.b.square(&p.y)
		s.c.square(&p.z)
		s.e.square(&s.e)
		setSumAndDifference(&s.h, &s.g, &s.b, &s.a)
		p.y.multiply(&s.g, &s.h)
		s.c.add(&s.c, &s.c)
		s.f.subtract(&s.c, &s.g)
		s.e.subtract(&s.e, &s.h)
		p.z.multiply(&s.f, &s.g)
		p.x.multiply(&s.e, &s.f)
	}
	p.t.multiply(&s.e, &s.h)
}

func (s *adder) setDigit(lane int, digit int8) {
	signMask := uint64(int64(digit) >> 63)
	magnitude := (uint64(digit) ^ signMask) - signMask
	s.magnitudes[lane], s.columns[lane] = magnitude, encodeColumn((magnitude-1)%radix.MaxDigit)
	s.zeroMasks[lane], s.signMasks[lane] = uint64(int64(magnitude-1)>>63), signMask
}

// selectFromRow sets each lane of the affine addend to its digit times the first point of row.
func (s *adder) selectFromRow(row *radix.Row) {
	columns, zeroMask := archsimd.LoadUint64x4(&s.columns), archsimd.LoadUint64x4(&s.zeroMasks)
	for index := range radix.LimbCount {
		s.sum[index] = selectColumns(&row[0][index], columns).AndNot(zeroMask).AsFloat64x4()
		s.difference[index] = selectColumns(&row[1][index], columns).AndNot(zeroMask).AsFloat64x4()
		s.product[index] = selectColumns(&row[2][index], columns).AndNot(zeroMask).AsFloat64x4()
	}
	s.completeSelection()
}

// multiples holds 1 to radix.MaxDigit times the point of each lane.
type multiples [radix.MaxDigit]addend

// computeMultiples overwrites p.
func (s *adder) computeMultiples(m *multiples, p *point) {
	m[0].setPoint(p)
	s.setPoint(p)
	for index := 1; index < len(m); index++ {
		s.addAddend(p)
		m[index].setPoint(p)
	}
}

// selectMultiple sets each lane of the addend to its digit times the point of that lane. It reads all of m.
func (s *adder) selectMultiple(m *multiples) {
	c, magnitudes := constants, archsimd.LoadUint64x4(&s.magnitudes)
	for index := range radix.LimbCount {
		zero := c.zero[0].AsUint64x4()
		sum, difference, product, twiceZ := zero, zero, zero, zero
		for column := range m {
			q, mask := &m[column], magnitudes.Equal(archsimd.LoadUint64x4(&c.multiples[column])).ToInt64x4().AsUint64x4()
			sum, difference = sum.Or(q.sum[index].AsUint64x4().And(mask)), difference.Or(q.difference[index].AsUint64x4().And(mask))
			product, twiceZ = product.Or(q.product[index].AsUint64x4().And(mask)), twiceZ.Or(q.twiceZ[index].AsUint64x4().And(mask))
		}
		s.sum[index] = sum.AsFloat64x4()
		s.difference[index] = difference.AsFloat64x4()
		s.product[index] = product.AsFloat64x4()
		s.twiceZ[index] = twiceZ.AsFloat64x4()
	}
	s.completeSelection()
}

// completeSelection applies the signs, and turns the cleared lanes of the digit 0 into the identity.
func (s *adder) completeSelection() {
	c, zeroMask := constants, archsimd.LoadUint64x4(&s.zeroMasks)
	one := c.one[0].AsUint64x4().And(zeroMask)
	s.sum[0] = s.sum[0].AsUint64x4().Or(one).AsFloat64x4()
	s.difference[0] = s.difference[0].AsUint64x4().Or(one).AsFloat64x4()
	s.twiceZ[0] = s.twiceZ[0].AsUint64x4().Or(c.two.AsUint64x4().And(zeroMask)).AsFloat64x4()
	swapLanes(&s.sum, &s.difference, &s.signMasks)
	signBits := archsimd.LoadUint64x4(&s.signMasks).And(archsimd.LoadUint64x4(&c.signBit))
	for index := range s.product {
		s.product[index] = s.product[index].AsUint64x4().Xor(signBits).AsFloat64x4()
	}
}
