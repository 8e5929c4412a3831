package httpserver

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"go.uber.org/goleak"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const (
	testBodySize = 1 << 20
	// testTimeout is below every timeout that would end a stall without eviction.
	testTimeout = headerTimeout - time.Second
)

// testServer has one worker, and memory for one body of testBodySize in each direction.
type testServer struct {
	*testing.T
	dial      func() net.Conn
	pollCount atomic.Int32
	// release ends all requests for /poll.
	release chan struct{}
}

func startServer(t *testing.T, requestCount int) *testServer {
	t.Parallel()
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	return serveListener(t, requestCount, listener, func() net.Conn { return must.Get(net.Dial("tcp", listener.Addr().String())) })
}

// startPipeServer is startServer for a test with a fake clock.
func startPipeServer(t *testing.T, requestCount int) *testServer {
	listener := testutil.NewPipeListener()
	return serveListener(t, requestCount, listener, func() net.Conn { return must.Get(listener.DialContext(t.Context(), "", "")) })
}

func serveListener(t *testing.T, requestCount int, listener net.Listener, dial func() net.Conn) *testServer {
	s := &testServer{T: t, dial: dial, release: make(chan struct{})}
	limiter := NewLimiter(Limits{Name: "tests", RequestCount: requestCount, WorkerCount: 1, BufferSize: testBodySize})
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() {
		result <- Serve(ctx, listener, Options{RequestCount: requestCount, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if err := limiter.ServeRequest(w, r, s.handleRequest); err != nil {
				WriteError(w, err)
			}
		})})
	}()
	t.Cleanup(func() {
		cancel()
		must.Succeed(<-result)
	})
	return s
}

func (s *testServer) handleRequest(r *Request) error {
	switch r.URL.Path {
	case "/upload":
		if _, err := r.ReadBody(testBodySize); err != nil {
			return err
		}
	case "/download":
		return r.WriteResponse(http.StatusOK, "application/octet-stream", make([]byte, 16*testBodySize))
	case "/stream":
		return r.WriteStream(http.StatusOK, "application/octet-stream", func(output io.Writer) error {
			_, err := output.Write(make([]byte, must.Get(strconv.Atoi(r.URL.RawQuery))))
			return cmp.Or(err, NewError(http.StatusGone, "the next part is missing"))
		})
	case "/poll":
		s.pollCount.Add(1)
		r.Suspend(func() { <-s.release })
	}
	return r.WriteJSON(http.StatusOK, true)
}

func (s *testServer) sendText(text string) net.Conn {
	c := s.dial()
	s.Cleanup(func() { c.Close() })
	must.Succeed(c.SetDeadline(time.Now().Add(testTimeout)))
	_, _ = io.WriteString(c, text) // The server may have evicted the connection.
	return c
}

func (s *testServer) sendRequest(path string, declaredSize, sentSize int) net.Conn {
	return s.sendText(fmt.Sprintf("POST %s HTTP/1.1\r\nHost: test\r\nContent-Length: %d\r\n\r\n%s", path, declaredSize, make([]byte, sentSize)))
}

func (s *testServer) expectStatus(c net.Conn, expected int) {
	s.Helper()
	if line, err := bufio.NewReader(c).ReadString('\n'); !strings.HasPrefix(line, fmt.Sprint("HTTP/1.1 ", expected)) {
		s.Errorf("status line is %q with error %v, expected status %d", line, err, expected)
	}
}

func isEvicted(c net.Conn) bool {
	must.Succeed(c.SetReadDeadline(time.Now().Add(time.Millisecond)))
	_, err := c.Read(make([]byte, 1))
	return !errors.Is(err, os.ErrDeadlineExceeded)
}

func TestStalledUploadYieldsItsResources(t *testing.T) {
	for resource, requestCount := range map[string]int{"admission": 1, "memory": 2} {
		t.Run(resource, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := startPipeServer(t, requestCount)
				stalled := s.sendRequest("/upload", testBodySize, testBodySize-1)
				time.Sleep(stallTimeout)
				var stalledClient sync.WaitGroup
				defer stalledClient.Wait()
				// A pipe has no buffer, so both responses need a reader.
				stalledClient.Go(func() { s.expectStatus(stalled, http.StatusRequestTimeout) })
				s.expectStatus(s.sendRequest("/upload", testBodySize, testBodySize), http.StatusOK)
			})
		})
	}
}

func TestSlowUploadSucceedsWithoutContention(t *testing.T) {
	s := startServer(t, 2)
	slow := s.sendRequest("/upload", testBodySize, testBodySize-1)
	time.Sleep(stallTimeout)
	s.expectStatus(s.sendRequest("/upload", unreservedSize-1, unreservedSize-1), http.StatusOK)
	time.Sleep(stallTimeout)
	must.Get(slow.Write([]byte{0}))
	s.expectStatus(slow, http.StatusOK)
}

func TestStalledDownloadYieldsItsMemory(t *testing.T) {
	s := startServer(t, 2)
	s.expectStatus(s.sendRequest("/download", 0, 0), http.StatusOK)
	s.expectStatus(s.sendRequest("/download", 0, 0), http.StatusOK)
}

func TestSilentConnectionsAreEvictedAndAdmittedOnesAreNot(t *testing.T) {
	s := startServer(t, 2)
	poll := s.sendRequest("/poll", 0, 0)
	for s.pollCount.Load() < 1 {
		time.Sleep(time.Millisecond)
	}
	var silent []net.Conn
	for range spareConnectionCount + 10 {
		silent = append(silent, s.sendText(""))
	}
	secondPoll := s.sendRequest("/poll", 0, 0)
	for s.pollCount.Load() < 2 {
		time.Sleep(time.Millisecond)
	}
	// isEvicted is also false if its deadline passes before its read starts.
	if _, err := silent[9].Read(make([]byte, 1)); !errors.Is(err, io.EOF) || isEvicted(silent[10]) {
		t.Error("expected exactly the 10 oldest silent connections to be evicted")
	}
	s.expectStatus(s.sendRequest("/", 0, 0), http.StatusServiceUnavailable)
	close(s.release)
	s.expectStatus(poll, http.StatusOK)
	s.expectStatus(secondPoll, http.StatusOK)
}

func TestHeadersAreBounded(t *testing.T) {
	s := startServer(t, 1)
	header := "GET / HTTP/1.1\r\nHost: test\r\n" + strings.Repeat("a: b\r\n", maxHeaderSize/6)
	s.expectStatus(s.sendText(header+"\r\n"), http.StatusRequestHeaderFieldsTooLarge)
	maxCount := maxTotalHeaderSize / len(header)
	var incomplete []net.Conn
	for range 2 * maxCount {
		incomplete = append(incomplete, s.sendText(header))
	}
	s.expectStatus(s.sendRequest("/", 0, 0), http.StatusOK)
	for deadline := time.Now().Add(testTimeout / 2); len(incomplete) > maxCount; incomplete = slices.DeleteFunc(incomplete, isEvicted) {
		if time.Now().After(deadline) {
			t.Fatalf("%d incomplete headers remain, expected at most %d", len(incomplete), maxCount)
		}
	}
}

func TestRefusalReachesAClientThatIsStillSending(t *testing.T) {
	s := startServer(t, 1)
	s.expectStatus(s.sendRequest("/upload", 8*testBodySize, 1), http.StatusRequestEntityTooLarge)
	c := s.sendRequest("/upload", 8*testBodySize, 8*testBodySize)
	s.expectStatus(c, http.StatusRequestEntityTooLarge)
	must.Get(io.WriteString(c, "GET / HTTP/1.1\r\nHost: test\r\n\r\n"))
	s.expectStatus(c, http.StatusOK)
}

func TestFailedStreamIsNeverComplete(t *testing.T) {
	s := startServer(t, 2)
	s.expectStatus(s.sendRequest("/stream?1", 0, 0), http.StatusGone)
	response, err := http.ReadResponse(bufio.NewReader(s.sendRequest("/stream?100000", 0, 0)), nil)
	must.Succeed(err)
	defer response.Body.Close()
	if _, err := io.Copy(io.Discard, response.Body); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("reading the body ends with %v, expected %v", err, io.ErrUnexpectedEOF)
	}
}
