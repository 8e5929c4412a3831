// Package striped sends messages over several stream connections at once, so that their
// congestion windows add up. Each connection carries one Reed-Solomon stripe of a message, and
// the receiver does not wait for the slowest ones.
package striped

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/klauspost/reedsolomon"
)

const (
	// A frame is a message ID (4), the message's size (4) and the stripe of its connection.
	headerSize = 8
	// windowLength is the number of messages that each side keeps.
	windowLength   = 8
	maxMessageSize = 1 << 20
)

// Code splits a message into stripes, of which any neededCount restore it.
type Code struct {
	neededCount, totalCount int
	coder                   reedsolomon.Encoder
}

// NewCode returns the code for totalCount connections.
func NewCode(neededCount, totalCount int) (*Code, error) {
	coder, err := reedsolomon.New(neededCount, totalCount-neededCount, reedsolomon.WithMaxGoroutines(1))
	if err != nil {
		return nil, fmt.Errorf("create a code of %d in %d stripes: %w", neededCount, totalCount, err)
	}
	return &Code{neededCount, totalCount, coder}, nil
}

func (c *Code) getStripeSize(size int) int { return (size + c.neededCount - 1) / c.neededCount }

// EncodeMessage returns one frame per connection. Any number of links can send them. The IDs of
// a link's messages must rise by one, from 1.
func (c *Code) EncodeMessage(id uint32, data []byte) (frames [][]byte, err error) {
	if len(data) < 1 || len(data) > maxMessageSize {
		return nil, fmt.Errorf("message has %d bytes, expected 1 to %d", len(data), maxMessageSize)
	}
	stripeSize, stripes := c.getStripeSize(len(data)), make([][]byte, c.totalCount)
	for index := range stripes {
		frame := make([]byte, headerSize+stripeSize)
		binary.BigEndian.PutUint64(frame, uint64(id)<<32|uint64(len(data)))
		copy(frame[headerSize:], data[min(index*stripeSize, len(data)):])
		frames, stripes[index] = append(frames, frame), frame[headerSize:]
	}
	return frames, c.coder.Encode(stripes)
}

type queuedFrame struct {
	data     []byte
	deadline time.Time
}

// Sender writes frames on one goroutine per connection.
type Sender struct{ queues []chan queuedFrame }

// NewSender returns a sender whose goroutines end after [Sender.Close] or a failed write.
func NewSender[W io.Writer](connections []W) *Sender {
	s := new(Sender)
	for _, connection := range connections {
		queue := make(chan queuedFrame, windowLength)
		s.queues = append(s.queues, queue)
		go func() {
			for frame := range queue {
				if time.Now().After(frame.deadline) {
					continue
				}
				if _, err := connection.Write(frame.data); err != nil {
					return
				}
			}
		}()
	}
	return s
}

// Send never blocks. It drops a frame whose connection is eight behind, or cannot start it by deadline.
func (s *Sender) Send(frames [][]byte, deadline time.Time) {
	for index, queue := range s.queues {
		select {
		case queue <- queuedFrame{frames[index], deadline}:
		default:
		}
	}
}

// Close must follow the last Send.
func (s *Sender) Close() {
	for _, queue := range s.queues {
		close(queue)
	}
}

type incomingMessage struct {
	id          uint32
	size, count int
	stripes     [][]byte
}

type receiver struct {
	code     *Code
	mutex    sync.Mutex
	messages [windowLength]incomingMessage // by ID modulo windowLength
}

// Receive passes each message to handleMessage once, and returns when all connections have ended.
func Receive[R io.Reader](code *Code, connections []R, handleMessage func([]byte)) error {
	r, failures := &receiver{code: code}, make([]error, len(connections))
	var tasks sync.WaitGroup
	for index, connection := range connections {
		tasks.Go(func() {
			for failures[index] == nil {
				var message []byte
				if message, failures[index] = r.readFrame(connection, index); message != nil {
					handleMessage(message)
				}
			}
		})
	}
	tasks.Wait()
	return errors.Join(failures...)
}

// readFrame returns the message that the frame completes, if any.
func (r *receiver) readFrame(connection io.Reader, index int) ([]byte, error) {
	var header [headerSize]byte
	if _, err := io.ReadFull(connection, header[:]); err != nil {
		return nil, err
	}
	id, size := binary.BigEndian.Uint32(header[:]), int(binary.BigEndian.Uint32(header[4:]))
	if id == 0 || size < 1 || size > maxMessageSize {
		return nil, fmt.Errorf("message %d has %d bytes, expected a positive ID and 1 to %d", id, size, maxMessageSize)
	}
	stripe := make([]byte, r.code.getStripeSize(size))
	if _, err := io.ReadFull(connection, stripe); err != nil {
		return nil, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	m := &r.messages[id%windowLength]
	if id > m.id {
		*m = incomingMessage{id: id, size: size, stripes: make([][]byte, r.code.totalCount)}
	}
	if id < m.id || m.count == r.code.neededCount {
		return nil, nil
	}
	if size != m.size || m.stripes[index] != nil {
		return nil, fmt.Errorf("stripe %d of message %d is repeated, or has the size %d instead of %d", index, id, size, m.size)
	}
	if m.stripes[index], m.count = stripe, m.count+1; m.count < r.code.neededCount {
		return nil, nil
	}
	if r.code.totalCount == 1 {
		return stripe, nil
	}
	if err := r.code.coder.ReconstructData(m.stripes); err != nil {
		return nil, err
	}
	message := make([]byte, 0, r.code.neededCount*len(stripe))
	for _, part := range m.stripes[:r.code.neededCount] {
		message = append(message, part...)
	}
	m.stripes = nil
	return message[:size], nil
}
