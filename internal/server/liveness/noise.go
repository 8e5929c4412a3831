package liveness

import (
	"math"
	"slices"
	"time"

	"meridian.example/meridian/ledger"
)

const (
	// noiseDuration is the time constant of the mean of a server's StolenPercent.
	noiseDuration = 12 * time.Second
	// An aggregator hands over if that mean exceeds twice the best other replica's by incumbentNoise. A successor's
	// exceeds 1.5 times that by at most successorNoise, so it is measurably better and keeps the role.
	incumbentNoise, successorNoise = 15, 6
	// minTermDuration is the least time from a change of aggregator to a handover because of noise.
	minTermDuration = time.Minute
	// An ejected server of a large group does not return while its mean exceeds twice the group's median by probationNoise.
	probationNoise = 20
)

// measureNoise updates the means of the stolen time, and returns the group's median. Heartbeats miss
// that time, since each step of a server loses only milliseconds. A round has dozens of steps.
func (m *healthMonitor) measureNoise() (median float64) {
	var means []float64
	for _, id := range m.listServers() {
		r := m.getRecord(id)
		if load, isKnown := m.detector.GetLoad(id); isKnown {
			r.noise += (float64(load.StolenPercent) - r.noise) * float64(HeartbeatInterval) / float64(noiseDuration)
		}
		means = append(means, r.noise)
	}
	slices.Sort(means)
	return means[(len(means)-1)/2]
}

// noiseMonitor is the state by which an Elector prefers the replicas on quiet hosts.
type noiseMonitor struct {
	// incumbent has had the role, or been nominated for it, since the monotonic termTime. That is 0 for the first aggregator.
	incumbent ledger.ServerID
	termTime  time.Duration
	// isIncumbentNoisy has hysteresis, so that the votes for a handover do not flap.
	isIncumbentNoisy bool
}

// excludeNoisyReplicas returns the bitmap candidates without the replicas that lose far more time to
// their hosts than the best one. Unless the incumbent is the only candidate, another one remains.
func (e *Elector) excludeNoisyReplicas(candidates uint8) uint8 {
	if incumbent, isElected := e.detector.GetAggregator(e.detector.identity.Self.Group, distantRound); isElected && incumbent != e.incumbent {
		e.noiseMonitor = noiseMonitor{incumbent: incumbent}
		if e.hasDecided {
			e.termTime = e.detector.source.Now()
		}
	}
	best := math.Inf(1)
	for _, id := range e.detector.identity.ListGroupReplicas(e.detector.identity.Self.Group) {
		if id != e.incumbent && candidates>>id.Index&1 != 0 {
			best = min(best, e.health.getRecord(id).noise)
		}
	}
	return candidates & e.selectReplicas(func(id ledger.ServerID) bool {
		noise := e.health.getRecord(id).noise
		isQuiet := noise <= best*3/2+successorNoise
		if id != e.incumbent {
			return isQuiet
		}
		mayChange := e.termTime == 0 || e.detector.source.Now()-e.termTime >= minTermDuration
		e.isIncumbentNoisy = !isQuiet && (e.isIncumbentNoisy || mayChange && noise > 2*best+incumbentNoise)
		return !e.isIncumbentNoisy
	})
}
