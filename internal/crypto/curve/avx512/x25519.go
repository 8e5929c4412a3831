//go:build goexperiment.simd && amd64

package avx512

import (
	"simd/archsimd"

	"filippo.io/edwards25519/field"
)

// ladder is the state of RFC 7748, section 5, with one public key per lane.
type ladder struct {
	x1, x2, z2, x3, z3 element
	a, b, c, d         element
	swapMasks          lanes
}

var ladders statePool[ladder]

// RunLadders multiplies the Montgomery points with the coordinates x by a clamped scalar, in
// constant time. It leaves the products as x[i]/z[i].
func RunLadders(scalar *[32]byte, x, z []field.Element) {
	l := ladders.acquireState()
	defer ladders.releaseState(l)
	for start := 0; start < len(x); start += LaneCount {
		count := min(LaneCount, len(x)-start)
		for lane := range count {
			l.x1.setLane(lane, &x[start+lane])
		}
		l.multiplyLanes(scalar)
		for lane := range count {
			l.x2.getLane(lane, &x[start+lane])
			l.z2.getLane(lane, &z[start+lane])
		}
	}
}

func (l *ladder) multiplyLanes(scalar *[32]byte) {
	l.x2.set(&constants.one)
	l.z2.set(&constants.zero)
	l.x3.set(&l.x1)
	l.z3.set(&constants.one)
	var previousBit uint64
	for position := 254; position >= 0; position-- {
		bit := uint64(scalar[position/8]) >> (position % 8) & 1
		archsimd.BroadcastUint64x8(-(bit ^ previousBit)).Store(&l.swapMasks)
		l.runStep()
		previousBit = bit
	}
	// The last bit of a clamped scalar is 0, so no swap remains.
	archsimd.ClearAVXUpperBits()
}

// runStep orders its operations so that neighbors are independent. No factor exceeds magnitude 2.
func (l *ladder) runStep() {
	setSumAndDifference(&l.a, &l.b, &l.x2, &l.z2)
	setSumAndDifference(&l.c, &l.d, &l.x3, &l.z3)
	// The differential addition is symmetric, so only the doubling needs the swap.
	l.x3.multiply(&l.d, &l.a)
	l.z3.multiply(&l.c, &l.b)
	swapLanes(&l.a, &l.c, &l.swapMasks)
	swapLanes(&l.b, &l.d, &l.swapMasks)
	l.a.square(&l.a)
	l.b.square(&l.b)
	setSumAndDifference(&l.x3, &l.z3, &l.x3, &l.z3)
	l.z3.square(&l.z3)
	l.c.subtract(&l.a, &l.b)
	l.d.addLadderMultiple(&l.a, &l.c)
	l.x3.square(&l.x3)
	l.x2.multiply(&l.a, &l.b)
	l.z3.multiply(&l.x1, &l.z3)
	l.z2.multiply(&l.c, &l.d)
}

// addLadderMultiple sets v to a+121665*b, with the magnitude of a plus 1. b has at most magnitude 2, and is not v.
func (v *element) addLadderMultiple(a, b *element) {
	c := constants
	factor, topRounder := c.ladderFactor, c.rounders[len(v)-1]
	carry := b[len(v)-1].MulAdd(factor, topRounder).Sub(topRounder).Mul(c.wrap)
	for index := range v {
		rounder := c.rounders[index]
		high, low := startColumn(rounder, b[index], factor)
		v[index] = low.Add(a[index].Add(carry))
		carry = high.Sub(rounder)
	}
}
