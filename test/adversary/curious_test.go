package adversary

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"meridian.example/meridian/internal/crypto/dpf"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
	"meridian.example/meridian/test/internal/dishonest"
)

// maxZScore is exceeded by an independent feature with a probability of 2 in 10^9.
const maxZScore = 6

// sample has one column per secret label and one per observable feature.
type sample struct{ labels, features columns }

type columns map[string][]float64

func newSample() sample { return sample{columns{}, columns{}} }

func (c columns) addValue(name string, value float64) { c[name] = append(c[name], value) }

func (c columns) addFlag(name string, isSet bool) {
	if c.addValue(name, 0); isSet {
		c[name][len(c[name])-1] = 1
	}
}

func (c columns) addBitCount(name string, data ...byte) {
	count := 0
	for ; len(data) >= 8; data = data[8:] {
		count += bits.OnesCount64(binary.LittleEndian.Uint64(data))
	}
	for _, value := range data {
		count += bits.OnesCount8(value)
	}
	c.addValue(name, float64(count))
}

func computeCovariance(xs, ys []float64) float64 {
	var xSum, ySum, productSum float64
	for index, x := range xs {
		xSum, ySum, productSum = xSum+x, ySum+ys[index], productSum+x*ys[index]
	}
	count := float64(len(xs))
	return (productSum - xSum*ySum/count) / count
}

// addScores adds the z-score of the correlation of every label with every feature.
func (s sample) addScores(scores map[string]float64) {
	for label, labels := range s.labels {
		for feature, values := range s.features {
			score := 0.0
			if slices.Min(values) != slices.Max(values) {
				score = math.Abs(computeCovariance(labels, values)) * math.Sqrt(float64(len(values))/computeCovariance(labels, labels)/computeCovariance(values, values))
			}
			scores[label+" from "+feature] = score
		}
	}
}

// deriveSeed is how a compressed share would derive a cell's seed from a master seed.
func deriveSeed(masterSeed []byte, cell int) []byte {
	hash := sha256.Sum256(append(slices.Clone(masterSeed), byte(cell)))
	return hash[:seedSize]
}

func (s sample) addCells(o *observation, views [2]groupView) {
	first, second := views[0], views[1]
	for cell := range first.controls {
		s.labels.addFlag("target cell", o.isTarget(cell))
		s.labels.addFlag("cell with an entry", slices.ContainsFunc(o.attempts, func(a position) bool { return slices.Contains(a.cells, cell) }))
		for pattern, name := range []string{"equal seeds 0,0", "equal seeds 0,1", "equal seeds 1,0", "equal seeds 1,1"} {
			s.features.addFlag(name, bytes.Equal(first.getSeed(cell, pattern/2), second.getSeed(cell, pattern%2)))
		}
		s.features.addBitCount("XOR of control bits", first.controls[cell]^second.controls[cell])
		for index, prefix := range []string{"first ", "second "} {
			view := views[index]
			low, high := view.getSeed(cell, 0), view.getSeed(cell, 1)
			s.features.addBitCount(prefix+"control bits", view.controls[cell])
			s.features.addBitCount(prefix+"seed bits", slices.Concat(low, high)...)
			s.features.addFlag(prefix+"seed order", bytes.Compare(low, high) < 0)
			s.features.addFlag(prefix+"derivable seed", bytes.Contains(slices.Concat(low, high), deriveSeed(view.salt, cell)))
		}
	}
}

func (s sample) addSubmission(views [2]groupView, honestItem protocol.AuditItem) {
	s.features.addBitCount("honest tag", honestItem.Tag[:]...)
	s.features.addValue("sum of count shares", float64(byte(sumShareValues(views[0].countShare, views[1].countShare))))
	s.features.addBitCount("honest digest", honestItem.Digest[:]...)
	for index, prefix := range []string{"first ", "second "} {
		view := views[index]
		s.features.addValue(prefix+"upload size", float64(view.uploadSize))
		s.features.addValue(prefix+"early arrival time", view.earlyOffset.Seconds())
		s.features.addValue(prefix+"late arrival time", view.lateOffset.Seconds())
		s.features.addValue(prefix+"count share value", float64(view.countShare[0]))
		s.features.addValue(prefix+"point count", float64(view.header[dishonest.PointCountOffset]))
		for name, field := range map[string][]byte{
			"commitments": view.commitments, "audit words": view.auditWords, "early words": view.earlyWords, "late words": view.lateWords,
			"early digest": view.earlyDigest, "count proof": view.countProof, "count share": view.countShare, "keys": view.keys,
			"salt": view.salt, "seeds": view.pairs, "controls": view.controls,
		} {
			s.features.addBitCount(prefix+name, field...)
		}
	}
}

// addPairs adds every pair of a round's ciphertexts, once per projection.
func (s sample) addPairs(round []*observation) {
	var attempts []position
	var authors []*observation
	for _, o := range round {
		attempts, authors = append(attempts, o.attempts...), append(authors, slices.Repeat([]*observation{o}, len(o.attempts))...)
	}
	for index, first := range attempts {
		for otherIndex, second := range attempts[:index] {
			for projection, cell := range first.cells {
				s.labels.addFlag("same author", authors[index] == authors[otherIndex])
				s.features.addFlag("shared cell", cell == second.cells[projection])
				s.features.addValue("cell distance", math.Cos(2*math.Pi*float64(cell-second.cells[projection])/float64(transcriptGeometry.CellCount)))
				// Each projection takes another harmonic, so that its rows are uncorrelated.
				s.features.addValue("batch distance", math.Cos(2*math.Pi*float64(projection+1)*(first.batchPosition-second.batchPosition)))
			}
		}
	}
}

// computeScores tests the view of the two groups other than honest.
func (t transcript) computeScores(honest int) map[string]float64 {
	cells, submissions, singleWrites, pairs := newSample(), newSample(), newSample(), newSample()
	for _, round := range t {
		pairs.addPairs(round)
		for _, o := range round {
			views := [2]groupView{o.views[(honest+1)%ledger.GroupCount], o.views[(honest+2)%ledger.GroupCount]}
			cells.addCells(o, views)
			submissions.labels.addFlag("author", len(o.attempts) > 0)
			submissions.labels.addValue("entry count", float64(len(o.attempts)))
			submissions.addSubmission(views, o.views[honest].item)
			if len(o.attempts) == 1 {
				singleWrites.labels.addValue("slot row", float64(o.attempts[0].cells[0]))
				singleWrites.labels.addValue("slot column", float64(o.attempts[0].cells[1]))
				singleWrites.addSubmission(views, o.views[honest].item)
			}
		}
	}
	scores := map[string]float64{}
	for _, s := range []sample{cells, submissions, singleWrites, pairs} {
		s.addScores(scores)
	}
	return scores
}

// generateGuessableShares returns the shares of a generator that is seeded by the round.
func generateGuessableShares(context dpf.Context) (fields [ledger.GroupCount]shareFields) {
	parts := dpf.NewParts(transcriptGeometry)
	must.Succeed(dpf.Generate(transcriptGeometry, context, []dpf.Slot{{}}, rand.NewChaCha8([32]byte{byte(context.Round)}), parts))
	for group := range fields {
		fields[group] = splitShare(group, parts.Early[group], parts.Late)
	}
	return fields
}

// countPredictableSeeds counts the seeds of group that occurred before or can be guessed.
func (t transcript) countPredictableSeeds(group int) (count int) {
	isKnown := map[[seedSize]byte]bool{}
	for _, o := range slices.Concat(t...) {
		for seed := range slices.Chunk(slices.Concat(generateGuessableShares(o.context)[group].pairs, o.views[group].pairs), seedSize) {
			if isKnown[[seedSize]byte(seed)] {
				count++
			}
			isKnown[[seedSize]byte(seed)] = true
		}
	}
	return count
}

// orderPairs stores the pairs as (a,b) (b,c) (c,a), or (a,d) (b,d) (c,d) in a target
// cell, and then swaps all three in the cells that isSwapped selects.
func orderPairs(o *observation, isSwapped func(cell int) bool) {
	for cell := range o.views[0].controls {
		for group, view := range o.views {
			next, low, high := o.views[(group+1)%ledger.GroupCount], view.getSeed(cell, 0), view.getSeed(cell, 1)
			if isLowShared := bytes.Equal(low, next.getSeed(cell, 0)) || bytes.Equal(low, next.getSeed(cell, 1)); isLowShared != isSwapped(cell) {
				copy(view.pairs[2*cell*seedSize:], slices.Concat(high, low))
			}
		}
	}
}

// plantedLeaks edit an observation to what a member with that defect would have sent.
var plantedLeaks = []struct {
	name, expectedFinding string
	plant                 func(*observation)
}{
	{"pairs are not shuffled", "target cell from equal seeds", func(o *observation) { orderPairs(o, func(int) bool { return false }) }},
	{"groups share the shuffle bit", "target cell from equal seeds", func(o *observation) {
		orderPairs(o, func(cell int) bool { return deriveSeed(o.views[0].salt, cell)[0]&1 == 0 })
	}},
	{"seeds outside targets derive from a master seed", "target cell from first derivable seed", func(o *observation) {
		for cell := range o.views[0].controls {
			for group, view := range o.views {
				if !o.isTarget(cell) {
					copy(view.getSeed(cell, 1), deriveSeed(view.salt, cell))
					copy(o.views[(group+1)%ledger.GroupCount].getSeed(cell, 0), view.getSeed(cell, 1))
				}
			}
		}
	}},
	{"an author's entries avoid each other's cells", "same author from shared cell", func(o *observation) {
		isUsed, cellCount := map[int]bool{}, transcriptGeometry.CellCount
		random := rand.New(rand.NewChaCha8(sha256.Sum256(o.views[0].salt)))
		for _, a := range o.attempts {
			for projection := range a.cells {
				for isUsed[a.cells[projection]] {
					a.cells[projection] = projection*cellCount + random.IntN(cellCount)
				}
				isUsed[a.cells[projection]] = true
			}
		}
	}},
	{"only used points are declared", "entry count from first point count", func(o *observation) {
		for _, view := range o.views {
			view.header[dishonest.PointCountOffset] = byte(max(1, len(o.attempts)))
		}
	}},
}

func (t transcript) plantLeak(plant func(*observation)) transcript {
	planted := t.clone()
	for _, o := range slices.Concat(planted...) {
		plant(o)
	}
	return planted
}

// findHighestScore returns the highest score whose name starts with prefix. A constant
// label gives NaN.
func findHighestScore(scores map[string]float64, prefix string) (highestName string, highest float64) {
	for name, score := range scores {
		if strings.HasPrefix(name, prefix) && (score > highest || math.IsNaN(score)) {
			highestName, highest = name, score
		}
	}
	return highestName, highest
}

func TestCuriousServers(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	recorded, rounds := recordTranscript(t)
	t.Run("two groups learn no author", func(t *testing.T) { checkAuthorsAreHidden(t, recorded) })
	t.Run("one group learns no real count", func(t *testing.T) { checkRealCountIsHidden(t, rounds) })
	t.Run("tables hold the writes and decoys", func(t *testing.T) { checkTables(t, rounds) })
}

func checkAuthorsAreHidden(t *testing.T, recorded transcript) {
	for _, o := range slices.Concat(recorded...) {
		first, second, third := o.views[0].item, o.views[1].item, o.views[2].item
		if !dpf.CheckAudit([3][32]byte{first.Digest, second.Digest, third.Digest}, [3][16]byte{first.Tag, second.Tag, third.Tag}) {
			t.Fatalf("two groups cannot predict the third group's item for member %d in round %d", o.context.Member, o.context.Round)
		}
	}
	for honest := range ledger.GroupCount {
		scores := recorded.computeScores(honest)
		name, score := findHighestScore(scores, "")
		t.Logf("without group %d: the highest of %d z-scores is %.1f", honest, len(scores), score)
		if score > maxZScore || math.IsNaN(score) {
			t.Errorf("the groups other than %d can infer %s", honest, name)
		}
		if count := recorded.countPredictableSeeds(honest); count > 0 {
			t.Errorf("%d seeds of group %d are repeated or guessable", count, honest)
		}
	}

	for index, leak := range plantedLeaks {
		_, score := findHighestScore(recorded.plantLeak(leak.plant).computeScores(index%ledger.GroupCount), leak.expectedFinding)
		if t.Logf("%s: the z-score is %.1f", leak.name, score); score <= maxZScore {
			t.Errorf("the planted leak %q was not detected", leak.name)
		}
	}
	for name, getSource := range map[string]func(*observation) shareFields{
		"seeds are reused in later rounds":     func(o *observation) shareFields { return recorded[0][o.context.Member].views[0].shareFields },
		"the generator is seeded by the round": func(o *observation) shareFields { return generateGuessableShares(o.context)[0] },
	} {
		if recorded.plantLeak(func(o *observation) { o.views[0].pairs = getSource(o).pairs }).countPredictableSeeds(0) == 0 {
			t.Errorf("the planted leak %q was not detected", name)
		}
	}
}
