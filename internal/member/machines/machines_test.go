package machines

import (
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/testutil"
)

func TestQueueKeepsTheOrderAndDropsWhatDoesNotFit(t *testing.T) {
	var queue Queue
	var datagram Datagram
	for range 3 {
		queue.Push(&Datagram{})
		for size := range uint16(queueLength + 5) {
			queue.Push(&Datagram{Size: size + 1})
		}
		for size := range uint16(queueLength) {
			queue.Pop(&datagram)
			testutil.RequireEqual(t, "size", datagram.Size, size+1)
		}
		queue.Pop(&datagram)
		testutil.RequireEqual(t, "datagram of an empty queue", datagram, Datagram{})
	}
}

// scene runs machines of which the latest to preempt is chosen.
type scene struct {
	count, chosen int
	isDown        [MaxCount]bool
	lacksServers  [MaxCount]bool
	hasFailed     [MaxCount]bool
	isCut         func(a, b int) bool
	isLimited     bool
}

// listPreemptions applies fault after 20 s, and returns the machines that preempt and their delays.
func (s scene) listPreemptions(fault func(*scene)) string {
	const faultTime, step = 20 * time.Second, 50 * time.Millisecond
	var rules [MaxCount]Succession
	var peers [MaxCount][MaxCount]Peer
	var events []string
	for index := range s.count {
		rules[index] = Succession{Index: index, Count: s.count}
		if s.isLimited {
			rules[index].nextPreemptionTime = 2 * preemptionInterval
		}
	}
	for now := step; now < 2*time.Minute; now += step {
		if now == faultTime {
			fault(&s)
		}
		for index := range s.count {
			own := FlagReachesServers
			switch {
			case s.isDown[index]:
				continue
			case s.lacksServers[index]:
				own = 0
			case index == s.chosen:
				own |= FlagChosen
			}
			if s.hasFailed[index] {
				own |= FlagFailed
			}
			flags, cause := rules[index].Update(now, own, &peers[index])
			if cause != CauseNone {
				s.chosen, events = index, append(events, fmt.Sprintf("%d after %v", index, (now-faultTime).Round(500*time.Millisecond)))
			}
			for other := range s.count {
				if other != index && (s.isCut == nil || !s.isCut(min(index, other), max(index, other))) {
					peers[other][index] = Peer{flags, now}
				}
			}
		}
	}
	return fmt.Sprint(events)
}

func TestOneMachinePreemptsAndOnlyOnce(t *testing.T) {
	isolate := func(index int) func(*scene) {
		return func(s *scene) { s.isCut = func(a, b int) bool { return a == index || b == index } }
	}
	for name, c := range map[string]struct {
		count    int
		fault    func(*scene)
		expected string
	}{
		"no fault":                     {3, func(*scene) {}, "[]"},
		"the chosen one fails":         {3, func(s *scene) { s.isDown[0] = true }, "[1 after 500ms]"},
		"the chosen one of two fails":  {2, func(s *scene) { s.isDown[0] = true }, "[1 after 500ms]"},
		"a follower fails":             {3, func(s *scene) { s.isDown[1] = true }, "[]"},
		"the chosen one is isolated":   {3, isolate(0), "[1 after 500ms]"},
		"a follower is isolated":       {3, isolate(1), "[]"},
		"two are separated":            {2, isolate(0), "[1 after 500ms]"},
		"one link is cut":              {3, func(s *scene) { s.isCut = func(a, b int) bool { return a == 0 && b == 1 } }, "[]"},
		"the chosen one lacks servers": {3, func(s *scene) { s.lacksServers[0] = true }, "[1 after 1.5s]"},
		"the chosen one's disk fails":  {3, func(s *scene) { s.hasFailed[0] = true }, "[1 after 0s]"},
		"a disk of two fails":          {2, func(s *scene) { s.hasFailed[0] = true }, "[1 after 0s]"},
		"a follower's disk fails":      {3, func(s *scene) { s.hasFailed[1] = true }, "[]"},
		"the next one's disk fails":    {3, func(s *scene) { s.isDown[0], s.hasFailed[1] = true, true }, "[2 after 500ms]"},
		"all disks fail":               {3, func(s *scene) { s.hasFailed = [MaxCount]bool{true, true, true} }, "[]"},
		"the next one lacks servers":   {3, func(s *scene) { s.isDown[0], s.lacksServers[1] = true, true }, "[2 after 500ms]"},
	} {
		testutil.RequireEqual(t, name, scene{count: c.count}.listPreemptions(c.fault), c.expected)
	}
	// The servers keep an isolated machine, so nothing else ends this fault.
	testutil.RequireEqual(t, "after many preemptions", scene{count: 3, isLimited: true}.listPreemptions(isolate(0)), "[1 after 1.5s]")
}

// A machine that preempts counts as a participant at once, and writes only after the previous leases have ended.
func TestNetworkCannotRepeatPreemptionsFreely(t *testing.T) {
	const step, period, cutDuration, maxPreemptionCount = 50 * time.Millisecond, 5 * time.Second, 600 * time.Millisecond, 10
	for count := 2; count <= MaxCount; count++ {
		var rules [MaxCount]Succession
		var peers [MaxCount][MaxCount]Peer
		chosen, preemptionCount := 0, 0
		for index := range count {
			rules[index] = Succession{Index: index, Count: count}
		}
		for now := step; now < 10*time.Minute; now += step {
			for index := range count {
				own := FlagReachesServers
				if index == chosen {
					own |= FlagChosen
				}
				flags, cause := rules[index].Update(now, own, &peers[index])
				if cause != CauseNone {
					chosen, preemptionCount = index, preemptionCount+1
				}
				for other := range count {
					if other != index && (index != chosen || now%period >= cutDuration) {
						peers[other][index] = Peer{flags, now}
					}
				}
			}
		}
		if preemptionCount > maxPreemptionCount {
			t.Errorf("%d machines preempt %d times in 10 minutes, expected at most %d", count, preemptionCount, maxPreemptionCount)
		}
	}
}

// The servers refuse the other machines at once, and a machine reports being chosen only after three rounds.
func TestStartingPeerExplainsARefusalUntilItKnowsTheChoice(t *testing.T) {
	rule := Succession{Index: 1, Count: 2}
	for index, step := range []struct {
		peerFlags Flags
		expected  bool
	}{{0, true}, {FlagReachesServers, false}, {FlagReachesServers | FlagChosen, true}} {
		now := time.Duration(index+1) * 100 * time.Millisecond
		rule.Update(now, 0, &[MaxCount]Peer{{step.peerFlags, now}})
		testutil.RequireEqual(t, fmt.Sprint("HasChosenPeer with the flags ", step.peerFlags), rule.HasChosenPeer(), step.expected)
	}
}

func TestWatchdogCountsNoFreezeOfItsCaller(t *testing.T) {
	const step = 100 * time.Millisecond
	var heartbeat Heartbeat
	var watchdog Watchdog
	now := time.Hour
	measureTimeout := func() time.Duration {
		startTime := now
		for !watchdog.HasExpired(&heartbeat, now) {
			now += step
		}
		return now - startTime
	}
	testutil.RequireEqual(t, "first timeout", measureTimeout(), heartbeatTimeout-silenceTimeout+step)
	heartbeat.Send()
	testutil.RequireEqual(t, "timeout after a heartbeat", measureTimeout(), heartbeatTimeout+step)
	heartbeat.Send()
	watchdog.HasExpired(&heartbeat, now)
	now += time.Hour
	testutil.RequireEqual(t, "timeout after a freeze", measureTimeout(), heartbeatTimeout-silenceTimeout+step)
}
