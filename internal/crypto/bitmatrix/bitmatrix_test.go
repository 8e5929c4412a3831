package bitmatrix

import (
	"bytes"
	"crypto/subtle"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"meridian.example/meridian/internal/testutil"
)

func listKernels() []kernel { return append(listVectorKernels(), portableKernel) }

func generateBytes(random *rand.ChaCha8, size int) []byte {
	data := make([]byte, size)
	_, _ = random.Read(data)
	return data
}

func generateTerm(random *rand.ChaCha8, rowCount, rowSize, wordCount int, hasOffsets bool) Term {
	term := Term{Words: generateBytes(random, wordCount*rowSize), Controls: generateBytes(random, rowCount)}
	if hasOffsets {
		term.Offsets = generateBytes(random, len(term.Words))
	}
	for row := range term.Controls {
		term.Controls[row] &= byte(1<<wordCount - 1)
	}
	return term
}

func addTermByDefinition(table []byte, rowSize int, term Term) {
	for rowIndex, control := range term.Controls {
		row := table[rowIndex*rowSize:][:rowSize]
		for word := range MaxWordCount {
			for _, words := range [][]byte{term.Words, term.Offsets} {
				if control>>word&1 == 1 && words != nil {
					subtle.XORBytes(row, row, words[word*rowSize:])
				}
			}
		}
	}
}

// One Multiplier serves all cases, so stale working memory would show.
func TestKernelsMatchTheDefinition(t *testing.T) {
	random, m := rand.NewChaCha8([32]byte{1}), new(Multiplier)
	for _, c := range []struct{ rowCount, rowSize, termCount int }{{1, 128, 1}, {8, 1152, 2}, {13, 1280, 7}, {70, 256, PassTermCount}, {9, 1152, 5}} {
		initial, terms := generateBytes(random, c.rowCount*c.rowSize), make([]Term, c.termCount)
		expected := bytes.Clone(initial)
		for index := range terms {
			terms[index] = generateTerm(random, c.rowCount, c.rowSize, MaxWordCount-index%(MaxWordCount+1), index%2 == 1)
			addTermByDefinition(expected, c.rowSize, terms[index])
		}
		for _, k := range listKernels() {
			actual := bytes.Clone(initial)
			if k.addTerms(m, actual, c.rowSize, terms); !bytes.Equal(actual, expected) {
				t.Errorf("%s differs from the definition for %+v", k.name, c)
			}
		}
	}
	m.Erase()
	if slices.Max(slices.Concat(m.words, m.sums)) != 0 || slices.Max(slices.Concat(m.matrices, m.tileControls, []uint64{0})) != 0 {
		t.Error("Erase left working memory")
	}
}

func TestAddTermsSplitsPasses(t *testing.T) {
	random, terms := rand.NewChaCha8([32]byte{2}), make([]Term, 2*PassTermCount+1)
	actual, expected := make([]byte, 5*ColumnSize), make([]byte, 5*ColumnSize)
	for index := range terms {
		terms[index] = generateTerm(random, 5, ColumnSize, MaxWordCount, false)
		addTermByDefinition(expected, ColumnSize, terms[index])
	}
	if new(Multiplier).AddTerms(actual, ColumnSize, terms); !bytes.Equal(actual, expected) {
		t.Error("the table differs from the definition")
	}
}

func TestIncorrectKernelIsSkipped(t *testing.T) {
	incorrect := kernel{"incorrect", func(*Multiplier, []byte, int, []Term) {}}
	testutil.RequireEqual(t, "selected kernel", selectKernel(append([]kernel{incorrect}, listVectorKernels()...)).name, listKernels()[0].name)
}

func BenchmarkPass(b *testing.B) {
	for _, c := range []struct{ rowCount, rowSize int }{{408, 1280}, {128, 1152}, {384, 1152}, {512, 1152}} {
		random, table, terms := rand.NewChaCha8([32]byte{}), make([]byte, c.rowCount*c.rowSize), make([]Term, PassTermCount)
		for index := range terms {
			terms[index] = generateTerm(random, c.rowCount, c.rowSize, MaxWordCount, false)
		}
		for _, k := range listKernels() {
			b.Run(fmt.Sprintf("%dx%d/%s", c.rowCount, c.rowSize, k.name), func(b *testing.B) {
				m := new(Multiplier)
				for b.Loop() {
					k.addTerms(m, table, c.rowSize, terms)
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(terms)), "ns/term")
			})
		}
	}
}
