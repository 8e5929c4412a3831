package pacing

// maxBlockWeight is the most rounds that one missed block counts for during a stall.
// Four missed blocks then make an outage, and a failover misses fewer.
const maxBlockWeight = 8

// Stall is an interval in which a member has queued entries and none is saved, such as a
// pause of the ledger or a run of spoiled tables. It gives every member a backlog. A
// short cut would then separate this member's backlog from those of the others.
type Stall struct {
	_          struct{} `cbor:",toarray"`
	StartRound uint64
	// EndRound is 0 until the first release, after which ReleasedCount entries were saved.
	EndRound      uint64
	ReleasedCount int
	// MissedRounds is the total weight of the blocks since StartRound that lacked this member.
	MissedRounds float64
}

func (s *Stall) isLongAt(round uint64) bool { return round >= s.StartRound+MinOutageBlocks }

// countMissedBlocks takes a negative blockCount after a late report of an acceptance.
func (s *Stall) countMissedBlocks(blockCount int, drainSpeed float64) {
	weight := float64(maxBlockWeight)
	if drainSpeed > 0 {
		weight = min(weight, 1+drainSpeed)
	}
	s.MissedRounds = max(0, s.MissedRounds+weight*float64(blockCount))
}

func (s *Stall) countRelease(round uint64) {
	if s.EndRound == 0 {
		s.EndRound = round
	}
	s.ReleasedCount++
	if !s.isLongAt(s.EndRound) || round > s.EndRound+recoveryFactor*(s.EndRound-s.StartRound) {
		*s = Stall{StartRound: round}
	}
}

// ObserveQueue turns a long stall into an outage if the member misses blocks before its
// backlog is saved. It follows ObserveChain and the calls of CountRelease for the same block.
// An empty queue ends no stall while the member is absent, since its clients may hold the backlog.
func (p *Pacer) ObserveQueue(queuedCount int) {
	s := &p.state.Stall
	switch {
	case queuedCount == 0 && p.state.MissedCount == 0 || p.state.PresentRound == 0:
		*s = Stall{StartRound: p.state.Round}
	case s.isLongAt(p.state.Round) && s.MissedRounds >= MinOutageBlocks:
		p.state.extendRecovery(s.StartRound, s.ReleasedCount, p.state.Round-s.StartRound)
		if p.state.MissedCount == 0 { // The outage has ended.
			*s = Stall{StartRound: p.state.Round}
		}
	}
}
