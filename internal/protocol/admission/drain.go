package admission

import (
	"math/rand/v2"
	"slices"

	"meridian.example/meridian/ledger"
)

// A speed is the number of paused rounds whose entries one block releases.
// journal/admission.md has the measurements behind these values.
const (
	// MinPauseRounds is the number of consecutive void rounds that makes a pause.
	MinPauseRounds = 10
	// targetFill is the share of RoundCapacity that a drain aims at. A fuller batch
	// would lower the allowance, which the members with the longest queues need.
	targetFill = 0.9
	// minSpeed bounds the duration of a drain, whoever fills the blocks.
	minSpeed = 0.5
	// maxSpeedGrowth is the largest factor by which one block raises the speed.
	maxSpeedGrowth = 1.25
	// Empty blocks within resumptionRounds of a pause release nothing, because members
	// send no attempts until they have a recent block.
	resumptionRounds = 6
	// clientRetryRounds is how long after a member's start its clients are assumed to repeat failed requests.
	clientRetryRounds = 30
)

// Drain is the pace at which all members release the entries that queued during a
// pause of the ledger. Each releases the same share of its backlog per block, so that
// all queues empty together. Sent at once, the backlogs would lower the allowance to 1,
// and the longest queues would grow until the others are empty.
//
// A Drain depends only on headers, and no header depends on it. It is an immutable
// value, and the zero value has seen no header. Its fields are part of the outbox format.
type Drain struct {
	_ struct{} `cbor:",toarray"`
	// Height, Round and AdmittedRate (allowance times probability) describe the latest header.
	Height, Round uint64
	AdmittedRate  float64
	// EntryCounts are those of the latest blocks, indexed by height.
	EntryCounts [4]uint32
	// ResumeRound is the round of the first block after the latest pause.
	ResumeRound uint64
	// The entries of HeldRounds paused rounds are not released yet. Speed is that of the latest release.
	HeldRounds, Speed float64
}

// Append returns d extended by the certified header h, after which p is in force.
func (d Drain) Append(h *ledger.Header, p ledger.Parameters) Drain {
	targetCount := targetFill * float64(p.RoundCapacity)
	admittedRate := float64(h.Admission.Allowance) * float64(h.Admission.Probability)
	switch {
	case d.Height == 0 || h.Height != d.Height+1:
		d = Drain{}
	case h.Round > d.Round+MinPauseRounds:
		d.ResumeRound = h.Round
		if arrivalRate := float64(slices.Max(d.EntryCounts[:])); arrivalRate > 0 {
			d.HeldRounds += float64(h.Round - d.Round)
			d.releaseRounds(targetCount/arrivalRate - 1)
		} else {
			d.HeldRounds = 0
		}
	case d.HeldRounds > 0 && (h.EntryCount > 0 || h.Round > d.ResumeRound+resumptionRounds):
		growth := min(targetCount/float64(max(h.EntryCount, 1)), maxSpeedGrowth)
		if admittedRate < d.AdmittedRate {
			// An overloaded table yields few entries too.
			growth = min(growth, admittedRate/d.AdmittedRate)
		}
		d.releaseRounds(d.Speed * growth)
	}
	d.Height, d.Round, d.AdmittedRate = h.Height, h.Round, admittedRate
	d.EntryCounts[h.Height%4] = h.EntryCount
	return d
}

func (d *Drain) releaseRounds(speed float64) {
	d.Speed = max(speed, minSpeed)
	d.HeldRounds = max(d.HeldRounds-d.Speed, 0)
}

// GetSpeed returns the number of paused rounds whose entries the latest block has
// released, or 0 if nothing is held.
func (d Drain) GetSpeed() float64 {
	if d.HeldRounds == 0 {
		return 0
	}
	return d.Speed
}

// Backlog is one member's part of a Drain. The zero value is ready for use. Its fields
// are part of the outbox format.
type Backlog struct {
	_           struct{} `cbor:",toarray"`
	ResumeRound uint64
	// EntryCount is the length of the queue at the first call after the pause.
	EntryCount int
	// InitialRounds is the number of paused rounds that those entries stand for.
	InitialRounds float64
	// RoundingOffset is uniform in [0, 1), so a single entry leaves at a random point of the drain.
	RoundingOffset float64
}

// GetLimit returns how many of a member's queuedCount entries d has released. The
// member must call it in every round in which it can send, also with an empty queue.
func (b *Backlog) GetLimit(d Drain, queuedCount int, generator *rand.Rand) int {
	if d.HeldRounds == 0 {
		return queuedCount
	}
	if b.ResumeRound != d.ResumeRound {
		*b = Backlog{ResumeRound: d.ResumeRound, EntryCount: queuedCount, RoundingOffset: generator.Float64()}
		// A member that starts or catches up during the drain gets one block's share at once, not all so far.
		b.InitialRounds = d.HeldRounds + d.Speed
	}
	heldCount := int(float64(b.EntryCount)*d.HeldRounds/b.InitialRounds + b.RoundingOffset)
	return max(queuedCount-heldCount, 0)
}

// IncludeClientBacklog precedes GetLimit. If the member's process started during or after
// the pause, in startRound, it extends b to the entries that clients post soon afterwards.
func (b *Backlog) IncludeClientBacklog(d Drain, queuedCount int, startRound uint64) {
	isRestarted := b.ResumeRound == d.ResumeRound && float64(startRound)+b.InitialRounds > float64(d.ResumeRound)
	if d.HeldRounds > 0 && isRestarted && d.Round <= max(startRound, d.ResumeRound)+clientRetryRounds {
		b.EntryCount = max(b.EntryCount, queuedCount)
	}
}
