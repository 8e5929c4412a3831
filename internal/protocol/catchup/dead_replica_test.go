package catchup

import (
	"slices"
	"testing"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/node/nodetest"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestFirstResponseEndsHedgedRequests(t *testing.T) {
	fixture, host, appliedCount := ledgertest.New(ledgertest.Options{}), &nodetest.Host{}, 0
	fetcher := NewFetcher(FetcherOptions{
		Host: host, Keys: fixture.ServerKeys[0][:1], CanHedge: func() bool { return true },
		Apply: func(*protocol.BlockResponse) error {
			appliedCount++
			return nil
		},
	})
	for ; host.Elapsed <= minTimeout; host.Elapsed += hedgeDelay / 2 {
		fetcher.Poll(fixture.Genesis.Configuration, &protocol.BlockRequest{FromHeight: 1})
	}
	testutil.RequireEqual(t, "dial count", len(host.Dialed), 1+int(minTimeout/hedgeDelay))
	for index, connection := range host.Dialed {
		testutil.RequireEqual(t, "IsClosed before a response", connection.IsClosed, index == 0)
	}
	for _, connection := range host.Dialed[1:] {
		testutil.RequireSuccess(t, connection.DeliverFrame(protocol.KindBlockResponse, codec.Marshal(&protocol.BlockResponse{})))
		testutil.RequireEqual(t, "applied response count", appliedCount, 1)
		testutil.RequireEqual(t, "has an open connection", slices.ContainsFunc(host.Dialed, func(c *nodetest.Connection) bool { return !c.IsClosed }), false)
	}
}

func TestResponsiveReplicaAlternatesWithAllOthers(t *testing.T) {
	fixture, host := ledgertest.New(ledgertest.Options{}), &nodetest.Host{}
	configuration := fixture.Genesis.Configuration
	responsive := configuration.Groups[2].Replicas[2:]
	fetcher := NewFetcher(FetcherOptions{Host: host, Keys: fixture.ServerKeys[0][:1], ListResponsive: func() []ledger.Server { return responsive }})
	isDialed := map[string]bool{}
	for index := range 2 * len(configuration.ListReplicas()) {
		host.Elapsed += 2 * maxTimeout
		fetcher.Poll(configuration, &protocol.BlockRequest{FromHeight: 1})
		address := host.Dialed[index].Endpoint.Address
		if isDialed[address] = true; index%2 == 0 {
			testutil.RequireEqual(t, "address of an even dial", address, responsive[0].Address)
		}
	}
	testutil.RequireEqual(t, "dialed replica count", len(isDialed), len(configuration.ListReplicas()))
}

func TestThreeConsecutiveDialsReachEveryGroup(t *testing.T) {
	fixture := ledgertest.New(ledgertest.Options{})
	configuration, groups := fixture.Genesis.Configuration, map[string]uint8{}
	var responsive []ledger.Server
	for index, group := range configuration.Groups {
		responsive = append(responsive, group.Replicas[:2]...)
		for _, replica := range group.Replicas {
			groups[replica.Address] = uint8(index)
		}
	}
	for seed := range uint64(18) {
		host := &nodetest.Host{}
		fetcher := NewFetcher(FetcherOptions{Host: host, Keys: fixture.ServerKeys[0][:1], Seed: seed, ListResponsive: func() []ledger.Server { return responsive }})
		var dialed []uint8
		for index := range 18 {
			host.Elapsed += 2 * maxTimeout
			fetcher.Poll(configuration, &protocol.BlockRequest{FromHeight: 1})
			group := groups[host.Dialed[index].Endpoint.Address]
			if slices.Contains(dialed[max(0, index-2):], group) {
				t.Fatalf("seed %d: group %d follows groups %v", seed, group, dialed)
			}
			dialed = append(dialed, group)
		}
	}
}

func TestHedgingContinuesAfterAFailedPassWithinItsBound(t *testing.T) {
	fixture, host := ledgertest.New(ledgertest.Options{}), &nodetest.Host{}
	configuration := fixture.Genesis.Configuration
	fetcher := NewFetcher(FetcherOptions{Host: host, Keys: fixture.ServerKeys[0][:1], CanHedge: func() bool { return true }})
	fetcher.Poll(configuration, &protocol.BlockRequest{FromHeight: 1})
	maxOpenCount := 0
	for ; host.Elapsed < maxTimeout; host.Elapsed += hedgeDelay {
		fetcher.Poll(configuration, nil)
		host.Dialed = slices.DeleteFunc(host.Dialed, func(c *nodetest.Connection) bool { return c.IsClosed })
		maxOpenCount = max(maxOpenCount, len(host.Dialed))
	}
	testutil.RequireEqual(t, "most open connections", maxOpenCount, len(configuration.ListReplicas()))
}

func TestHedgedConnectionThatRespondsGetsTheNextRequest(t *testing.T) {
	fixture, host := ledgertest.New(ledgertest.Options{}), &nodetest.Host{}
	fetcher := NewFetcher(FetcherOptions{
		Host: host, Keys: fixture.ServerKeys[0][:1], CanHedge: func() bool { return true },
		Apply: func(*protocol.BlockResponse) error { return nil },
	})
	for ; host.Elapsed <= hedgeDelay; host.Elapsed += hedgeDelay {
		fetcher.Poll(fixture.Genesis.Configuration, &protocol.BlockRequest{FromHeight: 1})
	}
	response := &protocol.BlockResponse{Height: 9, Blocks: [][]byte{{1}}}
	testutil.RequireSuccess(t, host.Dialed[0].DeliverFrame(protocol.KindBlockResponse, codec.Marshal(response)))
	fetcher.Poll(fixture.Genesis.Configuration, &protocol.BlockRequest{FromHeight: 2})
	testutil.RequireEqual(t, "dial count", len(host.Dialed), 2)
	testutil.RequireEqual(t, "source height", fetcher.GetSourceHeight(), response.Height)
}
