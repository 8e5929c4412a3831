package httpserver

import (
	"net"
	"testing"
	"testing/synctest"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
)

// The first connection's goroutine stands for one that the scheduler does not run after its eviction.
func TestHeadersWaitUntilEvictedConnectionsHaveDroppedTheirs(t *testing.T) {
	for name, noticeEviction := range map[string]func(net.Conn){
		"read":  func(c net.Conn) { _, _ = c.Read(make([]byte, 1)) },
		"write": func(c net.Conn) { _, _ = c.Write(make([]byte, 1)) },
		"close": func(c net.Conn) { c.Close() },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				pipes := testutil.NewPipeListener()
				listener := newBoundedListener(pipes, spareConnectionCount)
				acceptHeader := func(size int) net.Conn {
					go func() { must.Get(must.Get(pipes.DialContext(t.Context(), "", "")).Write(make([]byte, size))) }()
					return must.Get(listener.Accept())
				}
				evicted := acceptHeader(maxTotalHeaderSize)
				must.Get(evicted.Read(make([]byte, maxTotalHeaderSize)))
				next, counts := acceptHeader(1), make(chan int, 1)
				go func() { counts <- must.Get(next.Read(make([]byte, 1))) }()
				synctest.Wait()
				testutil.RequireEqual(t, "reads before the evicted connection has run", len(counts), 0)
				noticeEviction(evicted)
				testutil.RequireEqual(t, "bytes that were read", <-counts, 1)
			})
		})
	}
}
