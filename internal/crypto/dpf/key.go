package dpf

import "encoding/binary"

// No branch, loop bound or memory index in this file may depend on a key's content.

// role says which of a key's fields in one projection derive from its master seed.
// The key's encoding holds the others.
type role int

const (
	// roleDerived derives both seeds and the control bytes of each cell.
	roleDerived role = iota
	// roleHalfDerived derives the control bytes and the XOR of the two seeds. If it derived
	// a seed itself, its holder would know that the other one is shared with roleDerived,
	// and could find the targets together with the holder of roleExplicit.
	roleHalfDerived
	// roleExplicit derives nothing.
	roleExplicit
)

// getRole rotates the roles, so that three projections give all keys the same size.
func getRole(keyIndex, projection int) role {
	return role((keyIndex + projection) % GroupCount)
}

// getKeyOffset returns the offset of a projection's fields in the encoding of a key.
func (g Geometry) getKeyOffset(keyIndex, projection int) int {
	offset, encodedCellSizes := saltSize+masterSeedSize, [...]int{roleHalfDerived: blockSize, roleExplicit: pairSize + g.countPlanes()}
	for previous := range projection {
		offset += g.CellCount * encodedCellSizes[getRole(keyIndex, previous)]
	}
	return offset
}

// getKeySize returns the size of the longest key. The others are padded with zeros.
func (g Geometry) getKeySize() (size int) {
	for keyIndex := range GroupCount {
		size = max(size, g.getKeyOffset(keyIndex, g.ProjectionCount))
	}
	return size
}

// key is one of the three keys, as a subslice of an early part.
type key struct {
	geometry          Geometry
	index, pointCount int
	encoded           []byte
}

// getFields returns the encoded seeds and control bytes of a projection. Either may be empty.
func (k key) getFields(projection int) (seeds, controls []byte) {
	fields := k.encoded[k.geometry.getKeyOffset(k.index, projection):k.geometry.getKeyOffset(k.index, projection+1)]
	seedsSize := min(len(fields), k.geometry.CellCount*pairSize)
	return fields[:seedsSize], fields[seedsSize:]
}

// getDeclaredBits returns the bits of a control byte of plane that belong to declared points.
func (k key) getDeclaredBits(plane int) byte {
	return byte(1<<min(max(k.pointCount-plane*planePointCount, 0), planePointCount) - 1)
}

func (k key) getPadding() []byte {
	return k.encoded[k.geometry.getKeyOffset(k.index, k.geometry.ProjectionCount):]
}

// keyDecoder restores the derived fields of keys. The results of its methods are
// read-only, and valid until its next call.
type keyDecoder struct {
	stream, pairs []byte
	unusedHash    [blockSize]byte
	expansion     expansion
}

// decodeProjection returns the two seeds of each cell of a projection, and its planes of control bytes.
func (d *keyDecoder) decodeProjection(kernel kernel, k key, projection int) (pairs, controls []byte) {
	cellCount := k.geometry.CellCount
	switch getRole(k.index, projection) {
	case roleDerived:
		return d.deriveFields(kernel, k, projection, cellCount*pairSize)
	case roleHalfDerived:
		firstSeeds, _ := k.getFields(projection)
		differences, controls := d.deriveFields(kernel, k, projection, cellCount*blockSize)
		d.pairs = resizeBuffer(d.pairs, cellCount*pairSize)
		for cellIndex := range cellCount {
			first, pair := loadBlock(firstSeeds[cellIndex*blockSize:]), (*[pairSize]byte)(d.pairs[cellIndex*pairSize:])
			first.store(pair[:])
			first.xor(loadBlock(differences[cellIndex*blockSize:])).store(pair[blockSize:])
		}
		return d.pairs, controls
	default:
		return k.getFields(projection)
	}
}

// decodeControls is decodeProjection without the seeds.
func (d *keyDecoder) decodeControls(kernel kernel, k key, projection int) (controls []byte) {
	if getRole(k.index, projection) == roleExplicit {
		_, controls = k.getFields(projection)
	} else {
		_, controls = d.deriveFields(kernel, k, projection, 0)
	}
	return controls
}

// deriveFields expands the master seed into a projection's control bytes and seedsSize more bytes.
func (d *keyDecoder) deriveFields(kernel kernel, k key, projection, seedsSize int) (seeds, controls []byte) {
	controlsSize := k.geometry.countPlanes() * k.geometry.CellCount
	segmentCount := (controlsSize + seedsSize + CellSize - 1) / CellSize
	d.stream = resizeBuffer(d.stream, segmentCount*CellSize)
	clear(d.stream)
	e := &d.expansion
	*e = expansion{pairs: k.encoded[saltSize:][:masterSeedSize], hashes: d.unusedHash[:]}
	binary.LittleEndian.PutUint32(e.counter[4:], uint32(projection))
	for segment := range segmentCount {
		binary.LittleEndian.PutUint32(e.counter[:], uint32(segment))
		e.cells = getElement(d.stream, segment, CellSize)
		kernel.expand(e)
	}
	*e = expansion{}
	controls = d.stream[:controlsSize]
	for plane := k.pointCount / planePointCount; plane < k.geometry.countPlanes(); plane++ {
		planeControls, declaredBits := getElement(controls, plane, k.geometry.CellCount), k.getDeclaredBits(plane)
		for cellIndex := range planeControls {
			planeControls[cellIndex] &= declaredBits
		}
	}
	return d.stream[controlsSize:][:seedsSize], controls
}

func (d *keyDecoder) erase() { eraseBuffers(d.stream, d.pairs, d.unusedHash[:]) }
