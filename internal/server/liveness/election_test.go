package liveness

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/node/nodetest"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/capacity"
	"meridian.example/meridian/internal/protocol/clock"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// testReplica is the liveness state of one replica of a testNetwork.
type testReplica struct {
	*Elector
	id  ledger.ServerID
	key ledger.PublicKey
	// A replica that is down or frozen takes no step. A frozen one gets its heartbeats afterwards.
	isDown, isFrozen bool
	lag, listDelay   time.Duration
	load             protocol.ServerLoad
	inbox            []func()
}

// testNetwork exchanges the heartbeats of three groups of five replicas without delay.
type testNetwork struct {
	host          *nodetest.Host
	configuration *ledger.Configuration
	replicas      []*testReplica
}

// newTestNetwork returns a network in which replica 0 of each group has had a candidate decided.
func newTestNetwork() *testNetwork { return newTestNetworkWithWorkers(0) }

// newTestNetworkWithWorkers adds workerCount stand-alone workers to each group, as replicas without votes.
func newTestNetworkWithWorkers(workerCount int) *testNetwork {
	fixture := ledgertest.New(ledgertest.Options{ReplicaCount: 5, WorkerCount: workerCount})
	n := &testNetwork{configuration: fixture.Genesis.Configuration}
	n.host = &nodetest.Host{StartTime: n.configuration.StartTime, Elapsed: time.Minute}
	for index, id := range slices.Concat(n.configuration.ListServers(0), n.configuration.ListServers(1), n.configuration.ListServers(2)) {
		detector := NewDetector(n.host, clock.New(n.host), uint64(1+index))
		detector.Configure(protocol.FindIdentity(fixture.Genesis.Tip(), fixture.ServerKeys[id.Group][id.Index:][:1]))
		n.replicas = append(n.replicas, &testReplica{Elector: NewElector(detector), id: id, key: ledger.GetPublicKey(fixture.GetServerKey(id))})
	}
	n.runFor(5 * time.Second)
	n.decideRound(ledger.TableDecoded)
	return n
}

func (n *testNetwork) getReplica(group, index uint8) *testReplica {
	return n.replicas[slices.IndexFunc(n.replicas, func(r *testReplica) bool { return r.id == ledger.ServerID{Group: group, Index: index} })]
}

// getObserver returns a replica of another group than the one that the tests disturb.
func (n *testNetwork) getObserver() *Detector { return n.getReplica(2, 4).detector }

func (n *testNetwork) getRound() uint64 { return n.configuration.RoundAt(n.host.WallTime()) }

func (n *testNetwork) getAggregator(round uint64) uint8 {
	aggregator, _ := n.getObserver().GetAggregator(0, round)
	return aggregator.Index
}

func (n *testNetwork) runFor(duration time.Duration) {
	for range duration / HeartbeatInterval {
		n.host.Elapsed += HeartbeatInterval
		for _, r := range n.replicas {
			if !r.isDown && !r.isFrozen {
				n.stepReplica(r)
			}
		}
	}
}

func (n *testNetwork) stepReplica(r *testReplica) {
	r.detector.DiscountStall()
	missingGroups := r.detector.GetGroupsWithoutQuorum()
	r.detector.SetStatus(protocol.ServerStatus{IsReady: missingGroups == 0, GroupsWithoutQuorum: missingGroups, Lag: r.lag, ListDelay: r.listDelay})
	r.detector.SetLoad(r.load)
	if n.configuration.IsReplica(r.id) {
		r.CastVotes()
	}
	for _, deliver := range r.inbox {
		deliver()
	}
	r.inbox = nil
	for _, other := range n.replicas {
		heartbeat := r.detector.BuildHeartbeat(other.key)
		switch deliver := func() { other.detector.HandleHeartbeat(r.key, heartbeat) }; {
		case other == r || other.isDown:
		case other.isFrozen || len(other.inbox) > 0:
			other.inbox = append(other.inbox, deliver)
		default:
			deliver()
		}
	}
}

// freezeReplicas stops replicas for duration.
func (n *testNetwork) freezeReplicas(duration time.Duration, replicas ...*testReplica) {
	for _, isFrozen := range []bool{true, false} {
		for _, r := range replicas {
			r.isFrozen = isFrozen
		}
		if isFrozen {
			n.runFor(duration)
		}
	}
}

// decideRound shows all replicas a candidate of the current round with the lists of all servers but omitted.
func (n *testNetwork) decideRound(table ledger.TableState, omitted ...uint8) {
	all := []uint8{0, 1, 2, 3, 4}
	listed := slices.DeleteFunc(slices.Clone(all), func(index uint8) bool { return slices.Contains(omitted, index) })
	candidate := &protocol.Candidate{Round: n.getRound(), Table: table, Workers: [...][]uint8{listed, all, all}}
	candidate.Aggregators[0] = n.getAggregator(candidate.Round)
	for _, r := range n.replicas {
		r.CheckCandidate(candidate)
		r.RecordBlock()
	}
}

// runRound runs a round from its start, and decides it after decisionDelay unless that is 0.
func (n *testNetwork) runRound(decisionDelay time.Duration, table ledger.TableState, omitted ...uint8) {
	n.runFor(time.Second - n.host.Elapsed%time.Second)
	for elapsed := HeartbeatInterval; elapsed < time.Second; elapsed += HeartbeatInterval {
		n.runFor(HeartbeatInterval)
		if elapsed == 8*HeartbeatInterval {
			for _, r := range n.replicas {
				r.EndRound(n.getRound(), false)
			}
		}
		if elapsed == decisionDelay {
			n.decideRound(table, omitted...)
		}
	}
}

func TestSlowAggregatorIsReplacedAheadAndDoesNotReturn(t *testing.T) {
	n := newTestNetwork()
	slow := n.getReplica(0, 0)
	slow.lag = time.Second
	for n.getAggregator(distantRound) == 0 && n.host.Elapsed < 2*time.Minute {
		n.runFor(HeartbeatInterval)
	}
	n.runFor(2 * HeartbeatInterval)
	testutil.RequireEqual(t, "IsEjected", n.getObserver().IsEjected(slow.id), true)
	for _, r := range n.replicas {
		current, _ := r.detector.GetCurrentAggregator(0)
		later, _ := r.detector.GetAggregator(0, n.getRound()+2)
		testutil.RequireEqual(t, "aggregators of the current round and two rounds later", [2]uint8{current.Index, later.Index}, [2]uint8{0, 1})
	}
	slow.lag = 0
	n.runFor(minProbation + time.Second)
	testutil.RequireEqual(t, "IsEjected after the probation", n.getObserver().IsEjected(slow.id), false)
	testutil.RequireEqual(t, "aggregator after the probation", n.getAggregator(n.getRound()), 1)
	n.getReplica(0, 1).isDown = true
	n.runFor(FailureTimeout + HeartbeatInterval)
	testutil.RequireEqual(t, "aggregator after the failure of the successor", n.getAggregator(n.getRound()+1), 0)
}

// Members have encrypted to the key of the frozen aggregator, so no other one can save the round.
func TestFrozenAggregatorKeepsOnlyTheRoundWhoseKeysAreFixed(t *testing.T) {
	n := newTestNetwork()
	n.runFor(time.Second - n.host.Elapsed%time.Second + 600*time.Millisecond)
	round, frozen := n.getRound()+1, n.getReplica(0, 0)
	frozen.isFrozen = true
	for step := range 12 {
		frozen.isFrozen = step < 9
		if n.runFor(HeartbeatInterval); step >= 5 {
			testutil.RequireEqual(t, "aggregators of the fixed round and the next", [2]uint8{n.getAggregator(round), n.getAggregator(round + 1)}, [2]uint8{0, 1})
		}
	}
}

// setStolenPercents gives the replicas of group 0 the StolenPercent of their index.
func (n *testNetwork) setStolenPercents(percents ...uint8) {
	for index, percent := range percents {
		n.getReplica(0, uint8(index)).load.StolenPercent = percent
	}
}

func TestNoisyAggregatorHandsOverToAQuietReplicaOnceAMinute(t *testing.T) {
	n := newTestNetwork()
	n.setStolenPercents(60, 40, 1, 0, 2)
	for startTime := n.host.Elapsed; n.getAggregator(distantRound) == 0 && n.host.Elapsed-startTime < 10*time.Second; {
		n.runFor(HeartbeatInterval)
	}
	testutil.RequireEqual(t, "aggregators of the current round and later", [2]uint8{n.getAggregator(n.getRound()), n.getAggregator(distantRound)}, [2]uint8{0, 2})
	n.setStolenPercents(60, 40, 60, 0, 2)
	n.runFor(minTermDuration - time.Second)
	testutil.RequireEqual(t, "aggregator at the end of its least term", n.getAggregator(distantRound), 2)
	n.runFor(2 * time.Second)
	testutil.RequireEqual(t, "aggregator after its least term", n.getAggregator(distantRound), 3)
	testutil.RequireEqual(t, "ejected servers", n.getObserver().GetEjectedServers(), protocol.ServerSet{})
}

func TestAggregatorStaysWithoutAMuchBetterPeer(t *testing.T) {
	for _, percents := range [][]uint8{{14, 0, 0, 0, 0}, {60, 30, 25, 40, 50}} {
		n := newTestNetwork()
		n.setStolenPercents(percents...)
		n.runFor(2 * minTermDuration)
		testutil.RequireEqual(t, fmt.Sprintf("aggregator with StolenPercent %d", percents), n.getAggregator(distantRound), 0)
	}
}

func TestQuietReplicaSucceedsAnAggregatorThatHasExited(t *testing.T) {
	n := newTestNetwork()
	n.setStolenPercents(0, 40, 25, 10, 12)
	n.runFor(time.Minute)
	n.getReplica(0, 0).isDown = true
	n.getObserver().RecordExit(n.getReplica(0, 0).key)
	testutil.RequireEqual(t, "aggregator before the failure timeout", n.getAggregator(distantRound), 3)
}

func TestOnlyALargeGroupKeepsAServerOnANoisyHostEjected(t *testing.T) {
	for workerCount, expected := range map[int]bool{0: false, 3: true} {
		n := newTestNetworkWithWorkers(workerCount)
		noisy := n.getReplica(0, 3)
		noisy.lag, noisy.load.StolenPercent = time.Second, 60
		n.runFor(time.Second)
		noisy.lag = 0
		n.runFor(minProbation + noiseDuration)
		testutil.RequireEqual(t, fmt.Sprintf("IsEjected on a noisy host beside %d workers", workerCount), n.getObserver().IsEjected(noisy.id), expected)
		noisy.load.StolenPercent = 0
		n.runFor(minProbation + 2*noiseDuration)
		testutil.RequireEqual(t, "IsEjected on a quiet host", n.getObserver().IsEjected(noisy.id), false)
	}
}

func TestEjectionsLeaveEnoughLinksForTheRoster(t *testing.T) {
	const replicaCount, workerCount = 5, 15
	for _, test := range []struct{ requiredCount, downCount, expectedCount int }{{5, 0, 3}, {13, 0, 2}, {13, 1, 1}, {15, 1, 1}} {
		n := newTestNetworkWithWorkers(workerCount)
		need := capacity.GetNeed(n.configuration, float64(len(n.configuration.Members)))
		for _, r := range n.replicas {
			r.load.LinkRate = uint64(need.LinkRate / maxUse / (float64(test.requiredCount) - 1.5))
		}
		n.runFor(time.Second)
		idle := n.getReplica(0, 3)
		workers := []*testReplica{n.getReplica(0, replicaCount), n.getReplica(0, replicaCount+1), n.getReplica(0, replicaCount+2)}
		for _, r := range append(workers, idle) {
			r.lag = time.Second
			n.runFor(time.Second)
			r.lag = 0
		}
		n.getReplica(0, replicaCount+workerCount-1).isDown = test.downCount > 0
		n.runFor(3 * time.Second)
		ejected := slices.DeleteFunc(workers, func(r *testReplica) bool { return !n.getObserver().IsEjected(r.id) })
		testutil.RequireEqual(t, fmt.Sprintf("ejected workers that run in case %+v", test), len(ejected), test.expectedCount)
		testutil.RequireEqual(t, "IsEjected of a replica without members", n.getObserver().IsEjected(idle.id), true)
	}
}

func TestOnlyLastingSaturationShortensAProbation(t *testing.T) {
	for duration, expected := range map[time.Duration]bool{2 * time.Second: true, 5 * time.Second: false} {
		n := newTestNetwork()
		slow := n.getReplica(0, 3)
		slow.lag = time.Second
		n.runFor(time.Second)
		slow.lag = 0
		n.runFor(shortProbation)
		for _, r := range n.replicas {
			r.load.Throughput, r.load.LinkRate = 95, 100
		}
		n.runFor(duration)
		testutil.RequireEqual(t, "IsEjected after full links for "+duration.String(), n.getObserver().IsEjected(slow.id), expected)
	}
}

func TestOnlyAFirstDemotionForVoidRoundsIsShort(t *testing.T) {
	for name, test := range map[string]struct {
		table        ledger.TableState
		delay        time.Duration
		wasSuspected uint8
		expected     uint8
	}{
		"void rounds":          {ledger.TableDecoded, 0, 0, 0},
		"repeated void rounds": {ledger.TableDecoded, 0, 1, 1},
		"damaged tables":       {ledger.TableDamaged, 200 * time.Millisecond, 0, 1},
	} {
		n := newTestNetwork()
		voter := n.getReplica(0, 4)
		voter.suspected = test.wasSuspected
		for count := 0; voter.demoted == 0 && count < 10; count++ {
			n.runRound(test.delay, test.table)
		}
		testutil.RequireEqual(t, "demoted replicas after "+name, voter.demoted, 1)
		for range shortDemotionRounds + 2 {
			n.runRound(200*time.Millisecond, ledger.TableDecoded)
		}
		testutil.RequireEqual(t, "demoted replicas long after "+name, voter.demoted, test.expected)
		testutil.RequireEqual(t, "aggregator long after "+name, n.getAggregator(distantRound), 1)
	}
}

// lagOnBusyLinks gives all replicas links that are 64% full, and then one of them a lag and throughput for duration.
func lagOnBusyLinks(duration time.Duration, throughput uint64) func(*testNetwork) {
	return func(n *testNetwork) {
		for _, r := range n.replicas {
			r.load.Throughput, r.load.LinkRate, r.load.MemberCount = 64e4, 100e4, 1200
		}
		n.runFor(time.Second)
		slow := n.getReplica(0, 0)
		slow.lag, slow.load.Throughput = time.Second, throughput
		n.runFor(duration)
		slow.lag = 0
	}
}

func TestProbationDoublesAndIsShortAfterARestart(t *testing.T) {
	n := newTestNetwork()
	flapping := n.getReplica(0, 3)
	for _, expected := range []time.Duration{shortProbation, 2 * shortProbation, 4 * minProbation} {
		flapping.isDown = true
		n.runFor(3 * time.Second)
		flapping.isDown = false
		if expected < minProbation {
			flapping.detector.incarnation += 100
		}
		n.runFor(expected - time.Second)
		testutil.RequireEqual(t, "IsEjected a second before "+expected.String(), n.getObserver().IsEjected(flapping.id), true)
		n.runFor(2 * time.Second)
		testutil.RequireEqual(t, "IsEjected a second after "+expected.String(), n.getObserver().IsEjected(flapping.id), false)
	}
}

func TestOnlyAnOutlierIsEjected(t *testing.T) {
	for name, test := range map[string]struct {
		disturb  func(*testNetwork)
		expected int
	}{
		"one freeze": {func(n *testNetwork) { n.freezeReplicas(400*time.Millisecond, n.getReplica(0, 0)) }, 0},
		"repeated freezes": {func(n *testNetwork) {
			for range 4 {
				n.freezeReplicas(400*time.Millisecond, n.getReplica(0, 0))
				n.runFor(time.Second)
			}
		}, 1},
		"freezes of all in turn": {func(n *testNetwork) {
			for step := range 10 * len(n.replicas) {
				n.freezeReplicas(400*time.Millisecond, n.replicas[step%len(n.replicas)], n.replicas[(step+7)%len(n.replicas)])
			}
		}, 0},
		"one long freeze of all": {func(n *testNetwork) { n.freezeReplicas(time.Second, n.replicas...) }, 0},
		"a lag of all": {func(n *testNetwork) {
			for _, r := range n.replicas {
				r.lag = time.Second
			}
		}, 0},
		"a brief lag among full links": {func(n *testNetwork) {
			for _, r := range n.replicas {
				r.load.Throughput, r.load.LinkRate = 80, 100
			}
			n.runFor(time.Second)
			n.getReplica(0, 0).lag = time.Second
			n.runFor(2 * time.Second)
			n.getReplica(0, 0).lag = 0
		}, 0},
		"one bad round on a busy link": {lagOnBusyLinks(time.Second, 64e4), 0},
		"one bad round on a busy link, and an overdue block": {func(n *testNetwork) {
			n.runRound(0, ledger.TableDecoded)
			lagOnBusyLinks(time.Second, 64e4)(n)
		}, 1},
		"two bad rounds on a busy link":                {lagOnBusyLinks(2*time.Second, 64e4), 1},
		"one bad round on a link with less throughput": {lagOnBusyLinks(time.Second, 45e4), 1},
		"a lag of more than the group can spare":       {func(n *testNetwork) { n.getReplica(0, 0).lag, n.getReplica(0, 1).lag = time.Second, time.Second }, 1},
	} {
		n := newTestNetwork()
		test.disturb(n)
		n.runFor(3 * time.Second)
		ejected := slices.DeleteFunc(slices.Clone(n.replicas), func(r *testReplica) bool { return !n.getObserver().IsEjected(r.id) })
		testutil.RequireEqual(t, "ejected servers after "+name, len(ejected), test.expected)
		testutil.RequireEqual(t, "aggregator is replaced after "+name, n.getAggregator(distantRound) != 0, test.expected > 0)
	}
}

func TestUnrelatedTimeoutsDoNotAddUpToAnEjection(t *testing.T) {
	n := newTestNetwork()
	suspect := n.getReplica(0, 0)
	for index := range uint8(3) {
		voter := n.getReplica(0, 1+index)
		voter.health.getRecord(suspect.id).startProbation(n.host.Now())
		n.runFor(2 * HeartbeatInterval)
		testutil.RequireEqual(t, "the replica votes for an ejection", voter.detector.ownStatus.Ejected.Contains(suspect.id), true)
		testutil.RequireEqual(t, "IsEjected", n.getObserver().IsEjected(suspect.id), false)
		n.runFor(confirmationTimeout)
	}
	testutil.RequireEqual(t, "aggregator", n.getAggregator(distantRound), 0)
}

func TestStalledAggregatorAlsoKeepsTheRoundOfDistantMembers(t *testing.T) {
	for isAcknowledged, expected := range map[bool]uint8{true: 0, false: 1} {
		n := newTestNetwork()
		n.runFor(time.Second - n.host.Elapsed%time.Second)
		round, silent := n.getRound(), n.getReplica(0, 0)
		silent.isFrozen = true
		for range 8 {
			for _, r := range n.replicas {
				r.detector.InspectSilence(silent.key, func() bool { return isAcknowledged })
			}
			n.runFor(HeartbeatInterval)
		}
		testutil.RequireEqual(t, fmt.Sprintf("aggregators of the next two rounds if isAcknowledged is %t", isAcknowledged),
			[2]uint8{n.getAggregator(round + 1), n.getAggregator(round + 2)}, [2]uint8{expected, 1})
	}
}

func TestMinorityNeitherEjectsNorNominates(t *testing.T) {
	n := newTestNetwork()
	for _, r := range []*testReplica{n.getReplica(0, 3), n.getReplica(0, 4)} {
		status := &r.detector.ownStatus
		status.TrustedReplicas, status.Nomination = 1<<4, protocol.Nomination{FirstRound: 1, Index: 4}
		status.Ejected.Add(ledger.ServerID{})
		n.getReplica(2, 0).detector.HandleHeartbeat(r.key, r.detector.BuildHeartbeat(n.getReplica(2, 0).key))
	}
	aggregator, _ := n.getReplica(2, 0).detector.GetCurrentAggregator(0)
	testutil.RequireEqual(t, "aggregator", aggregator.Index, 0)
	testutil.RequireEqual(t, "IsEjected", n.getReplica(2, 0).detector.IsEjected(aggregator), false)
}

func TestSlowServerReplacesAnEjectedOneThatMeasuresWell(t *testing.T) {
	n := newTestNetwork()
	first, second := n.getReplica(0, 3), n.getReplica(0, 4)
	for _, r := range []*testReplica{first, second} {
		n.runFor(shortProbation + time.Second)
		r.lag = time.Second
		n.runFor(time.Second)
		r.lag = 0
		ejections := [2]bool{n.getObserver().IsEjected(first.id), n.getObserver().IsEjected(second.id)}
		testutil.RequireEqual(t, "IsEjected of both servers", ejections, [2]bool{r == first, r == second})
	}
}

func TestOmissionOfALateListIsNoFault(t *testing.T) {
	for listDelay, isFault := range map[time.Duration]bool{600 * time.Millisecond: true, 700 * time.Millisecond: false} {
		n := newTestNetwork()
		n.runFor(reconnectionDuration)
		n.getReplica(0, 2).listDelay = listDelay
		for range 4 {
			n.runRound(700*time.Millisecond, ledger.TableDecoded, 2)
		}
		testutil.RequireEqual(t, "aggregator is replaced after omitting lists with a delay of "+listDelay.String(), n.getAggregator(distantRound) != 0, isFault)
	}
}

func TestTwoFaultsDemoteAnAggregator(t *testing.T) {
	const fast, slow, overdue = 200 * time.Millisecond, 600 * time.Millisecond, 900 * time.Millisecond
	for name, test := range map[string]struct {
		usualDelay, delay time.Duration
		table             ledger.TableState
		omitted           []uint8
		isFault           bool
	}{
		"damaged table":                  {fast, fast, ledger.TableDamaged, nil, true},
		"omitted worker":                 {fast, fast, ledger.TableDecoded, []uint8{2}, true},
		"void round":                     {fast, 0, ledger.TableDecoded, nil, true},
		"void round of a slow ledger":    {slow, 0, ledger.TableDecoded, nil, true},
		"overdue round":                  {fast, overdue, ledger.TableDecoded, nil, true},
		"overdue round of a slow ledger": {slow, overdue, ledger.TableDecoded, nil, false},
	} {
		n := newTestNetwork()
		for faultCount := range 2 {
			for range 8 + 24*(1-faultCount) {
				n.runRound(test.usualDelay, ledger.TableDecoded)
			}
			testutil.RequireEqual(t, "aggregator before the second "+name, n.getAggregator(distantRound), 0)
			n.runRound(test.delay, test.table, test.omitted...)
		}
		n.runRound(test.usualDelay, ledger.TableDecoded)
		testutil.RequireEqual(t, "aggregator is replaced after the second "+name, n.getAggregator(distantRound) != 0, test.isFault)
	}
}

func TestOnlyCongestionOfMostPeersPostponesADemotion(t *testing.T) {
	for name, test := range map[string]struct {
		// congestedCounts has the number of congested replicas of each group, from index 0.
		congestedCounts [ledger.GroupCount]uint8
		expectedCount   int
	}{
		"none":                                  {[...]uint8{0, 0, 0}, 4},
		"another group":                         {[...]uint8{0, 5, 0}, 4},
		"another group and an own minority":     {[...]uint8{2, 5, 0}, 4},
		"one replica of both other groups":      {[...]uint8{0, 1, 1}, 4},
		"another group and the whole own group": {[...]uint8{5, 5, 0}, 4},
		"both other groups":                     {[...]uint8{0, 5, 5}, 13},
	} {
		n := newTestNetwork()
		r, roundCount := n.getReplica(0, 4), 0
		r.forgetRounds()
		for _, other := range n.replicas {
			if other != r && other.id.Index < test.congestedCounts[other.id.Group] {
				r.detector.findPeer(other.id).delay.peak.addSample(congestedDelay, n.host.Now())
			}
		}
		for ; r.demoted == 0 && roundCount < 100; roundCount++ {
			r.EndRound(n.getRound()+uint64(roundCount), false)
		}
		testutil.RequireEqual(t, "rounds without a block until the demotion, with congestion of "+name, roundCount, test.expectedCount)
	}
}
