package transport

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/testutil"
)

func openPolledSocket(t *testing.T) (s *socket, peer *net.TCPConn) {
	listener, host := listenTCP(t), NewShapedHost()
	t.Cleanup(host.Close)
	s, err := newSocket(dialTCP(t, listener.Addr().String()).(*net.TCPConn))
	testutil.RequireSuccess(t, err)
	accepted, err := listener.Accept()
	testutil.RequireSuccess(t, errors.Join(err, s.enablePolling(host, true), s.SetReadDeadline(time.Now().Add(testTimeout))))
	t.Cleanup(func() { accepted.Close() })
	return s, accepted.(*net.TCPConn)
}

func getSentSegmentCount(t *testing.T, s *socket) (count uint32) {
	testutil.RequireSuccess(t, s.raw.Control(func(descriptor uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		testutil.RequireSuccess(t, err)
		count = info.Segs_out
	}))
	return count
}

func TestPolledReadSendsNoAcknowledgment(t *testing.T) {
	// Linux delays its ACKs after 16 small segments.
	const segmentCount = 200
	s, peer := openPolledSocket(t)
	s.restoreReceiveOptions()
	var sentCount uint32
	for value := range byte(segmentCount) {
		_, err := peer.Write([]byte{value})
		testutil.RequireSuccess(t, err)
		previousCount, buffer := getSentSegmentCount(t, s), make([]byte, 2)
		if count, err := s.Read(buffer); count != 1 || buffer[0] != value {
			t.Fatalf("Read returned %v and error %v, expected [%d]", buffer[:count], err, value)
		}
		sentCount += getSentSegmentCount(t, s) - previousCount
	}
	// The kernel's timer can expire during a read.
	if sentCount > segmentCount/4 {
		t.Errorf("%d ACKs left during %d reads", sentCount, segmentCount)
	}
}

func TestAutotuningCannotEnlargePolledReceiveBuffer(t *testing.T) {
	limits := strings.Fields(string(must.Get(os.ReadFile("/proc/sys/net/ipv4/tcp_rmem"))))
	// The kernel halves the limit and doubles the result.
	maxSize := must.Get(strconv.Atoi(limits[2])) &^ 1
	listener, host := startServer(t, newEchoAcceptor()), NewShapedHost()
	defer host.Close()
	c := host.Dial(node.Endpoint{Address: listener.Address(), LocalKey: clientKey, IsPeriodic: true}, newHandler(nil)).(*connection)
	waitUntil(t, func() bool { return host.dialCount.Load() == 0 })
	testutil.RequireSuccess(t, c.socket.raw.Control(func(descriptor uintptr) {
		if size := must.Get(unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUF)); size < maxSize {
			t.Errorf("SO_RCVBUF is %d, expected at least the tcp_rmem maximum %d", size, maxSize)
		}
	}))
}

func TestCheckShapingFindsASmallReceiveBuffer(t *testing.T) {
	// The thread ends with the test, and its network namespace with it.
	runtime.LockOSThread()
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		t.Skipf("create a network namespace: %v", err)
	}
	testutil.RequireSuccess(t, os.WriteFile("/proc/sys/net/ipv4/tcp_rmem", []byte("4096 131072 4194304"), 0))
	testutil.RequireSuccess(t, CheckShaping())
	testutil.RequireSuccess(t, os.WriteFile("/proc/sys/net/ipv4/tcp_rmem", []byte("4096 131072 3932160"), 0))
	testutil.RequireErrorContains(t, CheckShaping(), "tcp_rmem is 3932160 bytes")
}

func TestPolledReadReportsCloseAfterAllInput(t *testing.T) {
	for lingerSeconds, expected := range map[int]error{-1: io.EOF, 0: unix.ECONNRESET} {
		s, peer := openPolledSocket(t)
		buffer := make([]byte, 4)
		_, writeErr := peer.Write([]byte("ab"))
		_, readErr := io.ReadFull(s, buffer[:2])
		testutil.RequireSuccess(t, errors.Join(writeErr, readErr))
		_, writeErr = peer.Write([]byte("cd"))
		testutil.RequireSuccess(t, errors.Join(writeErr, peer.SetLinger(lingerSeconds), peer.Close()))
		if _, err := io.ReadFull(s, buffer[2:]); string(buffer) != "abcd" {
			t.Fatalf("input is %q with error %v, expected abcd", buffer, err)
		}
		if _, err := s.Read(buffer); !errors.Is(err, expected) {
			t.Errorf("error is %v, expected %v", err, expected)
		}
	}
}

func TestCatchUpReadSendsNoAcknowledgment(t *testing.T) {
	const frameCount = 200
	host, isHandling, mayRead := NewShapedHost(), make(chan bool, 1), make(chan bool)
	defer host.Close()
	defer close(mayRead)
	c, server := acceptShapedDial(t, host, false, newHandler(func(node.Kind, []byte) error {
		isHandling <- true
		<-mayRead
		return nil
	}))
	sendFrame := func() { must.Get(writeFrame(server, node.Frame{Body: []byte{1}})) }
	sendFrame()
	receiveValue(t, isHandling)
	var sentCount uint32
	for range frameCount {
		sendFrame()
		previousCount := getSentSegmentCount(t, c.socket)
		mayRead <- true
		receiveValue(t, isHandling)
		sentCount += getSentSegmentCount(t, c.socket) - previousCount
	}
	// The kernel's timer can expire during a read.
	if sentCount > frameCount/4 {
		t.Errorf("%d ACKs left during %d reads", sentCount, frameCount)
	}
}

// No read may send a packet. This peer fills the receive buffer, so that a read reopens the window.
func TestKnownIssueReadAfterABurstSendsAWindowUpdate(t *testing.T) {
	errVisibleRead := errors.New("the peer can send again as soon as the member reads")
	s, peer := openPolledSocket(t)
	s.restoreReceiveOptions()
	s.isAuthenticated = true
	chunk, sentSize := make([]byte, 1<<20), 0
	for count := len(chunk); count > 0 || sentSize <= lowWaterMark; sentSize += count {
		testutil.RequireSuccess(t, peer.SetWriteDeadline(time.Now().Add(250*time.Millisecond)))
		count, _ = peer.Write(chunk) // A timeout without progress ends the loop.
	}
	previousCount := getSentSegmentCount(t, s)
	must.Get(io.CopyN(io.Discard, s, int64(sentSize)))
	var result error
	if getSentSegmentCount(t, s) > previousCount {
		result = errVisibleRead
	}
	testutil.ExpectFailure(t, errVisibleRead, result)
}

// segmentWriter writes a segment only after the reader has had time to react to the previous one.
type segmentWriter struct{ net.Conn }

func (w segmentWriter) Write(data []byte) (int, error) {
	for segment := range slices.Chunk(data, 1448) {
		time.Sleep(100 * time.Microsecond)
		if _, err := w.Conn.Write(segment); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func TestSlowFrameWakesItsReaderRarely(t *testing.T) {
	frames, readCount := make(chan []byte, 1), new(atomic.Int64)
	server := startServer(t, newAcceptor(func(c node.Connection) (node.Handler, error) {
		s := c.(*connection).socket
		s.readCallback = func(descriptor uintptr) bool {
			hasInput := s.readAvailable(descriptor)
			if hasInput {
				readCount.Add(1)
			}
			return hasInput
		}
		return newHandler(func(_ node.Kind, body []byte) error {
			frames <- body
			return nil
		}), nil
	}))
	config := newTLSConfig(func(publicKey) bool { return true })
	config.Certificates = []tls.Certificate{*must.Get(new(certificateCache).getCertificate(clientKey))}
	stream := tls.Client(segmentWriter{dialTCP(t, server.Address())}, config)
	// A frame that is shorter than the previous wake-up size must still arrive.
	for _, size := range []int{100_000, 0, firstBodySize, firstBodySize + 1, 1, maxRecordPayload + 1, 40_000, 2000} {
		previousCount := readCount.Load()
		must.Get(writeFrame(stream, node.Frame{Body: make([]byte, size)}))
		if body := receiveValue(t, frames); len(body) != size {
			t.Fatalf("frame has %d bytes, expected %d", len(body), size)
		}
		if count, limit := readCount.Load()-previousCount, int64(5+size/maxRecordPayload); count > limit {
			t.Errorf("a frame of %d bytes took %d reads, expected at most %d", size, count, limit)
		}
	}
}
