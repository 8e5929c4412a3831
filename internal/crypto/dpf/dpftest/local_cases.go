package dpftest

import "meridian.example/meridian/internal/crypto/dpf"

// localCases fail a local check in at least one group.
var localCases = []Case{
	// Point 0 has no seeds of its own, so its audit word is zero and the tags cancel,
	// yet its correction word is added to every cell. Only the rank check detects this.
	{Name: "zero-audit-word", LocalErr: dpf.ErrRank, corrupt: withUpdatedProof(func(d *draft) {
		d.copyCell(firstTargetCell, freeCell)
		flipAllControls(d, 0b1)
	})},
	{Name: "seed-changed-after-commitment", LocalErr: dpf.ErrCommitment, corrupt: flipSeedBit},
	{Name: "control-changed-after-commitment", LocalErr: dpf.ErrCommitment, corrupt: func(d *draft) { d.getExplicitProjection().controls[freeCell] ^= 1 }},
	{Name: "salt-changed-after-commitment", LocalErr: dpf.ErrCommitment, corrupt: func(d *draft) { d.shares[0].key.salt[0] ^= 1 }},
	{Name: "master-seed-changed-after-commitment", LocalErr: dpf.ErrCommitment, corrupt: flipMasterSeedBit},
	{
		Name: "nonzero-key-padding", LocalErr: dpf.ErrPadding,
		isApplicable: func(s dpf.Statement) bool { return s.Geometry.ProjectionCount != dpf.GroupCount },
		corrupt:      withUpdatedProof(func(d *draft) { d.shares[0].key.padding[0] = 1 }),
	},

	newSizeCase("empty-early-part", func(d *draft) { d.earlySize = 0 }),
	newSizeCase("truncated-early-part", func(d *draft) { d.earlySize-- }),
	newSizeCase("oversized-early-part", func(d *draft) { d.earlySize++ }),
	newSizeCase("empty-late-part", func(d *draft) { d.lateSize = 0 }),
	newSizeCase("truncated-late-part", func(d *draft) { d.lateSize-- }),
	newSizeCase("oversized-late-part", func(d *draft) { d.lateSize++ }),
	{Name: "unknown-version", LocalErr: dpf.ErrFormat, corrupt: func(d *draft) { d.shares[0].version++ }},

	{Name: "zero-point-count", LocalErr: dpf.ErrPointCount, corrupt: func(d *draft) { declarePointCount(d, 0) }},
	{Name: "point-count-above-geometry", LocalErr: dpf.ErrPointCount, corrupt: func(d *draft) { declarePointCount(d, d.Geometry.PointCount+1) }},
	{
		Name: "point-count-above-allowance", LocalErr: dpf.ErrPointCount,
		isApplicable: func(s dpf.Statement) bool { return s.Allowance < s.Geometry.PointCount },
		corrupt:      func(d *draft) { d.generateShares(d.Allowance + 1) },
	},

	{Name: "undeclared-points", LocalErr: dpf.ErrPadding, isApplicable: hasSeveralPoints, corrupt: func(d *draft) {
		d.generateShares(d.Geometry.PointCount)
		declarePointCount(d, 1)
	}},
	newPaddingCase("undeclared-control-bit", func(p projection) {
		if p.controls != nil {
			p.controls[len(p.controls)-1] |= 2
		}
	}),
	newPaddingCase("undeclared-control-bit-of-first-plane", func(p projection) {
		if p.controls != nil {
			p.controls[0] |= 0x80
		}
	}),
	newPaddingCase("undeclared-audit-word", func(p projection) { p.auditWords[1][0] = 1 }),
	{
		Name: "undeclared-correction-word", LocalErr: dpf.ErrPadding,
		isApplicable: func(s dpf.Statement) bool { return hasSeveralPoints(s) && hasEarlyWords(s) },
		corrupt:      editPadding(func(p projection) { p.correctionWords[len(p.correctionWords)-1][dpf.CellSize-1] = 1 }),
	},
	{Name: "undeclared-late-word", LocalErr: dpf.ErrPadding, isApplicable: hasSeveralPoints, corrupt: func(d *draft) {
		d.generateShares(1)
		d.shares[0].lateWords[1][0] = 1
	}},

	// Point 0 has the audit word of point 1, so control bits 0b11 cancel in the tags.
	{Name: "dependent-audit-words", LocalErr: dpf.ErrRank, isApplicable: requireAllowance(2), corrupt: func(d *draft) {
		d.copyCell(firstTargetCell, freeCell)
		flipAllControls(d, 0b11)
		d.updateProof()
		d.editLastProjections(func(p projection) { p.auditWords[0] = p.auditWords[1] })
	}},

	// The dependence spans two planes of control bytes.
	{Name: "dependent-audit-words-of-two-planes", LocalErr: dpf.ErrRank, isApplicable: requireAllowance(9), corrupt: func(d *draft) {
		d.editLastProjections(func(p projection) { p.auditWords[0] = p.auditWords[8] })
	}},

	{Name: "one-share-for-two-groups", LocalErr: dpf.ErrCommitment, corrupt: func(d *draft) { d.shares[1] = d.shares[0] }},
	{Name: "one-share-for-all-groups", LocalErr: dpf.ErrCommitment, corrupt: func(d *draft) { d.shares[1], d.shares[2] = d.shares[0], d.shares[0] }},
	newContextCase("other-ledger", func(c *dpf.Context) { c.LedgerID[0]++ }),
	newContextCase("other-configuration", func(c *dpf.Context) { c.ConfigurationHash[0]++ }),
	newContextCase("other-round", func(c *dpf.Context) { c.Round-- }),
	newContextCase("other-member", func(c *dpf.Context) { c.Member++ }),

	{Name: "late-part-of-another-early-part", LocalErr: dpf.ErrEarlyDigest, corrupt: func(d *draft) {
		previous := d.shares[0]
		d.generateShares(d.Allowance)
		d.keepsEarlyDigest = true
		for _, s := range d.shares {
			s.earlyDigest, s.lateWords = previous.earlyDigest, previous.lateWords
		}
	}},
}

func hasSeveralPoints(s dpf.Statement) bool {
	return s.Geometry.PointCount > 1
}

func newSizeCase(name string, corrupt func(*draft)) Case {
	return Case{Name: name, LocalErr: dpf.ErrFormat, HasWrongSize: true, corrupt: corrupt}
}

func newPaddingCase(name string, edit func(projection)) Case {
	return Case{Name: name, LocalErr: dpf.ErrPadding, isApplicable: hasSeveralPoints, corrupt: editPadding(edit)}
}

// editPadding returns a corruption that declares one point and applies edit to the others.
func editPadding(edit func(projection)) func(*draft) {
	return withUpdatedProof(func(d *draft) {
		d.generateShares(1)
		d.editLastProjections(edit)
	})
}

// newContextCase returns a case that replays a valid submission of another context.
func newContextCase(name string, edit func(*dpf.Context)) Case {
	return Case{Name: name, LocalErr: dpf.ErrCommitment, corrupt: func(d *draft) {
		edit(&d.Context)
		d.generateShares(1)
	}}
}

func declarePointCount(d *draft, pointCount int) {
	for _, s := range d.shares {
		s.pointCount = byte(pointCount)
	}
	d.updateCommitments()
}

func flipAllControls(d *draft, bits byte) {
	controls := d.getExplicitProjection().controls
	for cellIndex := range d.Geometry.CellCount {
		controls[cellIndex] ^= bits
	}
}

func flipMasterSeedBit(d *draft) {
	d.shares[0].key.master[1][15] ^= 1
}

func flipSeedBit(d *draft) {
	d.getExplicitProjection().pairs[freeCell][0][0] ^= 1
}
