// Package sizing derives a ledger's round and table from the load that its operators declare, and the
// servers that they need. Package margin has the room that a table must leave.
package sizing

import (
	"fmt"
	"math"
	"time"

	"meridian.example/meridian/internal/crypto/cell"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/capacity"
	"meridian.example/meridian/internal/protocol/margin"
	"meridian.example/meridian/ledger"
)

const (
	// MaxAttemptCount is the largest K that Derive returns.
	MaxAttemptCount = 640
	// Above preferredAttemptCount, Derive shortens the round if it can: a worker's link takes a time
	// in proportion to K to pass a block to its members, and every entry waits for that.
	preferredAttemptCount = 320

	// writeHeadroom is W over the busiest member's arrivals per round.
	writeHeadroom = 1.6
	// These are values of margin.Margin.Speedup. At the target, a backlog drains as fast as it arose.
	minSpeedup, targetSpeedup = 1.7, 2
	// A control byte of the DPF holds eight writes.
	writeStep, attemptStep = 8, 8

	projectionCount = 3
	// Peeling loses about 0.01% at 5 attempts in 12 cells, and 3% if garbage fills a quarter of them.
	minCellsPerAttempt, minCellsPerWrite = 12.0 / 5, 4 * margin.ColluderCount
	// With about one jammer for each cell of a projection, it takes this many to recover the two
	// fifths after which members retry. journal/jamming.md has the measurements.
	jammerCount, jammedCellsPerAttempt = 130, 2.5

	// Derive shortens a round in steps of 1/roundDivisor.
	roundDivisor = 4

	// referenceLinkRate is 1 Gbit/s, in bytes per second.
	referenceLinkRate = 125e6
)

// Load is what operators declare.
type Load struct {
	// PeakRate is in entries per second from all members together, and MemberRate from the busiest.
	PeakRate, MemberRate float64
	// IsRoundFixed forbids Derive to shorten the round.
	IsRoundFixed bool
}

// Derive returns base with the smallest table for load. It shortens the round only for a large
// table, because a member's work per round is the same whatever the round carries.
func Derive(load Load, base ledger.Parameters) (ledger.Parameters, error) {
	if !(load.MemberRate > 0 && load.MemberRate <= load.PeakRate && load.PeakRate <= ledger.MaxPeakRate) {
		return base, fmt.Errorf("the member rate is %g and the peak rate %g, expected 0 < member rate <= peak rate <= %d", load.MemberRate, load.PeakRate, ledger.MaxPeakRate)
	}
	base.PeakRate, base.ProjectionCount = int(math.Ceil(load.PeakRate)), projectionCount
	for steps := time.Duration(roundDivisor); ; steps-- {
		p := base.WithRoundDuration(base.RoundDuration * steps / roundDivisor)
		isLast, maxAttemptCount := steps == 1 || load.IsRoundFixed, preferredAttemptCount
		if isLast {
			maxAttemptCount = MaxAttemptCount
		}
		if sized, fits := deriveTable(p, load.MemberRate, maxAttemptCount); fits {
			return sized, nil
		}
		if isLast {
			return base, fmt.Errorf("a peak rate of %g with a member rate of %g needs more than %d attempts or %d writes in a round of %s",
				load.PeakRate, load.MemberRate, MaxAttemptCount, ledger.MaxWriteCount, p.RoundDuration)
		}
	}
}

// deriveTable takes the fewest cells with which s reaches minSpeedup, and then the fewest
// attempts with which it reaches targetSpeedup, as far as those cells hold them.
func deriveTable(p ledger.Parameters, memberRate float64, maxAttemptCount int) (sized ledger.Parameters, fits bool) {
	p.WriteCount = writeStep * int(math.Ceil(writeHeadroom*memberRate*p.RoundDuration.Seconds()/writeStep))
	for attemptCount := attemptStep; p.WriteCount <= ledger.MaxWriteCount && attemptCount <= maxAttemptCount; attemptCount += attemptStep {
		p.RoundCapacity, p.CellCount = attemptCount*5/4, cell.MinCellCount
		for float64(p.CellCount) < max(float64(attemptCount)*minCellsPerAttempt/projectionCount, float64(p.WriteCount*minCellsPerWrite)) {
			p.CellCount *= 2
		}
		if fits && p.CellCount > sized.CellCount {
			break
		}
		speedup := margin.Compute(p, 0).Speedup
		if sized, fits = p, speedup >= minSpeedup; speedup >= targetSpeedup {
			break
		}
	}
	if jammedCellCount := float64(sized.GetAttemptCount()) * jammedCellsPerAttempt / projectionCount; sized.CellCount <= jammerCount {
		sized.CellCount = max(sized.CellCount, cell.MinCellCount*int(math.Ceil(jammedCellCount/cell.MinCellCount)))
	}
	return sized, fits
}

// GetMemberRate returns the highest Load.MemberRate that the write count of p is sized for.
func GetMemberRate(p ledger.Parameters) float64 {
	return math.Floor(100*float64(p.WriteCount)/writeHeadroom/p.RoundDuration.Seconds()) / 100
}

// Summary is what a configuration carries and needs.
type Summary struct {
	// PeakRate is 0 if it is not declared. ToleratedColluderCount is then 0 too.
	PeakRate               int     `json:"peak_rate"`
	MemberRate             float64 `json:"member_rate"`
	Speedup                float64 `json:"speedup"`
	ToleratedColluderCount int     `json:"tolerated_colluder_count"`
	// WorkerCount is the fewest stand-alone workers per group whose links of 1 Gbit/s
	// stay within capacity.MaxUse after the loss of one server.
	WorkerCount int `json:"worker_count"`
}

// Summarize returns the Summary of c.
func Summarize(c *ledger.Configuration) Summary {
	p, m := c.Parameters, margin.Compute(c.Parameters, c.CountActiveMembers())
	s := Summary{PeakRate: p.PeakRate, MemberRate: GetMemberRate(p), Speedup: m.Speedup}
	if p.PeakRate > 0 {
		s.MemberRate, s.ToleratedColluderCount = min(s.MemberRate, float64(p.PeakRate)), m.CountToleratedColluders()
	}
	serverCount := 1 + int(math.Ceil(capacity.GetNeed(c, float64(c.CountActiveMembers())).LinkRate/(capacity.MaxUse*referenceLinkRate)))
	for _, group := range c.Groups {
		for group.Workers = nil; protocol.CountPreferredServers(&group) < serverCount; {
			group.Workers = append(group.Workers, ledger.Server{})
		}
		s.WorkerCount = max(s.WorkerCount, len(group.Workers))
	}
	return s
}
