package transport

// A periodic connection on a long path moves its frames from TCP to a session of package datagram. The
// member probes the path, and once it has an answer ends its TCP stream with a frame of kindDiversion.
// The server does the same when it reads that. The TCP connection then only shows that the peer exists.
// Frames stay ordered and reliable, so a Handler sees no difference.

import (
	"errors"
	"fmt"
	"io"
	"sync"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/transport/datagram"
)

// kindDiversion has no body. No Handler gets it.
const kindDiversion node.Kind = 254

// carrier is the part of a datagram session that members and servers have in common.
type carrier struct {
	connection *connection
	side       carrierSide
	// polling is nil on a server.
	polling *pollSchedule

	// mutex precedes the connection's.
	mutex sync.Mutex
	// session is nil once the connection has ended, and on a server until the first datagram.
	session  *datagram.Session
	buffered reservation

	// The connection's mutex guards these fields. queue has the frames since the diversion that session has not taken.
	isDiverted              bool
	queue                   []node.Frame
	byteCount, maxFrameSize int
	pooledFrames            reservation

	// The connection's reader owns these fields. unread is the rest of block.
	block  *datagram.Block
	unread []byte
}

// carrierSide is what differs between a member and a server.
type carrierSide interface {
	// acceptDiversion follows the peer's frame of kindDiversion.
	acceptDiversion() error
	// waitForBlock returns when the session may have a block, or the connection has ended.
	waitForBlock() error
	// notifyFrames follows a Send, and must not block.
	notifyFrames()
	getSendState() node.SendState
	// releaseSocket follows the end of the connection.
	releaseSocket()
}

func (c *carrier) attach(owner *connection, side carrierSide) {
	c.connection, c.side, c.buffered.connection, c.pooledFrames.connection = owner, side, owner, owner
	owner.mutex.Lock()
	defer owner.mutex.Unlock()
	owner.carrier = c
}

// divertOutput moves the frames that TCP's writer has not taken, and all later ones, to the session.
func (c *carrier) divertOutput() {
	owner := c.connection
	owner.mutex.Lock()
	defer owner.mutex.Unlock()
	if c.isDiverted || owner.ctx.Err() != nil {
		return
	}
	frames := owner.queue
	for _, frame := range frames {
		owner.frameCount, owner.byteCount = owner.frameCount-1, owner.byteCount-frame.Size()
	}
	owner.budget.addBytes(&owner.output, -owner.pooledByteCount)
	owner.queue, owner.pooledByteCount = nil, 0
	owner.addFrames([]node.Frame{{Kind: kindDiversion}})
	c.isDiverted = true
	c.addFrames(frames)
}

// addFrames requires the connection's mutex.
func (c *carrier) addFrames(frames []node.Frame) {
	c.queue = append(c.queue, frames...)
	for _, frame := range frames {
		c.countFrame(frame, 1)
		c.maxFrameSize = max(c.maxFrameSize, frame.Size())
	}
	if err := checkQueue(len(c.queue), c.byteCount, c.maxFrameSize); err != nil {
		c.connection.cancel(err)
	}
	c.side.notifyFrames()
}

func (c *carrier) countFrame(frame node.Frame, sign int) {
	if c.byteCount += sign * frame.Size(); frame.IsPooled {
		c.connection.budget.addBytes(&c.pooledFrames, sign*len(frame.Body))
	}
}

// takeFrame is the session's source of frames.
func (c *carrier) takeFrame() (frame node.Frame, hasFrame bool) {
	c.connection.mutex.Lock()
	defer c.connection.mutex.Unlock()
	if len(c.queue) == 0 || c.connection.ctx.Err() != nil {
		c.maxFrameSize = 0
		return frame, false
	}
	frame, c.queue[0], c.queue = c.queue[0], node.Frame{}, c.queue[1:]
	c.countFrame(frame, -1)
	return frame, true
}

// useSession calls use with the mutex, unless there is no session. An error ends the connection.
func (c *carrier) useSession(use func(*datagram.Session) error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.session == nil {
		return
	}
	previousSize := c.session.GetBufferedSize()
	if err := use(c.session); err != nil && !errors.Is(err, datagram.ErrIgnored) {
		c.connection.cancel(fmt.Errorf("datagram session: %w", err))
	}
	c.connection.budget.addBytes(&c.buffered, c.session.GetBufferedSize()-previousSize)
}

// Read returns the stream of frames that follows the peer's diversion.
func (c *carrier) Read(buffer []byte) (int, error) {
	for c.block == nil {
		c.useSession(func(s *datagram.Session) error {
			c.block = s.TakeBlock()
			return nil
		})
		if c.block != nil {
			c.connection.socket.slot.acquire()
			if c.unread = c.block.Decode(); c.polling != nil {
				c.polling.recordInput(getMonotonicTime())
			}
			break
		}
		c.connection.socket.slot.release()
		if err := c.side.waitForBlock(); err != nil {
			return 0, err
		}
	}
	count := copy(buffer, c.unread)
	if c.unread = c.unread[count:]; len(c.unread) == 0 {
		c.block.Release()
		c.block = nil
	}
	return count, nil
}

// divertInput follows the peer's frame of kindDiversion, and returns the reader of the later frames.
func (c *carrier) divertInput(handler node.Handler) (*frameReader, error) {
	owner := c.connection
	owner.writer.Go(func() {
		// This reads nothing, so it cannot cause an acknowledgment.
		err := owner.socket.raw.Read(func(descriptor uintptr) bool { return hasPeerClosed(int(descriptor)) })
		if err == nil {
			err = io.EOF
		}
		owner.cancel(err)
	})
	expectBody := func(size int) { owner.budget.addBytes(&owner.input, size) }
	return &frameReader{source: c, publicSource: c, getLimit: handler.GetFrameLimit, expectBody: expectBody}, c.side.acceptDiversion()
}

// finish erases all buffers. The connection has ended, and the caller is its reader.
func (c *carrier) finish() {
	c.side.releaseSocket()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.session != nil {
		c.session.Close()
	}
	if c.session = nil; c.block != nil {
		c.block.Release()
	}
	c.connection.mutex.Lock()
	defer c.connection.mutex.Unlock()
	releaseFrames(c.queue)
	c.queue = nil
	c.connection.budget.releaseBytes(&c.buffered)
	c.connection.budget.releaseBytes(&c.pooledFrames)
}
