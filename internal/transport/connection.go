package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"sync"
	"time"

	"meridian.example/meridian/internal/node"
)

const (
	// MaxQueuedFrames bounds the unwritten frames of one connection.
	MaxQueuedFrames = 4096
	// MaxQueuedBytes bounds the unwritten bytes of one connection, in addition to
	// twice the size of the largest frame since its queue was last empty.
	MaxQueuedBytes = 16 << 20
	// A connection closes once it has sent minKeyLimit bytes plus a random count below
	// keyLimitRange. RFC 8446, section 5.5, allows 2^38.5 bytes per AES-GCM key, and
	// crypto/tls never starts a key update. The range keeps members from reconnecting together.
	minKeyLimit   = 1 << 38
	keyLimitRange = 1 << 36
	// keyLimitDelay moves that close from a round's largest frames to its idle part.
	keyLimitDelay = 400 * time.Millisecond
)

// connection implements node.Connection. Canceling ctx closes the socket.
type connection struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
	// runWriter is drainQueue, bound once so that a go statement allocates nothing.
	runWriter func()
	writer    sync.WaitGroup
	// These three fields are zero unless a ShapedHost has dialed the connection.
	shaper                *ShapedHost
	isPeriodic            bool
	waitForHandshakeWrite func()

	writers *writerPool
	// budget is nil unless a Listener has accepted an untrusted peer. The reader sets it under mutex.
	budget        *byteBudget
	input, output reservation

	mutex  sync.Mutex
	socket *socket
	stream *tls.Conn // nil until the handshake is complete
	// carrier is nil unless the connection can use datagrams. The reader's goroutine sets it.
	carrier   *carrier
	queue     []node.Frame
	isWriting bool
	// The totals cover queue and the batch that the writer holds.
	frameCount, byteCount, maxFrameSize int

	// The writer owns these fields. batch is empty between two batches.
	batch          []node.Frame
	batchByteCount int
	// pooledByteCount covers queue, and batchPooledByteCount covers batch. mutex guards both.
	pooledByteCount, batchPooledByteCount int
	// remainingKeyBytes is the wire size that remains until the key limit.
	remainingKeyBytes int64
}

func newConnection(parent context.Context, writers *writerPool) *connection {
	c := &connection{writers: writers, remainingKeyBytes: minKeyLimit + newSecureRandom().Int64N(keyLimitRange)}
	c.ctx, c.cancel = context.WithCancelCause(parent)
	c.runWriter, c.input.connection, c.output.connection = c.drainQueue, c, c
	return c
}

func (c *connection) setBudget(budget *byteBudget) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.budget = budget
}

// Send implements node.Connection.
func (c *connection) Send(frames ...node.Frame) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case c.ctx.Err() != nil:
		releaseFrames(frames)
	case c.isDiverted():
		c.carrier.addFrames(frames)
	default:
		c.addFrames(frames)
	}
}

// isDiverted requires mutex.
func (c *connection) isDiverted() bool { return c.carrier != nil && c.carrier.isDiverted }

// addFrames requires mutex.
func (c *connection) addFrames(frames []node.Frame) {
	c.queue = append(c.queue, frames...)
	c.frameCount += len(frames)
	for _, frame := range frames {
		c.byteCount += frame.Size()
		c.maxFrameSize = max(c.maxFrameSize, frame.Size())
		if frame.IsPooled {
			c.pooledByteCount += len(frame.Body)
			c.budget.addBytes(&c.output, len(frame.Body))
		}
	}
	if err := checkQueue(c.frameCount, c.byteCount, c.maxFrameSize); err != nil {
		c.cancel(err)
	} else {
		c.startWriter()
	}
}

func checkQueue(frameCount, byteCount, maxFrameSize int) error {
	if bodySize := maxFrameSize - node.FrameHeaderSize; bodySize > MaxFrameSize {
		return fmt.Errorf("%w: outgoing body has %d bytes, limit is %d", ErrFrameRefused, bodySize, MaxFrameSize)
	}
	if frameCount > MaxQueuedFrames || byteCount > MaxQueuedBytes+2*maxFrameSize {
		return fmt.Errorf("%w: %d frames, %d bytes", ErrSendQueueFull, frameCount, byteCount)
	}
	return nil
}

// GetSendState implements node.SendQueue.
func (c *connection) GetSendState() (state node.SendState) {
	c.mutex.Lock()
	socket, unwrittenBytes, isDiverted := c.socket, c.byteCount, c.isDiverted()
	c.mutex.Unlock()
	if isDiverted {
		return c.carrier.side.getSendState()
	}
	if socket != nil {
		state = socket.getSendState()
	}
	state.PendingBytes += uint64(unwrittenBytes)
	return state
}

// Close implements node.Connection.
func (c *connection) Close() { c.cancel(ErrClosed) }

// establish takes ownership of tcp, runs the handshake as tls.Client or
// tls.Server, and starts to write the queued frames.
func (c *connection) establish(tcp *net.TCPConn, newStream func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) error {
	context.AfterFunc(c.ctx, func() {
		if c.shaper != nil {
			c.shaper.closing.addSocket(tcp)
		} else {
			tcp.Close()
		}
	})
	socket, err := newSocket(tcp)
	if err == nil && c.shaper != nil {
		socket.waitForHandshakeWrite = c.waitForHandshakeWrite
		err = socket.maximizeReceiveBuffer()
	}
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(c.ctx, handshakeTimeout)
	defer cancel()
	c.mutex.Lock()
	c.socket = socket
	c.mutex.Unlock()
	socket.slot = slot{scheduler: c.writers.scheduler, priority: node.PriorityHandshake}
	defer socket.slot.release()
	stream := newStream(socket, config)
	if err := stream.HandshakeContext(ctx); err != nil {
		return err
	}
	socket.isAuthenticated = true
	if c.shaper != nil {
		if err := socket.enablePolling(c.shaper, c.isPeriodic); err != nil {
			return err
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.stream = stream
	c.startWriter()
	return nil
}

// receiveFrames passes frames to handler until an error occurs.
func (c *connection) receiveFrames(handler node.Handler) error {
	getLimit := func(kind node.Kind) int {
		if kind == kindDiversion && c.carrier != nil {
			return 0
		}
		return handler.GetFrameLimit(kind)
	}
	reader := &frameReader{source: c.stream, publicSource: c.socket, getLimit: getLimit, expectBody: func(size int) {
		c.budget.addBytes(&c.input, size)
		c.socket.expectBody(size)
	}}
	prioritizer, isScheduled := handler.(node.Prioritizer)
	if !isScheduled || c.budget == nil {
		c.socket.slot.scheduler = nil
	}
	defer c.socket.slot.release()
	for polling := c.socket.polling; c.ctx.Err() == nil; {
		if isScheduled {
			c.socket.slot.priority = prioritizer.GetPriority()
		}
		kind, body, err := reader.readFrame()
		if err != nil {
			return err
		}
		c.socket.endFrame()
		c.budget.releaseBytes(&c.input)
		if kind == kindDiversion && c.carrier != nil && reader.source != c.carrier {
			if reader, err = c.carrier.divertInput(handler); err != nil {
				return err
			}
			polling = c.carrier.polling
			continue
		}
		if isScheduled && prioritizer.CanBlock(kind) {
			c.socket.slot.release()
		}
		if err := handler.HandleFrame(kind, body); err != nil {
			return err
		}
		if predictor, ok := handler.(node.InputPredictor); ok && polling != nil {
			polling.isInputDue = predictor.IsInputDue()
		}
	}
	return c.ctx.Err()
}

// finish closes the connection, releases its frames and returns the first cause.
func (c *connection) finish(cause error) error {
	c.cancel(cause)
	c.mutex.Lock()
	releaseFrames(c.queue)
	c.queue = nil
	c.mutex.Unlock()
	if c.carrier != nil {
		c.carrier.finish()
	}
	c.writer.Wait()
	c.budget.releaseBytes(&c.input)
	c.budget.releaseBytes(&c.output)
	return context.Cause(c.ctx)
}

// startWriter requires mutex.
func (c *connection) startWriter() {
	switch {
	case c.stream == nil || c.isWriting || len(c.queue) == 0:
	case c.isPeriodic:
		c.shaper.addPending(c)
	case c.shaper != nil:
		c.socket.restoreReceiveOptions()
		c.writers.addConnection(c)
	default:
		c.writers.addConnection(c)
	}
}

// stageBatch makes the caller the connection's writer and encrypts the queue, unless
// that could block. If it reports true, the caller must call resumeWriter.
func (c *connection) stageBatch() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ctx.Err() != nil || c.isWriting || len(c.queue) == 0 {
		return false
	}
	c.isWriting = true
	c.writer.Add(1)
	if sumWireSizes(c.queue) <= maxScratchSize {
		c.takeBatch()
		c.encryptBatch()
	}
	return true
}

// resumeWriter ends the work of stageBatch. A goroutine writes any remainder.
func (c *connection) resumeWriter() {
	if len(c.batch) == 0 || !c.socket.endWrittenBatch() {
		go c.runWriter()
		return
	}
	defer c.writer.Done()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.releaseBatch()
	c.stopWriter()
}

// drainQueue writes any staged batch and then the queue, and can block.
func (c *connection) drainQueue() {
	defer c.writer.Done()
	for hasBatch := len(c.batch) > 0 || c.encryptNextBatch(); hasBatch; hasBatch = c.encryptNextBatch() {
		if err := c.socket.endBatch(); err != nil {
			c.cancel(err)
		}
	}
}

// encryptNextBatch reports false, and stops the writer, if there is nothing to write.
func (c *connection) encryptNextBatch() bool {
	c.mutex.Lock()
	c.releaseBatch()
	if len(c.queue) == 0 || c.ctx.Err() != nil {
		c.stopWriter()
		c.mutex.Unlock()
		return false
	}
	c.takeBatch()
	c.mutex.Unlock()
	c.encryptBatch()
	return true
}

// stopWriter schedules the frames that were queued during the write. It requires mutex.
func (c *connection) stopWriter() {
	c.isWriting = false
	if len(c.queue) == 0 {
		c.maxFrameSize = 0
	} else if c.ctx.Err() == nil {
		c.startWriter()
	}
}

// takeBatch moves the queue to batch. It requires mutex.
func (c *connection) takeBatch() {
	c.batch, c.queue, c.batchByteCount = c.queue, c.batch, c.byteCount
	c.batchPooledByteCount, c.pooledByteCount = c.pooledByteCount, 0
}

// releaseBatch requires mutex.
func (c *connection) releaseBatch() {
	c.frameCount -= len(c.batch)
	c.byteCount -= c.batchByteCount
	clear(c.batch)
	c.budget.addBytes(&c.output, -c.batchPooledByteCount)
	c.batch, c.batchByteCount, c.batchPooledByteCount = c.batch[:0], 0, 0
}

// encryptBatch passes batch to the socket, and releases its bodies while they are in
// the CPU cache. An error closes the connection.
func (c *connection) encryptBatch() {
	defer releaseFrames(c.batch)
	size := sumWireSizes(c.batch)
	c.socket.beginBatch(size)
	if 0 <= c.remainingKeyBytes && c.remainingKeyBytes < int64(size) {
		time.AfterFunc(keyLimitDelay, func() { c.cancel(ErrKeyExhausted) })
	}
	c.remainingKeyBytes -= int64(size)
	for _, frame := range c.batch {
		publicData, err := writeFrame(c.stream, frame)
		if err == nil && len(publicData) > 0 {
			err = c.socket.writePublicRecords(publicData)
		}
		if err != nil {
			c.cancel(err)
			return
		}
	}
}

func sumWireSizes(frames []node.Frame) (size int) {
	for _, frame := range frames {
		size += GetWireSize(frame.Size())
	}
	return size
}

func releaseFrames(frames []node.Frame) {
	for _, frame := range frames {
		if frame.IsPooled {
			node.ReleaseBuffer(frame.Body)
		}
	}
}
