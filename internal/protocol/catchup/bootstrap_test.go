package catchup

import (
	"fmt"
	"slices"
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

func TestRotationIncludesEveryBootstrapAddress(t *testing.T) {
	fixture := ledgertest.New(ledgertest.Options{})
	configuration, preferred := fixture.Genesis.Configuration, ledger.ServerID{Group: 1, Index: 2}
	replicaCount := len(configuration.ListReplicas())
	var addresses []string
	for index := range 2 * replicaCount {
		addresses = append(addresses, fmt.Sprintf("bootstrap-%d.invalid:7400", index))
		host, hasPreferred := &unansweredHost{}, false
		fetcher := NewFetcher(FetcherOptions{
			Host: host, Keys: fixture.ServerKeys[0][:1], BootstrapAddresses: addresses,
			IsPreferred: func(replica ledger.ServerID, _ uint64) bool { return hasPreferred && replica == preferred },
		})
		recordDials := func(dialCount int) []string {
			host.addresses = nil
			for range dialCount {
				host.now += 2 * maxTimeout
				fetcher.Poll(configuration, &protocol.BlockRequest{FromHeight: 1})
			}
			return slices.Compact(slices.Sorted(slices.Values(host.addresses)))
		}
		recordDials(replicaCount)
		endpointCount := replicaCount + len(addresses)
		if distinct := recordDials(endpointCount); len(distinct) != endpointCount {
			t.Errorf("dials went to %v, expected all %d endpoints", distinct, endpointCount)
		}
		hasPreferred = true
		expected, _ := configuration.GetServer(preferred)
		if address := recordDials(1)[0]; address != expected.Address {
			t.Errorf("with %d endpoints the dial went to %s, expected the preferred replica %s", endpointCount, address, expected.Address)
		}
	}
}
