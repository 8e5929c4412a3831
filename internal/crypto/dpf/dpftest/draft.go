package dpftest

import (
	"math/rand/v2"

	"meridian.example/meridian/internal/crypto/dpf"
)

// Point l of a draft targets cell firstTargetCell+l in every projection.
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
	// The encoded parts are truncated or padded to these sizes.
	earlySize, lateSize int
	// keepsEarlyDigest stops encodeParts from updating the digest that each late part names.
	keepsEarlyDigest bool
}

// projection holds one projection of a share. It has pairs and controls if the group's own key has role 2.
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
	points := GeneratePoints(d.Geometry, pointCount, d.random)
	for index := range d.Geometry.ProjectionCount {
		for point := range points {
			points[point].Slot[index] = uint16(firstTargetCell + point)
		}
	}
	parts, err := GenerateParts(d.Geometry, d.Context, points, d.random)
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

// getLastProjection returns the projection of a group that most cases corrupt.
func (d *draft) getLastProjection(group int) projection {
	f, last := d.shares[group], d.Geometry.ProjectionCount-1
	return projection{f.auditWords[last], f.correctionWords[last], f.key.pairs[last], f.key.controls[last]}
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
	return d.shares[group].getDomain().decodeKey(d.shares[group].key)
}

// zeroDerivedFields replaces the keys by valid ones in which only role 2 is nonzero, so that
// a cell can be copied. A master seed of two equal halves expands to zeros.
func (d *draft) zeroDerivedFields() {
	for group, k := range newKeys(d.Geometry) {
		for index, pairs := range k.pairs {
			for point := range min(len(pairs), int(d.shares[group].getDomain().PointCount)) {
				d.fillRandom(pairs[firstTargetCell+point][0][:])
				k.controls[index][point/8*d.Geometry.CellCount+firstTargetCell+point] = 1 << (point % 8)
			}
		}
		d.shares[group].key = k
	}
}

// editLastProjections applies edit to the last projection of every group.
func (d *draft) editLastProjections(edit func(projection)) {
	for group := range d.shares {
		edit(d.getLastProjection(group))
	}
}

// updateCommitments commits to each group's key.
func (d *draft) updateCommitments() {
	for group, s := range d.shares {
		commitment := s.getDomain().computeCommitment(group, s.key)
		for receiver := range d.shares {
			d.shares[receiver].commitments[group] = commitment
		}
	}
}

// updateProof recomputes the commitments and audit words as an honest member would.
func (d *draft) updateProof() {
	d.updateCommitments()
	for index := range d.Geometry.ProjectionCount {
		for point := range int(d.shares[0].getDomain().PointCount) {
			auditWord := d.hashCell(index, firstTargetCell+point)
			for group := range d.shares {
				d.shares[group].auditWords[index][point] = auditWord
			}
		}
	}
}

// hashCell returns the XOR of the audit hashes of a cell's six seeds.
func (d *draft) hashCell(projectionIndex, cellIndex int) (sum word) {
	challenge := d.shares[0].getDomain().computeChallenge(d.shares[0])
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
	p.pairs[destination] = p.pairs[source]
	for offset := 0; offset < len(p.controls); offset += d.Geometry.CellCount {
		p.controls[offset+destination] = p.controls[offset+source]
	}
}

// withUpdatedProof returns a corruption that applies edit and then updates the proof.
func withUpdatedProof(edit func(*draft)) func(*draft) {
	return func(d *draft) {
		edit(d)
		d.updateProof()
	}
}
