// Package release decides when a member may send a queued entry, so that a backlog never fills a table.
// An overflow is all that a table shows of the number of real entries. docs/outbox.md specifies the rule.
//
// The rule works on submission times, and never sees an entry. Each round takes up to s rounds of the time
// that is not yet released, and a round that is lost returns its time. A table thus carries at most s rounds
// of all members' arrivals, whichever rounds an attacker voids and whichever members it excludes.
//
// The package performs no I/O and reads no clock.
package release

import (
	"cmp"
	"math"
	"slices"

	"meridian.example/meridian/internal/protocol/admission"
	"meridian.example/meridian/internal/protocol/margin"
	"meridian.example/meridian/ledger"
)

const (
	// maxFIFOBacklog bounds the backlog that new entries wait for while rounds are left out.
	maxFIFOBacklog = 300 * positionsPerRound
	// maxWithheldCount bounds the skipped blocks that count as withheld from all members.
	maxWithheldCount = 300
	// maxIntervalCount bounds the memory of a member that loses rounds faster than it repays them.
	maxIntervalCount = 512
	// maxBriefThrottle exceeds the blocks in which the allowance recovers from one damaged table.
	maxBriefThrottle = 60
	// maxThrottledCount bounds the effect of a long time with a reduced allowance.
	maxThrottledCount = 2000
	// After more than maxShortOutage rounds without a carried one, the backlog drains from both ends.
	// An entry from the end of the outage then does not wait for all of it.
	maxShortOutage = 10
	// These limit the backlog that a round takes beside retries or excess entries, and around any reduced allowance.
	maxDamagedSpare, maxThrottledSpare = positionsPerRound / 5, positionsPerRound * 3 / 5
)

// Participation tells whether a block's round accepted this member's share.
type Participation uint8

// The values of Participation.
const (
	ParticipationUnknown Participation = iota // not yet reported
	ParticipationAccepted
	ParticipationMissed
)

// State is the durable part of a Rule. An older State holds more time, so it need not be synced.
type State struct {
	_ struct{} `cbor:",toarray"`
	// The single entries of the rounds after CarriedRound may not have been carried, and the lists after ListRound not started.
	CarriedRound, ListRound uint64
	// RosterBacklog is the time that other members may have to release.
	RosterBacklog Position
}

// startedRound is the time that a round without an outcome has taken.
type startedRound struct {
	round            uint64
	taken, listTaken intervalSet
	rosterTaken      Position
	listWriteCount   int
}

// Rule is one member's state. It is not safe for concurrent use.
type Rule struct {
	// held is the time up to the end of lastRound that is not released. All later time is held too.
	// heldLists is the same for the starts of lists.
	held, heldLists intervalSet
	lastRound       uint64
	// started is sorted by round, and startedCount counts the rounds that it has had.
	started      []startedRound
	startedCount uint64
	// hasInheritedEntries means that the previous process has left entries.
	hasInheritedEntries bool
	// carriedRound is the latest round that has carried this member's entries.
	carriedRound uint64
	// These describe the rounds since no time was last held. areListsDelayed means that lists have started slower than they arrive.
	hasLongOutage, areListsDelayed bool

	// tip is the latest block whose outcome is counted, or only its height and round.
	tip           ledger.Header
	configuration *ledger.Configuration
	margin        margin.Margin
	// extraRate is the member's part of extraReleaseRate.
	extraRate float64
	roster    rosterBacklog
	// throttledCount counts blocks with a reduced allowance, less two for each other block.
	throttledCount int
}

// NewRule returns the rule of a process that has verified tip. state is zero or the previous process's
// GetState, and queued has the positions of the entries that it left. Call SkipTo before the first StartRound.
func NewRule(state State, queued []Position, tip ledger.Tip) *Rule {
	r := &Rule{lastRound: tip.Round, hasInheritedEntries: len(queued) > 0, tip: ledger.Header{Height: tip.Height, Round: tip.Round}}
	if r.hasInheritedEntries {
		r.lastRound, r.roster.held = cmp.Or(state.CarriedRound, uint64(max(0, slices.Min(queued))/positionsPerRound)), state.RosterBacklog
		r.heldLists.addIntervals(interval{getRoundEnd(cmp.Or(state.ListRound, r.lastRound)), getRoundEnd(r.lastRound)})
	}
	r.carriedRound, r.roster.lastRound = r.lastRound, tip.Round
	r.setConfiguration(tip.Configuration)
	return r
}

func (r *Rule) setConfiguration(c *ledger.Configuration) {
	if c != r.configuration {
		r.configuration, r.margin = c, margin.Compute(c.Parameters, c.CountActiveMembers())
		r.extraRate = min(1, extraReleaseRate/float64(c.CountActiveMembers()))
	}
}

// SkipTo states that this process has accepted no entry for a round before firstRound. Inherited entries
// wait for the time without a process too, since a power loss can hide when the previous one has ended.
func (r *Rule) SkipTo(firstRound uint64) {
	if !r.hasInheritedEntries && firstRound > r.lastRound+1 {
		r.lastRound, r.carriedRound = firstRound-1, firstRound-1
	}
}

// GetState returns the durable state.
func (r *Rule) GetState() State {
	end := getRoundEnd(r.lastRound)
	oldest, oldestList := r.held.getStart(end), r.heldLists.getStart(end)
	for _, s := range r.started {
		oldest, oldestList = s.taken.getStart(oldest), s.listTaken.getStart(oldestList)
	}
	return State{CarriedRound: uint64(oldest / positionsPerRound), ListRound: uint64(oldestList / positionsPerRound), RosterBacklog: r.roster.held}
}

// GetHeight returns the height of the latest block whose outcome is counted.
func (r *Rule) GetHeight() uint64 { return r.tip.Height }

func (r *Rule) isPaced() bool { return admission.IsPaced(r.tip.Gap, r.tip.NamedRounds) }

// getSpan returns the most time that a round may take. It never grows with the backlog: a group that voids
// rounds could then move the count across K in steps of one entry, and test single members at that point.
func (r *Rule) getSpan() Position {
	speedup := r.margin.Speedup
	if r.isPaced() {
		speedup = r.margin.PacedSpeedup
	}
	spare := Position(math.Round((speedup - 1) * positionsPerRound))
	// Retries, and released entries that exceeded the allowance, take the room of the backlog. The latter
	// leave as the allowance nears its maximum, and within half as many rounds as they accumulated in.
	hasExcess := r.throttledCount > maxBriefThrottle && 2*r.tip.GetRate() > uint32(r.configuration.Parameters.WriteCount)*ledger.RateOne
	if r.tip.Table == ledger.TableDamaged || hasExcess {
		spare = min(spare, maxDamagedSpare)
	} else if r.throttledCount > 0 {
		spare = min(spare, maxThrottledSpare)
	}
	return positionsPerRound + spare
}

// StartRound releases time for round, in which the member can send attempts. Call it again after each
// ObserveBlock. It cancels that round and all later ones first, as after a renumbering of the rounds.
func (r *Rule) StartRound(round uint64) {
	if round != r.lastRound {
		r.startedCount++
	}
	r.CancelRounds(round)
	for _, held := range [...]*intervalSet{&r.held, &r.heldLists} {
		held.addIntervals(interval{getRoundEnd(r.lastRound), getRoundEnd(round)})
		held.truncateAt(getRoundEnd(round))
		held.limitIntervalCount(maxIntervalCount)
	}
	r.roster.advanceTo(round)
	r.lastRound, r.hasLongOutage = round, r.hasLongOutage || round > r.carriedRound+maxShortOutage
	span := r.getSpan()
	started := startedRound{round: round, taken: r.takeTime(&r.held, span, r.isPaced()), rosterTaken: r.roster.takeTime(span)}
	// Lists run in parallel, so fewer writes for each would only make them accumulate. They start as much slower as they run.
	started.listWriteCount = r.countListWrites(started.rosterTaken)
	listSpan := min(span, r.getListSpan(started.listWriteCount))
	r.areListsDelayed = r.areListsDelayed || listSpan < span && (listSpan < positionsPerRound || r.isPaced())
	started.listTaken = r.takeTime(&r.heldLists, listSpan, r.isPaced() || r.areListsDelayed)
	if r.started = append(r.started, started); len(r.held)+len(r.heldLists) == 0 {
		r.hasLongOutage, r.areListsDelayed = false, false
	}
}

// takeTime removes up to span from held, and returns it. If isScarce, the table may have no room
// beside the new arrivals, and only FIFO order bounds the wait.
func (r *Rule) takeTime(held *intervalSet, span Position, isScarce bool) (taken intervalSet) {
	switch {
	case span <= positionsPerRound, isScarce && held.computeLength() <= maxFIFOBacklog:
	case isScarce || r.hasLongOutage:
		held.takeNewest((span+positionsPerRound)/2, &taken)
	default:
		held.takeNewest(positionsPerRound, &taken)
	}
	held.takeOldest(span-taken.computeLength(), &taken)
	return taken
}

// CancelRounds returns the time of the started rounds from firstRound on, in which no attempt was sent.
func (r *Rule) CancelRounds(firstRound uint64) {
	for len(r.started) > 0 && r.getLatest().round >= firstRound {
		r.returnTime(r.getLatest())
		r.started = r.started[:len(r.started)-1]
	}
}

func (r *Rule) getLatest() startedRound {
	if len(r.started) == 0 {
		return startedRound{}
	}
	return r.started[len(r.started)-1]
}

func (r *Rule) returnTime(lost startedRound) {
	r.held.addIntervals(lost.taken...)
	r.heldLists.addIntervals(lost.listTaken...)
	r.roster.held += lost.rosterTaken
}

// ObserveBlock counts the outcome of a block, after which c is in force. The started rounds before it are lost.
// If the outcome depends on an unknown participation, it does not raise GetHeight, and the caller repeats the call later.
func (r *Rule) ObserveBlock(header *ledger.Header, c *ledger.Configuration, participation Participation) {
	r.setConfiguration(c)
	for ; len(r.started) > 0 && r.started[0].round < header.Round; r.started = r.started[1:] {
		r.returnTime(r.started[0])
	}
	isStarted := len(r.started) > 0 && r.started[0].round == header.Round
	hasTable := header.Table == ledger.TableDecoded || header.Table == ledger.TableShort || header.Table == ledger.TableDamaged && admission.AllowsRetries(c.Parameters, header)
	if isStarted && hasTable && participation == ParticipationUnknown {
		return
	}
	var ended startedRound
	if isStarted {
		ended, r.started = r.started[0], r.started[1:]
	}
	if isStarted && hasTable && participation == ParticipationAccepted {
		r.carriedRound, ended.taken, ended.listTaken = header.Round, nil, nil
	}
	// If a share that could carry no attempt was accepted, the other members may not have sent any either,
	// nor in the blocks that the caller has skipped. Otherwise those count as carried.
	isStale, carriedCount := !isStarted && participation == ParticipationAccepted, header.Height-r.tip.Height-1
	if isStale && r.startedCount > 0 {
		carriedCount -= min(carriedCount, maxWithheldCount)
	}
	if r.roster.checkParticipation(header) && hasTable && !isStale {
		if ended.rosterTaken = 0; !isStarted {
			carriedCount++
		}
	}
	r.roster.advanceTo(max(r.roster.lastRound, header.Round))
	r.roster.takeTime(Position(carriedCount) * r.getSpan())
	if r.returnTime(ended); header.Height == 1 { // the time before the first block is no outage
		end := getRoundEnd(header.Round)
		r.held, r.heldLists, r.roster.held = r.held[r.held.findIndex(end):], r.heldLists[r.heldLists.findIndex(end):], 0
		r.lastRound, r.carriedRound = max(r.lastRound, header.Round), header.Round
	}
	if r.tip = *header; header.GetRate() < uint32(c.Parameters.WriteCount)*ledger.RateOne {
		r.throttledCount = min(r.throttledCount+1, maxThrottledCount)
	} else {
		r.throttledCount = max(r.throttledCount-2, 0)
	}
}

// IsReleased reports whether a single entry with position may be sent in the latest started round.
func (r *Rule) IsReleased(position Position) bool {
	// A later position follows a step of the clock or a renumbering. ExchangePositions replaces it.
	return !r.held.hasPosition(min(position, getRoundEnd(r.lastRound)-1))
}

// IsListReleased is IsReleased for the entries of a list. A member's lists take no part in ExchangePositions.
func (r *Rule) IsListReleased(position Position) bool {
	return !r.heldLists.hasPosition(min(position, getRoundEnd(r.lastRound)-1))
}

// HasBacklog reports whether the latest started round has left any time held.
func (r *Rule) HasBacklog() bool { return len(r.held) > 0 }

// GetDecoyRounds returns the rounds of decoys that the latest started round carries. They follow a pause as
// entries do. Otherwise two groups would see from the size of the backlog whether one member's part is missing.
func (r *Rule) GetDecoyRounds() float64 {
	if r.isPaced() {
		return 1
	}
	return r.getLatest().taken.computeLength().toRounds()
}

// Clone returns an independent copy.
func (r *Rule) Clone() *Rule {
	clone := *r
	clone.held, clone.heldLists, clone.started = slices.Clone(r.held), slices.Clone(r.heldLists), slices.Clone(r.started)
	return &clone
}
