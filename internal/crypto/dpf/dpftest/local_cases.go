package dpftest

import "meridian.example/meridian/internal/crypto/dpf"

// localCases fail a local check in at least one group.
var localCases = []Case{
	{Name: "empty-share", LocalErr: dpf.ErrFormat, HasWrongSize: true, corrupt: func(d *draft) { d.size = 0 }},
	{Name: "truncated-share", LocalErr: dpf.ErrFormat, HasWrongSize: true, corrupt: func(d *draft) { d.size-- }},
	{Name: "oversized-share", LocalErr: dpf.ErrFormat, HasWrongSize: true, corrupt: func(d *draft) { d.size++ }},
	{Name: "unknown-version", LocalErr: dpf.ErrFormat, corrupt: withUpdatedProof(func(d *draft) { d.shares[0].version[0]++ })},
	{Name: "unknown-group", LocalErr: dpf.ErrFormat, corrupt: withUpdatedProof(func(d *draft) { d.shares[2].group[0]++ })},

	{Name: "zero-point-count", LocalErr: dpf.ErrPointCount, corrupt: func(d *draft) { declarePointCount(d, 0) }},
	{Name: "point-count-above-geometry", LocalErr: dpf.ErrPointCount, corrupt: func(d *draft) { declarePointCount(d, d.geometry.PointCount+1) }},
	{
		Name: "point-count-above-allowance", LocalErr: dpf.ErrPointCount,
		isApplicable: func(g dpf.Geometry, allowance int) bool { return allowance < g.PointCount },
		corrupt:      func(d *draft) { d.generateShares(int(d.shares[0].pointCount[0]) + 1) },
	},

	{Name: "undeclared-points", LocalErr: dpf.ErrPadding, isApplicable: hasSeveralPoints, corrupt: func(d *draft) {
		d.generateShares(d.geometry.PointCount)
		declarePointCount(d, 1)
	}},
	newPaddingCase("undeclared-control-bit", func(p projection) { p.controls[len(p.controls)-1] |= 2 }),
	newPaddingCase("undeclared-audit-word", func(p projection) { p.auditWords[1][0] = 1 }),
	newPaddingCase("undeclared-correction-word", func(p projection) { p.correctionWords[len(p.correctionWords)-1][dpf.CellSize-1] = 1 }),

	// Point 0 has no seeds of its own, so its audit word is zero and the tags cancel,
	// yet its correction word is added to every cell. Only the rank check detects this.
	{Name: "zero-audit-word", LocalErr: dpf.ErrRank, corrupt: withUpdatedProof(func(d *draft) {
		d.copyCell(firstTargetCell, freeCell)
		flipAllControls(d, 0b1)
	})},
	// Point 0 has the audit word of point 1, so control bits 0b11 cancel in the tags.
	{Name: "dependent-audit-words", LocalErr: dpf.ErrRank, isApplicable: requireAllowance(2), corrupt: func(d *draft) {
		d.copyCell(firstTargetCell, freeCell)
		flipAllControls(d, 0b11)
		d.updateProof()
		d.editLastProjections(func(p projection) { p.auditWords[0] = p.auditWords[1] })
	}},

	{Name: "seed-changed-after-commitment", LocalErr: dpf.ErrCommitment, corrupt: func(d *draft) { flipSeedBit(d, freeCell) }},
	{Name: "control-changed-after-commitment", LocalErr: dpf.ErrCommitment, corrupt: func(d *draft) { d.getLastProjection(2).controls[freeCell] ^= 1 }},
	{Name: "salt-changed-after-commitment", LocalErr: dpf.ErrCommitment, corrupt: func(d *draft) { d.shares[0].salt[0] ^= 1 }},
	newContextCase("other-ledger", func(c *dpf.Context) { c.LedgerID[0]++ }),
	newContextCase("other-configuration", func(c *dpf.Context) { c.ConfigurationHash[0]++ }),
	newContextCase("other-round", func(c *dpf.Context) { c.Round-- }),
	newContextCase("other-member", func(c *dpf.Context) { c.Member++ }),
}

func hasSeveralPoints(g dpf.Geometry, _ int) bool {
	return g.PointCount > 1
}

// newPaddingCase returns a case that declares one point and applies edit to the others.
func newPaddingCase(name string, edit func(projection)) Case {
	return Case{Name: name, LocalErr: dpf.ErrPadding, isApplicable: hasSeveralPoints, corrupt: withUpdatedProof(func(d *draft) {
		d.generateShares(1)
		d.editLastProjections(edit)
	})}
}

// newContextCase returns a case that replays a valid submission of another context.
func newContextCase(name string, edit func(*dpf.Context)) Case {
	return Case{Name: name, LocalErr: dpf.ErrCommitment, corrupt: func(d *draft) {
		edit(&d.context)
		d.generateShares(1)
	}}
}

func declarePointCount(d *draft, pointCount int) {
	for _, s := range d.shares {
		s.pointCount[0] = byte(pointCount)
	}
	d.updateCommitments()
}

func flipAllControls(d *draft, bits byte) {
	controls := d.getLastProjection(0).controls
	for cellIndex := range controls {
		controls[cellIndex] ^= bits
	}
}

func flipSeedBit(d *draft, cellIndex int) {
	d.getLastProjection(1).pairs[cellIndex][0][0] ^= 1
}
