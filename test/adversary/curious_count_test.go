package adversary

import (
	"crypto/subtle"
	"fmt"
	"math"
	"reflect"
	"slices"
	"testing"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/crypto/count"
	"meridian.example/meridian/internal/crypto/table"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/padding"
	"meridian.example/meridian/ledger"
	"meridian.example/meridian/test/internal/lockstep"
)

// getMessageName returns the name of the field of m that is set, or that of its padding step.
func getMessageName(m *protocol.Message) string {
	if m.PaddingStep != nil {
		return m.PaddingStep.Message.Step.String()
	}
	for field, value := range reflect.ValueOf(*m).Fields() {
		if !value.IsNil() {
			return field.Name
		}
	}
	return ""
}

func (m *roundMessages) findStep(step padding.Step, from, to uint8) *padding.Message {
	return &m.frames[slices.IndexFunc(m.frames, func(f *lockstep.Frame) bool {
		return f.PaddingStep != nil && f.PaddingStep.Message.Step == step && f.From.Server.Group == from && f.To.Server.Group == to
	})].PaddingStep.Message
}

// deriveMask returns the low bits of the mask that the two groups other than outsider share.
func (m *roundMessages) deriveMask(outsider uint8) uint64 {
	pair := slices.Delete([]uint8{0, 1, 2}, int(outsider), int(outsider)+1)
	context := m.findStep(padding.StepSetup, pair[0], pair[1]).Context
	first, second := m.findStep(padding.StepHello, pair[0], pair[1]), m.findStep(padding.StepHello, pair[1], pair[0])
	mask := count.DeriveMask(ledger.ComputeHash("padding/pair-seed", context[:], first.Body[32:], second.Body[32:]))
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
	total := sumShareValues(m.findStep(padding.StepOpening, 0, 1).Body, m.findStep(padding.StepOpening, 1, 2).Body, m.findStep(padding.StepOpening, 2, 0).Body)
	return countView{m, group, m.table, total - m.deriveMask((group+1)%ledger.GroupCount) - m.deriveMask((group+2)%ledger.GroupCount)}
}

func (s sample) addCountView(view countView) {
	s.labels.addValue("real count", float64(view.realCount))
	decoded := table.Decode(view.context, slices.Clone(view.table))
	s.features.addValue("attempt count", float64(len(decoded.Ciphertexts)))
	s.features.addValue("empty cell count", float64(decoded.EmptyCellCount))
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
		if frame.Selection != nil {
			for _, term := range frame.Selection.Terms {
				received.addFlag("own keys", term.AddsOwnKey)
				received.addFlag("next keys", term.AddsNextKey)
				received.addFlag("single keys", term.AddsOwnKey != term.AddsNextKey)
			}
		}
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
				t.Fatalf("the total of round %d is not its real count plus three fresh masks", round.context.Round)
			}
			isSeen[mask] = true
		}
		checkScores(t, fmt.Sprint("group ", group), computeCountScores(rounds, group, func(*countView) {}), "", false)
	}
	checkScores(t, "planted: no padding", computeCountScores(rounds, 0, func(v *countView) { v.table = v.realTable }), "real count from attempt count", true)
	checkScores(t, "planted: no third mask", computeCountScores(rounds, 1, func(v *countView) { v.maskedCount -= v.deriveMask(1) }), "real count from masked count", true)
}

// A group that found the cells of a decoy from its two keys could count the decoys in the table.
func checkDecoysAreHidden(t *testing.T, recorded transcript) {
	computeScores := func(group int, plant func(*observation)) map[string]float64 {
		s, scores := newSample(), map[string]float64{}
		for _, round := range recorded {
			var decoy observation
			for index, view := range round[0].views {
				decoy.views[index] = view.splitFirstDecoy()[0]
			}
			decoy.views[(group+1)%ledger.GroupCount] = round[0].views[group].splitFirstDecoy()[1]
			plant(&decoy)
			s.addCells(&decoy, [2]groupView{decoy.views[group], decoy.views[(group+1)%ledger.GroupCount]})
		}
		s.addScores(scores)
		return scores
	}
	for group := range ledger.GroupCount {
		checkScores(t, fmt.Sprint("group ", group), computeScores(group, func(*observation) {}), "target cell", false)
	}
	checkScores(t, "planted: "+plantedLeaks[0].name, computeScores(0, plantedLeaks[0].plant), plantedLeaks[0].expectedFinding, true)
}

// checkTables checks that each table is the XOR of the members' writes and of K - n other attempts.
func checkTables(t *testing.T, rounds []*roundMessages) {
	for _, round := range rounds {
		cells := make([]byte, len(round.table))
		subtle.XORBytes(cells, round.table, round.realTable)
		decoded := table.Decode(round.context, cells)
		// Each undecoded cell holds at least two attempts, and each attempt is in two cells.
		missingCount := transcriptAttemptCount - round.realCount - len(decoded.Ciphertexts)
		if missingCount < decoded.UndecodedCellCount || missingCount > 2*decoded.UndecodedCellCount {
			t.Fatalf("round %d has %d writes, %d decoys and %d undecoded cells, expected %d attempts",
				round.context.Round, round.realCount, len(decoded.Ciphertexts), decoded.UndecodedCellCount, transcriptAttemptCount)
		}
	}
}
