package liveness

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/clock"
	"meridian.example/meridian/ledger"
)

// constantClock is a node.Clock that does not advance.
type constantClock struct{}

func (constantClock) Now() time.Duration  { return time.Second }
func (constantClock) WallTime() time.Time { return time.Unix(1_800_000_000, 0) }

func TestIsClockAgreed(t *testing.T) {
	const replicaIndex, workerIndex = 0, 3
	fixture := ledgertest.New(ledgertest.Options{WorkerCount: 1})
	for _, test := range []struct {
		name                  string
		selfIndex, wrongCount uint8
		isReady, expected     bool
	}{
		{"replica, one wrong clock in another group", replicaIndex, 1, false, true},
		{"replica, two wrong clocks in another group", replicaIndex, 2, true, false},
		{"worker, ready replicas", workerIndex, 0, true, true},
		{"worker, starting replicas", workerIndex, 0, false, false},
	} {
		ledgerClock := clock.New(constantClock{})
		detector := NewDetector(constantClock{}, ledgerClock, 1)
		detector.Configure(protocol.FindIdentity(fixture.Genesis.Tip(), fixture.ServerKeys[0][test.selfIndex:]))
		for _, id := range fixture.Genesis.Configuration.ListReplicas() {
			key := ledger.GetPublicKey(fixture.GetServerKey(id))
			reply := detector.BuildHeartbeat(key)
			reply.Echo, reply.Status.IsReady = reply.Sent, test.isReady
			if id.Group == 1 && id.Index < test.wrongCount {
				reply.LedgerTime += int64(time.Hour)
			}
			detector.HandleHeartbeat(key, reply)
		}
		if isAgreed := detector.IsClockAgreed(); isAgreed != test.expected {
			t.Errorf("%s: IsClockAgreed is %t, expected %t", test.name, isAgreed, test.expected)
		}
	}
}
