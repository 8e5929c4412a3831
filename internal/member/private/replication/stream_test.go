package replication

import (
	"math/rand/v2"
	"testing"
	"time"

	"meridian.example/meridian/internal/testutil"
)

func TestSessionOutlastsAStallOnlyWhileThePeersMachineRuns(t *testing.T) {
	const stallTime = time.Second
	for name, c := range map[string]struct {
		heartbeatDuration time.Duration
		isRestarted       bool
		expected          time.Duration
	}{
		"a lost machine":         {0, false, sessionTimeout},
		"a stalled process":      {time.Hour, false, maxStallDuration},
		"a failure in the stall": {5 * time.Second, false, 5*time.Second + heartbeatValidity},
		"a restarted process":    {time.Hour, true, sessionTimeout},
	} {
		random, buffer, now := rand.New(rand.NewPCG(1, 1)), make([]byte, 100), stepDuration
		own, peer := NewStream(random), NewStream(random)
		for ; now <= stallTime || own.GetSession() == 1; now += stepDuration {
			if now == stallTime && c.isRestarted {
				peer = NewStream(random)
			}
			if now < stallTime+c.heartbeatDuration {
				own.HandleHeartbeat(now)
			}
			if size := own.FillDatagram(buffer, now); now < stallTime || c.isRestarted {
				peer.HandleDatagram(buffer[:size], now)
				own.HandleDatagram(buffer[:peer.FillDatagram(buffer, now)], now)
			}
		}
		testutil.RequireEqual(t, name+": duration until the session ends", (now - stallTime).Round(250*time.Millisecond), c.expected)
	}
}
