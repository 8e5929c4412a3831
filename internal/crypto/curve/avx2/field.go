// Code generated from ../avx512 by go generate. DO NOT EDIT.

//go:build goexperiment.simd && amd64

package avx2

import (
	"math"
	"simd/archsimd"
	"sync"
	"unsafe"

	"filippo.io/edwards25519/field"

	"meridian.example/meridian/internal/crypto/curve/radix"
)

type (
	// vector is one limb of every lane.
	vector = archsimd.Float64x4
	// lanes holds the bits of a vector.
	lanes = [LaneCount]uint64
)

// viewLanes lets code without vector instructions access v.
func viewLanes(v *vector) *lanes { return (*lanes)(unsafe.Pointer(v)) }

// element is one radix.Element per lane. Every operation runs in constant time, and is exact.
type element [radix.LimbCount]vector

// newAligned returns a zero T on the heap. T holds no pointers and its size is a multiple of a
// vector's, so the allocator aligns it.
//
//go:noinline
func newAligned[T any]() *T { return new(T) }

// statePool holds results of newAligned. A new one would be garbage, and outside the cache.
type statePool[T any] struct{ pool sync.Pool }

func (p *statePool[T]) acquireState() *T {
	if state, isFound := p.pool.Get().(*T); isFound {
		return state
	}
	return newAligned[T]()
}

// releaseState erases state, which may hold secrets.
func (p *statePool[T]) releaseState(state *T) {
	clear(unsafe.Slice(state, 1))
	p.pool.Put(state)
}

// constants is on the heap, where it is aligned to a cache line.
var constants = newConstants()

type constantTable struct {
	// Adding rounders[i] rounds a number to a multiple of the unit of limb i+1.
	rounders element
	// wrap maps a multiple of 2^255 to its residue.
	wrap, two, ladderFactor vector
	signBit                 lanes
	zero, one, twiceCurveD  element
	// multiples[i] is the integer i+1.
	multiples [radix.MaxDigit]lanes
}

func newConstants() *constantTable {
	const fractionBits, ladderFactor = 52, 121665
	c := newAligned[constantTable]()
	*viewLanes(&c.wrap), *viewLanes(&c.two) = repeatFloat(radix.WrapFactor*0x1p-255), repeatFloat(2)
	*viewLanes(&c.ladderFactor), c.signBit = repeatFloat(ladderFactor), repeatLane(1<<63)
	for index := range c.rounders {
		*viewLanes(&c.rounders[index]) = repeatFloat(math.Ldexp(1.5, fractionBits+int(radix.Offsets[index+1])))
	}
	for index := range c.multiples {
		c.multiples[index] = repeatLane(uint64(index + 1))
	}
	for lane := range LaneCount {
		c.one.setLane(lane, new(field.Element).One())
		c.twiceCurveD.setLane(lane, new(field.Element).Add(radix.CurveD, radix.CurveD))
	}
	return c
}

func repeatLane(value uint64) (repeated lanes) {
	for lane := range repeated {
		repeated[lane] = value
	}
	return repeated
}

func repeatFloat(value float64) lanes { return repeatLane(math.Float64bits(value)) }

// setLane gives the lane magnitude 1. Like getLane, it needs clear upper vector bits.
func (v *element) setLane(lane int, value *field.Element) {
	for index, limb := range radix.SplitElement(value) {
		viewLanes(&v[index])[lane] = limb
	}
}

func (v *element) getLane(lane int, output *field.Element) {
	var limbs radix.Element
	for index := range limbs {
		limbs[index] = viewLanes(&v[index])[lane]
	}
	radix.JoinElement(output, limbs)
}

func (v *element) set(a *element) {
	for index := range v {
		v[index] = a[index]
	}
}

// add and subtract give the sum of the magnitudes of a and b.
func (v *element) add(a, b *element) {
	for index := range v {
		v[index] = a[index].Add(b[index])
	}
}

func (v *element) subtract(a, b *element) {
	for index := range v {
		v[index] = a[index].Sub(b[index])
	}
}

func setSumAndDifference(sum, difference, a, b *element) {
	for index := range sum {
		first, second := a[index], b[index]
		sum[index] = first.Add(second)
		difference[index] = first.Sub(second)
	}
}

// swapLanes exchanges the lanes of a and b in which masks is all ones.
func swapLanes(a, b *element, masks *lanes) {
	mask := archsimd.LoadUint64x4(masks)
	for index := range a {
		first, second := a[index].AsUint64x4(), b[index].AsUint64x4()
		difference := first.Xor(second).And(mask)
		a[index] = first.Xor(difference).AsFloat64x4()
		b[index] = second.Xor(difference).AsFloat64x4()
	}
}

// A column is a sum of products, which has more bits than a float64. It is high+low minus its
// rounder. The rounder keeps high at one exponent, so that each fused addition rounds its product to the
// unit of the next limb. A second fused operation yields the exact rounding error, which low collects.

func startColumn(rounder, a, b vector) (high, low vector) {
	high = a.MulAdd(b, rounder)
	return high, a.MulAdd(b, rounder.Sub(high))
}

func addProduct(high, low, a, b vector) (_, _ vector) {
	next := a.MulAdd(b, high)
	return next, low.Add(a.MulAdd(b, high.Sub(next)))
}

// multiply sets v to a*b, with magnitude 1. v may be b, but not a. The product of their magnitudes must
// be at most 12: the largest column is then 1,872*2^40 units of the next limb, and a rounder has room for 2^51.
//
// The compiler has 15 registers, so b stays in registers and a in memory. Each column wraps one more limb of b.
func (v *element) multiply(a, b *element) {
	c := constants
	b0, b1, b2, b3, b4, b5 := b[0], b[1], b[2], b[3], b[4], b[5]
	high, low := startColumn(c.rounders[5], a[0], b5)
	high, low = addProduct(high, low, a[1], b4)
	high, low = addProduct(high, low, a[2], b3)
	high, low = addProduct(high, low, a[3], b2)
	high, low = addProduct(high, low, a[4], b1)
	high, low = addProduct(high, low, a[5], b0)
	top := high
	v[5] = low

	b5 = b5.Mul(c.wrap)
	high, low = startColumn(c.rounders[4], a[0], b4)
	high, low = addProduct(high, low, a[1], b3)
	high, low = addProduct(high, low, a[2], b2)
	high, low = addProduct(high, low, a[3], b1)
	high, low = addProduct(high, low, a[4], b0)
	high, low = addProduct(high, low, a[5], b5)
	v.storeColumn(4, high, low)

	b4 = b4.Mul(c.wrap)
	high, low = startColumn(c.rounders[3], a[0], b3)
	high, low = addProduct(high, low, a[1], b2)
	high, low = addProduct(high, low, a[2], b1)
	high, low = addProduct(high, low, a[3], b0)
	high, low = addProduct(high, low, a[4], b5)
	high, low = addProduct(high, low, a[5], b4)
	v.storeColumn(3, high, low)

	b3 = b3.Mul(c.wrap)
	high, low = startColumn(c.rounders[2], a[0], b2)
	high, low = addProduct(high, low, a[1], b1)
	high, low = addProduct(high, low, a[2], b0)
	high, low = addProduct(high, low, a[3], b5)
	high, low = addProduct(high, low, a[4], b4)
	high, low = addProduct(high, low, a[5], b3)
	v.storeColumn(2, high, low)

	b2 = b2.Mul(c.wrap)
	high, low = startColumn(c.rounders[1], a[0], b1)
	high, low = addProduct(high, low, a[1], b0)
	high, low = addProduct(high, low, a[2], b5)
	high, low = addProduct(high, low, a[3], b4)
	high, low = addProduct(high, low, a[4], b3)
	high, low = addProduct(high, low, a[5], b2)
	v.storeColumn(1, high, low)

	b1 = b1.Mul(c.wrap)
	high, low = startColumn(c.rounders[0], a[0], b0)
	high, low = addProduct(high, low, a[1], b5)
	high, low = addProduct(high, low, a[2], b4)
	high, low = addProduct(high, low, a[3], b3)
	high, low = addProduct(high, low, a[4], b2)
	high, low = addProduct(high, low, a[5], b1)
	v.storeColumn(0, high, low)
	v.reduce(top)
}

// square sets v to a*a, for a magnitude of at most 3. d is a doubled limb, and w a wrapped one.
func (v *element) square(a *element) {
	c := constants
	a0, a1, a2, a3, a4, a5 := a[0], a[1], a[2], a[3], a[4], a[5]
	d3, d4 := a3.Add(a3), a4.Add(a4)
	high, low := startColumn(c.rounders[5], a0, a5.Add(a5))
	high, low = addProduct(high, low, a1, d4)
	high, low = addProduct(high, low, a2, d3)
	top := high
	v[5] = low

	w5 := a5.Mul(c.wrap)
	high, low = startColumn(c.rounders[4], a5, w5)
	high, low = addProduct(high, low, a0, d4)
	high, low = addProduct(high, low, a1, d3)
	high, low = addProduct(high, low, a2, a2)
	v.storeColumn(4, high, low)

	d2, w5 := a2.Add(a2), w5.Add(w5)
	high, low = startColumn(c.rounders[3], a0, d3)
	high, low = addProduct(high, low, a1, d2)
	high, low = addProduct(high, low, a4, w5)
	v.storeColumn(3, high, low)

	w4 := a4.Mul(c.wrap)
	high, low = startColumn(c.rounders[2], a4, w4)
	high, low = addProduct(high, low, a0, d2)
	high, low = addProduct(high, low, a1, a1)
	high, low = addProduct(high, low, a3, w5)
	v.storeColumn(2, high, low)

	w4 = w4.Add(w4)
	high, low = startColumn(c.rounders[1], a0, a1.Add(a1))
	high, low = addProduct(high, low, a2, w5)
	high, low = addProduct(high, low, a3, w4)
	v.storeColumn(1, high, low)

	high, low = startColumn(c.rounders[0], a0, a0)
	high, low = addProduct(high, low, a1, w5)
	high, low = addProduct(high, low, a2, w4)
	high, low = addProduct(high, low, a3, a3.Mul(c.wrap))
	v.storeColumn(0, high, low)
	v.reduce(top)
}

// storeColumn follows the store of the next column.
func (v *element) storeColumn(index int, high, low vector) {
	v[index+1] = high.Sub(constants.rounders[index]).Add(v[index+1])
	v[index] = low
}

// reduce adds top, the high part of the last column, and gives v magnitude 1.
func (v *element) reduce(top vector) {
	c := constants
	wrap := c.wrap
	l0, c0 := splitLimb(top.Sub(c.rounders[5]).MulAdd(wrap, v[0]), c.rounders[0])
	l1, c1 := splitLimb(v[1], c.rounders[1])
	l2, c2 := splitLimb(v[2], c.rounders[2])
	l3, c3 := splitLimb(v[3], c.rounders[3])
	l4, c4 := splitLimb(v[4], c.rounders[4])
	l5, c5 := splitLimb(v[5], c.rounders[5])
	// The carries are below 2^14 units, so none needs a further carry.
	v[0] = c5.MulAdd(wrap, l0)
	v[1] = c0.Add(l1)
	v[2] = c1.Add(l2)
	v[3] = c2.Add(l3)
	v[4] = c3.Add(l4)
	v[5] = c4.Add(l5)
}

func splitLimb(limb, rounder vector) (remainder, carry vector) {
	carry = limb.Add(rounder).Sub(rounder)
	return limb.Sub(carry), carry
}
