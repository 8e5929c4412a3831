//go:build goexperiment.simd && amd64

package curve

import (
	"encoding/binary"
	"math"
	"simd/archsimd"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// sumProductsAVX2 writes a scalar as signed digits of windowBits bits, one window per lane.
const (
	windowBits  = 5
	windowCount = 52
	maxBucket   = 1 << (windowBits - 1)
	// minBucketPointCount is the number of points from which buckets repay their fixed cost.
	minBucketPointCount = 48
)

var vectorIdentity, twiceCurveD = func() (point vectorPoint, factor vectorElement) {
	point.y.broadcast(one)
	point.z.broadcast(one)
	factor.broadcast(new(field.Element).Add(curveD, curveD))
	return point, factor
}()

func selectKernel() kernel {
	if !archsimd.X86.AVX2() {
		return portableKernel
	}
	return kernel{newTableAVX2, sumPassesAVX2, sumProductsAVX2}
}

// vectorPoint is one accumulator per lane. Its coordinates have magnitude 1.
type vectorPoint struct{ x, y, z, t vectorElement }

func (p *vectorPoint) extractLane(lane int) (point accumulator) {
	p.x.extractLane(lane, &point.x)
	p.y.extractLane(lane, &point.y)
	p.z.extractLane(lane, &point.z)
	p.t.extractLane(lane, &point.t)
	return point
}

// laneMasks[i] is all ones in lane i.
var laneMasks = [laneCount]lanes{{0: math.MaxUint64}, {1: math.MaxUint64}, {2: math.MaxUint64}, {3: math.MaxUint64}}

// gatherLanes sets the lanes of v to lane 0 of a, lane 1 of b, and so on.
func (v *vectorElement) gatherLanes(a, b, c, d *vectorElement) {
	first, second, third, fourth := loadLimb(&laneMasks[0]), loadLimb(&laneMasks[1]), loadLimb(&laneMasks[2]), loadLimb(&laneMasks[3])
	for index := range limbCount {
		low := loadLimb(&a[index]).And(first).Add(loadLimb(&b[index]).And(second))
		loadLimb(&c[index]).And(third).Add(loadLimb(&d[index]).And(fourth)).Add(low).Store(&v[index])
	}
}

// scatterLanes is the inverse of gatherLanes.
func (v *vectorElement) scatterLanes(a, b, c, d *vectorElement) {
	for index := range limbCount {
		limb := &v[index]
		a[index][0], b[index][1], c[index][2], d[index][3] = limb[0], limb[1], limb[2], limb[3]
	}
}

// adder holds the operand and the scratch memory of additions. Local variables would be
// zeroed with SSE instructions, which are slow while the upper vector bits are in use.
type adder struct {
	multiplier
	// sum, difference and product are one tableEntry per lane, of magnitude at most 3.
	sum, difference, product vectorElement
	a, b, c, d, e, f, g, h   vectorElement
}

// negateEntry negates the lanes whose mask is all ones. The entry must have magnitude 1.
func (s *adder) negateEntry(masks *lanes) {
	mask := loadLimb(masks)
	for index := range limbCount {
		sum, difference, product := loadLimb(&s.sum[index]), loadLimb(&s.difference[index]), loadLimb(&s.product[index])
		swap := sum.Xor(difference).And(mask)
		sum.Xor(swap).Store(&s.sum[index])
		difference.Xor(swap).Store(&s.difference[index])
		loadLimb(&twicePrime[index]).Sub(product).Xor(product).And(mask).Xor(product).Store(&s.product[index])
	}
}

// addEntry is accumulator.addEntry in every lane.
func (s *adder) addEntry(p *vectorPoint) {
	s.d.double(&p.z)
	s.completeAddition(p)
}

// addPoint adds other to p, and overwrites the entry.
func (s *adder) addPoint(p, other *vectorPoint) {
	setSumAndDifference(&s.sum, &s.difference, &other.y, &other.x)
	s.multiply(&s.product, &other.t, &twiceCurveD)
	s.d.double(&p.z)
	s.multiply(&s.d, &s.d, &other.z)
	s.completeAddition(p)
}

// completeAddition needs 2*Z1*Z2 in s.d, with magnitude at most 2. Only f reaches magnitude 4.
func (s *adder) completeAddition(p *vectorPoint) {
	setSumAndDifference(&s.b, &s.a, &p.y, &p.x)
	s.multiply(&s.c, &p.t, &s.product)
	s.multiply(&s.a, &s.a, &s.difference)
	s.multiply(&s.b, &s.b, &s.sum)
	setSumAndDifference(&s.g, &s.f, &s.d, &s.c)
	setSumAndDifference(&s.h, &s.e, &s.b, &s.a)
	s.multiply(&p.z, &s.f, &s.g)
	s.multiply(&p.x, &s.f, &s.e)
	s.multiply(&p.y, &s.g, &s.h)
	s.multiply(&p.t, &s.e, &s.h)
}

func newTableAVX2(rows *tableRows) *Table {
	transposed := new([rowCount]transposedRow)
	for rowIndex := range rows {
		for column, entry := range &rows[rowIndex] {
			for coordinate, element := range [...]*field.Element{&entry.sum, &entry.difference, &entry.product} {
				for index, limb := range splitElement(element) {
					transposed[rowIndex][coordinate][index][column] = limb
				}
			}
		}
	}
	return &Table{transposedRows: transposed}
}

// selectEntry sets each lane of the entry to its digit times the first point of row. A
// permutation within a register selects the column, so no address depends on digits.
func (s *adder) selectEntry(row *transposedRow, digits *[laneCount]int8) {
	columns, nonzeroMasks, signMasks := &s.a[0], &s.a[1], &s.a[2]
	for lane, digit := range digits {
		signMask := int64(digit) >> 63
		magnitude := (int64(digit) ^ signMask) - signMask
		columns[lane], nonzeroMasks[lane], signMasks[lane] = uint64(magnitude-1)%maxDigit, uint64(-magnitude)>>32, uint64(signMask)
	}
	permutation, mask := loadLimb(columns).AsUint32x8(), loadLimb(nonzeroMasks)
	for index := range limbCount {
		archsimd.LoadUint32x8(&row[0][index]).Permute(permutation).AsUint64x4().And(mask).Store(&s.sum[index])
		archsimd.LoadUint32x8(&row[1][index]).Permute(permutation).AsUint64x4().And(mask).Store(&s.difference[index])
		archsimd.LoadUint32x8(&row[2][index]).Permute(permutation).AsUint64x4().And(mask).Store(&s.product[index])
	}
	// The entry of the identity is 1, 1, 0.
	isZero := loadLimb(&vectorIdentity.y[0]).AndNot(mask)
	loadLimb(&s.sum[0]).Add(isZero).Store(&s.sum[0])
	loadLimb(&s.difference[0]).Add(isZero).Store(&s.difference[0])
	s.negateEntry(signMasks)
}

// sumPassesAVX2 computes one pass per lane, always in constant time.
func sumPassesAVX2(terms []Term, _ bool) (passes [passCount]accumulator) {
	var s adder
	sums := vectorIdentity
	for _, term := range terms {
		digits := computeDigits(term.Scalar)
		for index := range rowCount {
			s.selectEntry(&term.Table.transposedRows[index], (*[laneCount]int8)(digits[index*passCount:]))
			s.addEntry(&sums)
		}
		archsimd.ClearAVXUpperBits()
	}
	for lane := range passes {
		passes[lane] = sums.extractLane(lane)
	}
	return passes
}

// bucketTerm is the digits of a scalar, and the limbs of its point's tableEntry.
type bucketTerm struct {
	digits                   [windowCount]int8
	sum, difference, product [limbCount]uint32
}

func newBucketTerm(scalar *edwards25519.Scalar, point *affinePoint) bucketTerm {
	entry := newTableEntry(point)
	term := bucketTerm{sum: splitElement(&entry.sum), difference: splitElement(&entry.difference), product: splitElement(&entry.product)}
	var encoded [ScalarSize + 2]byte
	copy(encoded[:], scalar.Bytes())
	var carry int8
	for index := range uint(windowCount) {
		offset := index * windowBits
		digit := int8(binary.LittleEndian.Uint16(encoded[offset/8:])>>(offset%8)%(2*maxBucket)) + carry
		carry = (digit + maxBucket) >> windowBits
		term.digits[index] = digit - carry<<windowBits
	}
	return term
}

// sumProductsAVX2 is Pippenger's bucket method.
func sumProductsAVX2(scalars []*edwards25519.Scalar, points []*edwards25519.Point) *edwards25519.Point {
	if len(points) < minBucketPointCount {
		return sumProductsPortable(scalars, points)
	}
	terms := make([]bucketTerm, len(points))
	for index, point := range convertToAffine(points) {
		terms[index] = newBucketTerm(scalars[index], &point)
	}
	total, state := edwards25519.NewIdentityPoint(), new(bucketState)
	for window := windowCount - laneCount; window >= 0; window -= laneCount {
		state.sumWindows(terms, window)
		for lane := laneCount - 1; lane >= 0; lane-- {
			sum := state.total.extractLane(lane)
			doubleRepeatedly(total, windowBits)
			total.Add(total, sum.convertToPoint(new(edwards25519.Point)))
		}
	}
	return total
}

type bucketState struct {
	adder
	// buckets[i] sums the points whose digit is i, and the negated ones whose digit is -i.
	buckets        [maxBucket + 1]vectorPoint
	current, total vectorPoint
	signMasks      lanes
}

// sumWindows sets lane i of s.total to the sum of the points times their digit firstWindow+i.
func (s *bucketState) sumWindows(terms []bucketTerm, firstWindow int) {
	s.total = vectorIdentity
	for index := range s.buckets {
		s.buckets[index] = vectorIdentity
	}
	for index := range terms {
		if digits := (*[laneCount]int8)(terms[index].digits[firstWindow:]); *digits != [laneCount]int8{} {
			s.addTerm(&terms[index], digits)
		}
	}
	for index := maxBucket; index > 0; index-- {
		if index < maxBucket {
			s.addPoint(&s.buckets[index], &s.buckets[index+1])
		}
		s.addPoint(&s.total, &s.buckets[index])
	}
	archsimd.ClearAVXUpperBits()
}

func (s *bucketState) addTerm(term *bucketTerm, digits *[laneCount]int8) {
	var b [laneCount]*vectorPoint
	for lane, digit := range digits {
		b[lane], s.signMasks[lane] = &s.buckets[max(digit, -digit)], uint64(int64(digit)>>63)
	}
	s.current.x.gatherLanes(&b[0].x, &b[1].x, &b[2].x, &b[3].x)
	s.current.y.gatherLanes(&b[0].y, &b[1].y, &b[2].y, &b[3].y)
	s.current.z.gatherLanes(&b[0].z, &b[1].z, &b[2].z, &b[3].z)
	s.current.t.gatherLanes(&b[0].t, &b[1].t, &b[2].t, &b[3].t)
	for index := range limbCount {
		archsimd.BroadcastUint64x4(uint64(term.sum[index])).Store(&s.sum[index])
		archsimd.BroadcastUint64x4(uint64(term.difference[index])).Store(&s.difference[index])
		archsimd.BroadcastUint64x4(uint64(term.product[index])).Store(&s.product[index])
	}
	s.negateEntry(&s.signMasks)
	s.addEntry(&s.current)
	s.current.x.scatterLanes(&b[0].x, &b[1].x, &b[2].x, &b[3].x)
	s.current.y.scatterLanes(&b[0].y, &b[1].y, &b[2].y, &b[3].y)
	s.current.z.scatterLanes(&b[0].z, &b[1].z, &b[2].z, &b[3].z)
	s.current.t.scatterLanes(&b[0].t, &b[1].t, &b[2].t, &b[3].t)
}
