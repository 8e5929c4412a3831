package catchup

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/node/nodetest"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/testutil"
)

type distantConnection struct {
	node.Connection
	roundTrip time.Duration
}

func (c distantConnection) GetSendState() node.SendState {
	return node.SendState{MinRoundTrip: c.roundTrip}
}

func TestTimeoutGrowsWithTheRoundTrip(t *testing.T) {
	for _, test := range []struct {
		roundTrip        time.Duration
		hasResponseBegun bool
		expectedTimeout  time.Duration
	}{
		{0, true, time.Second},
		{250 * time.Millisecond, false, 4 * time.Second},
		{250 * time.Millisecond, true, 16 * time.Second},
		{time.Minute, false, 7 * time.Second},
	} {
		fixture, host := ledgertest.New(ledgertest.Options{}), new(nodetest.Host)
		fetcher := NewFetcher(FetcherOptions{Host: host, Keys: fixture.ServerKeys[0][:1]})
		poll := func() { fetcher.Poll(fixture.Genesis.Configuration, &protocol.BlockRequest{FromHeight: 1}) }
		poll()
		fetcher.current.connection = distantConnection{host.Dialed[0], test.roundTrip}
		if test.hasResponseBegun {
			host.Dialed[0].Handler.GetFrameLimit(protocol.KindBlockResponse)
		}
		for ; !host.Dialed[0].IsClosed; poll() {
			host.Elapsed += 100 * time.Millisecond
		}
		testutil.RequireEqual(t, "timeout", host.Elapsed, test.expectedTimeout)
	}
}
