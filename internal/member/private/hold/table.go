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

// maxTableRounds is the number of round durations whose arrivals fit into a table, beside reducedCredit.
const maxTableRounds = 2

// countSlots returns the slots of FIFO order that a round may carry if it is distance after the
// member's previous one. What exceeds the table's margin waits, however long the gap is.
func (r *Rule) countSlots(distance uint64) int {
	if distance < maxTableRounds || !r.state.isPaced || r.isTableUndersized() {
		return badRoundDebt*int(min(distance, 1)) + int(r.getCredit())
	}
	return maxTableRounds*badRoundDebt + reducedCredit
}
