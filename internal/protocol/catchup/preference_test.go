package catchup

import (
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

// unansweredHost records dials. It is also the connection, which drops all frames.
type unansweredHost struct {
	now       time.Duration
	addresses []string
}

func (h *unansweredHost) Now() time.Duration  { return h.now }
func (h *unansweredHost) WallTime() time.Time { return time.Time{} }
func (h *unansweredHost) Send(...node.Frame)  {}
func (h *unansweredHost) Close()              {}

func (h *unansweredHost) Dial(endpoint node.Endpoint, _ node.Handler) node.Connection {
	h.addresses = append(h.addresses, endpoint.Address)
	return h
}

func TestFetcherDialsPreferredReplicaFirstAndThenAll(t *testing.T) {
	fixture := ledgertest.New(ledgertest.Options{})
	configuration, preferred, host := fixture.Genesis.Configuration, ledger.ServerID{Group: 1, Index: 2}, &unansweredHost{}
	fetcher := NewFetcher(FetcherOptions{
		Host: host, Keys: fixture.ServerKeys[0][:1],
		IsPreferred: func(replica ledger.ServerID, _ uint64) bool { return replica == preferred },
	})
	replicaCount := len(configuration.ListReplicas())
	for range 2 * replicaCount {
		host.now += 2 * maxTimeout
		fetcher.Poll(configuration, &protocol.BlockRequest{FromHeight: 1})
	}
	if expected, _ := configuration.GetServer(preferred); host.addresses[0] != expected.Address {
		t.Errorf("first dial went to %s, expected %s", host.addresses[0], expected.Address)
	}
	if distinct := slices.Compact(slices.Sorted(slices.Values(host.addresses))); len(distinct) != replicaCount {
		t.Errorf("dials went to %v, expected all %d replicas", distinct, replicaCount)
	}
}
