package datagram

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/testutil"
)

func countSeeds() uint64 {
	if testing.Short() {
		return 2
	}
	return 10
}

// countSlowFrames counts the frames, after the first skipCount, that took longer than limit.
func (d *side) countSlowFrames(skipCount int, limit time.Duration) int {
	return len(d.sendTimes) - skipCount - len(slices.DeleteFunc(slices.Clone(d.delays[skipCount:]), func(delay time.Duration) bool { return delay > limit }))
}

func TestLightLossDelaysNoFrame(t *testing.T) {
	for _, test := range []struct {
		datagramSize int
		loss         float64
		maxOverhead  float64
	}{{ethernetSize, 0.005, 0.09}, {ethernetSize, 0.02, 0.15}, {MaxSize, 0.005, 0.12}} {
		s := newSimulation(t, 1, test.datagramSize, test.loss)
		s.run(60, earlySize, lateSize, contentSize)
		s.requireDrained()
		overhead := float64(s.server.sentSize)/float64(s.server.receivedSize) - 1
		slowCount := s.client.countSlowFrames(10, oneWayDelay+25*time.Millisecond) + s.server.countSlowFrames(5, oneWayDelay+100*time.Millisecond)
		if slowCount > 0 || overhead > test.maxOverhead {
			t.Errorf("%+v: %d frames were slow, and the overhead is %.3f", test, slowCount, overhead)
		}
	}
}

func TestStreamSurvivesLossReorderingAndOutages(t *testing.T) {
	for seed := range countSeeds() {
		s := newSimulation(t, seed, MinSize+rand.New(rand.NewPCG(seed, 1)).IntN(MaxSize-MinSize)>>(seed%2*5), 0)
		for range 12 {
			loss := []float64{0, 0.01, 0.1, 0.4, 1}[s.random.IntN(5)]
			s.getLoss, s.jitter = func() float64 { return loss }, time.Duration(s.random.IntN(2)*s.random.IntN(200))*time.Millisecond
			drawSize := func() int { return 1 + s.random.IntN(1<<s.random.IntN(19)) }
			s.run(1+s.random.IntN(2), drawSize(), drawSize(), drawSize())
		}
		s.requireDrained()
	}
}

func TestFrameLargerThanAllWindowsArrives(t *testing.T) {
	s := newSimulation(t, 1, ethernetSize, 0.005)
	s.run(3, 0, 0, 0)
	s.sendFrame(s.client, 5<<20)
	for range 3 * windowLength {
		s.sendFrame(s.server, 0)
	}
	s.requireDrained()
}

func TestRateAdaptsToASlowLink(t *testing.T) {
	for _, linkRate := range []float64{1.5e6, 2.5e6, 6e6} {
		s := newSimulation(t, 1, ethernetSize, 0.005)
		s.client.rate, s.server.rate = linkRate/3, linkRate
		s.run(90, earlySize, lateSize, contentSize)
		s.requireDrained()
		// A repair takes most of a round.
		limit := oneWayDelay + time.Duration(contentSize/linkRate*float64(time.Second)) + 400*time.Millisecond
		slowCount, dropped := s.client.countSlowFrames(20, limit)+s.server.countSlowFrames(10, limit), float64(s.server.droppedSize)/float64(s.server.sentSize)
		if slowCount > 2 || dropped > 0.02 {
			t.Errorf("at %g bytes per second, %d frames were slow and the link dropped %.3f", linkRate, slowCount, dropped)
		}
	}
}

func TestSenderBacksOffOnAnOverloadedLinkAndRecovers(t *testing.T) {
	s := newSimulation(t, 1, ethernetSize, 0.005)
	s.run(10, earlySize, lateSize, contentSize)
	s.server.rate = 0.6 * contentSize
	s.run(8, earlySize, lateSize, contentSize)
	s.server.sentSize, s.server.droppedSize = 0, 0
	s.run(15, earlySize, lateSize, contentSize)
	if dropped := float64(s.server.droppedSize) / float64(s.server.sentSize); dropped > 0.1 || s.server.sentSize < 15*contentSize*3/10 {
		t.Errorf("the link dropped %.3f of %d bytes", dropped, s.server.sentSize)
	}
	s.server.rate = 1e9
	s.run(20, earlySize, lateSize, contentSize)
	if slowCount := s.server.countSlowFrames(len(s.server.sendTimes)-3, 700*time.Millisecond); slowCount > 0 {
		t.Errorf("%d of the last three frames were slow", slowCount)
	}
}

func TestOutputDependsNeitherOnContentNorOnReadTimes(t *testing.T) {
	for seed := range countSeeds() {
		var traces [2][]string
		for variant := range traces {
			s := newSimulation(t, seed, ethernetSize, 0.03)
			s.content, s.server.rate = rand.NewChaCha8([32]byte{byte(variant)}), 2e6
			s.canRead = func() bool { return variant == 0 }
			s.run(8, earlySize, lateSize, contentSize)
			traces[variant] = s.trace
		}
		if !slices.Equal(traces[0], traces[1]) {
			t.Errorf("seed %d: the traces of %d and %d datagrams differ", seed, len(traces[0]), len(traces[1]))
		}
	}
}

// sealBody returns a datagram of sender with any body.
func sealBody(t testing.TB, sender *side, body []byte) []byte {
	datagram, err := sender.appendDatagram(make([]byte, 0, len(body)+shardOverhead), func(buffer []byte) []byte { return append(buffer, body...) })
	testutil.RequireSuccess(t, err)
	return datagram
}

func TestForgedAndReplayedDatagramsAreIgnored(t *testing.T) {
	s := newSimulation(t, 1, ethernetSize, 0)
	body := shard{geometry{1, shardAlignment, 1}, 0, 0, make([]byte, shardAlignment)}.appendBody(nil)
	datagram := sealBody(t, s.client, body)
	inputs := [][]byte{nil, datagram[:headerSize], sealBody(t, s.server, body)}
	for index := range datagram {
		inputs = append(inputs, slices.Clone(datagram))
		inputs[len(inputs)-1][index] ^= 1
	}
	for _, input := range inputs {
		if _, err := s.server.Receive(slices.Clone(input), 0); !errors.Is(err, ErrIgnored) || s.server.HasBlock() {
			t.Fatalf("datagram %x gave error %v", input, err)
		}
	}
	for _, expected := range []error{nil, ErrIgnored} {
		if isNewest, err := s.server.Receive(slices.Clone(datagram), 0); !errors.Is(err, expected) || isNewest != (expected == nil) {
			t.Errorf("isNewest is %t and the error %v, expected %v", isNewest, err, expected)
		}
	}
}

func TestServerBoundsItsBuffers(t *testing.T) {
	for _, size := range []int{1, maxDataCount * 1408} {
		s := newSimulation(t, 1, ethernetSize, 0)
		for id := range uint32(2000) {
			_, err := s.server.Receive(sealBody(t, s.client, shard{geometry{size, 1408, 3}, id, 0, make([]byte, 1408)}.appendBody(nil)), 0)
			testutil.RequireSuccess(t, err)
		}
		if buffered := s.server.GetBufferedSize(); buffered > 1<<20 {
			t.Errorf("blocks of %d bytes take %d", size, buffered)
		}
	}
}

func TestFalseReportsCannotDrawRepairsForever(t *testing.T) {
	s := newSimulation(t, 1, ethernetSize, 0)
	s.run(3, 0, 0, 0)
	s.sendFrame(s.server, 20_000)
	var err error
	for s.server.sentSize = 0; err == nil && s.now < time.Hour; s.now += time.Second {
		s.sendBursts(s.server, time.Second, false)
		_, receiveErr := s.server.Receive(sealBody(t, s.client, (&report{cutoff: s.now + time.Hour}).appendBody(nil, kindReport)), s.now)
		err = errors.Join(receiveErr, s.server.ApplyArrivals(s.now, 0))
	}
	if !errors.Is(err, ErrUndeliverable) || s.server.sentSize > 20_000*(maxSendFactor+2) {
		t.Errorf("the error is %v after %d bytes", err, s.server.sentSize)
	}
}

func TestKeyLimitEndsTheSession(t *testing.T) {
	s := newSimulation(t, 1, ethernetSize, 0)
	s.client.lastSequenceNumber, s.server.sealedSize = maxSequenceNumber, maxSealedSize
	for _, d := range []*side{s.client, s.server} {
		if _, err := d.AddReport(Burst{}, 0); !errors.Is(err, ErrExhausted) {
			t.Errorf("the error is %v, expected ErrExhausted", err)
		}
	}
}

func FuzzAuthenticBodies(f *testing.F) {
	data := make([]byte, shardAlignment)
	f.Add(shard{geometry{100, shardAlignment, 2}, 0, 3, data}.appendBody(nil), shard{geometry{100, shardAlignment, 2}, 0, 2, data}.appendBody(nil))
	f.Add(append(new(report).appendBody(nil, kindProbe), make([]byte, 700)...), (&report{cutoff: 1 << 62, lastWordIndex: 1<<32 - 1}).appendBody(nil, kindReport))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		s := newSimulation(t, 1, ethernetSize, 0)
		defer s.server.Close()
		s.server.queue = []node.Frame{{Body: make([]byte, 5000)}}
		for _, body := range [][]byte{first, second} {
			if _, err := s.server.Receive(sealBody(t, s.client, body), 0); errors.Join(err, s.server.ApplyArrivals(0, 0)) != nil {
				return
			}
			s.sendBursts(s.server, time.Second, true)
		}
		if b := s.server.TakeBlock(); b != nil && len(b.Decode()) != b.size {
			t.Errorf("a block of %d bytes decodes to %d", b.size, len(b.Decode()))
		}
	})
}

func BenchmarkContent(b *testing.B) {
	s, body := newSimulation(b, 1, ethernetSize, 0), make([]byte, contentSize)
	s.run(3, 0, 0, 0)
	b.SetBytes(contentSize)
	for b.Loop() {
		s.server.queue = []node.Frame{{Body: body}}
		for burst := (Burst{Data: body}); len(burst.Data) > 0; {
			burst, _, _ = s.server.FillBurst(s.buffer[:], 0, time.Duration(1<<62))
			s.server.inFlight = nil
		}
		for _, block := range s.server.blocks {
			s.server.releaseBlock(block)
		}
		s.server.blocks = nil
	}
}

// A server's link has a queue during every fan-out, stalls at times, and overflows at times. A lower
// rate of one session changes none of that.
func TestRateSurvivesABusyServerLink(t *testing.T) {
	const roundCount, size = 120, 190_000
	slowCount, sentSize := 0, 0
	for seed := range countSeeds() {
		s := newSimulation(t, seed, MaxSize, 0.005)
		for range roundCount {
			stall, overflowTime := time.Duration(max(0, s.random.IntN(1000)-800))*time.Millisecond, s.now+time.Duration(s.random.IntN(2000))*time.Millisecond
			isFanOut := func() bool { return (s.now%time.Second - 500*time.Millisecond).Abs() < 250*time.Millisecond }
			s.getQueueDelay = func() time.Duration {
				if isFanOut() {
					return 40*time.Millisecond + stall
				}
				return 0
			}
			s.getLoss = func() float64 {
				if isFanOut() && (s.now-overflowTime).Abs() < 40*time.Millisecond {
					return 0.5
				}
				return 0.005
			}
			s.run(1, 23_000, 12_000, size)
		}
		s.requireDrained()
		slowCount, sentSize = slowCount+s.server.countSlowFrames(0, 600*time.Millisecond), sentSize+s.server.sentSize
	}
	frameCount := float64(roundCount * countSeeds())
	slowShare, overhead := float64(slowCount)/frameCount, float64(sentSize)/size/frameCount-1
	if slowShare > 0.1 || overhead > 0.2 {
		t.Errorf("%.3f of the frames were slow, and the overhead is %.3f", slowShare, overhead)
	}
}

// The sessions of one server share its link, which is fast for each of them.
func TestSessionsBackOffOnAnOverloadedSharedLink(t *testing.T) {
	const sessionCount, size = 40, 190_000
	var simulations []*simulation
	shared := &link{rate: 1e9}
	for seed := range uint64(sessionCount) {
		s := newSimulation(t, seed, MaxSize, 0.005)
		s.server.link, s.contentOffset = shared, time.Duration(100+20*seed)
		simulations = append(simulations, s)
	}
	runRounds := func(roundCount int) (dropped float64) {
		shared.sentSize, shared.droppedSize = 0, 0
		for range 1000 * roundCount {
			for _, s := range simulations {
				s.step(23_000, 12_000, size)
			}
		}
		return float64(shared.droppedSize) / float64(shared.sentSize)
	}
	runRounds(6)
	shared.rate = 0.6 * sessionCount * size
	runRounds(6)
	dropped := runRounds(12)
	if dropped > 0.1 || float64(shared.sentSize) < 0.8*12*shared.rate {
		t.Errorf("the link dropped %.3f of %d bytes", dropped, shared.sentSize)
	}
	shared.rate = 1e9
	runRounds(20)
	for index, s := range simulations {
		if s.server.countSlowFrames(len(s.server.sendTimes)-3, 400*time.Millisecond) > 1 {
			t.Errorf("session %d has not recovered: its delays are %v", index, s.server.delays)
		}
	}
}
