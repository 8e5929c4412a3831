package transport

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/transport/datagram"
)

const (
	// defaultDatagramRoundTrip is the round trip from which a connection uses datagrams. Below it a
	// retransmission fits in a round's slack, and TCP costs a server half as much.
	defaultDatagramRoundTrip = 50 * time.Millisecond
	// headerDifference is the least by which a TCP header exceeds a UDP header.
	headerDifference = 12
	// probeDelay lets the server finish the handshake before the first probe.
	probeDelay = 5 * time.Millisecond
	// An unanswered probe is repeated with each of the first eagerProbeCount submissions, and then with one of probeInterval.
	eagerProbeCount, probeInterval = 8, 8
	// A session ends if it has had no report for maxUnansweredCount submissions and answerTimeout, as TCP would.
	maxUnansweredCount, answerTimeout = 4, 20 * time.Second
	// maxStateAge is the age up to which getSendState reads no input. It covers the time from PrepareWindow to the last write.
	maxStateAge = 50 * time.Millisecond
)

var errUnanswered = errors.New("the server no longer answers datagrams")

// memberCarrier writes only in FlushWindow, and reads by polling. Its socket is not in Go's network
// poller, so no datagram wakes the process.
type memberCarrier struct {
	carrier
	host         *ShapedHost
	minRoundTrip time.Duration

	// readMutex precedes the carrier's mutex. It guards the reads and the close of descriptor.
	readMutex  sync.Mutex
	descriptor int
	isClosed   bool
	// The session has all datagrams that arrived until readTime, and the latest at arrivalTime.
	readTime, arrivalTime atomic.Int64

	// The caller of FlushWindow owns these fields. answeredCount is submissionCount at the first cutoff after answerTime.
	submissionCount, answeredCount int
	answerTime                     time.Duration
}

// openCarrier probes the path of owner if it is long. Without an answer, owner stays on TCP. The choice
// follows from the kernel's measurements of the handshake, and from the network.
func (h *ShapedHost) openCarrier(owner *connection) {
	roundTrip, size := owner.socket.getSendState().MinRoundTrip, min(owner.socket.getSegmentSize()+headerDifference, datagram.MaxSize)
	if roundTrip < h.datagramRoundTrip || size < datagram.MinSize {
		return
	}
	secret, err := datagram.ExportSecret(owner.stream.ConnectionState())
	if err != nil {
		return
	}
	descriptor, err := datagram.OpenSocket(netip.AddrPortFrom(getAddress(owner.socket.LocalAddr()).Addr(), 0), getAddress(owner.socket.RemoteAddr()))
	if err != nil {
		return
	}
	c := &memberCarrier{host: h, minRoundTrip: roundTrip, descriptor: descriptor}
	if c.polling = owner.socket.polling; c.polling == nil {
		c.polling = &pollSchedule{host: h, isPeriodic: true}
	}
	c.session = datagram.NewSession(secret, size, c.takeFrame)
	c.attach(owner, c)
	probe, _ := c.session.AddReport(datagram.Burst{}, 0) // The first datagram cannot fail.
	if time.Sleep(probeDelay); owner.waitForHandshakeWrite != nil {
		owner.waitForHandshakeWrite()
	}
	datagram.WriteBurst(descriptor, probe, &datagram.Route{})
	h.pendingMutex.Lock()
	defer h.pendingMutex.Unlock()
	h.carriers = append(slices.Clip(h.carriers), c)
}

// readDatagrams passes the session all datagrams that have arrived until endTime, and perhaps later ones.
func (c *memberCarrier) readDatagrams(endTime time.Duration) {
	if time.Duration(c.readTime.Load()) >= endTime {
		return
	}
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	startTime, latestTime := c.host.Now(), time.Duration(0)
	handleDatagram := func(data []byte, _ *datagram.Address, arrivalTime time.Time) {
		latestTime = arrivalTime.Sub(clockOrigin)
		c.useSession(func(s *datagram.Session) error {
			_, err := s.Receive(data, latestTime)
			if err == nil {
				c.arrivalTime.Store(int64(latestTime))
			}
			return err
		})
	}
	// The condition on latestTime ends the loop in a flood.
	for !c.isClosed && latestTime <= startTime && datagram.ReadBatch(c.descriptor, handleDatagram) {
		continue
	}
	c.readTime.Store(int64(startTime))
}

// stageBursts appends the writes of the phase from startTime. It reports whether a later phase can have any.
func (c *memberCarrier) stageBursts(writes []func(), window Window, startTime time.Duration) (_ []func(), hasMore bool) {
	c.useSession(func(s *datagram.Session) error {
		isFirst := startTime == window.StartTime
		needsReport := isFirst && window.ExpectsReply && (s.IsConfirmed() || c.submissionCount <= eagerProbeCount || c.submissionCount%probeInterval == 0)
		for isReported := !isFirst; ; {
			buffer := acquireScratch(datagram.MaxBurstSize)
			burst, nextTime, err := s.FillBurst(*buffer, startTime, datagram.BurstInterval)
			if hasMore = nextTime != 0; len(burst.Data) > 0 && !isReported {
				if needsReport = true; window.ExpectsReply {
					c.polling.expectReply(c.host.Now() + c.host.getReplyDelay())
				}
			}
			if err == nil && needsReport && burst.CanAddReport() {
				burst, err = s.AddReport(burst, startTime)
				needsReport, isReported = false, true
			}
			if err != nil || len(burst.Data) == 0 {
				releaseScratch(buffer)
				return err
			}
			writes = append(writes, func() {
				datagram.WriteBurst(c.descriptor, burst, &datagram.Route{})
				releaseScratch(buffer)
			})
		}
	})
	return writes, hasMore
}

// beginWindow applies the input until the window's cutoff, and diverts the frames once a probe has its answer.
func (c *memberCarrier) beginWindow(window Window) {
	if c.readDatagrams(window.getCutoff()); window.ExpectsReply {
		c.submissionCount++
	}
	isConfirmed := false
	c.useSession(func(s *datagram.Session) error {
		err := s.ApplyArrivals(window.getCutoff(), window.getPhaseEnd()-window.StartTime)
		if isConfirmed = s.IsConfirmed(); s.GetReportTime() != c.answerTime {
			c.answerTime, c.answeredCount = s.GetReportTime(), c.submissionCount
		}
		if isConfirmed && c.submissionCount > c.answeredCount+maxUnansweredCount && window.getCutoff() > c.answerTime+answerTimeout {
			return errUnanswered
		}
		return err
	})
	if isConfirmed {
		c.divertOutput()
	}
}

func (c *memberCarrier) acceptDiversion() error { return nil }

func (c *memberCarrier) waitForBlock() error {
	if err := c.polling.waitForInput(c); err != nil {
		return err
	}
	return context.Cause(c.connection.ctx)
}

func (c *memberCarrier) pollOnce() (isDone bool) {
	c.readDatagrams(c.host.Now())
	isDone, isInsideFrame := c.connection.ctx.Err() != nil, false
	c.useSession(func(s *datagram.Session) error {
		isDone, isInsideFrame = isDone || s.HasBlock(), s.HasIncompleteBlock()
		return nil
	})
	now := c.host.Now()
	c.polling.pollTime = now + c.polling.getDelay(now, isInsideFrame)
	return isDone
}

func (c *memberCarrier) notifyFrames() {}

func (c *memberCarrier) getSendState() node.SendState {
	c.readDatagrams(c.host.Now() - maxStateAge)
	state := node.SendState{IsConnected: true, HasParity: true, MinRoundTrip: c.minRoundTrip, SilentDuration: c.host.Now() - time.Duration(c.arrivalTime.Load())}
	c.useSession(func(s *datagram.Session) error {
		c.connection.mutex.Lock()
		defer c.connection.mutex.Unlock()
		state.PendingBytes = uint64(s.CountPendingBytes() + c.byteCount)
		return nil
	})
	return state
}

// releaseSocket leaves the close to Flush, because the kernel answers datagrams for a closed port.
func (c *memberCarrier) releaseSocket() {
	c.host.pendingMutex.Lock()
	c.host.carriers = slices.DeleteFunc(slices.Clone(c.host.carriers), func(other *memberCarrier) bool { return other == c })
	c.host.pendingMutex.Unlock()
	c.host.closing.addCloser(c)
}

// Close implements io.Closer.
func (c *memberCarrier) Close() error {
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	c.isClosed = true
	return syscall.Close(c.descriptor)
}
