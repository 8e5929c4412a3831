package catchup

import (
	"testing"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/protocol"
)

func TestRetryEndsAfterOnePassOrOneResponse(t *testing.T) {
	fixture := ledgertest.New(ledgertest.Options{})
	configuration, host := fixture.Genesis.Configuration, &unansweredHost{}
	fetcher := NewFetcher(FetcherOptions{Host: host, Keys: fixture.ServerKeys[0][:1], Apply: func(*protocol.BlockResponse) error { return nil }})
	replicaCount := len(configuration.ListReplicas())
	for _, maxDialCount := range []int{replicaCount + 1, 2} {
		for dialCount := 1; dialCount <= maxDialCount; dialCount++ {
			host.now += 2 * maxTimeout
			fetcher.Poll(configuration, &protocol.BlockRequest{FromHeight: 1})
			if needsRetry := fetcher.NeedsRetry(configuration); needsRetry != (dialCount < replicaCount) {
				t.Errorf("NeedsRetry = %t after dials to %d of %d replicas", needsRetry, dialCount, replicaCount)
			}
		}
		if err := fetcher.current.HandleFrame(protocol.KindBlockResponse, codec.Marshal(&protocol.BlockResponse{})); err != nil {
			t.Fatal(err)
		}
		if fetcher.NeedsRetry(configuration) {
			t.Errorf("NeedsRetry = true after the response to dial %d", maxDialCount)
		}
	}
}
