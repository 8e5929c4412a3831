// Package bitmatrix multiplies a matrix of bits by a matrix of bytes, over GF(2). It adds to
// each row of a table the words that the row's control bits select.
package bitmatrix

import (
	"bytes"
	"crypto/subtle"
	"fmt"
	"math/rand/v2"
	"slices"
)

const (
	// MaxWordCount is the number of words that one control byte selects from.
	MaxWordCount = 8
	// ColumnSize divides the size of a row in bytes.
	ColumnSize = 128
	// PassTermCount is the number of terms that one pass over the table adds.
	PassTermCount = 64

	// columnTermCount is the number of terms that the AVX2 kernel adds in one visit of a row's column.
	columnTermCount = 4

	nibbleBitCount = 4
	nibbleMask     = 1<<nibbleBitCount - 1
)

// Term adds word l to row j for each set bit l of Controls[j].
type Term struct {
	// Words holds at most MaxWordCount words of the size of a row.
	Words []byte
	// Offsets is nil, or as long as Words. The term then uses the XOR of both.
	Offsets []byte
	// Controls has one byte for each row, and selects only words that are present.
	Controls []byte
}

// Multiplier holds the kernels' working memory. Its zero value is ready for use. It is not safe
// for concurrent use.
type Multiplier struct {
	// words holds the words of up to columnTermCount terms, and sums the XOR of their subsets.
	words, sums  []byte
	matrices     []uint64
	tileControls []uint64
}

// kernel implements AddTerms for 1 to PassTermCount terms. All kernels give identical results.
type kernel struct {
	name     string
	addTerms func(m *Multiplier, table []byte, rowSize int, terms []Term)
}

var (
	portableKernel = kernel{"portable", addTermsPortable}
	activeKernel   = selectKernel(listVectorKernels())
)

// selectKernel returns the first kernel that agrees with the portable one on a fixed input.
// Feature flags are not sufficient, because emulators report instructions that they miscompute.
func selectKernel(kernels []kernel) kernel {
	computeProduct := func(k kernel) []byte {
		const rowCount = 3
		table, term := make([]byte, rowCount*ColumnSize), Term{Words: make([]byte, MaxWordCount*ColumnSize), Controls: []byte{0x5a, 0xc3, 0x27}}
		_, _ = rand.NewChaCha8([32]byte{}).Read(term.Words) // ChaCha8.Read never fails.
		k.addTerms(new(Multiplier), table, ColumnSize, []Term{term})
		return table
	}
	for _, k := range kernels {
		if bytes.Equal(computeProduct(k), computeProduct(portableKernel)) {
			return k
		}
	}
	return portableKernel
}

// AddTerms adds terms to table, whose rows have rowSize bytes. It is fastest for many terms in
// one call. Its branches and memory accesses do not depend on the words or the table's content.
func (m *Multiplier) AddTerms(table []byte, rowSize int, terms []Term) {
	if rowSize%ColumnSize != 0 || len(table)%rowSize != 0 {
		panic(fmt.Sprintf("bitmatrix: rowSize is %d, expected a multiple of %d that divides the table size %d", rowSize, ColumnSize, len(table)))
	}
	for pass := range slices.Chunk(terms, PassTermCount) {
		activeKernel.addTerms(m, table, rowSize, pass)
	}
}

// Erase overwrites the working memory.
func (m *Multiplier) Erase() {
	clear(m.words)
	clear(m.sums)
	clear(m.matrices)
	clear(m.tileControls)
}

// growBuffer returns the first length elements of *buffer, which it first replaces if it is shorter.
func growBuffer[T any](buffer *[]T, length int) []T {
	if len(*buffer) < length {
		clear(*buffer)
		*buffer = make([]T, length)
	}
	return (*buffer)[:length]
}

// loadWords returns the MaxWordCount words of term, of which the absent ones are zero. The result
// is valid until the next call with the same bufferIndex, which is below columnTermCount.
func (m *Multiplier) loadWords(term *Term, bufferIndex, rowSize int) []byte {
	size := MaxWordCount * rowSize
	words := growBuffer(&m.words, columnTermCount*size)[bufferIndex*size:][:size]
	if term.Offsets == nil {
		copy(words, term.Words)
	} else {
		subtle.XORBytes(words, term.Words, term.Offsets)
	}
	clear(words[len(term.Words):])
	return words
}

// addTermsPortable is the method of four Russians, with the subset sums of each nibble.
func addTermsPortable(m *Multiplier, table []byte, rowSize int, terms []Term) {
	sums := growBuffer(&m.sums, 2<<nibbleBitCount*rowSize)
	getSum := func(nibble, subset int) []byte { return sums[(nibble<<nibbleBitCount+subset)*rowSize:][:rowSize] }
	clear(getSum(0, 0))
	clear(getSum(1, 0))
	for index := range terms {
		term := &terms[index]
		words := m.loadWords(term, 0, rowSize)
		for word := range len(term.Words) / rowSize {
			nibble, bit := word/nibbleBitCount, 1<<(word%nibbleBitCount)
			for subset := range bit {
				subtle.XORBytes(getSum(nibble, bit+subset), getSum(nibble, subset), words[word*rowSize:])
			}
		}
		for rowIndex, control := range term.Controls {
			row := table[rowIndex*rowSize:][:rowSize]
			subtle.XORBytes(row, row, getSum(0, int(control&nibbleMask)))
			subtle.XORBytes(row, row, getSum(1, int(control>>nibbleBitCount)))
		}
	}
}
