package aggregator_test

import (
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/combine"
	"meridian.example/meridian/ledger"
)

// Members that have seen a table can write attempts into a second one whose shares open the first, if both
// have the same keys. Every network here has the same random generator, as after the restore of a machine.
func TestRepeatedRoundOpensNoTableUnderItsEarlierKeys(t *testing.T) {
	for name, repeatRound := range map[string]func(*network) *network{
		"restart": func(*network) *network {
			n := newNetwork(t, 1)
			n.clock.Adjust(time.Microsecond)
			return n
		},
		"other aggregators": func(*network) *network {
			n := newNetwork(t, 1)
			n.committee = protocol.Committee{1, 1, 1}
			return n
		},
		"new configuration": func(*network) *network {
			return newNetwork(t, 1, func(p *ledger.Parameters) { p.RoundDuration *= 2 })
		},
		"clock step back": func(n *network) *network {
			startTime := n.round.Configuration.RoundStart(roundNumber)
			for _, offset := range []time.Duration{time.Minute, -time.Second, 0} {
				n.clock.Adjust(startTime.Add(offset).Sub(n.clock.Now()))
				n.tickServers()
			}
			return n
		},
	} {
		n := newNetwork(t, 1)
		n.submitAttempts(3)
		n.runUntilIdle()
		earlierKeys := attempt.ListPublicKeys(n.requireCandidate().Keys)
		for _, usesEarlierKeys := range []bool{true, false} {
			n = repeatRound(n)
			n.sent = slices.DeleteFunc(n.sent, func(p packet) bool { return p.message.KeyAnnouncement == nil })
			if n.memberKeys = nil; usesEarlierKeys {
				n.memberKeys = &earlierKeys
			}
			n.submitAttempts(3)
			n.runUntilIdle()
			n.runUntilIdle()
			if hasSum := slices.ContainsFunc(n.sent, func(p packet) bool { return p.isStep(combine.StepSum) }); hasSum == usesEarlierKeys {
				t.Errorf("%s: hasSum is %t and usesEarlierKeys is %t, expected a sum only under new keys", name, hasSum, usesEarlierKeys)
			}
		}
	}
}
