package ledger

import (
	"sort"
	"time"
)

// GetTime returns the ledger time of the last block: the start of its round under
// the configuration that certified it. Before the first block it is the genesis's
// start time.
func (t Tip) GetTime() time.Time {
	c := t.Configuration
	if t.Round < c.StartRound {
		return c.StartTime.Add(-c.previousRoundDuration).UTC()
	}
	return c.RoundStart(t.Round).UTC()
}

// GetTime returns the ledger time of the checkpoint's block. It verifies nothing.
func (c *Checkpoint) GetTime(genesis *Genesis) time.Time {
	return NewTimeline(genesis, c.Transitions).GetTime(c.Header.Round)
}

// GetTime returns the ledger time of the block of [Receipt.GetProvedPosition]. It verifies nothing.
func (r *Receipt) GetTime(genesis *Genesis) time.Time {
	checkpoint, _ := r.GetProvedPosition()
	return checkpoint.GetTime(genesis)
}

// Timeline gives the ledger time of any round, across changes of the round
// duration. It is immutable.
type Timeline struct {
	// schedules are in ascending order of startRound.
	schedules []roundSchedule
}

// NewTimeline takes the chain's blocks with a change, in order, and does not verify
// them. Its cost does not depend on the roster.
func NewTimeline(genesis *Genesis, transitions []*Block) Timeline {
	current := genesis.Configuration.getSchedule()
	schedules := []roundSchedule{current}
	for _, block := range transitions {
		if block == nil || block.Change == nil || block.Change.Parameters == nil {
			continue
		}
		if duration := block.Change.Parameters.RoundDuration; duration > 0 && duration != current.duration {
			current = roundSchedule{block.Header.Round + 1, current.getStart(block.Header.Round + 1), duration}
			schedules = append(schedules, current)
		}
	}
	return Timeline{schedules}
}

// GetTime returns the start of round, in UTC. The timeline must include every
// transition of an earlier round.
func (t Timeline) GetTime(round uint64) time.Time {
	index := sort.Search(len(t.schedules)-1, func(index int) bool { return t.schedules[index+1].startRound > round })
	return t.schedules[index].getStart(round).UTC()
}
