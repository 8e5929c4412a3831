package transport

import (
	"errors"
	"net"
	"os"
	"testing"
	"time"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/testutil"
)

// startRead reads one byte from s on a new goroutine, and returns a channel for its error.
func startRead(s *socket) <-chan error {
	result := make(chan error, 1)
	go func() {
		_, err := s.Read(make([]byte, 1))
		result <- err
	}()
	return result
}

func TestPollerEndsEachReadSeparately(t *testing.T) {
	cases := []struct {
		endRead  func(s *socket, peer *net.TCPConn) error
		expected error
	}{
		{func(_ *socket, peer *net.TCPConn) error { _, err := peer.Write([]byte{1}); return err }, nil},
		{func(s *socket, _ *net.TCPConn) error { return s.Close() }, net.ErrClosed},
		{func(s *socket, _ *net.TCPConn) error { return s.SetReadDeadline(time.Now()) }, os.ErrDeadlineExceeded},
	}
	host := NewShapedHost()
	// The second pass needs a new timer and goroutine.
	for range 2 {
		sockets, peers, results := make([]*socket, len(cases)), make([]*net.TCPConn, len(cases)), make([]<-chan error, len(cases))
		for index := range cases {
			sockets[index], peers[index] = openPolledSocket(t)
			sockets[index].polling.host = host
			results[index] = startRead(sockets[index])
		}
		for index, testCase := range cases {
			waitUntil(t, func() bool { return host.poller.countWaiters() == len(cases)-index })
			testutil.RequireSuccess(t, testCase.endRead(sockets[index], peers[index]))
			if err := receiveValue(t, results[index]); !errors.Is(err, testCase.expected) {
				t.Errorf("read %d returned %v, expected %v", index, err, testCase.expected)
			}
		}
	}
}

func TestReaderQueuesForItsSlotOnlyWithInput(t *testing.T) {
	listener := listenTCP(t)
	s, socketErr := newSocket(dialTCP(t, listener.Addr().String()).(*net.TCPConn))
	peer, acceptErr := listener.Accept()
	testutil.RequireSuccess(t, errors.Join(socketErr, acceptErr))
	defer peer.Close()
	shared, otherGranted := &scheduler{slotCount: 1, freeCount: 1}, make(chan struct{}, 1)
	s.slot.scheduler = shared
	startContendedRead := func() <-chan error {
		s.slot.acquire()
		shared.takeOrEnqueue(node.PriorityUrgent, otherGranted)
		result := startRead(s)
		receiveValue(t, otherGranted)
		return result
	}

	_, err := peer.Write([]byte{1})
	testutil.RequireSuccess(t, err)
	result := startContendedRead()
	shared.grantNext(0)
	testutil.RequireSuccess(t, receiveValue(t, result))

	// Only a reader that is not in the scheduler's queue notices the deadline.
	result = startContendedRead()
	testutil.RequireSuccess(t, s.SetReadDeadline(time.Now()))
	if err := receiveValue(t, result); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the read without input returned %v, expected a timeout", err)
	}
}
