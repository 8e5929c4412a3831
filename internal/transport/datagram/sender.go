package datagram

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"meridian.example/meridian/internal/node"
)

const (
	// windowLength bounds the distance from the oldest to the newest block on each side.
	windowLength = 64
	// No block is started while maxUnacknowledgedSize bytes await their acknowledgment.
	maxUnacknowledgedSize = 2 << 20
	// No shard leaves while maxInFlightCount datagrams await a report, which could not cover more.
	maxInFlightCount = wordCount * wordLength * 3 / 4
	// A datagram is lost if a later one has arrived, and it is overdue by reorderMargin. Without a later one the
	// path may only have stalled. It is then repaired after stallMargin, and shows no congestion yet.
	reorderMargin, stallMargin = 30 * time.Millisecond, 250 * time.Millisecond
	// spareRepairCount more shards than the receiver needs are sent again.
	spareRepairCount = 2
	// A block's shards are sent maxSendFactor times on average at most, so false reports cannot draw the full rate.
	maxSendFactor = 6
)

// ErrUndeliverable means that the peer has reported the loss of too many repairs of one block.
var ErrUndeliverable = errors.New("the peer reports the loss of nearly all datagrams")

// outgoingBlock is a block of which the peer lacks a data shard's worth.
type outgoingBlock struct {
	geometry
	id uint32
	// shards and buffer are the results of encodeShards, or nil once the peer has the block.
	shards [][]byte
	buffer []byte
	// Each shard is in unsent, in lost, in flight or acknowledged.
	unsent, lost                 []uint8
	acknowledgedCount, sentCount int
}

// sentDatagram awaits a report. block is nil unless it has a shard.
type sentDatagram struct {
	sequenceNumber uint32
	index          uint8
	block          *outgoingBlock
	sendTime       time.Duration
}

// sender divides frames into blocks, and sends each until the peer can decode it.
type sender struct {
	// frame is being divided. head and body are its remaining bytes.
	frame      node.Frame
	head, body []byte

	blocks      []*outgoingBlock // oldest first
	nextBlockID uint32
	// unacknowledgedSize is the data of blocks, and bufferedSize the memory that they do not share.
	unacknowledgedSize, bufferedSize int
	inFlight                         []sentDatagram // oldest first
	// transitTime is the arrival time of the datagram highestReported minus its send time. The clocks differ.
	transitTime     time.Duration
	highestReported uint32
	controller      rateController
}

// findSendableBlock returns the oldest block with unsent shards, or nil. It takes a frame from takeFrame if necessary.
func (s *sender) findSendableBlock(takeFrame func() (node.Frame, bool), datagramSize int, now time.Duration) *outgoingBlock {
	if len(s.inFlight) >= maxInFlightCount {
		return nil
	}
	if index := slices.IndexFunc(s.blocks, func(b *outgoingBlock) bool { return len(b.unsent) > 0 }); index >= 0 {
		return s.blocks[index]
	}
	if len(s.blocks) > 0 && (s.unacknowledgedSize >= maxUnacknowledgedSize || s.nextBlockID-s.blocks[0].id >= windowLength) {
		return nil
	}
	if len(s.head)+len(s.body) == 0 {
		frame, hasFrame := takeFrame()
		if !hasFrame {
			s.controller.busyTime = 0
			return nil
		}
		header := binary.BigEndian.AppendUint32([]byte{byte(frame.Kind)}, uint32(frame.Size()-node.FrameHeaderSize))
		s.frame, s.head, s.body = frame, slices.Concat(header, frame.Prefix), frame.Body
		s.controller.recordDemand(frame.Size(), now)
	}
	return s.startBlock(datagramSize)
}

func (s *sender) startBlock(datagramSize int) *outgoingBlock {
	b := &outgoingBlock{geometry: selectGeometry(len(s.head)+len(s.body), datagramSize, s.controller.lossFraction), id: s.nextBlockID}
	headSize := min(len(s.head), b.size)
	b.shards, b.buffer = b.encodeShards(s.head[:headSize], s.body[:b.size-headSize], !s.frame.IsPooled)
	b.unsent = make([]uint8, len(b.shards))
	for index := range b.unsent {
		b.unsent[index] = uint8(index)
	}
	if s.head, s.body = s.head[headSize:], s.body[b.size-headSize:]; len(s.head)+len(s.body) == 0 {
		s.releaseFrame()
	}
	s.blocks, s.nextBlockID = append(s.blocks, b), s.nextBlockID+1
	s.unacknowledgedSize, s.bufferedSize = s.unacknowledgedSize+b.size, s.bufferedSize+len(b.buffer)
	return b
}

func (s *sender) releaseFrame() {
	if s.frame.IsPooled {
		node.ReleaseBuffer(s.frame.Body)
	}
	s.frame, s.head, s.body = node.Frame{}, nil, nil
}

func (s *sender) releaseBlock(b *outgoingBlock) {
	s.unacknowledgedSize, s.bufferedSize = s.unacknowledgedSize-b.size, s.bufferedSize-len(b.buffer)
	node.ReleaseBuffer(b.buffer)
	b.shards, b.buffer = nil, nil
}

// recordDatagram takes the oldest datagram for lost if no report could cover it any more.
func (s *sender) recordDatagram(sent sentDatagram) {
	if len(s.inFlight) == wordCount*wordLength {
		s.inFlight[0].recordLoss()
		s.inFlight = s.inFlight[1:]
	}
	s.inFlight = append(s.inFlight, sent)
}

func (d sentDatagram) recordLoss() {
	if d.block != nil {
		d.block.lost = append(d.block.lost, d.index)
	}
}

// applyReport releases the blocks that the peer has, and queues repairs. A datagram has left up
// to sendTimeError after its sendTime.
func (s *sender) applyReport(r *report, sendTimeError, now time.Duration) (err error) {
	sample := pathSample{sendTime: now, sendTimeError: sendTimeError, isFast: r.isFast}
	for _, sent := range s.inFlight {
		if r.findBits(sent.sequenceNumber) == 1 {
			s.highestReported = max(s.highestReported, sent.sequenceNumber)
			s.transitTime = r.findWord(sent.sequenceNumber).arrivalTime - sent.sendTime
			sample.queueDelay = max(sample.queueDelay, s.controller.measureQueueDelay(s.transitTime, now))
		}
	}
	dueTime := r.cutoff - s.transitTime - sendTimeError
	for index, sent := range s.inFlight {
		if sent.sequenceNumber > s.highestReported && s.highestReported > 0 && sent.sendTime < dueTime-stallMargin {
			sent.recordLoss()
			s.inFlight[index].block = nil
		}
	}
	s.inFlight = slices.DeleteFunc(s.inFlight, func(sent sentDatagram) bool {
		switch hasArrived := r.findBits(sent.sequenceNumber)&1 == 1; {
		case hasArrived && sent.block != nil:
			sent.block.acknowledgedCount++
		case hasArrived:
		case sent.sequenceNumber < s.highestReported && sent.sendTime < dueTime-reorderMargin:
			sent.recordLoss()
			sample.lostCount++
		default:
			return false
		}
		if sent.block != nil {
			sample.shardCount++
		}
		sample.count, sample.sendTime = sample.count+1, min(sample.sendTime, sent.sendTime)
		return true
	})
	sample.needsRepair, err = s.reviewBlocks()
	s.controller.applySample(sample, now)
	return err
}

func (s *sender) reviewBlocks() (needsRepair bool, err error) {
	s.blocks = slices.DeleteFunc(s.blocks, func(b *outgoingBlock) bool {
		if b.acknowledgedCount >= b.countDataShards() {
			s.releaseBlock(b)
			return true
		}
		if missingCount := len(b.lost) - b.parityCount; missingCount > 0 {
			repairCount := min(missingCount+spareRepairCount, len(b.lost))
			b.unsent, b.lost, needsRepair = append(b.unsent, b.lost[:repairCount]...), b.lost[repairCount:], true
			if b.sentCount+len(b.unsent) > maxSendFactor*len(b.shards) {
				err = ErrUndeliverable
			}
		}
		return false
	})
	return needsRepair, err
}
