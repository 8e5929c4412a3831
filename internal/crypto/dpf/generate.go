package dpf

import (
	"crypto/cipher"
	"crypto/subtle"
	"fmt"
	"io"
	"slices"
	"sync"
)

// No branch, loop bound or memory index in this file may depend on a valid
// Point's Index or Value, or on random data.

const (
	// A cell's random record holds the seeds a, b, c and d, the control bytes of
	// groups 0 and 1, and a byte whose bit g orders the pair of group g.
	quadrupleSize = 4 * blockSize
	controlOffset = quadrupleSize
	orderOffset   = controlOffset + 2
	recordSize    = orderOffset + 1
)

// generator holds the working memory of Generate. It is all zero between calls.
type generator struct {
	// Two consecutive pairs, hence two keystreams and two hashes, belong to each point.
	keystreams  [2 * MaxPointCount * CellSize]byte
	hashes      [2 * MaxPointCount * blockSize]byte
	targetSeeds [MaxProjectionCount][MaxPointCount * quadrupleSize]byte
	masterKey   [32]byte
	records     []byte
	expansion   expansion
}

var (
	generatorPool = sync.Pool{New: func() any { return new(generator) }}

	// These inputs are read-only.
	zeroCorrections correctionTable
	zeroControls    [2 * MaxPointCount]byte
	zeroCounter     [blockSize]byte
)

// Generate overwrites shares, three disjoint buffers of g.ShareSize() bytes, with
// a submission that XORs each of points[p] into projection p. Every projection
// needs the same number of points, from 1 to g.PointCount, with distinct indices.
// That number is public; any two shares reveal nothing else about the points.
//
// Generate reads 32 bytes from random, which must be cryptographically secure.
// Its branches and memory accesses are independent of the indices and values. It
// is safe for concurrent use, and leaves shares unchanged if it returns an error.
func Generate(g Geometry, c Context, points [][]Point, random io.Reader, shares [GroupCount][]byte) error {
	return generateShares(supportedKernels[0], g, &c, points, random, shares)
}

func generateShares(k kernel, g Geometry, c *Context, points [][]Point, random io.Reader, shares [GroupCount][]byte) error {
	if err := g.Validate(); err != nil {
		return err
	}
	if err := validatePoints(g, points); err != nil {
		return err
	}
	var views [GroupCount]shareView
	for group, share := range shares {
		if len(share) != g.ShareSize() {
			return fmt.Errorf("dpf: shares[%d] has %d bytes, expected %d", group, len(share), g.ShareSize())
		}
		views[group] = splitShare(g, share)
	}
	state := generatorPool.Get().(*generator)
	defer releaseGenerator(state)
	if _, err := io.ReadFull(random, state.masterKey[:]); err != nil {
		return fmt.Errorf("dpf: read %d bytes from random: %w", len(state.masterKey), err)
	}
	// Binding the context keeps the seeds of two rounds independent even if random
	// repeats its output, as it can after a virtual machine snapshot is restored.
	state.masterKey = computeHash(generatorLabel, g, c, state.masterKey[:])
	stream := cipher.NewCTR(newCipher(state.masterKey[:]), zeroCounter[:])
	state.records = slices.Grow(state.records, g.CellCount*recordSize)[:g.CellCount*recordSize]

	// The fields common to all groups are built in share 0 and copied at the end.
	common := &views[0]
	clear(common.auditWords)
	clear(common.correctionWords)
	for projection, targets := range points {
		fillRandom(stream, state.records)
		state.distributeSeeds(&views, projection, targets)
		state.gatherTargetSeeds(projection, targets)
		state.writeCorrectionWords(k, c, common, projection, targets)
	}
	for group := range views {
		view := &views[group]
		copy(view.header, []byte{versionOffset: formatVersion, groupOffset: byte(group), pointCountOffset: byte(len(points[0]))})
		fillRandom(stream, view.salt)
		commitment := computeCommitment(c, view)
		copy(getElement(common.commitments, group, hashSize), commitment[:])
	}
	challenge := computeChallenge(c, common)
	for projection, targets := range points {
		state.writeAuditWords(k, &challenge, common, projection, targets)
	}
	for group := 1; group < GroupCount; group++ {
		copy(views[group].commitments, common.commitments)
		copy(views[group].auditWords, common.auditWords)
		copy(views[group].correctionWords, common.correctionWords)
	}
	return nil
}

func releaseGenerator(state *generator) {
	records := state.records
	clear(records)
	*state = generator{}
	state.records = records[:0]
	generatorPool.Put(state)
}

// validatePoints checks the shape and the indices of points. Its errors omit the
// indices, which are secret.
func validatePoints(g Geometry, points [][]Point) error {
	if len(points) != g.ProjectionCount {
		return fmt.Errorf("dpf: points has %d projections, expected %d", len(points), g.ProjectionCount)
	}
	pointCount := len(points[0])
	if pointCount < 1 || pointCount > g.PointCount {
		return fmt.Errorf("dpf: points[0] has %d points, expected 1 to %d", pointCount, g.PointCount)
	}
	for projection, targets := range points {
		if len(targets) != pointCount {
			return fmt.Errorf("dpf: points[%d] has %d points, expected %d as in points[0]", projection, len(targets), pointCount)
		}
		var violations uint64
		for point := range targets {
			index := targets[point].Index
			violations |= uint64(index|(g.CellCount-1-index)) >> 63
			for previous := range point {
				violations |= computeEqualityMask(index, targets[previous].Index)
			}
		}
		if violations != 0 {
			return fmt.Errorf("dpf: points[%d] needs distinct indices from 0 to %d", projection, g.CellCount-1)
		}
	}
	return nil
}

// computeEqualityMask returns all ones if x equals y and zero otherwise. Both
// must be non-negative.
func computeEqualityMask(x, y int) uint64 {
	return uint64((int64(x^y) - 1) >> 63)
}

func fillRandom(stream cipher.Stream, buffer []byte) {
	clear(buffer)
	stream.XORKeyStream(buffer, buffer)
}

// distributeSeeds writes each group's pairs and control bytes for one projection.
// Groups 0 and 1 get {a, d} and {b, d} in every cell. Group 2 gets {c, d} in a
// target cell, and {a, b}, which cancels the other two pairs, elsewhere.
func (s *generator) distributeSeeds(shares *[GroupCount]shareView, projection int, targets []Point) {
	first, second, third := shares[0].getProjection(projection), shares[1].getProjection(projection), shares[2].getProjection(projection)
	declaredBits := byte(1<<len(targets) - 1)
	for cellIndex := range first.controls {
		var targetMask, targetBits uint64
		for point := len(targets) - 1; point >= 0; point-- {
			mask := computeEqualityMask(cellIndex, targets[point].Index)
			targetMask |= mask
			targetBits = targetBits<<1 | mask&1
		}
		record := (*[recordSize]byte)(s.records[cellIndex*recordSize:])
		first.controls[cellIndex] = record[controlOffset] & declaredBits
		second.controls[cellIndex] = record[controlOffset+1] & declaredBits
		third.controls[cellIndex] = first.controls[cellIndex] ^ second.controls[cellIndex] ^ byte(targetBits)

		a, b := loadBlock(record[:]), loadBlock(record[blockSize:])
		c, d := loadBlock(record[2*blockSize:]), loadBlock(record[3*blockSize:])
		order, offset := record[orderOffset], cellIndex*pairSize
		storePair(first.pairs[offset:], a, d, order)
		storePair(second.pairs[offset:], b, d, order>>1)
		storePair(third.pairs[offset:], a.xor(a.xor(c).and(targetMask)), b.xor(b.xor(d).and(targetMask)), order>>2)
	}
}

// storePair stores x and y, swapped if the least significant bit of order is set.
func storePair(destination []byte, x, y block, order byte) {
	pair := (*[pairSize]byte)(destination)
	difference := x.xor(y).and(-uint64(order & 1))
	x.xor(difference).store(pair[:])
	y.xor(difference).store(pair[blockSize:])
}

// gatherTargetSeeds copies the four seeds of each target cell to targetSeeds. It
// reads every record for every point.
func (s *generator) gatherTargetSeeds(projection int, targets []Point) {
	for point := range targets {
		quadruple := getElement(s.targetSeeds[projection][:], point, quadrupleSize)
		for offset := 0; offset < quadrupleSize; offset += pairSize {
			x, y := selectPair(s.records[offset:], targets[point].Index)
			storePair(quadruple[offset:], x, y, 0)
		}
	}
}

// selectPair returns the two seeds at offset targetIndex*recordSize of records.
func selectPair(records []byte, targetIndex int) (x, y block) {
	targetOffset := targetIndex * recordSize
	for offset := 0; offset+pairSize <= len(records); offset += recordSize {
		pair := (*[pairSize]byte)(records[offset : offset+pairSize : offset+pairSize])
		mask := computeEqualityMask(offset, targetOffset)
		x = x.xor(loadBlock(pair[:]).and(mask))
		y = y.xor(loadBlock(pair[blockSize:]).and(mask))
	}
	return x, y
}

// writeCorrectionWords masks each value with the keystreams of its cell's seeds.
func (s *generator) writeCorrectionWords(k kernel, c *Context, share *shareView, projection int, targets []Point) {
	pairCount := 2 * len(targets)
	s.expansion = expansion{
		pairs:       s.targetSeeds[projection][:pairCount*pairSize],
		hashes:      s.hashes[:pairCount*blockSize],
		cells:       s.keystreams[:pairCount*CellSize],
		controls:    zeroControls[:pairCount],
		corrections: &zeroCorrections,
		counter:     computeCounter(share.geometry, c, projection),
	}
	clear(s.expansion.cells)
	k.expand(&s.expansion)
	words := share.getProjection(projection).correctionWords
	for point := range targets {
		word, keystreams := getElement(words, point, CellSize), getElement(s.keystreams[:], point, 2*CellSize)
		subtle.XORBytes(word, keystreams[:CellSize], keystreams[CellSize:])
		subtle.XORBytes(word, word, targets[point].Value[:])
	}
}

// writeAuditWords hashes the seeds of each target cell under challenge.
func (s *generator) writeAuditWords(k kernel, challenge *[hashSize]byte, share *shareView, projection int, targets []Point) {
	pairCount := 2 * len(targets)
	for pair := range pairCount {
		computeAuditInput(challenge, projection, targets[pair/2].Index).store(s.hashes[pair*blockSize:])
	}
	s.expansion = expansion{pairs: s.targetSeeds[projection][:pairCount*pairSize], hashes: s.hashes[:pairCount*blockSize]}
	k.expand(&s.expansion)
	words := share.getProjection(projection).auditWords
	for point := range targets {
		hashes := getElement(s.hashes[:], point, 2*blockSize)
		subtle.XORBytes(getElement(words, point, blockSize), hashes[:blockSize], hashes[blockSize:])
	}
}
