package writer

import (
	"math"

	"meridian.example/meridian/internal/member/private/release"
	"meridian.example/meridian/ledger"
)

const (
	// maxShortTransferSize is the largest content that may use nearly the whole allowance, for about as long as a list.
	// A table's margin is sized for few lists at once, which transfers of an hour would often exceed.
	maxShortTransferSize = 1 << 20
	// The overflows of overflowEpisodeLength blocks have one cause, since a header acts some rounds later.
	overflowEpisodeLength = 8
	// transferRecoveryLength is the number of blocks without an overflow that undo one halving.
	transferRecoveryLength  = 600
	maxTransferHalvingCount = 5
)

// transferLimit bounds the writes of documents by the public headers alone. Admission recovers from an overflow in 34
// rounds, so documents that took all that it allows would overflow the table that often, and throttle every member.
// journal/documents.md has the measurements.
type transferLimit struct {
	halvingCount int
	// changeHeight is that of the latest halving or recovery, and overflowHeight that of the latest halving.
	changeHeight, overflowHeight uint64
	// gap is that of the latest header.
	gap ledger.Gap
}

func (l *transferLimit) observeHeader(header *ledger.Header) {
	switch l.gap = header.Gap; {
	case header.Table == ledger.TableOverflowed && (l.halvingCount == 0 || header.Height > l.overflowHeight+overflowEpisodeLength):
		l.halvingCount, l.changeHeight, l.overflowHeight = min(l.halvingCount+1, maxTransferHalvingCount), header.Height, header.Height
	case l.halvingCount > 0 && header.Height >= l.changeHeight+transferRecoveryLength:
		l.halvingCount, l.changeHeight = l.halvingCount-1, header.Height
	}
}

// getWriteCount returns how many of a member's writeCount writes its short or its long transfers may use.
func (l *transferLimit) getWriteCount(writeCount int, isLong bool) int {
	if isLong {
		return max((writeCount+1)/2>>l.halvingCount, 1)
	}
	return max(min(release.LimitStreamWrites(writeCount), writeCount>>l.halvingCount), 1)
}

// singleLoad is a moving average of the writes of single submissions in a round. Only estimates use it.
type singleLoad struct {
	mean float64
	// latestCount is that of round, and is not in mean yet.
	round       uint64
	latestCount int
}

// getMean returns the average before round.
func (l *singleLoad) getMean(round uint64) float64 {
	const decay = 0.95
	if round <= l.round {
		return l.mean
	}
	return (l.mean*decay + float64(l.latestCount)*(1-decay)) * math.Pow(decay, float64(round-l.round-1))
}

// setCount replaces the count of round, which each new offer of that round changes.
func (l *singleLoad) setCount(round uint64, count int) {
	l.mean, l.round, l.latestCount = l.getMean(round), round, count
}

// selectTransfers returns the entries of documents for up to spareCount writes.
func (p *planner) selectTransfers(spareCount int) ([]entry, error) {
	p.singleLoad.setCount(p.plan.round, len(p.selected[prioritySingle]))
	writeCount := p.view.Tip.Configuration.Parameters.WriteCount
	spareCount = min(spareCount, p.transferLimit.getWriteCount(writeCount, false))
	err := p.selectPriority(priorityTransfer, spareCount)
	short := p.selected[priorityTransfer]
	if err == nil {
		err = p.selectPriority(priorityLongTransfer, min(spareCount-len(short), p.transferLimit.getWriteCount(writeCount, true)))
	}
	return append(short, p.selected[priorityLongTransfer]...), err
}
