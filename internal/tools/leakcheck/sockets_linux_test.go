package leakcheck

import (
	"net"
	"net/netip"
	"testing"

	"github.com/prometheus/procfs"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
)

func TestFlowTrackerResolvesEachSocketOnce(t *testing.T) {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	server := netip.MustParseAddrPort(listener.Addr().String())
	tracker := flowTracker{must.Get(procfs.Self()), map[netip.AddrPort]uint8{server: 0}, map[Flow]bool{}, map[string]bool{}}
	for range 2 {
		connection := must.Get(net.Dial("tcp", server.String()))
		defer connection.Close()
		clear(tracker.flows)
		// A listing can omit a socket while other sockets close.
		for attempt := 0; attempt < 3 && len(tracker.flows) == 0; attempt++ {
			testutil.RequireSuccess(t, tracker.refreshFlows())
		}
		if expected := (Flow{netip.MustParseAddrPort(connection.LocalAddr().String()), server, false}); len(tracker.flows) != 1 || !tracker.flows[expected] {
			t.Fatalf("new flows are %v, expected only %v", tracker.flows, expected)
		}
	}
}
