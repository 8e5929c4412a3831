package dpf

import (
	"crypto/subtle"
	"fmt"
)

// Submission is one member's share as one group received it, with the results of
// that group's part of the audit.
type Submission struct {
	Context Context
	// Share is untrusted. The accumulator neither modifies nor retains it.
	Share []byte
	// Allowance is the highest point count that the share may declare.
	Allowance int

	// Digest and Tag are the inputs of CheckAudit. Both are zero if Err is set.
	Digest [32]byte
	Tag    [16]byte
	// Err reports a failed local check. The table is then unchanged.
	Err error
}

// Accumulator holds the XOR of the expansions of one group's shares. It is not
// safe for concurrent use: use one per goroutine and drain all into one table.
type Accumulator struct {
	geometry    Geometry
	kernel      kernel
	table       []byte
	auditVector []byte
	corrections *correctionTable
	expansion   expansion
	tagHasher   tagHasher
}

// NewAccumulator returns an accumulator with a zero table. It panics if g is invalid.
func NewAccumulator(g Geometry) *Accumulator {
	if err := g.Validate(); err != nil {
		panic(err)
	}
	return &Accumulator{
		geometry:    g,
		kernel:      supportedKernels[0],
		table:       make([]byte, g.TableSize()),
		auditVector: make([]byte, g.countCells()*blockSize),
		corrections: new(correctionTable),
		tagHasher:   tagHasher{zeroVector: make([]byte, g.countCells()*blockSize)},
	}
}

// Add runs the local checks on each submission and sets its Digest, Tag and Err.
// It XORs the expansion of each share that passes into the table.
func (a *Accumulator) Add(batch []*Submission) {
	for _, submission := range batch {
		share, err := parseShare(a.geometry, submission)
		submission.Digest, submission.Tag, submission.Err = [hashSize]byte{}, [blockSize]byte{}, err
		if err != nil {
			continue
		}
		challenge := computeChallenge(&submission.Context, &share)
		a.expandShare(&submission.Context, &share, &challenge)
		submission.Digest = computeDigest(&submission.Context, &share, &challenge)
		submission.Tag = a.tagHasher.computeTag(&submission.Digest, a.auditVector)
	}
}

// Remove reverses Add for submissions whose Context, Share and Allowance are
// unchanged since. They may have been added to any accumulator that drains into
// the same table. Remove skips a share that fails the local checks, as Add does,
// and does not modify the submissions.
func (a *Accumulator) Remove(batch []*Submission) {
	var unusedChallenge [hashSize]byte // The table does not depend on the challenge.
	for _, submission := range batch {
		if share, err := parseShare(a.geometry, submission); err == nil {
			a.expandShare(&submission.Context, &share, &unusedChallenge)
		}
	}
}

// Drain XORs the accumulated table into table and erases the accumulator, which
// can then be reused. It panics unless table has Geometry.TableSize() bytes.
func (a *Accumulator) Drain(table []byte) {
	if len(table) != len(a.table) {
		panic(fmt.Sprintf("dpf: table size is %d, expected %d", len(table), len(a.table)))
	}
	subtle.XORBytes(table, table, a.table)
	clear(a.table)
	clear(a.auditVector)
	clear(a.corrections[:])
}

// expandShare XORs a checked share into the table and computes its audit vector.
func (a *Accumulator) expandShare(c *Context, share *shareView, challenge *[hashSize]byte) {
	g, pointCount := a.geometry, share.getPointCount()
	for projection := range g.ProjectionCount {
		view := share.getProjection(projection)
		hashes := getElement(a.auditVector, projection, g.CellCount*blockSize)
		for cellIndex := range g.CellCount {
			computeAuditInput(challenge, projection, cellIndex).store(hashes[cellIndex*blockSize:])
		}
		a.corrections.setWords(view.correctionWords[:pointCount*CellSize])
		a.expansion = expansion{
			pairs:       view.pairs,
			hashes:      hashes,
			cells:       getElement(a.table, projection, g.CellCount*CellSize),
			controls:    view.controls,
			corrections: a.corrections,
			counter:     computeCounter(g, c, projection),
		}
		a.kernel.expand(&a.expansion)
		addAuditWords(hashes, view.auditWords[:pointCount*blockSize], view.controls)
	}
	a.expansion = expansion{}
}
