package dpftest

import (
	"slices"

	"meridian.example/meridian/internal/crypto/dpf"
)

// auditCases pass the local checks of every group, and only dpf.CheckAudit rejects them.
var auditCases = []Case{
	// The digests are equal, and the tags do not cancel.
	{Name: "extra-cell", corrupt: withUpdatedProof(func(d *draft) { activateCells(d, freeCell, 1) })},
	{
		Name:         "extra-last-cell",
		isApplicable: func(s dpf.Statement) bool { return firstTargetCell+s.Allowance < s.Geometry.CellCount },
		corrupt:      withUpdatedProof(func(d *draft) { activateCells(d, d.Geometry.CellCount-1, 1) }),
	},
	{Name: "all-cells-random", corrupt: withUpdatedProof(func(d *draft) { activateCells(d, 0, d.Geometry.CellCount) })},
	{Name: "two-equal-extra-cells", corrupt: withUpdatedProof(func(d *draft) {
		d.zeroDerivedFields()
		pairs := d.getExplicitProjection().pairs
		d.fillRandom(pairs[freeCell][0][:])
		pairs[secondFreeCell] = pairs[freeCell]
	})},
	{Name: "extra-control-bit", corrupt: withUpdatedProof(func(d *draft) { flipControlBits(d, freeCell) })},
	{Name: "extra-control-bit-of-last-point", corrupt: withUpdatedProof(func(d *draft) {
		last := d.Allowance - 1
		d.getExplicitProjection().controls[last/8*d.Geometry.CellCount+freeCell] ^= 1 << (last % 8)
	})},
	// The two errors are equal, so they would cancel in a plain XOR of the audit vector.
	{Name: "two-extra-control-bits", corrupt: withUpdatedProof(func(d *draft) { flipControlBits(d, freeCell, secondFreeCell) })},
	{Name: "missing-control-bit", corrupt: withUpdatedProof(func(d *draft) { flipControlBits(d, firstTargetCell) })},
	// These two would pass if the audit hash omitted or truncated the cell index.
	{Name: "point-in-two-cells", corrupt: withUpdatedProof(func(d *draft) { d.copyCell(freeCell, firstTargetCell) })},
	{
		Name:         "point-in-two-cells-256-apart",
		isApplicable: func(s dpf.Statement) bool { return firstTargetCell+256 < s.Geometry.CellCount },
		corrupt:      withUpdatedProof(func(d *draft) { d.copyCell(firstTargetCell+256, firstTargetCell) }),
	},
	// The audit word is chosen after the challenge, to cover the sum of two cells.
	{Name: "audit-word-covers-extra-cell", corrupt: func(d *draft) {
		activateCells(d, freeCell, 1)
		d.updateProof()
		extra := d.hashCell(d.Geometry.ProjectionCount-1, freeCell)
		d.editLastProjections(func(p projection) { xorInto(p.auditWords[0][:], extra[:]) })
	}},
	{Name: "wrong-audit-word", corrupt: func(d *draft) { d.editLastProjections(func(p projection) { p.auditWords[0][15] ^= 1 }) }},
	{Name: "correction-word-changed-after-challenge", isApplicable: hasEarlyWords, corrupt: func(d *draft) {
		d.editLastProjections(func(p projection) { p.correctionWords[0][0] ^= 1 })
	}},

	// The digests differ.
	{Name: "unequal-correction-words", isApplicable: hasEarlyWords, corrupt: func(d *draft) {
		d.fillRandom(d.getLastProjection(1).correctionWords[0][:])
	}},
	{Name: "unequal-audit-words", corrupt: func(d *draft) { d.getLastProjection(2).auditWords[0][0] ^= 1 }},
	{Name: "unequal-commitments", corrupt: replaceKey},
	{Name: "unmatched-seed", corrupt: withUpdatedProof(flipSeedBit)},
	{Name: "unmatched-master-seed", corrupt: withUpdatedProof(flipMasterSeedBit)},
	{Name: "unequal-late-words", corrupt: func(d *draft) { d.shares[1].lateWords[d.Allowance-1][dpf.CellSize-1] ^= 1 }},
	{Name: "unrelated-shares", corrupt: func(d *draft) { regenerateTwoShares(d, d.Allowance) }},
	{Name: "unequal-point-counts", isApplicable: requireAllowance(2), corrupt: func(d *draft) {
		regenerateTwoShares(d, 1)
		d.updateCommitments()
	}},
}

// hasEarlyWords reports whether a write's last projection has early correction words.
func hasEarlyWords(s dpf.Statement) bool {
	return s.Geometry.ProjectionCount > 1
}

// replaceKey changes key 2, and its commitment in the share of group 2 only.
func replaceKey(d *draft) {
	const group = 2
	s := d.shares[group]
	s.key.controls[0][freeCell] ^= 1
	s.commitments[group] = s.getDomain().computeCommitment(group, s.key)
}

// activateCells gives cellCount cells the seeds of a target: one in all keys, and another in each.
func activateCells(d *draft, firstIndex, cellCount int) {
	last := d.Geometry.ProjectionCount - 1
	first, second := d.decodeOwnKey(findGroup(0, last)).Pairs[last], d.decodeOwnKey(findGroup(1, last)).Pairs[last]
	for cellIndex := firstIndex; cellIndex < firstIndex+cellCount; cellIndex++ {
		pair := first[cellIndex]
		if !slices.Contains(second[cellIndex][:], pair[0]) {
			pair[0] = pair[1]
		}
		d.fillRandom(pair[1][:])
		d.getExplicitProjection().pairs[cellIndex] = pair
	}
}

// flipControlBits inverts the control bit of point 0 in the given cells.
func flipControlBits(d *draft, cellIndices ...int) {
	for _, cellIndex := range cellIndices {
		d.getExplicitProjection().controls[cellIndex] ^= 1
	}
}

// regenerateTwoShares gives groups 1 and 2 the shares of another valid submission.
func regenerateTwoShares(d *draft, pointCount int) {
	first := d.shares[0]
	d.generateShares(pointCount)
	d.shares[0] = first
}
