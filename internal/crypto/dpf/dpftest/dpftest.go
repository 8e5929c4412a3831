// Package dpftest builds valid and malformed submissions and provides a reference
// evaluator. It is for tests only; production code must not import it.
package dpftest

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"

	"meridian.example/meridian/internal/crypto/dpf"
)

// Parts holds each group's early and late part of one submission.
type Parts struct{ Early, Late [dpf.GroupCount][]byte }

// GeneratePoints returns points with random values in independent random slots.
func GeneratePoints(g dpf.Geometry, pointCount int, source *rand.ChaCha8) []dpf.Point {
	points := make([]dpf.Point, pointCount)
	for index := range points {
		for projection := range g.ProjectionCount {
			points[index].Slot[projection] = uint16(source.Uint64() % uint64(g.CellCount))
		}
		_, _ = source.Read(points[index].Value[:]) // ChaCha8.Read never fails.
	}
	return points
}

// GenerateParts returns a valid submission that writes points.
func GenerateParts(g dpf.Geometry, c dpf.Context, points []dpf.Point, random io.Reader) (Parts, error) {
	slots := make([]dpf.Slot, len(points))
	for index := range points {
		slots[index] = points[index].Slot
	}
	parts := dpf.NewParts(g)
	if err := dpf.Generate(g, c, slots, random, parts); err != nil {
		return Parts{}, err
	}
	for index := range points {
		dpf.AddValue(parts.Late, index, &points[index].Value, 1)
	}
	return Parts{Early: parts.Early, Late: [...][]byte{parts.Late, slices.Clone(parts.Late), slices.Clone(parts.Late)}}, nil
}

// Case is one kind of malformed submission. The audit rejects every Case.
type Case struct {
	// Name is unique, and usable as a subtest name or a flag value.
	Name string
	// LocalErr is the error that the local checks of at least one group report. If it
	// is nil, all local checks pass and only dpf.CheckAudit rejects the submission.
	LocalErr error
	// HasWrongSize reports that the early or the late parts do not have the expected size.
	HasWrongSize bool

	// isApplicable is nil if the case exists for every statement.
	isApplicable func(dpf.Statement) bool
	// corrupt turns a valid submission of Allowance points into a malformed one.
	corrupt func(*draft)
}

func listAllCases() []Case { return slices.Concat(localCases, auditCases) }

// ListCases returns the cases that exist for s, in a fixed order. It ignores s.Group, and
// returns none unless the geometry is valid and 1 <= Allowance <= PointCount <= CellCount-2.
func ListCases(s dpf.Statement) []Case {
	return slices.DeleteFunc(listAllCases(), func(c Case) bool { return !c.canBuild(s) })
}

// FindCase returns the case with the given name.
func FindCase(name string) (Case, bool) {
	for _, c := range listAllCases() {
		if c.Name == name {
			return c, true
		}
	}
	return Case{}, false
}

// Build returns a new malformed submission for groups that check s. It ignores s.Group.
func (c Case) Build(s dpf.Statement, random io.Reader) (parts Parts, err error) {
	if !c.canBuild(s) {
		return parts, fmt.Errorf("dpftest: case %q does not exist for geometry %+v and allowance %d", c.Name, s.Geometry, s.Allowance)
	}
	var seed [32]byte
	if _, err := io.ReadFull(random, seed[:]); err != nil {
		return parts, fmt.Errorf("dpftest: read %d bytes from random: %w", len(seed), err)
	}
	d := &draft{Statement: s, random: rand.NewChaCha8(seed), earlySize: s.Geometry.GetEarlySize(), lateSize: s.Geometry.GetLateSize()}
	d.generateShares(s.Allowance)
	c.corrupt(d)
	return d.encodeParts(), nil
}

func (c Case) canBuild(s dpf.Statement) bool {
	g := s.Geometry
	isInRange := g.Validate() == nil && s.Allowance >= 1 && s.Allowance <= g.PointCount && firstTargetCell+g.PointCount <= g.CellCount
	return isInRange && c.corrupt != nil && (c.isApplicable == nil || c.isApplicable(s))
}

func requireAllowance(minimum int) func(dpf.Statement) bool {
	return func(s dpf.Statement) bool { return s.Allowance >= minimum }
}
