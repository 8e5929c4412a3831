package dpftest

import "meridian.example/meridian/internal/crypto/dpf"

// auditCases pass the local checks of every group. Only dpf.CheckAudit rejects them.
var auditCases = []Case{
	// The digests are equal, and the tags do not cancel.
	{Name: "extra-cell", corrupt: withUpdatedProof(func(d *draft) { flipSeedBit(d, freeCell) })},
	{
		Name:         "extra-last-cell",
		isApplicable: func(g dpf.Geometry, allowance int) bool { return firstTargetCell+allowance < g.CellCount },
		corrupt:      withUpdatedProof(func(d *draft) { flipSeedBit(d, d.geometry.CellCount-1) }),
	},
	{Name: "all-cells-random", corrupt: withUpdatedProof(func(d *draft) {
		for _, seed := range d.shares[2].appendFields(nil, projection.listSeeds) {
			d.fillRandom(seed)
		}
	})},
	{Name: "two-equal-extra-cells", corrupt: withUpdatedProof(func(d *draft) {
		flipSeedBit(d, freeCell)
		d.copyCell(secondFreeCell, freeCell)
	})},
	{Name: "extra-control-bit", corrupt: withUpdatedProof(func(d *draft) { flipControlBits(d, freeCell) })},
	// The two errors are equal, so they would cancel in a plain XOR of the audit vector.
	{Name: "two-extra-control-bits", corrupt: withUpdatedProof(func(d *draft) { flipControlBits(d, freeCell, secondFreeCell) })},
	{Name: "missing-control-bit", corrupt: withUpdatedProof(func(d *draft) { flipControlBits(d, firstTargetCell) })},
	// These two would pass if the audit hash omitted or truncated the cell index.
	{Name: "point-in-two-cells", corrupt: withUpdatedProof(func(d *draft) { d.copyCell(freeCell, firstTargetCell) })},
	{
		Name:         "point-in-two-cells-256-apart",
		isApplicable: func(g dpf.Geometry, _ int) bool { return firstTargetCell+256 < g.CellCount },
		corrupt:      withUpdatedProof(func(d *draft) { d.copyCell(firstTargetCell+256, firstTargetCell) }),
	},
	// The audit word is chosen after the challenge, to cover the sum of two cells.
	{Name: "audit-word-covers-extra-cell", corrupt: func(d *draft) {
		flipSeedBit(d, freeCell)
		d.updateProof()
		extra := d.hashCell(d.geometry.ProjectionCount-1, freeCell)
		d.editLastProjections(func(p projection) { xorInto(p.auditWords[0][:], extra[:]) })
	}},
	{Name: "wrong-audit-word", corrupt: func(d *draft) { d.editLastProjections(func(p projection) { p.auditWords[0][15] ^= 1 }) }},
	{Name: "correction-word-changed-after-challenge", corrupt: func(d *draft) {
		d.editLastProjections(func(p projection) { p.correctionWords[0][0] ^= 1 })
	}},
	{Name: "one-share-for-two-groups", corrupt: func(d *draft) { d.shares[1] = d.shares[0] }},
	{Name: "one-share-for-all-groups", corrupt: func(d *draft) { d.shares[1], d.shares[2] = d.shares[0], d.shares[0] }},

	// The digests differ.
	{Name: "unequal-correction-words", corrupt: func(d *draft) { d.fillRandom(d.getLastProjection(1).correctionWords[0][:]) }},
	{Name: "unequal-audit-words", corrupt: func(d *draft) { d.getLastProjection(2).auditWords[0][0] ^= 1 }},
	{Name: "unequal-commitments", corrupt: func(d *draft) {
		flipSeedBit(d, freeCell)
		d.shares[1].commitments[1] = d.computeCommitment(d.shares[1])
	}},
	{Name: "unrelated-shares", corrupt: func(d *draft) { regenerateTwoShares(d, int(d.shares[0].pointCount[0])) }},
	{Name: "unequal-point-counts", isApplicable: requireAllowance(2), corrupt: func(d *draft) {
		regenerateTwoShares(d, 1)
		d.updateCommitments()
	}},
}

// flipControlBits inverts the control bit of point 0 in the given cells.
func flipControlBits(d *draft, cellIndices ...int) {
	for _, cellIndex := range cellIndices {
		d.getLastProjection(0).controls[cellIndex] ^= 1
	}
}

// regenerateTwoShares gives groups 1 and 2 the shares of another valid submission.
func regenerateTwoShares(d *draft, pointCount int) {
	first := d.shares[0]
	d.generateShares(pointCount)
	d.shares[0] = first
}
