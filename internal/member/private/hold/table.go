package hold

// Four colluding members can provoke overflows, and so count the others' entries, if the honest load
// comes within 32 attempts of a full table. docs/count-leak.md has the measurements.
const (
	// minDrainCapacity is the lowest round_capacity that leaves this margin at peak beside
	// goodRoundCredit or the retries of a failover.
	minDrainCapacity = 170
	smallTableCredit = 2
)

// isTableUndersized reports whether a large roster has less than minDrainCapacity, as it does after an
// upgrade until the operators change the table. Good rounds then earn smallTableCredit, and failovers add debt.
func (r *Rule) isTableUndersized() bool {
	return r.state.hasSmallTable && 2*r.rosterSize > fullRosterSize
}
