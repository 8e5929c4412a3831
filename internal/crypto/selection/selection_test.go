package selection

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"meridian.example/meridian/internal/must"
)

// instance is one garbling with random inputs. inputs[GarblerCount] is the garblers' own.
type instance struct {
	inputs     [GarblerCount + 1]Input
	garbling   *Garbling
	evaluation *Evaluation
	pairLabels [GarblerCount][]byte
}

func newInstance(c *Circuit, random *rand.Rand) *instance {
	salt := Salt{byte(random.Uint32())}
	garbling, tables := c.Garble([32]byte{byte(random.Uint32()), byte(random.Uint32())}, salt)
	i := &instance{garbling: garbling, evaluation: must.Get(c.NewEvaluation(tables, salt))}
	for index := range i.inputs {
		i.inputs[index] = Input{Mask: random.Uint64()}
		for range CountBundles(c.attemptCount) {
			i.inputs[index].Pad = append(i.inputs[index].Pad, byte(random.IntN(2)))
		}
	}
	for garbler := range GarblerCount {
		i.pairLabels[garbler] = garbling.EncodePairInput(garbler, i.inputs[garbler])
		must.Succeed(i.evaluation.SetPairInput(garbler, i.inputs[garbler], i.pairLabels[garbler]))
	}
	return i
}

func (i *instance) encodeTotal(total int) []byte {
	return i.garbling.EncodeCommonInput(uint64(total)+i.inputs[0].Mask+i.inputs[1].Mask+i.inputs[2].Mask, i.inputs[GarblerCount])
}

func newSmallInstance() *instance {
	return newInstance(must.Get(NewBundleCircuit(3, 20)), rand.New(rand.NewPCG(1, 1)))
}

func TestInvalidSizesAreRefused(t *testing.T) {
	for _, arguments := range [][2]int{{0, 8}, {MaxAttemptCount + 1, 8}, {4, 0}} {
		if _, err := NewBundleCircuit(arguments[0], arguments[1]); err == nil {
			t.Errorf("NewBundleCircuit accepts %v", arguments)
		}
	}
	i := newSmallInstance()
	_, tablesErr := i.garbling.circuit.NewEvaluation(nil, Salt{})
	_, _, labelsErr := i.evaluation.Evaluate(nil)
	_, _, outputErr := i.garbling.DecodeOutput(nil)
	if errs := []error{tablesErr, labelsErr, outputErr, i.evaluation.SetPairInput(0, i.inputs[0], nil)}; slices.Contains(errs, nil) {
		t.Errorf("errors for empty inputs are %v", errs)
	}
}

func TestValidLabelOfOtherValueIsRejected(t *testing.T) {
	i := newSmallInstance()
	for garbler, labels := range i.pairLabels {
		for offset := 0; offset < len(labels); offset += labelSize {
			modified := bytes.Clone(labels)
			appendLabel(modified[:offset], decodeLabel(labels[offset:]).xor(i.garbling.offset))
			if i.evaluation.SetPairInput(garbler, i.inputs[garbler], modified) == nil {
				t.Errorf("garbler %d can invert input bit %d", garbler, offset/labelSize)
			}
		}
	}
}

func TestModifiedOutputIsRejected(t *testing.T) {
	i := newSmallInstance()
	_, output, _ := i.evaluation.Evaluate(i.encodeTotal(1))
	for bit := range 8 * len(output) {
		modified := bytes.Clone(output)
		modified[bit/8] ^= 1 << (bit % 8)
		if _, _, err := i.garbling.DecodeOutput(modified); err == nil {
			t.Errorf("output with inverted bit %d is accepted", bit)
		}
	}
}

// A repeated hash input would make two values of the view differ by the offset.
func TestEvaluatorViewDoesNotContainOffset(t *testing.T) {
	i := newInstance(must.Get(NewBundleCircuit(100, 48000)), rand.New(rand.NewPCG(1, 3)))
	_, _, _ = i.evaluation.Evaluate(i.encodeTotal(40))
	view := map[label]bool{{}: true}
	for _, l := range i.evaluation.labels {
		view[l] = true
	}
	for encoded := range slices.Chunk(i.evaluation.tables[:len(i.evaluation.tables)-len(i.evaluation.circuit.outputs)], labelSize) {
		view[decodeLabel(encoded)] = true
	}
	for l := range view {
		if view[l.xor(i.garbling.offset)] {
			t.Fatalf("the view holds label %x and its complement", l)
		}
	}
}

func TestSecondEncodingPanics(t *testing.T) {
	i := newSmallInstance()
	i.encodeTotal(1)
	defer func() {
		if recover() == nil {
			t.Error("one garbling encodes two totals")
		}
	}()
	i.encodeTotal(2)
}

func BenchmarkGarble(b *testing.B) {
	c := must.Get(NewBundleCircuit(128, 48000))
	for b.Loop() {
		c.Garble([32]byte{}, Salt{})
	}
	b.ReportMetric(float64(c.andCount), "AND-gates")
	b.ReportMetric(float64(c.GetTablesSize()), "table-bytes")
}

func BenchmarkEvaluate(b *testing.B) {
	i := newInstance(must.Get(NewBundleCircuit(128, 48000)), rand.New(rand.NewPCG(1, 4)))
	labels := i.encodeTotal(40)
	for b.Loop() {
		_, _, _ = i.evaluation.Evaluate(labels)
	}
}
