package history

import "math"

// The constants of docs/outbox.md, "Repeated outages".
const (
	maxRepeatedDebt = 30
	strideCredit    = 0.2
)

// computeFIFOReleaseRound returns the round from which no backlog of repeated outages precedes r.
// It is 0 if the member cannot have been in FIFO order before r was saved.
func (t *timeline) computeFIFOReleaseRound(r *request) (releaseRound int) {
	previous := -1
	var debt, addedDebt, longestDebt float64
	for index, s := range t.steps[:t.findStepAfter(int(t.blocks[r.last.height].Round))] {
		if !s.isGood() || s.mayBeBarred || s.deliveryRound > s.round+sendDelay {
			continue
		}
		if previous >= 0 {
			gap, stride := s.round-t.steps[previous].round, t.getMaxStride(outage{previous, index})
			wasInFIFOOrder := addedDebt-longestDebt > maxRepeatedDebt
			if gap > stride {
				outageDebt := float64(gap + sendDelay)
				debt, addedDebt, longestDebt = debt+outageDebt, addedDebt+outageDebt, max(longestDebt, outageDebt)
			}
			if addedDebt-longestDebt > maxRepeatedDebt {
				if !wasInFIFOOrder { // the change of order revokes some credit
					debt = addedDebt
				}
				releaseRound = s.round + int(math.Ceil(debt))
			}
			credit := goodRoundCredit
			if stride > 1 {
				credit = strideCredit
			}
			if debt -= credit; debt <= 0 {
				debt, addedDebt, longestDebt = 0, 0, 0
			}
		}
		previous = index
	}
	return releaseRound
}
