package selection

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"errors"

	"meridian.example/meridian/internal/must"
)

// Garbling holds a garbler's secrets. Each input is encoded once: two encodings
// would reveal the offset, and with it every wire.
type Garbling struct {
	circuit *Circuit
	salt    Salt
	offset  label
	// zeroLabels holds for each wire the label of the value 0.
	zeroLabels []label
	// isEncoded is indexed by garbler, followed by the common input.
	isEncoded [GarblerCount + 1]bool
}

// Garble garbles c with free XOR and half gates, and returns the tables for the
// evaluator. It is deterministic. seed is secret, and is used once.
func (c *Circuit) Garble(seed [32]byte, salt Salt) (garbling *Garbling, tables []byte) {
	keystream := make([]byte, labelSize*(1+c.inputCount))
	defer clear(keystream)
	cipher.NewCTR(must.Get(aes.NewCipher(seed[:])), salt[:]).XORKeyStream(keystream, keystream)
	g := &Garbling{circuit: c, salt: salt, offset: decodeLabel(keystream), zeroLabels: make([]label, c.getWireCount())}
	g.offset.low |= 1
	for input := range c.inputCount {
		g.zeroLabels[input] = decodeLabel(keystream[labelSize*(1+input):])
	}

	tables = make([]byte, 0, c.GetTablesSize())
	for index, item := range c.gates {
		output, left, right := wire(c.inputCount+index), g.zeroLabels[item.left], g.zeroLabels[item.right]
		if item.isAND {
			tables = g.appendAND(tables, output, left, right)
		} else {
			g.zeroLabels[output] = left.xor(right)
		}
	}
	for input := c.pairs[0].summand[0]; input < wire(c.inputCount); input++ {
		for value := range byte(2) {
			commitment := salt.computeHash(commitmentDomain, input, g.getLabel(input, value))
			tables = append(tables, commitment[:]...)
		}
	}
	for _, output := range c.outputs {
		tables = append(tables, g.zeroLabels[output].getPermutationBit())
	}
	return g, tables
}

// appendAND appends the two half gates of Zahur, Rosulek and Evans, and sets the label of output.
func (g *Garbling) appendAND(tables []byte, output wire, left, right label) []byte {
	leftHash, rightHash := g.salt.hashLabel(garblerHalfDomain, output, left), g.salt.hashLabel(evaluatorHalfDomain, output, right)
	rows := gateRows{
		garbler:   leftHash.xor(g.salt.hashLabel(garblerHalfDomain, output, left.xor(g.offset))).xorIf(right.getPermutationBit(), g.offset),
		evaluator: rightHash.xor(g.salt.hashLabel(evaluatorHalfDomain, output, right.xor(g.offset))).xor(left),
	}
	g.zeroLabels[output] = rows.correctHashes(leftHash.xor(rightHash), left, right)
	return appendLabel(appendLabel(tables, rows.garbler), rows.evaluator)
}

func (g *Garbling) getLabel(w wire, value byte) label { return g.zeroLabels[w].xorIf(value, g.offset) }

func (g *Garbling) appendInput(labels []byte, inputIndex int, wires inputWires, input Input) []byte {
	if g.isEncoded[inputIndex] {
		panic("selection: an input of one garbling is encoded twice")
	}
	g.isEncoded[inputIndex] = true
	first, values := wires.splitInput(input)
	defer clear(values)
	for index, value := range values {
		labels = appendLabel(labels, g.getLabel(first+wire(index), value))
	}
	return labels
}

// EncodePairInput returns the labels of the input that garbler shares with the evaluator.
func (g *Garbling) EncodePairInput(garbler int, input Input) []byte {
	return g.appendInput(make([]byte, 0, g.circuit.GetPairLabelsSize()), garbler, g.circuit.pairs[garbler], input)
}

// EncodeCommonInput returns the labels of the garblers' own input and of
// maskedTotal, which is n plus all three masks, modulo 2^64.
func (g *Garbling) EncodeCommonInput(maskedTotal uint64, input Input) []byte {
	input.Mask += uint64(g.circuit.attemptCount) - maskedTotal
	labels := appendLabel(make([]byte, 0, g.circuit.GetCommonLabelsSize()), g.getLabel(oneWire, 1))
	return g.appendInput(labels, GarblerCount, g.circuit.common, input)
}

// DecodeOutput authenticates the evaluator's output. For each bundle it
// returns the selection bit XOR its pads, as 0 or 1, in constant time.
func (g *Garbling) DecodeOutput(output []byte) (isOverflow bool, paddedBits []byte, err error) {
	if err := checkSize("output", output, g.circuit.GetOutputSize()); err != nil {
		return false, nil, err
	}
	values, labels := make([]byte, len(g.circuit.outputs)), make([]label, len(g.circuit.outputs))
	for index, w := range g.circuit.outputs {
		values[index] = output[index]&1 ^ g.zeroLabels[w].getPermutationBit()
		labels[index] = g.getLabel(w, values[index])
	}
	if subtle.ConstantTimeCompare(output, g.salt.encodeOutput(labels)) != 1 {
		return false, nil, errors.New("selection: output labels are not authentic")
	}
	return values[0] == 1, values[1:], nil
}

// Erase overwrites the labels. The garbling is unusable afterwards.
func (g *Garbling) Erase() {
	clear(g.zeroLabels)
	*g = Garbling{}
}
