package decoy

import (
	"crypto/cipher"
	"encoding/binary"
	"fmt"

	"meridian.example/meridian/internal/crypto/bitmatrix"
	"meridian.example/meridian/internal/crypto/cell"
	"meridian.example/meridian/internal/crypto/gf128"
	"meridian.example/meridian/internal/crypto/selection"
	"meridian.example/meridian/internal/parallel"
)

// termDecoyCount is the number of decoys in one bitmatrix.Term. With the components p and n of a
// cell's coefficient c and of its value v, a party adds c_p (v_p + v_n) + c_n v_p.
const termDecoyCount = bitmatrix.MaxWordCount / int(SideCount)

// Decoys is one aggregator's share of K verified decoys. It serves one table: two selections under
// the same secret bits would reveal their XOR, and a repeated decoy would be recognized.
type Decoys struct {
	// plan is nil once the decoys are erased.
	plan       *Plan
	secretBits [SideCount][]byte
	// words holds v_p + v_n and v_p of each decoy.
	words []byte
	// indexControls has the one-hot vectors by projection, term and cell, and maskControls their
	// products with the secret bits.
	indexControls, maskControls []byte
	// pads[projection] are the two keystreams of a sharing of zero.
	pads [][SideCount]cipher.Stream
}

func (p *Plan) countTerms() int { return (p.attemptCount + termDecoyCount - 1) / termDecoyCount }

// collectDecoys does all work that does not depend on the selection.
func (p *Party) collectDecoys() *Decoys {
	plan := p.plan
	d := &Decoys{plan: plan, words: p.encodeWords(), pads: make([][SideCount]cipher.Stream, plan.geometry.ProjectionCount)}
	for side, source := range p.generators {
		for bundle := range plan.countBundles() {
			d.secretBits[side] = append(d.secretBits[side], byte(p.secretBits[side].GetBit(bundle)))
		}
		for projection := range d.pads {
			d.pads[projection][side] = newGenerator("decoy/pad", gf128.Append(nil, source.generateElements(2)...)).stream
		}
	}
	half := len(plan.monomials) / 2
	d.indexControls, d.maskControls = p.encodeControls(plan.monomials[:half]), p.encodeControls(plan.monomials[half:])
	return d
}

func (p *Party) encodeWords() []byte {
	words := make([]byte, 0, p.plan.attemptCount*int(SideCount)*cell.Size)
	var constant secret
	constant.addScaled(p.format.GetConstant(), p.unit)
	for decoy := range p.plan.attemptCount {
		tag := secret{p.wires[tagWire][Previous][decoy].Add(constant[Previous]), p.wires[tagWire][Next][decoy].Add(constant[Next])}
		for _, v := range p.wires[:cell.ElementCount] {
			words = gf128.Append(words, v[Previous][decoy].Add(v[Next][decoy]))
		}
		words = gf128.Append(words, tag.sumComponents())
		for _, v := range p.wires[:cell.ElementCount] {
			words = gf128.Append(words, v[Previous][decoy])
		}
		words = gf128.Append(words, tag[Previous])
	}
	return words
}

// encodeControls turns monomials into one-hot vectors in place, and transposes those into control bytes.
func (p *Party) encodeControls(monomials []wire) []byte {
	// The vector for index bit 0 is the whole one minus that for index bit 1.
	for bit := 1; bit < len(monomials); bit *= 2 {
		for subset, w := range monomials {
			for side := Previous; side < SideCount && subset&bit == 0; side++ {
				gf128.AddAll(p.wires[w][side], p.wires[monomials[subset|bit]][side])
			}
		}
	}
	plan := p.plan
	cellCount := plan.geometry.CellCount
	controls := make([]byte, plan.geometry.ProjectionCount*plan.countTerms()*cellCount)
	for index := range plan.getLength(secretBitWire) {
		projection, decoy := index/plan.attemptCount, index%plan.attemptCount
		output := controls[(projection*plan.countTerms()+decoy/termDecoyCount)*cellCount:][:cellCount]
		for start := 0; start < 1<<plan.countIndexBits(); start += 8 {
			v, word, shift := &p.wires[monomials[start>>elementIndexBitCount]], start/64%2, start%64
			pairs := spreadBits(byte(v[Previous][index][word]>>shift)) | spreadBits(byte(v[Next][index][word]>>shift))<<1
			// The indices that name one cell are added, which is linear in the shares.
			target := output[start%cellCount:]
			binary.LittleEndian.PutUint64(target, binary.LittleEndian.Uint64(target)^pairs<<(decoy%termDecoyCount*int(SideCount)))
		}
	}
	return controls
}

// spreadBits returns bit i of value as the lowest bit of byte i.
func spreadBits(value byte) uint64 {
	const ones = 0x0101010101010101
	return (uint64(value)*ones&0x8040201008040201 + 0x7f*ones) >> 7 & ones
}

// GetSecretBits returns the component of each bundle's secret bit that is shared with side, as 0
// or 1. It is the pair's selection.Input.Pad, and is overwritten together with d.
func (d *Decoys) GetSecretBits(side Side) []byte { return d.secretBits[side] }

// AddTo adds this group's share of the selected bundles to table, and a sharing of zero, without
// which the share would not be uniform. maskedBundles is the output of the selection circuit: for
// each bundle, its selection bit XOR its secret bit. AddTo erases d, so it succeeds at most once.
// After an error the table is not padded, and must not be revealed.
func (d *Decoys) AddTo(table, maskedBundles []byte) error {
	plan := d.plan
	if plan == nil {
		return ErrErased
	}
	defer d.Erase()
	if len(table) != plan.geometry.GetTableSize() || len(maskedBundles) != plan.countBundles() {
		return fmt.Errorf("decoy: table has %d bytes and maskedBundles %d, expected %d and %d", len(table), len(maskedBundles), plan.geometry.GetTableSize(), plan.countBundles())
	}
	termMasks := make([]byte, plan.countTerms())
	for decoy := range plan.attemptCount {
		termMasks[decoy/termDecoyCount] |= maskedBundles[selection.GetBundle(decoy)] & 1 * 3 << (decoy % termDecoyCount * int(SideCount))
	}
	projectionSize := plan.geometry.CellCount * cell.Size
	parallel.ForEach(plan.geometry.ProjectionCount, func(projection int) {
		d.addProjection(table[projection*projectionSize:][:projectionSize], projection, termMasks)
	})
	return nil
}

// addProjection uses that a selection bit is its masked bit plus its secret bit.
func (d *Decoys) addProjection(cells []byte, projection int, termMasks []byte) {
	const termSize = bitmatrix.MaxWordCount * cell.Size
	cellCount, terms := d.plan.geometry.CellCount, make([]bitmatrix.Term, len(termMasks))
	for index, mask := range termMasks {
		offset := (projection*len(terms) + index) * cellCount
		controls := d.maskControls[offset:][:cellCount]
		for cellIndex, control := range d.indexControls[offset:][:cellCount] {
			controls[cellIndex] ^= control & mask
		}
		terms[index] = bitmatrix.Term{Words: d.words[index*termSize : min((index+1)*termSize, len(d.words))], Controls: controls}
	}
	var multiplier bitmatrix.Multiplier
	defer multiplier.Erase()
	multiplier.AddTerms(cells, cell.Size, terms)
	for _, pad := range d.pads[projection] {
		pad.XORKeyStream(cells, cells)
	}
}

// Erase overwrites the shares of d. It is idempotent.
func (d *Decoys) Erase() {
	for _, buffer := range [][]byte{d.secretBits[Previous], d.secretBits[Next], d.words, d.indexControls, d.maskControls} {
		clear(buffer)
	}
	*d = Decoys{}
}
