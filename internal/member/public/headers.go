package public

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/protocol/admission"
	"meridian.example/meridian/ledger"
)

// maxAbsentCount is the number of newly absent members up to which participation is normal.
// In a small roster it is one in maxAbsentCount, and at least 4. So few members overload no worker by moving to it.
const maxAbsentCount = 16

// headerHistory is what the latest certified headers say about the coming rounds. It is immutable.
type headerHistory struct {
	// latest has the newest header first. Elements before the first header are zero.
	latest   [admission.HistoryLength]headerDigest
	schedule admission.Schedule
}

type headerDigest struct {
	height, round      uint64
	previousHash, hash ledger.Hash
	participantCount   int
	namedRounds        uint32
}

func (h headerHistory) appendHeader(header *ledger.Header) headerHistory {
	copy(h.latest[1:], h.latest[:])
	h.latest[0], h.schedule = headerDigest{header.Height, header.Round, header.PreviousHash, header.Hash(), int(header.ParticipantCount), admission.GetNamedRounds(header)}, h.schedule.Append(header)
	return h
}

// getAdmission returns the limits for round. A member whose headers are too old to
// know the allowance declares one write, which is always within it.
func (h *headerHistory) getAdmission(round uint64, parameters ledger.Parameters) ledger.Admission {
	rate, isKnown := h.schedule.GetRate(round)
	limits := ledger.NewAdmission(rate)
	if !isKnown {
		limits.Allowance = 1
	}
	limits.Allowance = min(limits.Allowance, uint8(parameters.WriteCount))
	return limits
}

// checkParticipation reports whether round has a recent block, and whether it had nearly
// the participants of the largest recent one. A void round has none.
func (h *headerHistory) checkParticipation(round uint64) (hasBlock, isNormal bool) {
	count, maxCount := 0, 0
	for _, header := range h.latest {
		maxCount = max(maxCount, header.participantCount)
		if header.round == round {
			hasBlock, count = true, header.participantCount
		}
	}
	return hasBlock, maxCount-count <= min(maxAbsentCount, max(4, maxCount/maxAbsentCount))
}

// headerFollower extends the chain's headers by those of blocks whose contents have not arrived.
// Every group sends each header, so a slow or withheld content does not stop the member's writing.
// Nothing is saved, read or claimed because of these headers: only their blocks show the entries.
type headerFollower struct {
	// ahead is of use only while it is above the chain's tip.
	ahead atomic.Pointer[headerHistory]
	// newest ends at the verified header with the highest round, whatever is missing before it. It only selects rounds.
	newest atomic.Pointer[headerHistory]
	// fallbackShifts[g] is from the latest report of group g.
	fallbackShifts [ledger.GroupCount]atomic.Uint32
	// lastUnverified[g] is nil, or the last header from group g.
	lastUnverified [ledger.GroupCount]atomic.Pointer[ledger.Summary]

	mutex sync.Mutex
	// unverified[g] are the latest headers from group g.
	unverified [ledger.GroupCount][]*ledger.Summary
}

func (f *headerFollower) addHeader(group uint8, block *ledger.Summary) {
	f.lastUnverified[group].Store(block)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	queue := f.unverified[group]
	f.unverified[group] = append(slices.Delete(queue, 0, max(0, len(queue)+1-maxTipLag)), block)
}

// takeHeaders removes the unverified headers of height, and returns the first of each group.
// A group that streams invalid headers thus cannot keep the send loop busy.
func (f *headerFollower) takeHeaders(height uint64) (taken []*ledger.Summary) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	hasHeight := func(block *ledger.Summary) bool { return block.Header.Height == height }
	for group, queue := range f.unverified {
		if index := slices.IndexFunc(queue, hasHeight); index >= 0 {
			taken = append(taken, queue[index])
			f.unverified[group] = slices.DeleteFunc(queue, hasHeight)
		}
	}
	return taken
}

// getHeaders returns the longest verified history that includes the tip of state. After a
// rollback of the servers, the headers above the previous tip can be of an abandoned branch.
func (f *headerFollower) getHeaders(state *chainState) *headerHistory {
	isTipSuccessor := func(header headerDigest) bool { return header.previousHash == state.tip.Hash }
	if ahead := f.ahead.Load(); ahead != nil && slices.ContainsFunc(ahead.latest[:], isTipSuccessor) {
		return ahead
	}
	return &state.headers
}

// advance verifies the headers that follow those of getHeaders, and reports whether there were any.
// It stops before a void, spoiled or changing round, to which the writer must react first, and
// the writer follows only whole blocks. Calls are sequential.
func (f *headerFollower) advance(state *chainState) (hasAdvanced bool) {
	for {
		headers := f.getHeaders(state)
		height, round := max(headers.latest[0].height, state.tip.Height), max(headers.latest[0].round, state.tip.Round)
		if height >= state.tip.Height+maxTipLag {
			return hasAdvanced
		}
		candidates := f.takeHeaders(height + 1)
		index := slices.IndexFunc(candidates, func(next *ledger.Summary) bool {
			header := &next.Header
			isSuccessor := height == state.tip.Height || header.PreviousHash == headers.latest[0].hash
			if !isSuccessor || header.Round != headers.schedule.FindNextRound(round) || header.Table != ledger.TableDecoded || header.HasChange() {
				return false
			}
			return isCertified(state, next)
		})
		if index < 0 {
			return hasAdvanced
		}
		f.ahead.Store(new(headers.appendHeader(&candidates[index].Header)))
		hasAdvanced = true
	}
}

func isCertified(state *chainState, block *ledger.Summary) bool {
	_, err := state.tip.SkipTo(&ledger.Checkpoint{Header: block.Header, Certificate: block.Certificate})
	return err == nil
}

// getNewestHeaders returns the history that selects the rounds in which the member submits.
func (f *headerFollower) getNewestHeaders(state *chainState) *headerHistory {
	headers := f.getHeaders(state)
	if newest := f.newest.Load(); newest != nil && newest.latest[0].round > headers.latest[0].round && newest.latest[0].height > state.tip.Height {
		return newest
	}
	return headers
}

// advanceNewest follows advance. A member that lacks a block would otherwise miss the next named rounds too.
func (f *headerFollower) advanceNewest(state *chainState) {
	for group := range f.lastUnverified {
		next, headers := f.lastUnverified[group].Swap(nil), f.getNewestHeaders(state)
		if next != nil && next.Header.Round > headers.latest[0].round && isCertified(state, next) {
			f.newest.Store(new(headers.appendHeader(&next.Header)))
		}
	}
}

// recordFallback takes protocol.Report.FallbackShift from group.
func (f *headerFollower) recordFallback(group, shift uint8) {
	f.fallbackShifts[group].Store(uint32(shift))
}

// getFallbackShift returns the median request, so no group can make a member leave out rounds that the others use.
func (f *headerFollower) getFallbackShift() uint8 {
	var shifts [ledger.GroupCount]uint32
	for group := range shifts {
		shifts[group] = f.fallbackShifts[group].Load()
	}
	slices.Sort(shifts[:])
	return min(uint8(shifts[ledger.GroupCount/2]), admission.FloodShift)
}

// getSchedule returns the used rounds as the member knows them. It takes no lock.
func (l *links) getSchedule() *admission.Schedule {
	schedule, shift := &l.headers.getNewestHeaders(l.chain.getState()).schedule, l.headers.getFallbackShift()
	if shift == 0 {
		return schedule
	}
	if shift == admission.FloodShift {
		return new(schedule.WithFallback(shift).WithShortWindow())
	}
	return new(schedule.WithFallback(shift))
}

// findNamedRounds returns the round and the named rounds of the oldest retained header at height or above.
func (h *headerHistory) findNamedRounds(height uint64) (round uint64, namedRounds uint32) {
	for _, header := range h.latest {
		if header.height >= height {
			round, namedRounds = header.round, header.namedRounds
		}
	}
	return round, namedRounds
}

// overloadTimeoutRounds extends the member's timeouts while isOverloadShared.
const overloadTimeoutRounds = 4

// isOverloadShared reports whether the workers of two groups are overloaded. A change of worker
// or a request for blocks would then only add load.
func (l *links) isOverloadShared() bool { return l.headers.getFallbackShift() > 0 }

func (l *links) getOverloadTimeout() time.Duration {
	if !l.isOverloadShared() {
		return 0
	}
	return overloadTimeoutRounds * l.pool.getRoundDuration()
}
