package ledger

// DevelopmentParameters returns the parameters that the writer's tests of decoys assume.
func DevelopmentParameters() Parameters {
	p := DefaultParameters()
	p.CellCount, p.RoundCapacity, p.MinDecoyRosterSize = 181, 80, 1000
	return p
}

// HasDecoys reports whether members post decoy entries.
func (c *Configuration) HasDecoys() bool {
	return c.CountActiveMembers() >= c.Parameters.MinDecoyRosterSize
}
