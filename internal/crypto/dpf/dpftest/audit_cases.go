package dpftest

import "meridian.example/meridian/internal/crypto/dpf"

// auditFunctionCases apply to a write and to a decoy. They pass the local checks of
// every group, and only dpf.CheckAudit rejects them.
var auditFunctionCases = []Case{
	// The digests are equal, and the tags do not cancel.
	{Name: "extra-cell", corrupt: withUpdatedProof(func(d *draft) { activateCell(d, freeCell) })},
	{
		Name:         "extra-last-cell",
		isApplicable: func(s dpf.Statement) bool { return firstTargetCell+s.Allowance < s.Geometry.CellCount },
		corrupt:      withUpdatedProof(func(d *draft) { activateCell(d, d.Geometry.CellCount-1) }),
	},
	{Name: "all-cells-random", corrupt: withUpdatedProof(func(d *draft) {
		for cellIndex := range d.Geometry.CellCount {
			activateCell(d, cellIndex)
		}
	})},
	{Name: "two-equal-extra-cells", corrupt: withUpdatedProof(func(d *draft) {
		activateCell(d, freeCell)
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
		isApplicable: func(s dpf.Statement) bool { return firstTargetCell+256 < s.Geometry.CellCount },
		corrupt:      withUpdatedProof(func(d *draft) { d.copyCell(firstTargetCell+256, firstTargetCell) }),
	},
	// The audit word is chosen after the challenge, to cover the sum of two cells.
	{Name: "audit-word-covers-extra-cell", corrupt: func(d *draft) {
		activateCell(d, freeCell)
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
	{Name: "unequal-commitments", corrupt: func(d *draft) { replaceKey(d, 0) }},
}

// auditCases are like auditFunctionCases, for one kind of function or for a whole share.
var auditCases = []Case{
	{Name: "unmatched-seed", corrupt: withUpdatedProof(flipSeedBit)},
	{Name: "unequal-late-words", corrupt: func(d *draft) { d.shares[1].lateWords[d.Allowance-1][dpf.CellSize-1] ^= 1 }},
	{Name: "unrelated-shares", corrupt: func(d *draft) { regenerateTwoShares(d, d.Allowance) }},
	{Name: "unequal-point-counts", isApplicable: requireAllowance(2), corrupt: func(d *draft) {
		regenerateTwoShares(d, 1)
		d.updateCommitments()
	}},
	// The audited keys are valid, but the two holders of key 2 have different copies.
	{Name: "decoy-unequal-key-copies", isDecoy: true, corrupt: func(d *draft) { replaceKey(d, 1) }},
	// The two errors would cancel in the XOR of one tag per function under a common key.
	{Name: "decoy-and-write-with-equal-errors", isDecoy: true, corrupt: func(d *draft) {
		for _, s := range d.shares {
			s.functions[0].auditWords[0][0][0] ^= 1
			s.functions[d.number].auditWords[0][0][0] ^= 1
		}
	}},
}

// hasEarlyWords reports whether a write's last projection has early correction words.
func hasEarlyWords(s dpf.Statement) bool {
	return s.Geometry.ProjectionCount > 1
}

// replaceKey changes the key at position in the share of group 1, and its commitment there.
func replaceKey(d *draft, position int) {
	f := d.getFunction(1)
	f.keys[position].controls[0][freeCell] ^= 1
	f.commitments[1+position] = d.shares[1].getDomain(d.number).computeCommitment(1+position, f.keys[position])
}

// activateCell gives a cell the seeds of a target: one in all keys, and another in each.
func activateCell(d *draft, cellIndex int) {
	common := d.getLastProjection(0).pairs[cellIndex][0]
	d.editLastProjections(func(p projection) {
		p.pairs[cellIndex][0] = common
		d.fillRandom(p.pairs[cellIndex][1][:])
	})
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
