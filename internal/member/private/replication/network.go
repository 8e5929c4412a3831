package replication

import (
	"bytes"
	"compress/flate"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/gate"
	"meridian.example/meridian/internal/member/machines"
	"meridian.example/meridian/internal/must"
)

const (
	// pollInterval is that of the queues. A signal from the public half would make its work depend on their contents.
	pollInterval = time.Millisecond
	// minCompressedSize is the size from which a value is compressed. A link of a fixed rate does not show the result.
	minCompressedSize = 512
	// Above bulkBacklogSize, the queue holds enough datagrams to keep the link busy while the gate is closed.
	bulkBacklogSize, bulkQueueLength = 24 << 10, 20
)

// envelope is one message of a stream. It has one field.
type envelope struct {
	Message *Message   `cbor:"1,keyasint,omitempty"`
	Chunk   *callChunk `cbor:"2,keyasint,omitempty"`
}

var compressorPool = sync.Pool{New: func() any { return must.Get(flate.NewWriter(nil, flate.BestSpeed)) }}

// compressData returns data behind a byte that tells whether it is compressed.
func compressData(data []byte) []byte {
	if len(data) < minCompressedSize {
		return append([]byte{0}, data...)
	}
	output, compressor := bytes.NewBuffer([]byte{1}), compressorPool.Get().(*flate.Writer)
	defer compressorPool.Put(compressor)
	compressor.Reset(output)
	must.Get(gate.WrapWriter(compressor).Write(data))
	must.Succeed(compressor.Close())
	return output.Bytes()
}

func decompressData(data []byte) ([]byte, error) {
	if len(data) == 0 {
		return nil, errors.New("the message is empty")
	} else if data[0] == 0 {
		return data[1:], nil
	}
	return io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(data[1:])), maxBufferSize))
}

// network runs a Stream with each other machine. It is safe for concurrent use.
type network struct {
	queues *machines.Queues
	// queueLength is how many datagrams may wait for the link. Further ones would delay acknowledgments.
	queueLength int
	getTime     func() time.Duration
	// hasFailed means that the machine's heartbeat has stopped. It then has no sessions, since its loop may hang in a write.
	hasFailed atomic.Bool
	watchdog  machines.Watchdog
	// input receives a value when a message may have arrived or a session has changed, and output when one is to be sent.
	input, output chan struct{}

	mutex   sync.Mutex
	streams []*Stream // nil for this machine
	// heartbeatCounts are the latest of queues.PeerHeartbeats.
	heartbeatCounts [MaxMachineCount]uint64
}

func newNetwork(options *NodeOptions) *network {
	n := &network{queues: options.Queues, queueLength: 2, getTime: options.Now, input: make(chan struct{}, 1), output: make(chan struct{}, 1)}
	if options.IsLinkPrivate {
		n.queueLength = 64
	}
	var seed [32]byte
	cryptorand.Read(seed[:])
	random := rand.New(rand.NewChaCha8(seed))
	for index := range options.MachineCount {
		if n.streams = append(n.streams, nil); index != options.Index {
			n.streams[index] = NewStream(random)
		}
	}
	return n
}

func sendSignal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// run moves datagrams between the streams and the queues until ctx ends. It never waits for a disk.
func (n *network) run(ctx context.Context) {
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	for datagram := new(machines.Datagram); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		case <-n.output:
		}
		gate.Wait()
		n.moveDatagrams(datagram)
	}
}

func (n *network) moveDatagrams(datagram *machines.Datagram) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	now := n.getTime()
	hasFailed := n.watchdog.HasExpired(&n.queues.Heartbeat, now)
	n.hasFailed.Store(hasFailed)
	for index, stream := range n.streams {
		if stream == nil {
			continue
		}
		session, incoming, outgoing := stream.GetSession(), &n.queues.Incoming[index], &n.queues.Outgoing[index]
		for incoming.GetLength() > 0 {
			incoming.Pop(datagram)
			if stream.HandleDatagram(datagram.Data[:datagram.Size], now); datagram.Size > streamHeaderSize {
				sendSignal(n.input)
			}
		}
		if count := n.queues.PeerHeartbeats[index].GetCount(); count != n.heartbeatCounts[index] {
			n.heartbeatCounts[index] = count
			stream.HandleHeartbeat(now)
		}
		queueLength := n.queueLength
		if hasFailed {
			stream.endSession()
			queueLength = 0
		} else if stream.GetBacklogSize() > bulkBacklogSize {
			queueLength = max(queueLength, bulkQueueLength)
		}
		for datagram.Size = 1; datagram.Size > 0 && outgoing.GetLength() < queueLength; outgoing.Push(datagram) {
			datagram.Size = uint16(stream.FillDatagram(datagram.Data[:], now))
		}
		if stream.GetSession() != session {
			sendSignal(n.input)
		}
	}
}

// writeEnvelope drops e if session has ended.
func (n *network) writeEnvelope(peerIndex int, session uint64, e envelope) {
	data := codec.Marshal(e)
	if e.Message != nil {
		data = compressData(data)
	} else {
		data = append([]byte{0}, data...) // A call is compressed as a whole.
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.streams[peerIndex].WriteMessage(session, data)
	sendSignal(n.output)
}

// readEnvelope returns nil unless session has a further message. A malformed one ends the session.
func (n *network) readEnvelope(peerIndex int, session uint64) *envelope {
	n.mutex.Lock()
	data := n.streams[peerIndex].ReadMessage(session)
	n.mutex.Unlock()
	if data == nil {
		return nil
	}
	e := new(envelope)
	if data, err := decompressData(data); err == nil && codec.Unmarshal(data, e) == nil {
		return e
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.streams[peerIndex].endSession()
	return nil
}

// getStreamState returns the results of Stream.GetSession and Stream.GetBacklogSize.
func (n *network) getStreamState(peerIndex int) (session uint64, backlogSize int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if stream := n.streams[peerIndex]; stream != nil {
		return stream.GetSession(), stream.GetBacklogSize()
	}
	return 0, 0
}
