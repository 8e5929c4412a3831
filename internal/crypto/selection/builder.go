package selection

// wire is the index of an input, or the input count plus the index of a gate.
type wire int32

const (
	// zeroWire is the constant 0. The builder eliminates it, so it has no label.
	zeroWire wire = -1
	// oneWire is the first input, which the garblers always set to 1.
	oneWire wire = 0
)

type gate struct {
	left, right wire
	isAND       bool // Otherwise the gate is an XOR.
}

// builder constructs a Boolean circuit. Integers are slices of wires, least
// significant bit first. All inputs are added before the first gate.
type builder struct {
	inputCount int
	andCount   int
	gates      []gate
}

func (b *builder) getWireCount() int { return b.inputCount + len(b.gates) }

func (b *builder) addInput(width int) []wire {
	wires := make([]wire, width)
	for index := range wires {
		wires[index] = wire(b.inputCount + index)
	}
	b.inputCount += width
	return wires
}

func (b *builder) addGate(g gate) wire {
	b.gates = append(b.gates, g)
	return wire(b.getWireCount() - 1)
}

func (b *builder) addXOR(left, right wire) wire {
	switch {
	case left == zeroWire:
		return right
	case right == zeroWire:
		return left
	}
	return b.addGate(gate{left: left, right: right})
}

func (b *builder) addAND(left, right wire) wire {
	switch {
	case left == zeroWire || right == oneWire:
		return left
	case right == zeroWire || left == oneWire:
		return right
	}
	b.andCount++
	return b.addGate(gate{left: left, right: right, isAND: true})
}

// sumIntegers adds two integers of the same width, with one AND gate per bit.
func (b *builder) sumIntegers(left, right []wire) []wire {
	sum, carry := make([]wire, len(left)), zeroWire
	for index := range sum {
		leftAndCarry := b.addXOR(left[index], carry)
		sum[index] = b.addXOR(leftAndCarry, right[index])
		carry = b.addXOR(carry, b.addAND(leftAndCarry, b.addXOR(right[index], carry)))
	}
	return sum
}
