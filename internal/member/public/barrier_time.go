package public

import (
	"slices"
	"time"
)

// GetBarrierTime returns a ledger time that is not before barrier, so no block of a round that starts
// later had been saved. The result is zero until two groups have answered a later submission.
func (n *Node) GetBarrierTime(barrier ReadBarrier) time.Time {
	return n.links.state.Load().reports.boundLedgerTime(barrier.time)
}

// boundLedgerTime subtracts the local time between barrierTime and a later submission from that
// submission's arrival. A local clock that stopped meanwhile only makes the result later, and so does
// a dishonest group.
func (r *groupReports) boundLedgerTime(barrierTime time.Duration) time.Time {
	var groupTimes []time.Time
	for group := range r {
		var times []time.Time
		for _, bound := range r[group].bounds {
			if bound.sendTime > barrierTime {
				times = append(times, bound.arrivalTime.Add(barrierTime-bound.sendTime))
			}
		}
		if len(times) > 0 {
			groupTimes = append(groupTimes, slices.MinFunc(times, time.Time.Compare))
		}
	}
	if len(groupTimes) < 2 {
		return time.Time{}
	}
	return slices.MaxFunc(groupTimes, time.Time.Compare)
}
