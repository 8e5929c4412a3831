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
