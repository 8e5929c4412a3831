package dpf

import "crypto/subtle"

const nibbleBitCount = 4

// correctionTable holds, for each nibble of a control byte, the XOR of every
// subset of its four correction words (the method of four Russians). The entries
// for the empty subsets are always zero.
type correctionTable [2][1 << nibbleBitCount]Cell

// setWords computes the entries for all subsets of words. Other entries keep
// their values; a share that passed the local checks does not select them.
func (t *correctionTable) setWords(words []byte) {
	for point := range len(words) / CellSize {
		sums, bit := &t[point/nibbleBitCount], 1<<(point%nibbleBitCount)
		for subset := range bit {
			subtle.XORBytes(sums[bit+subset][:], sums[subset][:], getElement(words, point, CellSize))
		}
	}
}

// getSums returns two cells whose XOR is that of the words that control selects.
func (t *correctionTable) getSums(control byte) (low, high *Cell) {
	return &t[0][control%(1<<nibbleBitCount)], &t[1][control>>nibbleBitCount]
}

// passShareCount is the number of late parts that one pass over the table adds.
const passShareCount = 64

// correctionPass describes the addition of at most passShareCount late parts to n
// cells. For each part, each cell j and each set bit l of the part's controls[j],
// the kernel computes
//
//	cells[j] ^= words[l]
type correctionPass struct {
	// These fields are the kernels' working memory. The tables come first so that they are
	// aligned to a cache line.
	table        correctionTable
	columnSums   [2]columnSums
	matrices     []tileMatrices
	tileControls []uint64

	parts []latePart
	cells []byte // n*CellSize bytes
}

// A column is the same columnSize consecutive bytes of every cell.
const columnSize = 256

// columnPart is one cell's part of a column.
type columnPart [columnSize]byte

// columnSums is a correctionTable for one column. It takes 8 KB.
type columnSums [2][1 << nibbleBitCount]columnPart

// tileMatrices holds an 8 x 8 bit matrix for each of 32 consecutive bytes of a cell.
type tileMatrices [4][8]uint64

type latePart struct {
	words    []byte // at most MaxPointCount cells
	controls []byte // n bytes, which select only words that are present
}

// correctPortable implements correctionPass one part at a time.
func correctPortable(pass *correctionPass) {
	for _, part := range pass.parts {
		pass.table.setWords(part.words)
		for index, control := range part.controls {
			low, high := pass.table.getSums(control)
			xorCellsPortable((*Cell)(pass.cells[index*CellSize:]), low, high)
		}
	}
}
