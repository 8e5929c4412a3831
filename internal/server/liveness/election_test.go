package liveness

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/clock"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestOnlyCongestionOfBothOtherGroupsPostponesADemotion(t *testing.T) {
	fixture, status := ledgertest.New(ledgertest.Options{}), protocol.ServerStatus{IsReady: true, TrustedReplicas: 0b111}
	for congestedGroups, expectedRound := range map[uint8]uint64{0b000: 4, 0b011: 4, 0b110: 13} {
		detector := NewDetector(constantClock{}, clock.New(constantClock{}), 1)
		detector.Configure(protocol.FindIdentity(fixture.Genesis.Tip(), fixture.ServerKeys[0]))
		detector.SetStatus(status)
		for _, id := range fixture.Genesis.Configuration.ListReplicas() {
			detector.peers[ledger.GetPublicKey(fixture.GetServerKey(id))] = &peer{
				latest: protocol.Heartbeat{Status: status}, liveUntil: time.Hour, congestedUntil: time.Duration(congestedGroups>>id.Group&1) * congestionDuration,
			}
		}
		elector, round := NewElector(detector), uint64(0)
		for elector.GetTrustedReplicas() == status.TrustedReplicas && round < 100 {
			round++
			elector.EndRound(round, false)
		}
		testutil.RequireEqual(t, "round of the demotion", round, expectedRound)
	}
}
