package protocol

import (
	"cmp"
	"math/bits"
	"time"

	"meridian.example/meridian/internal/protocol/admission"
	"meridian.example/meridian/ledger"
)

// MaxBacklogRounds is the number of rounds for which a member waits for a worker that still
// sends reports to read its submission.
const MaxBacklogRounds = 6

// MaxStatusAge bounds the age of the replicas' statuses on which a Report relies. A block can thus
// be certified that long before a report that does not show it.
const MaxStatusAge = 750 * time.Millisecond

// GetOpenRound returns the round whose start is nearest to now. Aggregators and
// replicas accept no message for a later round.
func GetOpenRound(configuration *ledger.Configuration, now time.Time) uint64 {
	return configuration.RoundAt(now.Add(configuration.Parameters.RoundDuration / 2))
}

// GetDelayUntilPhase returns the positive time from now until the next instant
// that is phase after the start of a round.
func GetDelayUntilPhase(configuration *ledger.Configuration, now time.Time, phase time.Duration) time.Duration {
	duration := configuration.Parameters.RoundDuration
	elapsed := ((now.Sub(configuration.StartTime)-phase)%duration + duration) % duration
	return duration - elapsed
}

// GetLatestClose returns the time after a round's start at which a worker closes even though
// shares are still arriving, unless those of most of its members were slow too.
func GetLatestClose(parameters ledger.Parameters) time.Duration {
	return min(parameters.SubmissionDeadline+parameters.RoundDuration/5, parameters.RoundDuration*4/5)
}

// GetListTimeout returns how long after the deadline an aggregator waits for lists, at least.
func GetListTimeout(parameters ledger.Parameters) time.Duration { return parameters.RoundDuration / 4 }

// GetReportDeadline returns the time after a round's start at which workers send
// filler frames if the round has no block.
func GetReportDeadline(parameters ledger.Parameters) time.Duration {
	return parameters.RoundDuration * 85 / 100
}

// GetOverdueRound returns the highest round whose report deadline has passed at now.
func GetOverdueRound(configuration *ledger.Configuration, now time.Time) uint64 {
	return configuration.RoundAt(now.Add(-GetReportDeadline(configuration.Parameters)))
}

// GetExpiredRound returns the highest round that started four rounds, and at least four seconds,
// before now. Servers erase no round earlier; admission.Schedule.GetExpiredRound counts used rounds.
func GetExpiredRound(configuration *ledger.Configuration, now time.Time) uint64 {
	return new(admission.Schedule).GetExpiredRound(configuration, now)
}

// GetAttemptWindowEnd returns the last round for which a member may send attempts if its latest
// header has blockRound and namedRounds. Without named rounds, the window has GetAttemptWindow rounds.
func GetAttemptWindowEnd(roundDuration time.Duration, blockRound uint64, namedRounds uint32) uint64 {
	return blockRound + cmp.Or(uint64(bits.Len32(namedRounds)), GetAttemptWindow(roundDuration))
}

// GetAttemptWindow returns the least number of rounds that a header names.
func GetAttemptWindow(roundDuration time.Duration) uint64 { return admission.GetWindow(roundDuration) }
