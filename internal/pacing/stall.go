package pacing

// maxBlockWeight is the most rounds that one missed block counts for during a stall.
// Four missed blocks then make an outage, and a failover misses fewer.
const maxBlockWeight = 8

// stall is an interval in which a member has queued entries and none is saved, such as a
// pause of the ledger or a run of spoiled tables. It gives every member a backlog. A
// short cut would then separate this member's backlog from those of the others.
type stall struct {
	startRound uint64
	// endRound is 0 until the first release, after which releasedCount entries were saved.
	endRound      uint64
	releasedCount int
	// missedRounds is the total weight of the blocks since startRound that lacked this member.
	missedRounds float64
}

func (s *stall) isLongAt(round uint64) bool { return round >= s.startRound+MinOutageBlocks }

func (s *stall) countRelease(round uint64) {
	if s.endRound == 0 {
		s.endRound = round
	}
	s.releasedCount++
	if !s.isLongAt(s.endRound) || round > s.endRound+recoveryFactor*(s.endRound-s.startRound) {
		*s = stall{startRound: round}
	}
}

// ObserveQueue turns a long stall into an outage if the member misses blocks before its
// backlog is saved. It follows ObserveChain and the calls of CountRelease for the same
// blocks. drainSpeed is the rounds of backlog that the other members release per block,
// or 0 if nothing limits them.
func (p *Pacer) ObserveQueue(queuedCount int, drainSpeed float64) {
	s, weight := &p.stall, float64(maxBlockWeight)
	if drainSpeed > 0 {
		weight = min(weight, 1+drainSpeed)
	}
	s.missedRounds = max(0, s.missedRounds+weight*float64(p.newMissedCount))
	p.newMissedCount = 0
	switch {
	case queuedCount == 0 || p.presentRound == 0:
		*s = stall{startRound: p.round}
	case s.isLongAt(p.round) && s.missedRounds >= MinOutageBlocks:
		p.extendRecovery(s.startRound, s.releasedCount, p.round-s.startRound)
		*s = stall{startRound: p.round}
	}
}
