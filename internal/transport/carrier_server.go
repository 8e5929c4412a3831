package transport

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/transport/datagram"
)

const (
	// datagramSocketCount sockets share a Listener's port. That multiplies the receive buffer, which
	// must hold the late parts of all distant members, and bounds the goroutines that a flood can occupy.
	datagramSocketCount = 4
	// Reports follow a member's shards after both delays. The second shows what it has sent in vain since.
	firstReportDelay, secondReportDelay = 60 * time.Millisecond, 400 * time.Millisecond
	// A member that sends only reports, as it does to a standby, gets one per idleReportInterval.
	idleReportInterval = 4 * time.Second
	// timerError is how early a server's burst may leave.
	timerError = 2 * time.Millisecond
)

// datagramPort receives the datagrams for all connections of a Listener.
type datagramPort struct {
	files []*os.File

	mutex    sync.RWMutex
	carriers map[uint64]*serverCarrier // by session ID
}

// portSocket is one socket of a datagramPort.
type portSocket struct {
	syscall.RawConn
	// isReading is true while datagrams may have left the kernel and not reached their sessions. Those
	// that arrived before readTime have.
	isReading atomic.Bool
	readTime  atomic.Int64
}

// getCutoff returns a time up to which the sessions have all datagrams. A later one would make a
// member repeat those that wait for a busy server.
func (s *portSocket) getCutoff(now time.Duration) time.Duration {
	isEmpty := false
	_ = s.Control(func(descriptor uintptr) { isEmpty = isInputEmpty(int(descriptor)) })
	if isEmpty && !s.isReading.Load() {
		return now
	}
	return time.Duration(s.readTime.Load())
}

// openDatagramPort starts its readers in goroutines. They end at Close.
func openDatagramPort(address netip.AddrPort, goroutines *sync.WaitGroup) (*datagramPort, error) {
	p := &datagramPort{carriers: make(map[uint64]*serverCarrier)}
	for range datagramSocketCount {
		descriptor, err := datagram.OpenSocket(address, netip.AddrPort{})
		if err != nil {
			return nil, errors.Join(err, p.Close())
		}
		file := os.NewFile(uintptr(descriptor), "udp")
		p.files = append(p.files, file)
		goroutines.Go(func() { p.readDatagrams(&portSocket{RawConn: must.Get(file.SyscallConn())}) })
	}
	return p, nil
}

// Close implements io.Closer. p may be nil.
func (p *datagramPort) Close() (err error) {
	if p != nil {
		for _, file := range p.files {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}

// readDatagrams spends one lookup on a stranger's datagram, and one decryption and copy on a member's.
// The member's own reader decodes them, when the scheduler admits it.
func (p *datagramPort) readDatagrams(socket *portSocket) {
	handleDatagram := func(data []byte, source *datagram.Address, arrivalTime time.Time) {
		p.mutex.RLock()
		c := p.carriers[datagram.GetSessionID(data)]
		p.mutex.RUnlock()
		// A peer must not be able to direct traffic at a third party.
		if c != nil && source.GetIP() == c.remoteIP {
			c.receiveDatagram(data, source, socket, arrivalTime.Sub(clockOrigin))
		}
		socket.readTime.Store(int64(arrivalTime.Sub(clockOrigin)))
	}
	readBatch := func(descriptor uintptr) bool {
		socket.isReading.Store(true)
		defer socket.isReading.Store(false)
		return datagram.ReadBatch(int(descriptor), handleDatagram)
	}
	for socket.Read(readBatch) == nil {
		continue
	}
}

// addConnection lets the authenticated peer of owner start a session. p may be nil.
func (p *datagramPort) addConnection(owner *connection) {
	secret, err := datagram.ExportSecret(owner.stream.ConnectionState())
	if p == nil || err != nil {
		return
	}
	c := &serverCarrier{port: p, id: datagram.GetSessionID(secret[:]), secret: &secret, remoteIP: getAddress(owner.socket.RemoteAddr()).Addr()}
	c.route.Source = getAddress(owner.socket.LocalAddr()).Addr()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.carriers[c.id] == nil {
		c.attach(owner, c)
		p.carriers[c.id] = c
	}
}

func getAddress(tcp net.Addr) netip.AddrPort {
	address := tcp.(*net.TCPAddr).AddrPort()
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}

// serverCarrier sends as soon as the session's rate permits.
type serverCarrier struct {
	carrier
	port     *datagramPort
	id       uint64
	remoteIP netip.Addr
	// pacingRate is that of the session at its latest burst.
	pacingRate atomic.Int64
	// inputTime is dataTime for callers without the mutex.
	inputTime atomic.Int64

	// The carrier's mutex guards the fields below. secret is nil once it has started the session, which
	// makes the channels and the timer, or once the connection has ended.
	secret                     *datagram.Secret
	blockSignals, frameSignals chan struct{}
	timer                      *time.Timer
	// route and socket follow the newest datagram.
	route  datagram.Route
	socket *portSocket
	// The next report is due at reportTime, unless that is 0, and the next burst at burstTime.
	arrivalTime, reportTime, burstTime time.Duration
	// dataTime is the arrival of the latest shard or probe, and reportedTime the time of the latest report.
	dataTime, reportedTime time.Duration
}

func sendSignal(signals chan<- struct{}) {
	select {
	case signals <- struct{}{}:
	default:
	}
}

func (c *serverCarrier) startSession() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.secret != nil {
		c.session, c.secret = datagram.NewSession(*c.secret, 0, c.takeFrame), nil
		c.blockSignals, c.frameSignals, c.timer = make(chan struct{}, 1), make(chan struct{}, 1), time.NewTimer(time.Hour)
		c.connection.writer.Go(c.runSender)
	}
}

func (c *serverCarrier) receiveDatagram(data []byte, source *datagram.Address, socket *portSocket, arrivalTime time.Duration) {
	c.startSession()
	c.useSession(func(s *datagram.Session) error {
		isNewest, err := s.Receive(data, arrivalTime)
		if err != nil {
			return err
		}
		if c.arrivalTime = max(c.arrivalTime, arrivalTime); isNewest || c.socket == nil {
			c.route.Destination, c.socket = *source, socket
		}
		if len(data) != datagram.ReportSize {
			c.dataTime = c.arrivalTime
			c.inputTime.Store(int64(c.dataTime))
		}
		if reportTime := arrivalTime + firstReportDelay; c.reportTime == 0 || c.reportTime > reportTime {
			c.reportTime = reportTime
			c.resetTimer()
		}
		if s.HasBlock() {
			sendSignal(c.blockSignals)
		}
		return nil
	})
}

// resetTimer requires the mutex.
func (c *serverCarrier) resetTimer() {
	dueTime := min(c.reportTime, c.burstTime)
	if dueTime == 0 {
		dueTime = max(c.reportTime, c.burstTime)
	}
	if dueTime != 0 {
		c.timer.Reset(dueTime - getMonotonicTime())
	}
}

func (c *serverCarrier) runSender() {
	defer c.timer.Stop()
	senderSlot := slot{scheduler: c.connection.writers.scheduler, priority: node.PriorityUrgent}
	for {
		select {
		case <-c.connection.ctx.Done():
			return
		case <-c.frameSignals:
		case <-c.timer.C:
		}
		// A report stands for the kernel's acknowledgments, so it does not wait for a slot.
		c.useSession(c.sendReport)
		senderSlot.acquire()
		c.useSession(c.sendBursts)
		senderSlot.release()
	}
}

func (c *serverCarrier) writeBurst(burst datagram.Burst) {
	if len(burst.Data) > 0 {
		_ = c.socket.Control(func(descriptor uintptr) { datagram.WriteBurst(int(descriptor), burst, &c.route) })
	}
}

func (c *serverCarrier) sendReport(s *datagram.Session) error {
	now := getMonotonicTime()
	if c.reportTime == 0 || now < c.reportTime {
		return nil
	}
	if err := s.ApplyArrivals(max(c.socket.getCutoff(now), c.arrivalTime), timerError); err != nil {
		return err
	}
	isIdle := c.reportedTime >= c.dataTime+secondReportDelay
	switch c.reportTime = 0; {
	case now < c.dataTime+firstReportDelay/2:
		c.reportTime = c.dataTime + firstReportDelay
	case now < c.dataTime+secondReportDelay:
		c.reportTime = c.dataTime + secondReportDelay
	case isIdle && now < c.reportedTime+idleReportInterval:
		return nil
	}
	c.reportedTime = now
	buffer := acquireScratch(datagram.MaxSize)
	defer releaseScratch(buffer)
	burst, err := s.AddReport(datagram.Burst{Data: (*buffer)[:0]}, now)
	c.writeBurst(burst)
	return err
}

// sendBursts does not exceed the rate at which the caller of Send paces its frames, because it only delays them.
func (c *serverCarrier) sendBursts(s *datagram.Session) error {
	buffer := acquireScratch(datagram.MaxBurstSize)
	defer releaseScratch(buffer)
	defer c.resetTimer()
	c.pacingRate.Store(int64(s.GetRate()))
	for {
		burst, burstTime, err := s.FillBurst(*buffer, getMonotonicTime(), timerError)
		if c.burstTime = burstTime; err != nil || len(burst.Data) == 0 {
			return err
		}
		c.writeBurst(burst)
	}
}

func (c *serverCarrier) acceptDiversion() error {
	c.mutex.Lock()
	hasSession := c.session != nil
	c.mutex.Unlock()
	if !hasSession {
		return errors.New("the peer has diverted its frames before its first datagram")
	}
	c.divertOutput()
	return nil
}

func (c *serverCarrier) waitForBlock() error {
	select {
	case <-c.blockSignals:
		return nil
	case <-c.connection.ctx.Done():
		return context.Cause(c.connection.ctx)
	}
}

func (c *serverCarrier) notifyFrames() { sendSignal(c.frameSignals) }

// getSendState has no acknowledgments, because a member reports only when it sends.
func (c *serverCarrier) getSendState() node.SendState {
	return node.SendState{
		IsConnected: true, HasParity: true, PacingRate: float64(c.pacingRate.Load()), MinRoundTrip: c.connection.socket.getSendState().MinRoundTrip,
		InputAge: getMonotonicTime() - time.Duration(c.inputTime.Load()),
	}
}

func (c *serverCarrier) releaseSocket() {
	c.port.mutex.Lock()
	delete(c.port.carriers, c.id)
	c.port.mutex.Unlock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.secret = nil
}
