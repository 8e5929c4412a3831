package selection

import (
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
)

// gateRows is the garbled table of one AND gate.
type gateRows struct{ garbler, evaluator label }

// correctHashes turns the XOR of the hashes of left and right into the gate's output label.
func (r gateRows) correctHashes(hashes, left, right label) label {
	return hashes.xorIf(left.getPermutationBit(), r.garbler).xorIf(right.getPermutationBit(), r.evaluator.xor(left))
}

// Evaluation is the evaluator's state: one label for each wire.
type Evaluation struct {
	circuit *Circuit
	salt    Salt
	tables  []byte
	labels  []label
}

// NewEvaluation retains tables. The caller has checked that both garblers computed them.
func (c *Circuit) NewEvaluation(tables []byte, salt Salt) (*Evaluation, error) {
	if err := checkSize("tables", tables, c.GetTablesSize()); err != nil {
		return nil, err
	}
	return &Evaluation{circuit: c, salt: salt, tables: tables, labels: make([]label, c.getWireCount())}, nil
}

// SetPairInput checks labels against the commitments for input, in constant
// time. garbler knows input, so a failure tells it nothing.
func (e *Evaluation) SetPairInput(garbler int, input Input, labels []byte) error {
	if err := checkSize("pair labels", labels, e.circuit.GetPairLabelsSize()); err != nil {
		return err
	}
	first, values := e.circuit.pairs[garbler].splitInput(input)
	defer clear(values)
	isValid := 1
	for index, value := range values {
		w := first + wire(index)
		e.labels[w] = decodeLabel(labels[labelSize*index:])
		actual, commitments := e.salt.computeHash(commitmentDomain, w, e.labels[w]), e.tables[e.circuit.getCommitmentOffset(w):]
		isValid &= subtle.ConstantTimeSelect(int(value),
			subtle.ConstantTimeCompare(actual[:], commitments[sha256.Size:2*sha256.Size]),
			subtle.ConstantTimeCompare(actual[:], commitments[:sha256.Size]))
	}
	if isValid != 1 {
		return fmt.Errorf("selection: labels of garbler %d do not encode the pair's input", garbler)
	}
	return nil
}

// Evaluate returns the overflow bit, and the output for Garbling.DecodeOutput.
// The caller has set both pair inputs, and has checked that both garblers sent commonLabels.
func (e *Evaluation) Evaluate(commonLabels []byte) (isOverflow bool, output []byte, err error) {
	c := e.circuit
	if err := checkSize("common labels", commonLabels, c.GetCommonLabelsSize()); err != nil {
		return false, nil, err
	}
	for input := range len(commonLabels) / labelSize {
		e.labels[input] = decodeLabel(commonLabels[labelSize*input:])
	}
	remaining := e.tables
	for index, item := range c.gates {
		w, left, right := wire(c.inputCount+index), e.labels[item.left], e.labels[item.right]
		if !item.isAND {
			e.labels[w] = left.xor(right)
			continue
		}
		hashes := e.salt.hashLabel(garblerHalfDomain, w, left).xor(e.salt.hashLabel(evaluatorHalfDomain, w, right))
		e.labels[w] = gateRows{decodeLabel(remaining), decodeLabel(remaining[labelSize:])}.correctHashes(hashes, left, right)
		remaining = remaining[2*labelSize:]
	}
	outputLabels := make([]label, len(c.outputs))
	for index, w := range c.outputs {
		outputLabels[index] = e.labels[w]
	}
	return e.decodePublicOutput(0) == 1, e.salt.encodeOutput(outputLabels), nil
}

func (e *Evaluation) decodePublicOutput(index int) byte {
	c := e.circuit
	return e.labels[c.outputs[index]].getPermutationBit() ^ e.tables[len(e.tables)-len(c.outputs)+index]
}

// Erase overwrites the labels. The evaluation is unusable afterwards.
func (e *Evaluation) Erase() {
	clear(e.labels)
	*e = Evaluation{}
}

func checkSize(name string, data []byte, expectedSize int) error {
	if len(data) != expectedSize {
		return fmt.Errorf("selection: size of %s is %d bytes, expected %d", name, len(data), expectedSize)
	}
	return nil
}
