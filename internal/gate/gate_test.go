package gate_test

import (
	"io"
	"maps"
	"net"
	"testing"

	"meridian.example/meridian/internal/gate"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/internal/testutil"
)

func TestWrappedResourcesWaitWhileTheGateIsClosed(t *testing.T) {
	directory := must.Get(gate.WrapFS(memfs.New(1)).Sub("outbox"))
	file := must.Get(directory.OpenOrCreate("log"))
	listener := gate.WrapListener(must.Get(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")))
	defer listener.Close()
	peer := must.Get(new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String()))
	defer peer.Close()
	connection := must.Get(listener.Accept())
	defer connection.Close()
	must.Get(peer.Write([]byte{1}))

	waitCount := 0
	unregister := gate.Register(func() { waitCount++ })
	for _, test := range []struct {
		name          string
		run           func()
		expectedCount int
	}{
		{"WriteAt", func() { must.Get(file.WriteAt([]byte{1}, 0)) }, 1},
		{"ReadAt", func() { must.Get(file.ReadAt([]byte{0}, 0)) }, 1},
		{"Sync", func() { must.Succeed(file.Sync()) }, 2},
		{"Rename", func() { must.Succeed(directory.Rename("log", "old")) }, 1},
		{"connection Read", func() { must.Get(connection.Read([]byte{0})) }, 1},
		{"connection Write", func() { must.Get(connection.Write([]byte{0})) }, 1},
		{"WrapWriter", func() { must.Get(gate.WrapWriter(io.Discard).Write(make([]byte, 9<<10))) }, 3},
		{"All", func() { testutil.RequireEqual(t, "element count", len(maps.Collect(gate.All([]int{7, 8}))), 2) }, 2},
		{"Wait after unregister", func() { unregister(); gate.Wait() }, 0},
	} {
		waitCount = 0
		test.run()
		testutil.RequireEqual(t, "waits in "+test.name, waitCount, test.expectedCount)
	}
}
