//go:build goexperiment.simd && amd64

package bitmatrix

import (
	"encoding/binary"
	"simd/archsimd"
)

// Byte k of what a term adds to a row is a linear function of the row's control byte: an 8 x 8
// bit matrix whose column l is byte k of word l. One GF2P8AFFINEQB instruction applies the
// matrices of eight consecutive bytes to the control bytes of eight rows. The kernel sums one
// tile of the table over all terms in registers, and only then adds it.

const (
	// A tile is tileSize consecutive bytes of each of tileRowCount consecutive rows.
	tileRowCount = 8
	tileSize     = 64
)

type (
	// tileMatrices holds the bit matrix of each byte of a tile's row, for one term.
	tileMatrices = [tileSize]uint64
	quad512      struct{ a, b, c, d archsimd.Uint64x8 }
)

var (
	// byteTransposition transposes a vector that is read as 8 x 8 bytes.
	byteTransposition = func() (indices [64]byte) {
		for index := range indices {
			indices[index] = byte(index%8*8 + index/8)
		}
		return indices
	}()
	// These indices exchange 2 x 2 and 4 x 4 blocks of elements between two vectors.
	lowPairs, highPairs   = [8]uint64{0, 1, 8, 9, 4, 5, 12, 13}, [8]uint64{2, 3, 10, 11, 6, 7, 14, 15}
	lowHalves, highHalves = [8]uint64{0, 1, 2, 3, 8, 9, 10, 11}, [8]uint64{4, 5, 6, 7, 12, 13, 14, 15}
)

func addTermsGFNI(m *Multiplier, table []byte, rowSize int, terms []Term) {
	rowCount := len(table) / rowSize
	bandCount := (rowCount + tileRowCount - 1) / tileRowCount
	// Both buffers are ordered by tile first, and by term second.
	matrices, controls := growBuffer(&m.matrices, rowSize*len(terms)), growBuffer(&m.tileControls, bandCount*len(terms))
	for index := range terms {
		for band := range bandCount {
			controls[band*len(terms)+index] = loadControls(terms[index].Controls[band*tileRowCount:])
		}
		words := m.loadWords(&terms[index], 0, rowSize)
		for offset := 0; offset < rowSize; offset += tileSize {
			setMatrices((*tileMatrices)(matrices[offset*len(terms)+index*tileSize:]), words[offset:], rowSize)
		}
		archsimd.ClearAVXUpperBits()
	}
	var tile [tileRowCount * tileSize / 8]uint64
	for offset := 0; offset < rowSize; offset += tileSize {
		for band := range bandCount {
			sumTile(&tile, matrices[offset*len(terms):], controls[band*len(terms):][:len(terms)])
			for row := range min(tileRowCount, rowCount-band*tileRowCount) {
				target := (*[tileSize]byte)(table[(band*tileRowCount+row)*rowSize+offset:])
				archsimd.LoadUint8x64(target).Xor(archsimd.LoadUint64x8((*[8]uint64)(tile[row*8:])).AsUint8x64()).Store(target)
			}
		}
	}
	archsimd.ClearAVXUpperBits()
}

// loadControls returns the first tileRowCount bytes of controls, padded with zeros.
func loadControls(controls []byte) uint64 {
	if len(controls) < tileRowCount {
		var padded [tileRowCount]byte
		copy(padded[:], controls)
		controls = padded[:]
	}
	return binary.LittleEndian.Uint64(controls)
}

// setMatrices computes the matrices of the first tileSize bytes of each word.
func setMatrices(matrices *tileMatrices, words []byte, rowSize int) {
	loadWord := func(word int) archsimd.Uint64x8 {
		return archsimd.LoadUint8x64((*[tileSize]byte)(words[word*rowSize:])).AsUint64x8()
	}
	transposeElements(matrices, quad512{loadWord(7), loadWord(6), loadWord(5), loadWord(4)}, quad512{loadWord(3), loadWord(2), loadWord(1), loadWord(0)})
	// Byte j of each element selects bit 7-j.
	bitSelectors := archsimd.BroadcastUint64x8(0x0102040810204080).AsUint8x64()
	for offset := 0; offset <= tileSize-8; offset += 8 {
		square := (*[8]uint64)(matrices[offset:])
		bitSelectors.GaloisFieldAffineTransform(transposeBytes(archsimd.LoadUint64x8(square)), 0).AsUint64x8().Store(square)
	}
}

// sumTile sets tile, row by row, to the sum of one term for each element of controls.
func sumTile(tile *[tileSize]uint64, matrices, controls []uint64) {
	var low, high quad512
	for _, control := range controls {
		x, term := archsimd.BroadcastUint64x8(control).AsUint8x64(), (*tileMatrices)(matrices)
		matrices = matrices[tileSize:]
		low.a, low.b = low.a.Xor(applyMatrices(x, term[0:])), low.b.Xor(applyMatrices(x, term[8:]))
		low.c, low.d = low.c.Xor(applyMatrices(x, term[16:])), low.d.Xor(applyMatrices(x, term[24:]))
		high.a, high.b = high.a.Xor(applyMatrices(x, term[32:])), high.b.Xor(applyMatrices(x, term[40:]))
		high.c, high.d = high.c.Xor(applyMatrices(x, term[48:])), high.d.Xor(applyMatrices(x, term[56:]))
	}
	transposeElements(tile,
		quad512{transposeBytes(low.a), transposeBytes(low.b), transposeBytes(low.c), transposeBytes(low.d)},
		quad512{transposeBytes(high.a), transposeBytes(high.b), transposeBytes(high.c), transposeBytes(high.d)})
}

func applyMatrices(controls archsimd.Uint8x64, matrices []uint64) archsimd.Uint64x8 {
	return controls.GaloisFieldAffineTransform(archsimd.LoadUint64x8((*[8]uint64)(matrices)), 0).AsUint64x8()
}

func transposeBytes(square archsimd.Uint64x8) archsimd.Uint64x8 {
	return square.AsUint8x64().Permute(archsimd.LoadUint8x64(&byteTransposition)).AsUint64x8()
}

// transposeElements sets output[8*j+i] to element j of vector i, of the vectors of low and then high.
func transposeElements(output *[tileSize]uint64, low, high quad512) {
	first, second := archsimd.LoadUint64x8(&lowPairs), archsimd.LoadUint64x8(&highPairs)
	low = quad512{low.a.InterleaveLoGrouped(low.b), low.a.InterleaveHiGrouped(low.b), low.c.InterleaveLoGrouped(low.d), low.c.InterleaveHiGrouped(low.d)}
	low = quad512{low.a.ConcatPermute(low.c, first), low.b.ConcatPermute(low.d, first), low.a.ConcatPermute(low.c, second), low.b.ConcatPermute(low.d, second)}
	high = quad512{high.a.InterleaveLoGrouped(high.b), high.a.InterleaveHiGrouped(high.b), high.c.InterleaveLoGrouped(high.d), high.c.InterleaveHiGrouped(high.d)}
	high = quad512{high.a.ConcatPermute(high.c, first), high.b.ConcatPermute(high.d, first), high.a.ConcatPermute(high.c, second), high.b.ConcatPermute(high.d, second)}
	first, second = archsimd.LoadUint64x8(&lowHalves), archsimd.LoadUint64x8(&highHalves)
	storeHalves := func(index int, x, y archsimd.Uint64x8) {
		x.ConcatPermute(y, first).Store((*[8]uint64)(output[8*index:]))
		x.ConcatPermute(y, second).Store((*[8]uint64)(output[8*(index+4):]))
	}
	storeHalves(0, low.a, high.a)
	storeHalves(1, low.b, high.b)
	storeHalves(2, low.c, high.c)
	storeHalves(3, low.d, high.d)
}
