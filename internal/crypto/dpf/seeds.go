package dpf

import "crypto/subtle"

// No branch, loop bound or memory index in this file may depend on a target or
// on random data.

const (
	// A cell's randomness holds the seeds a, b, c and d, the control bytes of keys
	// 0 and 1, and a byte whose bit k orders the pair of key k.
	quadrupleSize      = 4 * blockSize
	controlOffset      = quadrupleSize
	orderOffset        = controlOffset + 2
	cellRandomnessSize = orderOffset + 1
)

// computeEqualityMask returns all ones if x equals y and zero otherwise. Both
// must be non-negative.
func computeEqualityMask(x, y int) uint64 {
	return uint64((int64(x^y) - 1) >> 63)
}

// distributeSeeds writes the pairs and control bytes of one projection to each
// group's own key. Keys 0 and 1 get {a, d} and {b, d} in every cell. Key 2 gets
// {c, d} in a target cell, and {a, b}, which cancels the other two pairs, elsewhere.
func distributeSeeds(views *[GroupCount]function, projection int, randomness []byte, targets []int) {
	var pairs, controls [GroupCount][]byte
	for group := range views {
		pairs[group], controls[group] = views[group].getPairs(0, projection), views[group].getControls(0, projection)
	}
	declaredBits := byte(1<<len(targets) - 1)
	for cellIndex := range controls[0] {
		var targetMask, targetBits uint64
		for point := len(targets) - 1; point >= 0; point-- {
			mask := computeEqualityMask(cellIndex, targets[point])
			targetMask |= mask
			targetBits = targetBits<<1 | mask&1
		}
		random := (*[cellRandomnessSize]byte)(randomness[cellIndex*cellRandomnessSize:])
		first, second := random[controlOffset]&declaredBits, random[controlOffset+1]&declaredBits
		controls[0][cellIndex], controls[1][cellIndex], controls[2][cellIndex] = first, second, first^second^byte(targetBits)

		a, b := loadBlock(random[:]), loadBlock(random[blockSize:])
		c, d := loadBlock(random[2*blockSize:]), loadBlock(random[3*blockSize:])
		order, offset := random[orderOffset], cellIndex*pairSize
		storePair(pairs[0][offset:], a, d, order)
		storePair(pairs[1][offset:], b, d, order>>1)
		storePair(pairs[2][offset:], selectBlock(targetMask, c, a), selectBlock(targetMask, d, b), order>>2)
	}
}

// storePair stores x and y, swapped if the least significant bit of order is set.
func storePair(destination []byte, x, y block, order byte) {
	pair := (*[pairSize]byte)(destination)
	difference := x.xor(y).and(-uint64(order & 1))
	x.xor(difference).store(pair[:])
	y.xor(difference).store(pair[blockSize:])
}

// gatherSeeds replaces quadruple by the four seeds of cell target if mask is all
// ones, and rewrites it unchanged if mask is zero. It reads the seeds of every cell.
func gatherSeeds(quadruple, randomness []byte, target int, mask uint64) {
	for offset := 0; offset < quadrupleSize; offset += pairSize {
		x, y := selectPair(randomness[offset:], target)
		oldX, oldY := loadBlock(quadruple[offset:]), loadBlock(quadruple[offset+blockSize:])
		storePair(quadruple[offset:], selectBlock(mask, x, oldX), selectBlock(mask, y, oldY), 0)
	}
}

// selectPair returns the two seeds at offset targetIndex*cellRandomnessSize of randomness.
func selectPair(randomness []byte, targetIndex int) (x, y block) {
	targetOffset := targetIndex * cellRandomnessSize
	for offset := 0; offset+pairSize <= len(randomness); offset += cellRandomnessSize {
		pair := (*[pairSize]byte)(randomness[offset : offset+pairSize : offset+pairSize])
		mask := computeEqualityMask(offset, targetOffset)
		x = x.xor(loadBlock(pair[:]).and(mask))
		y = y.xor(loadBlock(pair[blockSize:]).and(mask))
	}
	return x, y
}

// computeFirstMask returns all ones if no earlier point has the target of point, else zero.
func computeFirstMask(targets []int, point int) uint64 {
	mask := ^uint64(0)
	for _, earlier := range targets[:point] {
		mask &^= computeEqualityMask(earlier, targets[point])
	}
	return mask
}

// combineMasks sets the word of each point to the XOR of its two outputs. The first
// point of a cell also takes the words of the cell's later points, which are
// independent pads. The words of a cell's points thus XOR to the cell's mask.
func combineMasks(words, outputs []byte, targets []int) {
	size := len(words) / len(targets)
	for point := range targets {
		subtle.XORBytes(getElement(words, point, size), getElement(outputs, 2*point, size), getElement(outputs, 2*point+1, size))
	}
	for point := range targets {
		firstMask := computeFirstMask(targets, point)
		for later := point + 1; later < len(targets); later++ {
			xorMasked(getElement(words, point, size), getElement(words, later, size), firstMask&computeEqualityMask(targets[point], targets[later]))
		}
	}
}
