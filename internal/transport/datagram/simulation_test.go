package datagram

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/testutil"
)

const (
	oneWayDelay  = 125 * time.Millisecond
	ethernetSize = 1460
	// The sizes are those of the world load.
	earlySize, lateSize, contentSize = 89_000, 44_000, 635_000
)

type flight struct {
	arrivalTime time.Duration
	datagram    []byte
}

// link has a queue of 50 ms.
type link struct {
	rate                  float64
	idleTime              time.Duration
	sentSize, droppedSize int
}

// side is a session and the path of its datagrams.
type side struct {
	*Session
	*link
	peer  *side
	queue []node.Frame
	// expected has the bytes that the peer has yet to deliver. The lists are by frame.
	expected              bytes.Buffer
	frameEnds             []int
	sendTimes, delays     []time.Duration
	exitTime, arrivalTime time.Duration
	flights               []flight
	receivedSize          int
}

// simulation has a client that sends in two windows a second, and a server that sends at any time.
type simulation struct {
	testing.TB
	client, server *side
	// random drives the network, and content fills the frames.
	random  *rand.Rand
	content *rand.ChaCha8
	now     time.Duration
	getLoss func() float64
	// getQueueDelay returns what other flows and stalled machines add to the path. It keeps the order.
	getQueueDelay func() time.Duration
	// contentOffset is the millisecond of each second at which the server sends.
	contentOffset time.Duration
	// jitter reorders datagrams, and also enables duplicates.
	jitter time.Duration
	// canRead says whether the client reads its socket in this millisecond without a need.
	canRead func() bool
	// trace has the times and sizes of all datagrams, and a hash of the client's reports.
	trace  []string
	buffer [MaxBurstSize]byte
}

func newSimulation(t testing.TB, seed uint64, datagramSize int, loss float64) *simulation {
	s := &simulation{
		TB: t, client: &side{link: &link{rate: 1e9}}, server: &side{link: &link{rate: 1e9}}, random: rand.New(rand.NewPCG(seed, 0)), content: rand.NewChaCha8([32]byte{}),
		now: time.Second, contentOffset: 300, getLoss: func() float64 { return loss }, canRead: func() bool { return true },
		getQueueDelay: func() time.Duration { return 0 },
	}
	secret := Secret{0: 1, 8: 2, SecretSize - 1: 3}
	s.client.Session, s.client.peer = NewSession(secret, datagramSize, s.client.takeFrame), s.server
	s.server.Session, s.server.peer = NewSession(secret, 0, s.server.takeFrame), s.client
	return s
}

func (d *side) takeFrame() (frame node.Frame, hasFrame bool) {
	if len(d.queue) == 0 || !d.IsConfirmed() {
		return frame, false
	}
	frame, d.queue = d.queue[0], d.queue[1:]
	return frame, true
}

func (s *simulation) sendFrame(d *side, size int) {
	frame := node.Frame{Kind: 7, Prefix: make([]byte, min(size, 42)), IsPooled: d == s.client}
	frame.Body = node.AcquireBuffer(size - len(frame.Prefix))
	_, _ = s.content.Read(frame.Prefix)
	_, _ = s.content.Read(frame.Body)
	d.expected.Write(slices.Concat(binary.BigEndian.AppendUint32([]byte{7}, uint32(size)), frame.Prefix, frame.Body))
	d.queue, d.sendTimes = append(d.queue, frame), append(d.sendTimes, s.now)
	d.frameEnds = append(d.frameEnds, d.receivedSize+d.expected.Len())
}

func (s *simulation) transmit(d *side, burst Burst) {
	for datagram := range slices.Chunk(burst.Data, max(burst.SegmentSize, 1)) {
		s.trace = append(s.trace, fmt.Sprint(s.now, len(datagram)))
		if len(datagram) == ReportSize {
			s.trace = append(s.trace, fmt.Sprint(sha256.Sum256(datagram)))
		}
		if d.sentSize += len(datagram); d.idleTime-s.now > 50*time.Millisecond {
			d.droppedSize += len(datagram)
			continue
		}
		d.idleTime = max(d.idleTime, s.now) + time.Duration(float64(len(datagram))/d.rate*float64(time.Second))
		d.exitTime = max(d.exitTime, d.idleTime+s.getQueueDelay())
		for range 1 + int(min(s.jitter, 1)) {
			if s.random.Float64() >= s.getLoss() {
				d.flights = append(d.flights, flight{d.exitTime + oneWayDelay + time.Duration(s.random.Float64()*float64(s.jitter)), slices.Clone(datagram)})
			}
		}
	}
	slices.SortStableFunc(d.flights, func(a, b flight) int { return int(a.arrivalTime - b.arrivalTime) })
}

// deliver passes the peer what has arrived, and checks the stream.
func (s *simulation) deliver(d *side) {
	for ; len(d.flights) > 0 && d.flights[0].arrivalTime <= s.now; d.flights = d.flights[1:] {
		if _, err := d.peer.Receive(d.flights[0].datagram, d.flights[0].arrivalTime); !errors.Is(err, ErrIgnored) {
			testutil.RequireSuccess(s, err)
			d.arrivalTime = s.now
		}
	}
	for b := d.peer.TakeBlock(); b != nil; b = d.peer.TakeBlock() {
		data := b.Decode()
		if d.receivedSize += len(data); !bytes.Equal(data, d.expected.Next(len(data))) {
			s.Fatalf("the stream differs before byte %d", d.receivedSize)
		}
		for b.Release(); len(d.delays) < len(d.frameEnds) && d.frameEnds[len(d.delays)] <= d.receivedSize; {
			d.delays = append(d.delays, s.now-d.sendTimes[len(d.delays)])
		}
	}
}

func (s *simulation) sendBursts(d *side, interval time.Duration, needsReport bool) {
	for ; ; needsReport = false {
		burst, _, err := d.FillBurst(s.buffer[:], s.now, interval)
		testutil.RequireSuccess(s, err)
		if s.transmit(d, burst); needsReport {
			report, err := d.AddReport(Burst{}, s.now)
			testutil.RequireSuccess(s, err)
			s.transmit(d, report)
		}
		if len(burst.Data) == 0 {
			return
		}
	}
}

// run simulates roundCount seconds with frames of the given sizes. A size of 0 stands for no frame.
func (s *simulation) run(roundCount, earlySize, lateSize, contentSize int) {
	for range 1000 * roundCount {
		s.step(earlySize, lateSize, contentSize)
	}
}

// step simulates one millisecond.
func (s *simulation) step(earlySize, lateSize, contentSize int) {
	offset := s.now % time.Second / time.Millisecond
	if size := [...]int{lateSize, earlySize}[offset/700]; offset%700 == 0 && size > 0 && s.client.IsConfirmed() {
		s.sendFrame(s.client, size)
	}
	if offset == s.contentOffset && contentSize > 0 && s.server.IsConfirmed() {
		s.sendFrame(s.server, contentSize)
	}
	s.deliver(s.client)
	isWindowStart := offset%700 == 0
	if isWindowStart || s.canRead() {
		s.deliver(s.server)
	}
	if isWindowStart {
		testutil.RequireSuccess(s, s.client.ApplyArrivals(s.now-20*time.Millisecond, BurstInterval))
	}
	if offset%700 < 250 && offset%20 == 0 {
		s.sendBursts(s.client, BurstInterval, isWindowStart)
	}
	if silence := (s.now - s.client.arrivalTime) / time.Millisecond; offset%2 == 0 || silence == 60 || silence == 300 {
		testutil.RequireSuccess(s, s.server.ApplyArrivals(s.now, 0))
		s.sendBursts(s.server, 2*time.Millisecond, silence == 60 || silence == 300)
	}
	s.now += time.Millisecond
}

// requireDrained ends the loss, and requires that everything arrives and is released.
func (s *simulation) requireDrained() {
	s.getLoss = func() float64 { return 0 }
	for range 120 {
		if s.run(1, 0, 0, 0); s.client.expected.Len()+s.server.expected.Len()+s.client.GetBufferedSize()+s.server.GetBufferedSize() == 0 {
			return
		}
	}
	s.Fatalf("%d and %d bytes are undelivered, and the sessions hold %d and %d",
		s.client.expected.Len(), s.server.expected.Len(), s.client.GetBufferedSize(), s.server.GetBufferedSize())
}
