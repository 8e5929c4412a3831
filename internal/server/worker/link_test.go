package worker

import (
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

func TestReplicaWithoutMembersGivesCatchUpHalfOfItsLink(t *testing.T) {
	const linkRate = 10e6
	for workerCount, expectedShare := range map[int]float64{0: minSpareShare, 6: linkEfficiency - orderingShare} {
		configuration := ledgertest.New(ledgertest.Options{MemberCount: 600, WorkerCount: workerCount, Parameters: ledger.DefaultParameters()}).Genesis.Configuration
		w := &Worker{identity: &protocol.Identity{Configuration: configuration}}
		w.fanout.stripes.setLinkRate(linkRate)
		if share := w.GetSpareRate() / linkRate; share < expectedShare-0.001 || share > expectedShare+0.001 {
			t.Errorf("with %d workers the share is %.3f, expected %.3f", workerCount, share, expectedShare)
		}
	}
}
