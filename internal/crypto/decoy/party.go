package decoy

import (
	"crypto/subtle"
	"errors"
	"fmt"
	"slices"

	"meridian.example/meridian/internal/crypto/cell"
	"meridian.example/meridian/internal/crypto/gf128"
	"meridian.example/meridian/internal/crypto/selection"
	"meridian.example/meridian/ledger"
)

var (
	// ErrVerification reports that one of the other two groups deviated. It does not tell which.
	ErrVerification = errors.New("decoy: verification of the multiplications failed")
	// ErrErased reports the use of a Party or Decoys that has finished, failed or been erased.
	ErrErased = errors.New("decoy: the preparation is used or erased")
)

// Messages holds the body of one step for each side, or nil. A body is a secret of two groups.
type Messages [SideCount][]byte

// Party is one aggregator's part of one preparation. It is not safe for concurrent use.
type Party struct {
	// plan is nil once the party is erased.
	plan   *Plan
	format *cell.Format
	// unit is the sharing of 1. Public values go into the component of groups 2 and 0.
	unit       secret
	generators [SideCount]*generator
	// step is the one that has been sent, and not yet received.
	step int

	// macs[w] is macKey times wires[w], if w is a left operand.
	wires, macs                   []vector
	secretBits, macKey, challenge secret
	// ownTerms are those that the current step has sent.
	ownTerms []gf128.Element

	openedChallenge, openedMACKey gf128.Element
	// macSum and innerProduct must be macKey times leftSum and outputSum.
	macSum, leftSum, innerProduct, outputSum secret
}

// NewParty returns the party of group, and its messages of step 0. format has the geometry of plan.
// Each of seeds is shared with one other group, and must serve no other preparation.
func NewParty(plan *Plan, format *cell.Format, group int, seeds [SideCount][32]byte) (*Party, Messages) {
	if format.Geometry != plan.geometry || group < 0 || group >= ledger.GroupCount {
		panic(fmt.Sprintf("decoy: group is %d and geometry is %+v, expected 0 to 2 and %+v", group, format.Geometry, plan.geometry))
	}
	p := &Party{plan: plan, format: format, wires: make([]vector, plan.wireCount), macs: make([]vector, plan.wireCount)}
	for side := range SideCount {
		p.generators[side] = newGenerator("decoy/components", seeds[side][:])
		if (group+int(side))%ledger.GroupCount == 0 {
			p.unit[side] = gf128.Element{1}
		}
	}
	p.drawInputs()
	return p, p.sendStep()
}

// drawInputs sets the secrets and the wires that need no communication. Squaring and the
// extraction of a bit are linear, so they apply to each component.
func (p *Party) drawInputs() {
	decoyCount := p.plan.attemptCount
	for w := range firstIndexWire + wire(p.plan.countIndexBits()) {
		p.wires[w] = newVector(p.plan.getLength(w))
	}
	for side, source := range p.generators {
		drawn := source.generateElements(3)
		p.secretBits[side], p.macKey[side], p.challenge[side] = drawn[0], drawn[1], drawn[2]
		clear(drawn)
		for w := range cell.ElementCount {
			source.addElements(p.wires[w][side])
		}
		gf128.AddProducts(p.wires[squareWire][side], p.wires[0][side], p.wires[0][side])
		for index := range p.wires[secretBitWire][side] {
			projection, decoy := index/decoyCount, index%decoyCount
			p.wires[secretBitWire][side][index][0] = p.secretBits[side].GetBit(selection.GetBundle(decoy))
			for bit := range p.plan.countIndexBits() {
				value := p.wires[cell.ElementCount-1][side][decoy].GetBit(cell.GetIndexExponent(projection, bit))
				factor := &p.wires[firstIndexWire+wire(bit)][side][index]
				factor[0] = value
				if exponent := 1 << bit; bit < elementIndexBitCount {
					factor[0] ^= p.unit[side][0]
					factor[exponent/64] ^= value << (exponent % 64)
				}
			}
		}
	}
}

// Advance takes the messages of the current step, and returns those of the next. After the last
// step it returns the decoys instead. Any error erases p, and no decoys exist then.
func (p *Party) Advance(received Messages) (Messages, *Decoys, error) {
	if p.plan == nil {
		return Messages{}, nil, ErrErased
	}
	if err := p.receiveStep(received); err != nil {
		p.Erase()
		return Messages{}, nil, err
	}
	if p.step++; p.step < p.plan.GetStepCount() {
		return p.sendStep(), nil, nil
	}
	defer p.Erase()
	return Messages{}, p.collectDecoys(), nil
}

// Erase overwrites the shares of p. It is idempotent.
func (p *Party) Erase() {
	for _, v := range slices.Concat(p.wires, p.macs) {
		v.erase()
	}
	clear(p.ownTerms)
	*p = Party{}
}

func (p *Party) sendStep() (messages Messages) {
	switch p.step - len(p.plan.layers) {
	case stepChallenge:
		messages[Next] = gf128.Append(nil, p.challenge[Previous])
	case stepInnerProduct:
		messages[Previous] = p.maskTerms([]gf128.Element{p.combineGates()})
	case stepMACKey:
		messages[Next] = gf128.Append(nil, p.macKey[Previous])
	case stepMACCheck, stepProductCheck:
		residual := p.computeResidual()
		messages = Messages{Previous: p.hashComponent(residual[Next]), Next: p.hashComponent(residual[Previous])}
	default:
		messages[Previous] = p.maskTerms(p.multiplyLayer(&p.plan.layers[p.step]))
	}
	return messages
}

func (p *Party) receiveStep(received Messages) error {
	for side := range SideCount {
		if expected := p.plan.GetMessageSize(p.step, side); len(received[side]) != expected {
			return fmt.Errorf("decoy: message of step %d from side %d has %d bytes, expected %d", p.step, side, len(received[side]), expected)
		}
	}
	switch p.step - len(p.plan.layers) {
	case stepChallenge:
		p.openedChallenge = p.challenge.sumComponents().Add(gf128.Decode(received[Previous]))
	case stepInnerProduct:
		p.innerProduct = secret{Previous: p.ownTerms[0], Next: gf128.Decode(received[Next])}
	case stepMACKey:
		p.openedMACKey = p.macKey.sumComponents().Add(gf128.Decode(received[Previous]))
	case stepMACCheck, stepProductCheck:
		// The residual is zero exactly if the missing component is the sum of this party's two.
		residual := p.computeResidual()
		expected := p.hashComponent(residual.sumComponents())
		if subtle.ConstantTimeCompare(received[Previous], expected)&subtle.ConstantTimeCompare(received[Next], expected) != 1 {
			return fmt.Errorf("%w in step %d", ErrVerification, p.step)
		}
	default:
		p.storeLayer(&p.plan.layers[p.step], received[Next])
	}
	return nil
}

// maskTerms adds a sharing of zero to terms, which then are the component shared with Previous.
func (p *Party) maskTerms(terms []gf128.Element) []byte {
	for _, source := range p.generators {
		source.addElements(terms)
	}
	p.ownTerms = terms
	return gf128.Append(make([]byte, 0, len(terms)*gf128.Size), terms...)
}

// multiplyLayer returns this party's terms of the MACs and then the gates of l.
func (p *Party) multiplyLayer(l *layer) []gf128.Element {
	maxLength := p.plan.getLength(secretBitWire)
	macKeys := vector{slices.Repeat(p.macKey[Previous:][:1], maxLength), slices.Repeat(p.macKey[Next:][:1], maxLength)}
	defer macKeys.erase()
	terms, offset := make([]gf128.Element, l.elementCount), 0
	for _, w := range l.authenticated {
		addTerms(terms[offset:][:p.plan.getLength(w)], p.wires[w], macKeys)
		offset += p.plan.getLength(w)
	}
	for _, g := range l.gates {
		for index, left := range g.lefts {
			addTerms(terms[offset:][:p.plan.getLength(g.output)], p.wires[left], p.wires[g.rights[index]])
		}
		offset += p.plan.getLength(g.output)
	}
	return terms
}

func (p *Party) storeLayer(l *layer, encoded []byte) {
	remaining := vector{Previous: p.ownTerms, Next: make([]gf128.Element, l.elementCount)}
	gf128.DecodeAll(remaining[Next], encoded)
	takeVector := func(w wire) (v vector) {
		for side := range v {
			v[side], remaining[side] = remaining[side][:p.plan.getLength(w)], remaining[side][p.plan.getLength(w):]
		}
		return v
	}
	for _, w := range l.authenticated {
		p.macs[w] = takeVector(w)
	}
	for _, g := range l.gates {
		p.wires[g.output] = takeVector(g.output)
	}
}

// combineGates draws a weight for every MAC and product, sets the three linear sums, and returns
// this party's term of the inner product.
func (p *Party) combineGates() (term gf128.Element) {
	source := newGenerator("decoy/weights", gf128.Append(nil, p.openedChallenge))
	for _, l := range p.plan.layers {
		for _, w := range l.authenticated {
			weights := source.generateElements(p.plan.getLength(w))
			p.macSum.addWeighted(weights, p.macs[w])
			p.leftSum.addWeighted(weights, p.wires[w])
		}
		for _, g := range l.gates {
			weights := source.generateElements(p.plan.getLength(g.output))
			p.outputSum.addWeighted(weights, p.wires[g.output])
			terms := make([]gf128.Element, len(weights))
			for index, left := range g.lefts {
				addTerms(terms, p.macs[left], p.wires[g.rights[index]])
			}
			term = term.Add(gf128.SumProducts(weights, terms))
			clear(terms)
		}
	}
	return term
}

// computeResidual returns the sharing that the current check requires to be zero.
func (p *Party) computeResidual() secret {
	residual, plain := p.innerProduct, p.outputSum
	if p.step-len(p.plan.layers) == stepMACCheck {
		residual, plain = p.macSum, p.leftSum
	}
	residual.addScaled(p.openedMACKey, plain)
	return residual
}

// hashComponent covers the opened values, which each group has from only one of their two holders.
func (p *Party) hashComponent(component gf128.Element) []byte {
	digest := ledger.ComputeHash("decoy/check", []byte{byte(p.step)}, gf128.Append(nil, p.openedChallenge, p.openedMACKey, component))
	return digest[:]
}
