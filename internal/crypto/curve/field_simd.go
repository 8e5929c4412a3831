//go:build goexperiment.simd && amd64

package curve

import (
	"encoding/binary"
	"simd/archsimd"

	"filippo.io/edwards25519/field"

	"meridian.example/meridian/internal/must"
)

// vectorElement is one field element per lane, in radix 2^25.5: even limbs have
// evenBits bits, and odd limbs oddBits. Every operation runs in constant time.
//
// An element has magnitude m if no limb exceeds 1.01*m times its radix. Results
// of splitElement and multiply have magnitude 1.
type vectorElement [limbCount]lanes

// lanes is one limb of every lane.
type lanes = [laneCount]uint64

const (
	evenBits, oddBits = 26, 25
	evenMask, oddMask = 1<<evenBits - 1, 1<<oddBits - 1
	// wrapFactor is 2^255 modulo the prime.
	wrapFactor = 19
)

var (
	evenMasks, oddMasks, wrapFactors = repeatLimb(evenMask), repeatLimb(oddMask), repeatLimb(wrapFactor)
	evenShifts, oddShifts            = repeatLimb(evenBits), repeatLimb(oddBits)
	// twicePrime exceeds an element of magnitude 1 in every limb.
	twicePrime = func() (element vectorElement) {
		for index := 0; index < limbCount; index += 2 {
			element[index], element[index+1] = repeatLimb(2*evenMask), repeatLimb(2*oddMask)
		}
		element[0] = repeatLimb(2 * (1<<evenBits - wrapFactor))
		return element
	}()
)

func repeatLimb(limb uint64) lanes { return lanes{limb, limb, limb, limb} }

func loadLimb(limb *lanes) archsimd.Uint64x4 { return archsimd.LoadUint64x4(limb) }

// multiplyLimb multiplies the low 32 bits of the lanes.
func multiplyLimb(factor archsimd.Uint64x4, limb *lanes) archsimd.Uint64x4 {
	return factor.AsUint32x8().MulEvenWiden(archsimd.LoadUint64x4(limb).AsUint32x8())
}

func splitElement(element *field.Element) (limbs [limbCount]uint32) {
	var encoded [fieldSize + 8]byte
	copy(encoded[:], element.Bytes())
	for pair := range limbCount / 2 {
		offset := uint(pair * (evenBits + oddBits))
		word := binary.LittleEndian.Uint64(encoded[offset/8:]) >> (offset % 8)
		limbs[2*pair], limbs[2*pair+1] = uint32(word&evenMask), uint32(word>>evenBits&oddMask)
	}
	return limbs
}

// broadcast sets every lane of v to element.
func (v *vectorElement) broadcast(element *field.Element) {
	for index, limb := range splitElement(element) {
		wide, target := uint64(limb), &v[index]
		target[0], target[1], target[2], target[3] = wide, wide, wide, wide
	}
}

// extractLane sets output to one lane of v, which has magnitude 1.
func (v *vectorElement) extractLane(lane int, output *field.Element) {
	var encoded [fieldSize + 8]byte
	var carry uint64
	for pair := range limbCount / 2 {
		const pairBits = evenBits + oddBits
		offset, word := uint(pair*pairBits), carry+v[2*pair][lane]+v[2*pair+1][lane]<<evenBits
		binary.LittleEndian.PutUint64(encoded[offset/8:], uint64(encoded[offset/8])|(word&(1<<pairBits-1))<<(offset%8))
		carry = word >> pairBits
	}
	must.Get(output.SetBytes(encoded[:fieldSize]))
	output.Add(output, new(field.Element).Mult32(one, uint32(wrapFactor*carry)))
}

// setSumAndDifference sets sum to a+b and difference to a-b. b must have magnitude 1.
// The results have the magnitude of a plus 1 and plus 2.
func setSumAndDifference(sum, difference, a, b *vectorElement) {
	for index := range limbCount {
		first, second := loadLimb(&a[index]), loadLimb(&b[index])
		first.Add(second).Store(&sum[index])
		first.Add(loadLimb(&twicePrime[index])).Sub(second).Store(&difference[index])
	}
}

func (v *vectorElement) double(a *vectorElement) {
	for index := range limbCount {
		limb := loadLimb(&a[index])
		limb.Add(limb).Store(&v[index])
	}
}

// multiplier is the scratch memory of multiply: the limbs of b times wrapFactor, then those
// of b. The padding lets its loop advance without a bounds check.
type multiplier [2*limbCount + 2]lanes

// multiply sets output to a*b. With magnitudes of at most 4 for a and 3 for b, every
// factor is below 2^32 and every sum below 2^63.
func (m *multiplier) multiply(output, a, b *vectorElement) {
	wrap := loadLimb(&wrapFactors)
	loadLimb(&b[0]).Store(&m[limbCount])
	m.setFactor(1, loadLimb(&b[1]), wrap)
	m.setFactor(2, loadLimb(&b[2]), wrap)
	m.setFactor(3, loadLimb(&b[3]), wrap)
	m.setFactor(4, loadLimb(&b[4]), wrap)
	m.setFactor(5, loadLimb(&b[5]), wrap)
	m.setFactor(6, loadLimb(&b[6]), wrap)
	m.setFactor(7, loadLimb(&b[7]), wrap)
	m.setFactor(8, loadLimb(&b[8]), wrap)
	m.setFactor(9, loadLimb(&b[9]), wrap)
	a0, a2, a4, a6, a8 := loadLimb(&a[0]), loadLimb(&a[2]), loadLimb(&a[4]), loadLimb(&a[6]), loadLimb(&a[8])
	a1, a3, a5, a7, a9 := loadLimb(&a[1]), loadLimb(&a[3]), loadLimb(&a[5]), loadLimb(&a[7]), loadLimb(&a[9])
	for parity := 1; parity >= 0; parity-- {
		for column, w := parity, m[parity+1:]; column < limbCount && len(w) > limbCount; column, w = column+2, w[2:] {
			even := multiplyLimb(a0, &w[9]).Add(multiplyLimb(a2, &w[7])).Add(multiplyLimb(a4, &w[5])).Add(multiplyLimb(a6, &w[3])).Add(multiplyLimb(a8, &w[1]))
			odd := multiplyLimb(a1, &w[8]).Add(multiplyLimb(a3, &w[6])).Add(multiplyLimb(a5, &w[4])).Add(multiplyLimb(a7, &w[2])).Add(multiplyLimb(a9, &w[0]))
			even.Add(odd).Store(&output[column])
		}
		// The product of two odd limbs counts twice, because both offsets are rounded up.
		a1, a3, a5, a7, a9 = a1.Add(a1), a3.Add(a3), a5.Add(a5), a7.Add(a7), a9.Add(a9)
	}
	output.reduce()
}

func (m *multiplier) setFactor(index int, limb, wrap archsimd.Uint64x4) {
	limb.AsUint32x8().MulEvenWiden(wrap.AsUint32x8()).Store(&m[index])
	limb.Store(&m[limbCount+index])
}

// reduce brings limbs below 2^63 to magnitude 1.
func (v *vectorElement) reduce() {
	h0, h2, h4, h6, h8 := loadLimb(&v[0]), loadLimb(&v[2]), loadLimb(&v[4]), loadLimb(&v[6]), loadLimb(&v[8])
	h1, h3, h5, h7, h9 := loadLimb(&v[1]), loadLimb(&v[3]), loadLimb(&v[5]), loadLimb(&v[7]), loadLimb(&v[9])
	// Two interleaved carry chains start at limbs 0 and 4.
	h0, h1 = carryEven(h0, h1)
	h4, h5 = carryEven(h4, h5)
	h1, h2 = carryOdd(h1, h2)
	h5, h6 = carryOdd(h5, h6)
	h2, h3 = carryEven(h2, h3)
	h6, h7 = carryEven(h6, h7)
	h3, h4 = carryOdd(h3, h4)
	h7, h8 = carryOdd(h7, h8)
	h4, h5 = carryEven(h4, h5)
	h8, h9 = carryEven(h8, h9)
	excess := h9.ShiftRight(loadLimb(&oddShifts)) // It may exceed 32 bits, so shifts multiply it by wrapFactor.
	h0, h1 = carryEven(h0.Add(excess).Add(excess.Add(excess).Add(excess.ShiftAllLeft(4))), h1)
	v.storePair(0, h0, h1)
	v.storePair(2, h2, h3)
	v.storePair(4, h4, h5)
	v.storePair(6, h6, h7)
	v.storePair(8, h8, h9.And(loadLimb(&oddMasks)))
}

func (v *vectorElement) storePair(index int, even, odd archsimd.Uint64x4) {
	even.Store(&v[index])
	odd.Store(&v[index+1])
}

func carryEven(limb, next archsimd.Uint64x4) (_, _ archsimd.Uint64x4) {
	return limb.And(loadLimb(&evenMasks)), next.Add(limb.ShiftRight(loadLimb(&evenShifts)))
}

func carryOdd(limb, next archsimd.Uint64x4) (_, _ archsimd.Uint64x4) {
	return limb.And(loadLimb(&oddMasks)), next.Add(limb.ShiftRight(loadLimb(&oddShifts)))
}
