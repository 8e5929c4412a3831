package dpftest

import (
	"math/rand/v2"

	"meridian.example/meridian/internal/crypto/dpf"
)

// Point l of each function of a draft targets cell firstTargetCell+l in every projection.
const (
	freeCell = iota
	secondFreeCell
	firstTargetCell
)

// draft is a submission under construction.
type draft struct {
	dpf.Statement
	random *rand.ChaCha8
	shares [dpf.GroupCount]*share
	// number is the index of the function that the methods edit.
	number int
	// The encoded parts are truncated or padded to these sizes.
	earlySize, lateSize int
	// keepsEarlyDigest stops encodeParts from updating the digest that each late part names.
	keepsEarlyDigest bool
}

// projection holds one projection of a function. It has pairs and controls if the group's own key has role 2.
type projection struct {
	auditWords      []word
	correctionWords []dpf.Cell
	pairs           [][2]word
	controls        []byte
}

func (d *draft) fillRandom(buffer []byte) {
	_, _ = d.random.Read(buffer) // ChaCha8.Read never fails.
}

// generateShares replaces the shares by a valid submission of random values.
func (d *draft) generateShares(pointCount int) {
	points, decoys := GeneratePoints(d.Geometry, pointCount, d.random), GeneratePoints(d.Geometry, d.DecoyCount, d.random)
	for index := range d.Geometry.ProjectionCount {
		for point := range points {
			points[point].Slot[index] = uint16(firstTargetCell + point)
		}
		for decoy := range decoys {
			decoys[decoy].Slot[index] = firstTargetCell
		}
	}
	parts, err := GenerateParts(d.Geometry, d.Context, points, decoys, d.random)
	if err != nil {
		panic(err) // canBuild has checked the arguments.
	}
	for group := range d.shares {
		statement := d.Statement
		statement.Group = group
		d.shares[group] = decodeShare(statement, parts.Early[group], parts.Late[group])
	}
}

func (d *draft) encodeParts() (parts Parts) {
	for group, s := range d.shares {
		if !d.keepsEarlyDigest {
			s.earlyDigest = s.computeEarlyDigest()
		}
		early, late := s.encodeParts()
		parts.Early[group], parts.Late[group] = make([]byte, d.earlySize), make([]byte, d.lateSize)
		copy(parts.Early[group], early)
		copy(parts.Late[group], late)
	}
	return parts
}

func (d *draft) getFunction(group int) *function {
	return d.shares[group].functions[d.number]
}

// getLastProjection returns the projection of a group that most cases corrupt.
func (d *draft) getLastProjection(group int) projection {
	f, last := d.getFunction(group), d.Geometry.ProjectionCount-1
	return projection{f.auditWords[last], f.correctionWords[last], f.keys[0].pairs[last], f.keys[0].controls[last]}
}

// findGroup returns the group whose key has role in a projection.
func findGroup(role, projectionIndex int) int {
	return (role + (dpf.GroupCount-1)*projectionIndex) % dpf.GroupCount
}

// getExplicitProjection returns the last projection of the group that has its pairs and controls.
func (d *draft) getExplicitProjection() projection {
	return d.getLastProjection(findGroup(2, d.Geometry.ProjectionCount-1))
}

func (d *draft) decodeOwnKey(group int) DecodedKey {
	return d.shares[group].getDomain(d.number).decodeKey(d.getFunction(group).keys[0])
}

// zeroDerivedFields replaces the keys by valid ones in which only role 2 is nonzero, so that
// a cell can be copied. A master seed of two equal halves expands to zeros.
func (d *draft) zeroDerivedFields() {
	for group, k := range newKeys(d.Geometry) {
		for index, pairs := range k.pairs {
			for point := range min(len(pairs), int(d.shares[group].getDomain(d.number).PointCount)) {
				d.fillRandom(pairs[firstTargetCell+point][0][:])
				k.controls[index][firstTargetCell+point] = 1 << point
			}
		}
		d.getFunction(group).keys[0] = k
	}
}

// editLastProjections applies edit to the last projection of every group.
func (d *draft) editLastProjections(edit func(projection)) {
	for group := range d.shares {
		edit(d.getLastProjection(group))
	}
}

// updateCommitments commits to each group's own key, and gives a decoy's other holder the same key.
func (d *draft) updateCommitments() {
	for group, s := range d.shares {
		f := d.getFunction(group)
		if len(f.keys) > 1 {
			f.keys[1] = d.getFunction((group + 1) % dpf.GroupCount).keys[0]
		}
		commitment := s.getDomain(d.number).computeCommitment(group, f.keys[0])
		for receiver := range d.shares {
			d.getFunction(receiver).commitments[group] = commitment
		}
	}
}

// updateProof recomputes the commitments and audit words as an honest member would.
func (d *draft) updateProof() {
	d.updateCommitments()
	for index := range d.Geometry.ProjectionCount {
		for point := range int(d.shares[0].getDomain(d.number).PointCount) {
			auditWord := d.hashCell(index, firstTargetCell+point)
			for group := range d.shares {
				d.getFunction(group).auditWords[index][point] = auditWord
			}
		}
	}
}

// hashCell returns the XOR of the audit hashes of a cell's six seeds.
func (d *draft) hashCell(projectionIndex, cellIndex int) (sum word) {
	challenge := d.shares[0].getDomain(d.number).computeChallenge(d.getFunction(0))
	for group := range d.shares {
		hash := hashPair(challenge, projectionIndex, cellIndex, d.decodeOwnKey(group).Pairs[projectionIndex][cellIndex])
		xorInto(sum[:], hash[:])
	}
	return sum
}

// copyCell calls zeroDerivedFields, and then duplicates a cell of the last projection.
func (d *draft) copyCell(destination, source int) {
	d.zeroDerivedFields()
	p := d.getExplicitProjection()
	p.pairs[destination], p.controls[destination] = p.pairs[source], p.controls[source]
}

// withUpdatedProof returns a corruption that applies edit and then updates the proof.
func withUpdatedProof(edit func(*draft)) func(*draft) {
	return func(d *draft) {
		edit(d)
		d.updateProof()
	}
}
