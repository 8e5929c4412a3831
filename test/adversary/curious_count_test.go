package adversary

import (
	"crypto/subtle"
	"fmt"
	"math"
	"reflect"
	"slices"
	"testing"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/crypto/cell"
	"meridian.example/meridian/internal/crypto/count"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/combine"
	"meridian.example/meridian/ledger"
	"meridian.example/meridian/test/internal/lockstep"
)

// getMessageName returns the name of the field of m that is set, or that of its session step.
func getMessageName(m *protocol.Message) string {
	if m.SessionStep != nil {
		return m.SessionStep.Message.Step.String()
	}
	for field, value := range reflect.ValueOf(*m).Fields() {
		if !value.IsNil() {
			return field.Name
		}
	}
	return ""
}

func (m *roundMessages) findStep(step combine.Step, from, to uint8) *combine.Message {
	return &m.frames[slices.IndexFunc(m.frames, func(f *lockstep.Frame) bool {
		return f.SessionStep != nil && f.SessionStep.Message.Step == step && f.From.Server.Group == from && f.To.Server.Group == to
	})].SessionStep.Message
}

// deriveMask returns the low bits of the mask that the two groups other than outsider share.
func (m *roundMessages) deriveMask(outsider uint8) uint64 {
	pair := slices.Delete([]uint8{0, 1, 2}, int(outsider), int(outsider)+1)
	context := m.findStep(combine.StepSetup, pair[0], pair[1]).Context
	first, second := m.findStep(combine.StepHello, pair[0], pair[1]), m.findStep(combine.StepHello, pair[1], pair[0])
	mask := count.DeriveMask(ledger.ComputeHash("combine/pair-seed", context[:], first.Body[32:], second.Body[32:]))
	return mask.GetLowBits()
}

// countView is what one group knows about a round.
type countView struct {
	*roundMessages
	group uint8
	table []byte
	// maskedCount is the masked total without the two masks that the group knows.
	maskedCount uint64
}

func (m *roundMessages) newCountView(group uint8) countView {
	total := sumShareValues(m.findStep(combine.StepOpening, 0, 1).Body, m.findStep(combine.StepOpening, 1, 2).Body, m.findStep(combine.StepOpening, 2, 0).Body)
	return countView{m, group, m.table, total - m.deriveMask((group+1)%ledger.GroupCount) - m.deriveMask((group+2)%ledger.GroupCount)}
}

func countEmptyCells(table []byte) (emptyCount int) {
	for value := range slices.Chunk(table, cell.Size) {
		if slices.Max(value) == 0 {
			emptyCount++
		}
	}
	return emptyCount
}

func (s sample) addCountView(view countView) {
	s.labels.addValue("real count", float64(view.realCount))
	decoded := view.format.Decode(slices.Clone(view.table))
	s.features.addValue("attempt count", float64(len(decoded.Attempts)))
	s.features.addValue("empty cell count", float64(countEmptyCells(view.table)))
	s.features.addValue("block size", float64(len(must.Get(view.block.MarshalBinary()))))
	s.features.addValue("masked count", float64(byte(view.maskedCount)))

	received := columns{}
	for _, frame := range view.frames {
		if frame.To.Server.Group != view.group {
			continue
		}
		name, encoded := fmt.Sprint(getMessageName(&frame.Message), " of group ", frame.From.Server.Group), codec.Marshal(&frame.Message)
		received.addValue("size of "+name, float64(len(encoded)))
		received.addBitCount("bits of "+name, encoded...)
	}
	for name, values := range received {
		sum := 0.0
		for _, value := range values {
			sum += value
		}
		s.features.addValue(name, sum)
	}
}

// computeCountScores tests the view of group, after plant has edited each round of it.
func computeCountScores(rounds []*roundMessages, group uint8, plant func(*countView)) map[string]float64 {
	s, scores := newSample(), map[string]float64{}
	for _, round := range rounds {
		view := round.newCountView(group)
		plant(&view)
		s.addCountView(view)
	}
	s.addScores(scores)
	return scores
}

// checkScores fails unless a score whose name starts with prefix shows a leak exactly if isLeakExpected.
func checkScores(t *testing.T, description string, scores map[string]float64, prefix string, isLeakExpected bool) {
	t.Helper()
	name, score := findHighestScore(scores, prefix)
	t.Logf("%s: the highest of %d z-scores is %.1f", description, len(scores), score)
	if math.IsNaN(score) || (score > maxZScore) != isLeakExpected {
		t.Errorf("%s: the z-score of %q is %.1f, and isLeakExpected is %t", description, name, score, isLeakExpected)
	}
}

func checkRealCountIsHidden(t *testing.T, rounds []*roundMessages) {
	isSeen := map[uint64]bool{}
	for group := range uint8(ledger.GroupCount) {
		for _, round := range rounds {
			mask := round.deriveMask(group)
			if round.newCountView(group).maskedCount-mask != uint64(round.realCount) || isSeen[mask] {
				t.Fatalf("the total of round %d is not its real count plus three fresh masks", round.round)
			}
			isSeen[mask] = true
		}
		checkScores(t, fmt.Sprint("group ", group), computeCountScores(rounds, group, func(*countView) {}), "", false)
	}
	checkScores(t, "planted: no padding", computeCountScores(rounds, 0, func(v *countView) { v.table = v.realTable }), "real count from attempt count", true)
	checkScores(t, "planted: no third mask", computeCountScores(rounds, 1, func(v *countView) { v.maskedCount -= v.deriveMask(1) }), "real count from masked count", true)
}

// checkTables checks that each table is the XOR of the members' writes and of K - n other attempts.
func checkTables(t *testing.T, rounds []*roundMessages) {
	for _, round := range rounds {
		cells := make([]byte, len(round.table))
		subtle.XORBytes(cells, round.table, round.realTable)
		decoded := round.format.Decode(cells)
		// Each undecoded cell holds at least two attempts, and each attempt is in two cells.
		missingCount := transcriptAttemptCount - round.realCount - len(decoded.Attempts)
		if missingCount < decoded.UndecodedCellCount || missingCount > 2*decoded.UndecodedCellCount {
			t.Fatalf("round %d has %d writes, %d decoys and %d undecoded cells, expected %d attempts",
				round.round, round.realCount, len(decoded.Attempts), decoded.UndecodedCellCount, transcriptAttemptCount)
		}
	}
}
