//go:build linux

package main

import (
	"time"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/protocol/sizing"
	"meridian.example/meridian/internal/protocol/submission"
	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/ledger"
	"meridian.example/meridian/test/network/emulator"
)

// The deployment that the scenarios model.
const (
	fullMemberCount = 6000
	fullEntryRate   = 40
	// maxAuthorRate is the entries per second of the busiest member.
	maxAuthorRate = 4.3
)

const scaledMemberCount = 300

// topology is the machines of a scenario and their links.
type topology struct {
	memberCount, replicaCount int
	linkMbitPerSecond         float64
	// The members load each server's link as modeledMemberCount members would, unless that is 0.
	modeledMemberCount int
	nearPath, farPath  emulator.Path
	// load, unless zero, replaces the roster's size as the source of the parameters.
	load sizing.Load
}

// bytesPerMegabit converts Mbit/s to bytes per second.
const bytesPerMegabit = 1e6 / 8

// jumboMTU saves the router's processor time on the paths without random loss.
const jumboMTU = 9000

var (
	lanPath = emulator.Path{MTU: jumboMTU}

	referenceTopology = topology{
		memberCount: scaledMemberCount, replicaCount: 5, linkMbitPerSecond: 1000, modeledMemberCount: fullMemberCount,
		nearPath: emulator.Path{MTU: jumboMTU, RoundTrip: 30 * time.Millisecond}, farPath: emulator.Path{MTU: 1500, RoundTrip: 250 * time.Millisecond, LossProbability: 0.005},
	}
	lanTopology    = topology{memberCount: scaledMemberCount, replicaCount: 3, linkMbitPerSecond: 2500, modeledMemberCount: fullMemberCount, nearPath: lanPath, farPath: lanPath}
	smallTopology  = topology{memberCount: 12, replicaCount: 3, linkMbitPerSecond: 1000, nearPath: lanPath, farPath: lanPath}
	mediumTopology = topology{memberCount: 300, replicaCount: 3, linkMbitPerSecond: 1000, nearPath: lanPath, farPath: lanPath}
)

// newFarTopology returns few members with the frames of load, so that only the far ones' path is a limit.
func newFarTopology(load sizing.Load, farMTU int) topology {
	t := referenceTopology
	t.memberCount, t.replicaCount, t.modeledMemberCount, t.load, t.farPath.MTU = 30, 3, 0, load, farMTU
	return t
}

// newWorldTopology returns memberCount members that stand for 1,000 with the world load on the reference network.
func newWorldTopology(memberCount int) topology {
	t := referenceTopology
	t.memberCount, t.modeledMemberCount, t.load = memberCount, 1000, worldLoad
	return t
}

var compactLoad, worldLoad = sizing.Load{PeakRate: fullEntryRate, MemberRate: maxAuthorRate}, sizing.Load{PeakRate: 200, MemberRate: 20}

func (t topology) splitRoster() (near, far devnet.MemberRange) {
	nearCount := t.memberCount * 2 / 3
	return devnet.MemberRange{Count: nearCount}, devnet.MemberRange{First: nearCount, Count: t.memberCount - nearCount}
}

func (t topology) getParameters() ledger.Parameters {
	if t.load != (sizing.Load{}) {
		return must.Get(sizing.Derive(t.load, ledger.DefaultParameters()))
	}
	return ledger.DefaultParameters().WithRosterSize(t.memberCount)
}

// getLinkRates returns the rates of a server's links without a fault.
func (t topology) getLinkRates() (egress, ingress emulator.LinkRates) {
	rate := t.linkMbitPerSecond * bytesPerMegabit
	if t.modeledMemberCount == 0 {
		return emulator.LinkRates{MemberRate: rate, ServerRate: rate}, emulator.LinkRates{MemberRate: rate, ServerRate: rate}
	}
	egress = emulator.LinkRates{MemberRate: rate * float64(t.memberCount) / float64(t.modeledMemberCount), ServerRate: rate}
	return egress, emulator.LinkRates{MemberRate: rate * t.computeGroupInputSize() / topology{memberCount: t.modeledMemberCount, load: t.load}.computeGroupInputSize(), ServerRate: rate}
}

// computeGroupInputSize returns the bytes that the members send to a group in a round.
func (t topology) computeGroupInputSize() float64 {
	return float64(t.memberCount * (submission.GetEarlySize(t.getParameters()) + submission.GetLateSize(t.getParameters())))
}

// getEntryRate returns the highest rate at which neither the table nor the busiest
// member has a higher load than in the full deployment.
func (t topology) getEntryRate() float64 {
	var zipfRate float64
	for rank := range t.memberCount {
		zipfRate += maxAuthorRate / float64(rank+1)
	}
	if t.load != (sizing.Load{}) {
		return min(zipfRate*t.load.MemberRate/maxAuthorRate, t.load.PeakRate)
	}
	own, full := t.getParameters(), ledger.DefaultParameters()
	return min(zipfRate*float64(own.WriteCount)/float64(full.WriteCount), fullEntryRate*float64(own.RoundCapacity)/float64(full.RoundCapacity))
}

// scenario is a run and the limits that it must meet.
type scenario struct {
	name string
	topology
	duration time.Duration
	faults   []fault
	// limits are in seconds.
	limits map[metric]float64
}

var overloadLimits = map[metric]float64{metricBlockGap: 8, metricDegradedP99: 6, metricRecovery: 30}

// newLongFault returns a fault of 60 s in a load of 120 s.
func newLongFault(inject injector) []fault {
	return []fault{{15 * time.Second, 75 * time.Second, inject}}
}

var replicaLoss = fault{20 * time.Second, time.Minute, cutOffHosts(selectOtherReplicas)}

const referenceP99 = 2.5

var scenarios = append([]scenario{
	{"reference", referenceTopology, time.Minute, nil, map[metric]float64{metricP99: referenceP99, metricNearP99: 2, metricFarP99: 3}},
	{"far-compact", newFarTopology(compactLoad, 1500), time.Minute, nil, map[metric]float64{metricNearP99: 1.8, metricFarP99: 2}},
	{"far-world", newFarTopology(worldLoad, 1500), time.Minute, nil, map[metric]float64{metricNearP99: 1.8, metricFarP99: 2}},
	{"world-300", newWorldTopology(300), 40 * time.Second, nil, map[metric]float64{metricFarP99: 2}},
	{"world-1000", newWorldTopology(1000), 40 * time.Second, nil, map[metric]float64{metricFarP99: 2}},
	{"far-world-jumbo", newFarTopology(worldLoad, jumboMTU), time.Minute, nil, map[metric]float64{metricNearP99: 1.8, metricFarP99: 2}},
	{"far-world-replicas-cut", newFarTopology(worldLoad, 1500), time.Minute, []fault{{15 * time.Second, 40 * time.Second, cutOffHosts(selectOtherReplicas)}}, map[metric]float64{metricFarP99: 3}},
	{"far-world-members-cut", newFarTopology(worldLoad, 1500), 80 * time.Second, []fault{{15 * time.Second, 35 * time.Second, cutOffHosts(selectFarHost)}}, map[metric]float64{metricNearP99: 2.5, metricDrain: 40}},
	{"aggregators-cut", referenceTopology, 2 * time.Minute, newLongFault(cutOffHosts(selectAggregators)), map[metric]float64{metricP99: 3, metricMaximum: 8}},
	{"far-members-cut", referenceTopology, 200 * time.Second, newLongFault(cutOffHosts(selectFarHost)), map[metric]float64{metricNearP99: 2.5, metricDrain: 120}},
	{"lan", lanTopology, time.Minute, nil, map[metric]float64{metricP99: 1.5}},
	{"lan-replicas-cut", lanTopology, time.Minute, []fault{replicaLoss}, map[metric]float64{metricP99: 2}},
	{
		"lan-stall", lanTopology, time.Minute, []fault{replicaLoss, {30 * time.Second, 35 * time.Second, limitProcessors(0.25)}},
		map[metric]float64{metricP99: 15, metricRecovery: 3},
	},
	{"slow-links-reference", referenceTopology, 2 * time.Minute, newLongFault(limitLinks(0.6)), overloadLimits},
	{"slow-links-12", smallTopology, 2 * time.Minute, newLongFault(limitLinks(0.6)), overloadLimits},
	{"slow-links-300", mediumTopology, 2 * time.Minute, newLongFault(limitLinks(0.6)), overloadLimits},
	{"slow-processors-12", smallTopology, 2 * time.Minute, newLongFault(limitProcessors(0.6)), overloadLimits},
	{"slow-processors-300", mediumTopology, 2 * time.Minute, newLongFault(limitProcessors(0.6)), overloadLimits},
}, listSlowServerScenarios()...)
