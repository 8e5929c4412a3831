// Package dpftest builds malformed submissions and provides a reference evaluator.
// It is for tests only; production code must not import it.
//
// To send every kind of malformed submission to a cluster:
//
//	for _, malformed := range dpftest.ListCases(geometry, allowance) {
//		shares, err := malformed.Build(geometry, context, allowance, random)
//		...
//	}
package dpftest

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"

	"meridian.example/meridian/internal/crypto/dpf"
)

// Case is one kind of malformed submission. The audit rejects every Case.
type Case struct {
	// Name is unique, and usable as a subtest name or a flag value.
	Name string
	// LocalErr is the error that the local checks of at least one group report. If it
	// is nil, all local checks pass and only dpf.CheckAudit rejects the submission.
	LocalErr error
	// HasWrongSize reports that a share does not have Geometry.ShareSize() bytes.
	HasWrongSize bool

	// isApplicable is nil if the case exists for every geometry and allowance.
	isApplicable func(g dpf.Geometry, allowance int) bool
	// corrupt turns a valid submission of allowance points into a malformed one.
	corrupt func(*draft)
}

// ListCases returns the cases that exist for g and allowance, in a fixed order. It
// returns none unless g is valid and 1 <= allowance <= g.PointCount <= g.CellCount-2.
func ListCases(g dpf.Geometry, allowance int) []Case {
	return slices.DeleteFunc(slices.Concat(localCases, auditCases), func(c Case) bool { return !c.canBuild(g, allowance) })
}

// FindCase returns the case with the given name.
func FindCase(name string) (Case, bool) {
	for _, c := range slices.Concat(localCases, auditCases) {
		if c.Name == name {
			return c, true
		}
	}
	return Case{}, false
}

// Build returns the three groups' shares of a new malformed submission, for groups
// that enforce allowance.
func (c Case) Build(g dpf.Geometry, context dpf.Context, allowance int, random io.Reader) (shares [dpf.GroupCount][]byte, err error) {
	if !c.canBuild(g, allowance) {
		return shares, fmt.Errorf("dpftest: case %q does not exist for geometry %+v and allowance %d", c.Name, g, allowance)
	}
	var seed [32]byte
	if _, err := io.ReadFull(random, seed[:]); err != nil {
		return shares, fmt.Errorf("dpftest: read %d bytes from random: %w", len(seed), err)
	}
	d := &draft{scheme: scheme{g, context}, random: rand.NewChaCha8(seed), size: g.ShareSize()}
	d.generateShares(allowance)
	c.corrupt(d)
	for group, decoded := range d.shares {
		shares[group] = make([]byte, d.size)
		copy(shares[group], slices.Concat(decoded.listFields()...))
	}
	return shares, nil
}

func (c Case) canBuild(g dpf.Geometry, allowance int) bool {
	isInRange := g.Validate() == nil && allowance >= 1 && allowance <= g.PointCount && firstTargetCell+g.PointCount <= g.CellCount
	return isInRange && c.corrupt != nil && (c.isApplicable == nil || c.isApplicable(g, allowance))
}

// Point l of a draft targets cell firstTargetCell+l in every projection.
const (
	freeCell = iota
	secondFreeCell
	firstTargetCell
)

// draft is a submission under construction.
type draft struct {
	scheme
	random *rand.ChaCha8
	shares [dpf.GroupCount]*share
	// size is the length to which each encoded share is truncated or padded.
	size int
}

func (d *draft) fillRandom(buffer []byte) {
	_, _ = d.random.Read(buffer) // ChaCha8.Read never fails.
}

// generateShares replaces the shares by a valid submission of random values.
func (d *draft) generateShares(pointCount int) {
	targets := make([]dpf.Point, pointCount)
	for point := range targets {
		targets[point].Index = firstTargetCell + point
		d.fillRandom(targets[point].Value[:])
	}
	var encoded [dpf.GroupCount][]byte
	for group := range encoded {
		encoded[group] = make([]byte, d.geometry.ShareSize())
	}
	points := slices.Repeat([][]dpf.Point{targets}, d.geometry.ProjectionCount)
	if err := dpf.Generate(d.geometry, d.context, points, d.random, encoded); err != nil {
		panic(err) // canBuild has checked the arguments.
	}
	for group := range encoded {
		d.shares[group] = d.decodeShare(encoded[group])
	}
}

// getLastProjection returns the projection of a group that most cases corrupt.
func (d *draft) getLastProjection(group int) projection {
	return d.shares[group].projections[d.geometry.ProjectionCount-1]
}

// editLastProjections applies edit to the last projection of every group.
func (d *draft) editLastProjections(edit func(projection)) {
	for group := range d.shares {
		edit(d.getLastProjection(group))
	}
}

func (d *draft) updateCommitments() {
	for group, committed := range d.shares {
		commitment := d.computeCommitment(committed)
		for _, s := range d.shares {
			s.commitments[group] = commitment
		}
	}
}

// updateProof recomputes the commitments and audit words as an honest member would.
func (d *draft) updateProof() {
	d.updateCommitments()
	for index := range d.geometry.ProjectionCount {
		for point := range int(d.shares[0].pointCount[0]) {
			auditWord := d.hashCell(index, firstTargetCell+point)
			for _, s := range d.shares {
				s.projections[index].auditWords[point] = auditWord
			}
		}
	}
}

// hashCell returns the XOR of the audit hashes of a cell's six seeds.
func (d *draft) hashCell(projectionIndex, cellIndex int) (sum word) {
	challenge := d.computeChallenge(d.shares[0])
	for _, s := range d.shares {
		hash := hashPair(challenge, projectionIndex, cellIndex, s.projections[projectionIndex].pairs[cellIndex])
		xorInto(sum[:], hash[:])
	}
	return sum
}

// copyCell duplicates a cell of the last projection in every share.
func (d *draft) copyCell(destination, source int) {
	d.editLastProjections(func(p projection) {
		p.pairs[destination], p.controls[destination] = p.pairs[source], p.controls[source]
	})
}

// withUpdatedProof returns a corruption that applies edit and then updates the proof.
func withUpdatedProof(edit func(*draft)) func(*draft) {
	return func(d *draft) {
		edit(d)
		d.updateProof()
	}
}

func requireAllowance(minimum int) func(dpf.Geometry, int) bool {
	return func(_ dpf.Geometry, allowance int) bool { return allowance >= minimum }
}
