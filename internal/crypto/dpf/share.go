package dpf

import (
	"bytes"
	"errors"
	"fmt"
)

const (
	formatVersion = 1

	versionOffset    = 0
	groupOffset      = 1
	pointCountOffset = 2
	headerSize       = 3

	hashSize = 32
	saltSize = 32
	pairSize = 2 * blockSize
)

// The local checks report these errors, wrapped, in [Submission.Err].
var (
	// ErrFormat reports a wrong share size, format version or group index.
	ErrFormat = errors.New("dpf: invalid share format")
	// ErrPointCount reports a declared point count of zero or above the allowance.
	ErrPointCount = errors.New("dpf: invalid point count")
	// ErrPadding reports nonzero data for a point beyond the declared count.
	ErrPadding = errors.New("dpf: undeclared point is not zero")
	// ErrRank reports linearly dependent audit words.
	ErrRank = errors.New("dpf: audit words are linearly dependent")
	// ErrCommitment reports a share that was altered or belongs to another context.
	ErrCommitment = errors.New("dpf: share does not match its commitment")
)

// ShareSize returns the size of one group's share in bytes. It does not depend
// on the number of points that the share declares.
func (g Geometry) ShareSize() int {
	return headerSize + GroupCount*hashSize + g.ProjectionCount*g.PointCount*(blockSize+CellSize) +
		saltSize + g.countCells()*(pairSize+1)
}

// shareView holds the fields of an encoded share as subslices of it.
type shareView struct {
	geometry        Geometry
	header          []byte
	commitments     []byte
	auditWords      []byte
	correctionWords []byte
	salt            []byte
	pairs           []byte
	controls        []byte
}

// projectionView holds the parts of a share that belong to one projection.
type projectionView struct {
	auditWords, correctionWords, pairs, controls []byte
}

// splitShare locates the fields of share, which must have g.ShareSize() bytes.
func splitShare(g Geometry, share []byte) shareView {
	takeField := func(size int) []byte {
		field := share[:size:size]
		share = share[size:]
		return field
	}
	return shareView{
		geometry:        g,
		header:          takeField(headerSize),
		commitments:     takeField(GroupCount * hashSize),
		auditWords:      takeField(g.ProjectionCount * g.PointCount * blockSize),
		correctionWords: takeField(g.ProjectionCount * g.PointCount * CellSize),
		salt:            takeField(saltSize),
		pairs:           takeField(g.countCells() * pairSize),
		controls:        takeField(g.countCells()),
	}
}

func (s *shareView) getPointCount() int {
	return int(s.header[pointCountOffset])
}

func (s *shareView) getProjection(projection int) projectionView {
	g := s.geometry
	return projectionView{
		auditWords:      getElement(s.auditWords, projection, g.PointCount*blockSize),
		correctionWords: getElement(s.correctionWords, projection, g.PointCount*CellSize),
		pairs:           getElement(s.pairs, projection, g.CellCount*pairSize),
		controls:        getElement(s.controls, projection, g.CellCount),
	}
}

// parseShare runs every local check on an untrusted submission.
func parseShare(g Geometry, submission *Submission) (shareView, error) {
	if len(submission.Share) != g.ShareSize() {
		return shareView{}, fmt.Errorf("%w: size is %d, expected %d", ErrFormat, len(submission.Share), g.ShareSize())
	}
	share := splitShare(g, submission.Share)
	if version := share.header[versionOffset]; version != formatVersion {
		return shareView{}, fmt.Errorf("%w: version is %d, expected %d", ErrFormat, version, formatVersion)
	}
	group := int(share.header[groupOffset])
	if group >= GroupCount {
		return shareView{}, fmt.Errorf("%w: group is %d, expected 0 to %d", ErrFormat, group, GroupCount-1)
	}
	pointCount := share.getPointCount()
	if limit := min(submission.Allowance, g.PointCount); pointCount < 1 || pointCount > limit {
		return shareView{}, fmt.Errorf("%w: %d declared, expected 1 to %d", ErrPointCount, pointCount, limit)
	}
	for projection := range g.ProjectionCount {
		if err := checkProjection(share.getProjection(projection), pointCount); err != nil {
			return shareView{}, fmt.Errorf("%w: projection %d, point count %d", err, projection, pointCount)
		}
	}
	c := &submission.Context
	if computeCommitment(c, &share) != [hashSize]byte(getElement(share.commitments, group, hashSize)) {
		return shareView{}, fmt.Errorf("%w: group %d, round %d, member %d", ErrCommitment, group, c.Round, c.Member)
	}
	return share, nil
}

// checkProjection verifies that a projection uses exactly pointCount points.
func checkProjection(p projectionView, pointCount int) error {
	var usedBits byte
	for _, control := range p.controls {
		usedBits |= control
	}
	if usedBits>>pointCount != 0 || !isZero(p.auditWords[pointCount*blockSize:]) || !isZero(p.correctionWords[pointCount*CellSize:]) {
		return ErrPadding
	}
	if !hasFullRank(p.auditWords[:pointCount*blockSize]) {
		return ErrRank
	}
	return nil
}

func isZero(data []byte) bool {
	return bytes.Count(data, []byte{0}) == len(data)
}
