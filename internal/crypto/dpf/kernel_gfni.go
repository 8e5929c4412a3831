//go:build goexperiment.simd && amd64

package dpf

import (
	"encoding/binary"
	"simd/archsimd"
)

// Byte k of a cell's correction is a linear function of its control byte: an 8 x 8 bit
// matrix whose column l is byte k of word l. One GF2P8AFFINEQB instruction applies the
// matrices of eight consecutive bytes to the control bytes of eight cells. The kernel
// sums one tile of the table over all parts in registers, and only then adds it.

const (
	// squareSize is the number of cells, and of bytes of each, that one vector covers.
	squareSize    = 8
	vectorSize512 = squareSize * squareSize
	// A tile is tileByteCount consecutive bytes of each of squareSize consecutive cells.
	tileByteCount   = len(tileMatrices{}) * squareSize
	tileColumnCount = CellSize / tileByteCount
)

// transposeBytes512 transposes a vector that is read as 8 x 8 bytes.
var transposeBytes512 = func() (indices [vectorSize512]byte) {
	for index := range indices {
		indices[index] = byte(index%squareSize*squareSize + index/squareSize)
	}
	return indices
}()

// correctGFNI implements correctionPass with 512-bit GFNI instructions.
func correctGFNI(pass *correctionPass) {
	partCount, rowCount := len(pass.parts), (len(pass.cells)/CellSize+squareSize-1)/squareSize
	// Both buffers are ordered by tile first, and by part second.
	if len(pass.matrices) < tileColumnCount*partCount {
		pass.matrices, pass.tileControls = make([]tileMatrices, tileColumnCount*partCount), make([]uint64, rowCount*partCount)
	}
	for index, part := range pass.parts {
		for row := range rowCount {
			pass.tileControls[row*partCount+index] = loadControls(part.controls[row*squareSize:])
		}
		interleaveWords(pass.matrices[index:], partCount, part.words)
	}
	for column := range tileColumnCount {
		matrices := pass.matrices[column*partCount:][:partCount]
		transposeMatrices(matrices)
		for row := range rowCount {
			correctTile(pass.cells[row*squareSize*CellSize+column*tileByteCount:], matrices, pass.tileControls[row*partCount:])
		}
	}
	archsimd.ClearAVXUpperBits()
}

// loadControls returns the first squareSize bytes of controls, padded with zeros.
func loadControls(controls []byte) uint64 {
	if len(controls) < squareSize {
		var padded [squareSize]byte
		copy(padded[:], controls)
		controls = padded[:]
	}
	return binary.LittleEndian.Uint64(controls)
}

// interleaveWords fills each vector of matrices[column*stride] with the same eight
// bytes of every word, last word first.
func interleaveWords(matrices []tileMatrices, stride int, words []byte) {
	// One sequential copy reads main memory faster than eight interleaved streams.
	var padded [MaxPointCount * CellSize]byte
	copy(padded[:], words)
	for column := range tileColumnCount {
		tile := &matrices[column*stride]
		for element := range MaxPointCount {
			source := (*[tileByteCount]byte)(padded[(MaxPointCount-1-element)*CellSize+column*tileByteCount:])
			tile[0][element], tile[1][element] = binary.LittleEndian.Uint64(source[0:]), binary.LittleEndian.Uint64(source[8:])
			tile[2][element], tile[3][element] = binary.LittleEndian.Uint64(source[16:]), binary.LittleEndian.Uint64(source[24:])
		}
	}
}

// transposeMatrices turns the output of interleaveWords into one bit matrix per byte position.
func transposeMatrices(matrices []tileMatrices) {
	// Byte j of each 64-bit element selects bit 7-j.
	bitSelectors := archsimd.BroadcastUint64x8(0x0102040810204080).AsUint8x64()
	for index := range matrices {
		for vector := range len(matrices[index]) {
			square := &matrices[index][vector]
			bitSelectors.GaloisFieldAffineTransform(transposeBytes(archsimd.LoadUint64x8(square).AsUint8x64()), 0).AsUint64x8().Store(square)
		}
	}
}

func transposeBytes(square archsimd.Uint8x64) archsimd.Uint64x8 {
	return square.Permute(archsimd.LoadUint8x64(&transposeBytes512)).AsUint64x8()
}

// correctTile adds the corrections of all parts to the tile at the start of cells.
func correctTile(cells []byte, matrices []tileMatrices, controls []uint64) {
	var sums tileMatrices
	sumProducts(&sums, matrices, controls)
	order := binary.LittleEndian
	for index := 0; index < squareSize && index*CellSize < len(cells); index++ {
		bytes := (*[tileByteCount]byte)(cells[index*CellSize : index*CellSize+tileByteCount : index*CellSize+tileByteCount])
		order.PutUint64(bytes[0:], order.Uint64(bytes[0:])^sums[0][index])
		order.PutUint64(bytes[8:], order.Uint64(bytes[8:])^sums[1][index])
		order.PutUint64(bytes[16:], order.Uint64(bytes[16:])^sums[2][index])
		order.PutUint64(bytes[24:], order.Uint64(bytes[24:])^sums[3][index])
	}
}

// sumProducts sets sums[v][j] to bytes 8v to 8v+7 of the correction of the tile's cell j.
func sumProducts(sums *tileMatrices, matrices []tileMatrices, controls []uint64) {
	var sum states512
	for index, control := range controls[:len(matrices)] {
		x, tile := archsimd.BroadcastUint64x8(control).AsUint8x64(), &matrices[index]
		sum.a = sum.a.Xor(x.GaloisFieldAffineTransform(archsimd.LoadUint64x8(&tile[0]), 0))
		sum.b = sum.b.Xor(x.GaloisFieldAffineTransform(archsimd.LoadUint64x8(&tile[1]), 0))
		sum.c = sum.c.Xor(x.GaloisFieldAffineTransform(archsimd.LoadUint64x8(&tile[2]), 0))
		sum.d = sum.d.Xor(x.GaloisFieldAffineTransform(archsimd.LoadUint64x8(&tile[3]), 0))
	}
	transposeBytes(sum.a).Store(&sums[0])
	transposeBytes(sum.b).Store(&sums[1])
	transposeBytes(sum.c).Store(&sums[2])
	transposeBytes(sum.d).Store(&sums[3])
}
