package sim

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

const (
	// fullRateBlockCount consecutive rounds with a block of 7/8 of the roster are the full rate.
	fullRateBlockCount = 6
	// maxRecoveredLag is the number of blocks that a member may lack at full rate.
	maxRecoveredLag = 2
)

// RecoveryCost describes the interval from the start of a fault until the ledger runs at full rate.
type RecoveryCost struct {
	// Delay is from the end of the fault to the first submission at full rate.
	Delay       time.Duration
	MaxBlockGap time.Duration
	// GapBlockCount is the number of headers that set a gap.
	GapBlockCount int
	// WorkerChanges is the mean per member and group.
	WorkerChanges float64
	// ExtraRounds is the bytes of repeated early parts, of unused or repeated contents and of
	// catch-up, in units of the bytes that all members send and receive in a healthy round.
	ExtraRounds float64
}

const unlimitedCount = 1 << 30

// recoveryLimits hold for a fault of any kind and duration.
var recoveryLimits = RecoveryCost{Delay: 30 * time.Second, MaxBlockGap: never, GapBlockCount: unlimitedCount, WorkerChanges: 4, ExtraRounds: 4}

func (c RecoveryCost) exceeds(limits RecoveryCost) bool {
	return c.Delay > limits.Delay || c.MaxBlockGap > limits.MaxBlockGap || c.GapBlockCount > limits.GapBlockCount ||
		c.WorkerChanges > limits.WorkerChanges || c.ExtraRounds > limits.ExtraRounds
}

// recoveryCounts are the totals of an interval. The bytes are those between members and servers.
type recoveryCounts struct {
	totalBytes, contentBytes, repeatedBytes      int
	blockCount, gapBlockCount, workerChangeCount int
	maxBlockGap                                  time.Duration
}

// uplink is what a member has last sent to one group.
type uplink struct {
	worker     *machine
	earlyRound uint64
}

// recoveryMeter measures a RecoveryCost. A nil meter ignores frames and blocks.
type recoveryMeter struct {
	sim *simulation
	recoveryCounts
	baseline recoveryCounts
	// uplinks is indexed by machine and group.
	uplinks   [][ledger.GroupCount]uplink
	blockTime time.Duration
	// contentSize is that of the largest stripe, which is a whole content.
	contentSize int
	// fullRateRounds are the latest consecutive rounds at full rate.
	fullRateRounds []uint64
}

func newRecoveryMeter(s *simulation) *recoveryMeter {
	return &recoveryMeter{sim: s, uplinks: make([][ledger.GroupCount]uplink, len(s.machines)), blockTime: s.now}
}

// endBaseline separates the healthy interval from the fault.
func (r *recoveryMeter) endBaseline() {
	r.baseline, r.recoveryCounts = r.recoveryCounts, recoveryCounts{}
	if r.baseline.blockCount < int(needDuration/time.Second)-1 {
		r.sim.reportViolation(PropertyRecovery, "the %v before the fault have %d blocks", needDuration, r.baseline.blockCount)
	}
}

func (r *recoveryMeter) recordFrame(c *socket, kind node.Kind, body []byte) {
	if r == nil {
		return
	}
	if c.owner.machine.role != RoleMember && c.remote.role != RoleMember {
		r.checkRepetition(c, kind, body)
		return
	}
	r.totalBytes += len(body)
	if kind == protocol.KindStripe {
		r.contentSize = max(r.contentSize, len(body))
	}
	switch {
	case kind == protocol.KindStripe && c.remote.lossProbability > 0 && 2*len(body) < r.contentSize:
		// A member on a lossy path may take six stripes of which it needs four, from any round on.
		r.contentBytes += len(body) * 4 / 6
	case kind == protocol.KindStripe || kind == protocol.KindBlockResponse:
		r.contentBytes += len(body)
	}
	header, part, _ := protocol.DecodeHeader[protocol.SubmissionHeader](body)
	if !protocol.IsSharePart(kind) || len(part) == 0 {
		return
	}
	latest := &r.uplinks[c.owner.machine.index][c.remote.group]
	if latest.worker != nil && latest.worker != c.remote {
		r.sim.logf("%s: changes from %s to %s", c.owner.machine.name, latest.worker.name, c.remote.name)
		r.workerChangeCount++
	}
	latest.worker = c.remote
	if kind == protocol.KindEarlyPart {
		if latest.earlyRound == header.Round {
			r.repeatedBytes += len(body)
		}
		latest.earlyRound = header.Round
	}
}

// checkRepetition forbids a second copy of a consensus value in the queue of c.
func (r *recoveryMeter) checkRepetition(c *socket, kind node.Kind, body []byte) {
	if kind != protocol.KindServerMessage || !slices.ContainsFunc(c.queue, func(queued segment) bool { return bytes.Equal(queued.body, body) }) {
		return
	}
	var message protocol.Message
	must.Succeed(codec.Unmarshal(body, &message))
	if h := message.Height; h != nil && h.Consensus != nil && (h.Consensus.Proposal != nil || h.Consensus.Lock != nil || h.Consensus.Decision != nil) {
		r.sim.reportViolation(PropertyRecovery, "%s repeats a value of height %d that is in transit to %s", c.owner.machine.name, h.Height, c.remote.name)
	}
}

// recordBlock precedes the extension of the chain by header.
func (r *recoveryMeter) recordBlock(header *ledger.Header) {
	if r == nil || header.IsClosing() {
		return
	}
	s, previous := r.sim, r.sim.chain.getTip()
	r.blockCount, r.gapBlockCount = r.blockCount+1, r.gapBlockCount+int(min(header.Gap, 1))
	r.maxBlockGap, r.blockTime = max(r.maxBlockGap, s.now-r.blockTime), s.now
	isFull := header.Gap == 0 && 8*int(header.ParticipantCount) >= 7*previous.Configuration.CountActiveMembers()
	if !isFull || header.Round != previous.Round+1 {
		r.fullRateRounds = nil
	}
	if isFull && s.rounds.getRound(header.Round).startTime >= s.faults.endTime {
		r.fullRateRounds = append(r.fullRateRounds, header.Round)
	}
}

// checkRecovery runs from the end of the fault until the ledger is at full rate.
func (r *recoveryMeter) checkRecovery(limits RecoveryCost) {
	s, members := r.sim, r.sim.listByRole(RoleMember)
	s.logf("END of the fault")
	s.waitUntil(PropertyRecovery, 100*time.Millisecond, func() error {
		if len(r.fullRateRounds) < fullRateBlockCount {
			return fmt.Errorf("the latest %d rounds are at full rate, expected %d", len(r.fullRateRounds), fullRateBlockCount)
		}
		if index := slices.IndexFunc(members, func(m *machine) bool { return m.process.checkedHeight+maxRecoveredLag < s.chain.getTip().Height }); index >= 0 {
			return fmt.Errorf("%s lacks more than %d blocks", members[index].name, maxRecoveredLag)
		}
		return nil
	})
	if s.result.Violation != nil {
		return
	}
	extraBytes := r.repeatedBytes + max(0, r.contentBytes-r.blockCount*len(members)*r.contentSize)
	s.result.Recovery = RecoveryCost{
		Delay: s.rounds.getRound(r.fullRateRounds[0]).startTime - s.faults.endTime, MaxBlockGap: r.maxBlockGap, GapBlockCount: r.gapBlockCount,
		WorkerChanges: float64(r.workerChangeCount) / float64(ledger.GroupCount*len(members)),
		ExtraRounds:   float64(extraBytes) * needDuration.Seconds() / float64(r.baseline.totalBytes),
	}
	if s.result.Recovery.exceeds(limits) {
		s.reportViolation(PropertyRecovery, "the cost is %v, and the limits are %v", s.result.Recovery, limits)
	}
}

// String implements fmt.Stringer.
func (c RecoveryCost) String() string {
	return fmt.Sprintf("{delay %.1f s, block gap %.3g s, %d blocks with a gap, %.2f worker changes, %.2f extra rounds}",
		c.Delay.Seconds(), c.MaxBlockGap.Seconds(), c.GapBlockCount, c.WorkerChanges, c.ExtraRounds)
}
