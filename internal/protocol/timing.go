package protocol

import (
	"time"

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

// GetLatestClose returns the time after a round's start at which a worker closes
// even though shares are still arriving.
func GetLatestClose(parameters ledger.Parameters) time.Duration {
	return min(parameters.SubmissionDeadline+parameters.RoundDuration/5, parameters.RoundDuration*4/5)
}

// GetReportDeadline returns the time after a round's start at which workers send
// filler frames if the round has no block.
func GetReportDeadline(parameters ledger.Parameters) time.Duration {
	return parameters.RoundDuration * 85 / 100
}

// GetOverdueRound returns the highest round whose report deadline has passed at now.
func GetOverdueRound(configuration *ledger.Configuration, now time.Time) uint64 {
	return configuration.RoundAt(now.Add(-GetReportDeadline(configuration.Parameters)))
}

// GetExpiredRound returns the highest round whose shares, sums and unproposed
// candidates servers have erased at now: four rounds, and at least four seconds,
// after its start.
func GetExpiredRound(configuration *ledger.Configuration, now time.Time) uint64 {
	return configuration.RoundAt(now.Add(-4 * max(configuration.Parameters.RoundDuration, time.Second)))
}

// GetAttemptWindowEnd returns the last round for which a member may send attempts if its
// latest block has blockRound.
func GetAttemptWindowEnd(roundDuration time.Duration, blockRound uint64) uint64 {
	return blockRound + GetAttemptWindow(roundDuration)
}

// GetLongAttemptWindowEnd replaces GetAttemptWindowEnd for a verified block with a stride: it has three
// used rounds too. In a fourth, members would not know the allowance, and the entries that they leave
// over could overflow a later table. It must never decrease from one release to the next.
func GetLongAttemptWindowEnd(roundDuration time.Duration, blockRound uint64) uint64 {
	return blockRound + max(6, GetAttemptWindow(roundDuration))
}

// GetAttemptWindow returns the least number of rounds after its latest block for which a
// member may send attempts: three rounds, or two seconds if that is more. The start-up
// barrier relies on the value that earlier processes used, so it must never decrease
// from one release to the next.
func GetAttemptWindow(roundDuration time.Duration) uint64 {
	return uint64(max(3, 2*time.Second/roundDuration))
}
