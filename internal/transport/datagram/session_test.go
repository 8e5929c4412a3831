package datagram

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/testutil"
)

const (
	testRate    = 2.5e6
	oneWayDelay = 125 * time.Millisecond
)

var testOrigin = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

func newSessionPair(t testing.TB) (client, server *Session) {
	secret := Secret{0: 1, 8: 2, SecretSize - 1: 3}
	client, clientErr := NewSession(secret, Options{IsClient: true, Rate: testRate, MaxMessageSize: MaxMessageSize})
	server, serverErr := NewSession(secret, Options{Rate: testRate, MaxMessageSize: MaxMessageSize})
	testutil.RequireSuccess(t, errors.Join(clientErr, serverErr))
	return client, server
}

// generateData returns size bytes that start with number, if they have room for it.
func generateData(number, size int) []byte {
	data := make([]byte, max(size, 4))
	_, _ = rand.NewChaCha8([32]byte{byte(number)}).Read(data)
	binary.BigEndian.PutUint32(data, uint32(number))
	return data[:size]
}

func encodeData(t testing.TB, data []byte) *Message {
	message, err := EncodeMessage(data)
	testutil.RequireSuccess(t, err)
	return message
}

type flight struct {
	arrivalTime time.Time
	datagram    []byte
	destination *Session
}

// simulation sends one message a second from client to server in steps of a millisecond.
type simulation struct {
	*testing.T
	client, server *Session
	random         *rand.Rand
	size           int
	// getLoss returns the probability that a datagram is lost, and getLinkRate the bytes per
	// second of a bottleneck towards the server with a queue of 50 ms.
	getLoss, getLinkRate func(offset time.Duration) float64
	// getQueueDelay returns the delay that other flows add.
	getQueueDelay func(offset time.Duration) time.Duration
	jitter        time.Duration

	now, nextTime, idleTime time.Time
	flights                 []flight
	// delays has the time to delivery by message, sentBytes the client's bytes by second, and
	// trace the time and size of all datagrams.
	delays    map[int]time.Duration
	sentBytes []int
	trace     []string
}

func newSimulation(t *testing.T, seed uint64, size int, loss float64) *simulation {
	s := &simulation{T: t, random: rand.New(rand.NewPCG(seed, 0)), size: size, now: testOrigin, delays: make(map[int]time.Duration)}
	s.client, s.server = newSessionPair(t)
	s.getLoss, s.getLinkRate = func(time.Duration) float64 { return loss }, func(time.Duration) float64 { return 1e9 }
	s.getQueueDelay = func(time.Duration) time.Duration { return 0 }
	return s
}

func (s *simulation) transmit(datagram []byte, destination *Session) {
	offset, sentTime := s.now.Sub(testOrigin), s.now
	s.trace = append(s.trace, fmt.Sprint(offset, len(datagram)))
	if destination == s.server {
		s.sentBytes[offset/time.Second] += len(datagram)
		if s.idleTime.Sub(s.now) > 50*time.Millisecond {
			return
		}
		s.idleTime = getLater(s.idleTime, s.now).Add(time.Duration(float64(len(datagram)) / s.getLinkRate(offset) * float64(time.Second)))
		sentTime = s.idleTime
	}
	if s.random.Float64() >= s.getLoss(offset) {
		s.flights = append(s.flights, flight{sentTime.Add(oneWayDelay + s.getQueueDelay(offset) + time.Duration(s.random.Float64()*float64(s.jitter))), datagram, destination})
	}
}

func (s *simulation) deliver(f flight, generate func(number, size int) []byte) {
	reception, err := f.destination.Receive(slices.Clone(f.datagram), s.now)
	testutil.RequireSuccess(s, err)
	if reception.Reply != nil {
		s.transmit(reception.Reply, s.client)
	}
	if reception.NeedsBurst {
		s.nextTime = s.now
	}
	if reception.Message == nil {
		return
	}
	number := int(binary.BigEndian.Uint32(reception.Message))
	if _, isRepeated := s.delays[number]; isRepeated || !bytes.Equal(reception.Message, generate(number, s.size)) {
		s.Fatalf("message %d is repeated or altered", number)
	}
	s.delays[number] = s.now.Sub(testOrigin) - time.Duration(number)*time.Second
}

// run sends messageCount messages with a deadline of 3 s.
func (s *simulation) run(messageCount int, generate func(number, size int) []byte) {
	s.sentBytes = make([]int, messageCount+4)
	for step := range 1000 * len(s.sentBytes) {
		s.now = testOrigin.Add(time.Duration(step) * time.Millisecond)
		if step%1000 == 0 && step/1000 < messageCount {
			s.client.QueueMessage(encodeData(s, generate(step/1000, s.size)), s.now, s.now.Add(3*time.Second))
			s.nextTime = s.now
		}
		var due []flight
		s.flights = slices.DeleteFunc(s.flights, func(f flight) bool {
			if !f.arrivalTime.After(s.now) {
				due = append(due, f)
			}
			return !f.arrivalTime.After(s.now)
		})
		for _, f := range due {
			s.deliver(f, generate)
			if s.jitter > 0 { // The network also duplicates.
				s.deliver(f, generate)
			}
		}
		if s.nextTime.IsZero() || s.now.Before(s.nextTime) {
			continue
		}
		burst, nextTime, err := s.client.AppendBurst(nil, s.now)
		testutil.RequireSuccess(s, err)
		for datagram := range slices.Chunk(burst, Size) {
			s.transmit(datagram, s.server)
		}
		s.nextTime = nextTime
	}
	if !s.nextTime.IsZero() || len(s.client.outgoing) > 0 {
		s.Errorf("client has %d messages after their deadlines", len(s.client.outgoing))
	}
}

// requireDelays checks the messages from first on.
func (s *simulation) requireDelays(first, messageCount int, limit time.Duration) {
	s.Helper()
	for number := first; number < messageCount; number++ {
		if delay, isDelivered := s.delays[number]; !isDelivered || delay > limit {
			s.Fatalf("message %d has is_delivered=%t and a delay of %s, expected at most %s", number, isDelivered, delay, limit)
		}
	}
}

func TestLightLossCostsNoRoundTrip(t *testing.T) {
	for seed, size := range []int{4, shardSize, shardSize + 1, 44_000, 212_000, MaxMessageSize} {
		s := newSimulation(t, uint64(seed), size, 0.005)
		s.run(20, generateData)
		s.requireDelays(0, 20, oneWayDelay+time.Duration(1.5*float64(size)/testRate*float64(time.Second))+2*time.Millisecond)
	}
}

func TestHeavyLossReorderingAndDuplicationAreRepaired(t *testing.T) {
	for seed := range uint64(5) {
		s := newSimulation(t, seed, 44_000, 0)
		s.jitter = 10 * time.Millisecond
		s.getLoss = func(offset time.Duration) float64 {
			if offset%(3*time.Second) < 500*time.Millisecond {
				return 0.5
			}
			return 0.005
		}
		s.run(10, generateData)
		s.requireDelays(0, 10, 3*time.Second)
	}
}

func TestRateFollowsABottleneckAndRecovers(t *testing.T) {
	const size, linkRate = 212_000, 100_000
	s := newSimulation(t, 1, size, 0.005)
	s.getLinkRate = func(offset time.Duration) float64 {
		if offset < 30*time.Second {
			return linkRate
		}
		return 1e9
	}
	s.run(55, generateData)
	var sentBytes float64
	for _, count := range s.sentBytes[10:30] {
		sentBytes += float64(count)
	}
	if load := sentBytes / 20 / linkRate; load < 0.6 || load > 1.15 {
		t.Errorf("client offers %.2f of the bottleneck's rate, expected 0.6 to 1.15; bytes by second are %v", load, s.sentBytes)
	}
	s.requireDelays(45, 55, 300*time.Millisecond)
}

func TestRandomLossBehindAQueueLeavesTheDemand(t *testing.T) {
	s := newSimulation(t, 1, 212_000, 0.005)
	s.getQueueDelay = func(offset time.Duration) time.Duration { return min(offset/100, 25*time.Millisecond) }
	s.run(50, generateData)
	if s.requireDelays(0, 50, 1500*time.Millisecond); s.client.GetRate() > 2*212_000 {
		t.Errorf("rate is %g, expected it to fall to the demand", s.client.GetRate())
	}
}

func TestSilentPeerGetsTheMinimumRate(t *testing.T) {
	s := newSimulation(t, 1, 212_000, 0)
	s.getLoss = func(offset time.Duration) float64 { return float64(1 - min(1, offset/(20*time.Second))) }
	s.run(40, generateData)
	if peak := slices.Max(s.sentBytes[10:20]); peak > minRate+Size {
		t.Errorf("client sends %d bytes in a second of an outage, expected at most %d", peak, minRate+Size)
	}
	s.requireDelays(32, 40, 300*time.Millisecond)
}

func TestDatagramsDoNotDependOnTheContent(t *testing.T) {
	random, empty := newSimulation(t, 7, 44_000, 0.1), newSimulation(t, 7, 44_000, 0.1)
	random.run(10, generateData)
	empty.run(10, func(number, size int) []byte { return append(generateData(number, 4), make([]byte, size-4)...) })
	if !slices.Equal(random.trace, empty.trace) || len(random.delays) == 0 {
		t.Errorf("traces of %d and %d datagrams differ, or none of the messages arrived", len(random.trace), len(empty.trace))
	}
}

func TestAnyLossUpToTheParityIsDecoded(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for dataCount := 1; dataCount <= maxDataShardCount; dataCount++ {
		data := generateData(dataCount, dataCount*shardSize-random.IntN(shardSize))
		message := encodeData(t, data)
		var received incomingMessage
		var decoded []byte
		for _, index := range random.Perm(message.getCount())[:dataCount] {
			var err error
			decoded, err = received.addShard(shard{messageID: 1, index: index, size: len(data), data: message.getShard(index)})
			testutil.RequireSuccess(t, err)
		}
		if !bytes.Equal(decoded, data) {
			t.Fatalf("message of %d data shards is not decoded", dataCount)
		}
	}
}

func TestAlteredAndReflectedDatagramsAreRefused(t *testing.T) {
	client, server := newSessionPair(t)
	client.QueueMessage(encodeData(t, []byte("text")), testOrigin, testOrigin)
	burst, _, err := client.AppendBurst(nil, testOrigin)
	testutil.RequireSuccess(t, err)
	for offset := range Size {
		altered := slices.Clone(burst[:Size])
		altered[offset] ^= 1
		_, alteredErr := server.Receive(altered, testOrigin)
		_, truncatedErr := server.Receive(slices.Clone(burst[:offset]), testOrigin)
		if !errors.Is(alteredErr, ErrUnauthentic) || !errors.Is(truncatedErr, ErrUnauthentic) {
			t.Fatalf("errors at offset %d are %v and %v, expected ErrUnauthentic", offset, alteredErr, truncatedErr)
		}
	}
	if _, err := client.Receive(slices.Clone(burst[:Size]), testOrigin); !errors.Is(err, ErrUnauthentic) {
		t.Errorf("error of a reflected datagram is %v, expected ErrUnauthentic", err)
	}
	if reception, err := server.Receive(burst[:Size], testOrigin); err != nil || string(reception.Message) != "text" {
		t.Errorf("the original gives %q and error %v, expected the message", reception.Message, err)
	}
}

func TestLimits(t *testing.T) {
	for _, size := range []int{0, MaxMessageSize + 1} {
		if _, err := EncodeMessage(make([]byte, size)); err == nil {
			t.Errorf("a message of %d bytes was encoded", size)
		}
	}
	client, server := newSessionPair(t)
	server.maxMessageSize, client.lastSequenceNumber = 10, maxSequenceNumber-1
	client.QueueMessage(encodeData(t, make([]byte, 11)), testOrigin, testOrigin)
	burst, _, err := client.AppendBurst(nil, testOrigin)
	if !errors.Is(err, ErrExhausted) || len(burst) != Size {
		t.Errorf("burst has %d bytes and error %v, expected one datagram and ErrExhausted", len(burst), err)
	}
	if _, err := server.Receive(burst, testOrigin); err == nil || errors.Is(err, ErrUnauthentic) {
		t.Errorf("error of an oversized message is %v, expected the end of the session", err)
	}
}

func TestFalseReportsDrawBoundedRepairs(t *testing.T) {
	_, server := newSessionPair(t)
	message, sentCount := encodeData(t, make([]byte, 212_000)), 0
	server.QueueMessage(message, testOrigin, testOrigin.Add(3*time.Second))
	for now := testOrigin; len(server.outgoing) > 0; now = now.Add(time.Millisecond) {
		burst, _, err := server.AppendBurst(nil, now)
		testutil.RequireSuccess(t, err)
		sentCount += len(burst) / Size
		// The peer claims that it has lost no datagram, and yet has no shard.
		server.applyReport(report{messageID: 1, sequenceNumber: server.lastSequenceNumber, receivedCount: server.lastSequenceNumber}, now)
	}
	if limit := (1 + maxRepairFactor) * message.getCount(); sentCount <= message.getCount() || sentCount > limit {
		t.Errorf("server has sent %d datagrams, expected repairs and at most %d", sentCount, limit)
	}
}

// FuzzAuthenticBodies covers a dishonest peer, which can seal anything.
func FuzzAuthenticBodies(f *testing.F) {
	f.Add(shard{true, 1, 3, 1, nil}.appendBody(nil), shard{true, 1, 0, 2, nil}.appendBody(nil), report{1, 4, 1 << 31, shardSet{2}}.appendBody(nil))
	f.Add(shard{false, 0, 0, 1, nil}.appendBody(nil), shard{true, 9, 255, MaxMessageSize, nil}.appendBody(nil), report{1, 6, 0, shardSet{3: 1}}.appendBody(nil))
	f.Fuzz(func(t *testing.T, first, second, third []byte) {
		client, server := newSessionPair(t)
		server.QueueMessage(encodeData(t, make([]byte, 3*shardSize)), testOrigin, testOrigin.Add(time.Hour))
		for step, body := range [][]byte{first, second, third, nil} {
			now := testOrigin.Add(time.Duration(step) * time.Second)
			if burst, _, err := server.AppendBurst(nil, now); err != nil || len(burst) > 6*Size || server.GetRate() < minRate || server.GetRate() > testRate {
				t.Fatalf("burst has %d bytes and error %v at a rate of %g", len(burst), err, server.GetRate())
			}
			if len(body) == shardPrefixSize {
				body = append(slices.Clone(body), make([]byte, shardSize)...)
			}
			datagram, err := client.appendDatagram(nil, func(buffer []byte) []byte { return append(buffer, body...) })
			testutil.RequireSuccess(t, err)
			if reception, _ := server.Receive(datagram, now); len(reception.Reply) > len(datagram) {
				t.Fatalf("reply has %d bytes, expected at most the request's %d", len(reception.Reply), len(datagram))
			}
		}
	})
}

func BenchmarkCoding(b *testing.B) {
	for _, size := range []int{44_000, 89_000, 212_000} {
		data := generateData(1, size)
		b.Run(fmt.Sprint("encode/", size), func(b *testing.B) {
			for b.Loop() {
				encodeData(b, data)
			}
		})
		b.Run(fmt.Sprint("decode/", size), func(b *testing.B) {
			message, present := encodeData(b, data), shardSet{}
			for index := range countDataShards(size) {
				present.add(index + 1)
			}
			for b.Loop() {
				_, err := message.reconstructData(present)
				testutil.RequireSuccess(b, err)
			}
		})
	}
}
