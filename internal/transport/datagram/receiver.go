package datagram

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"
)

const (
	// maxArrivalCount arrivals can wait for their cutoff. They fill more than a receive buffer.
	maxArrivalCount = 8192
	// The shards of a burst leave together, so their distances show the rate of the slowest link, whatever
	// its queue is. A score within maxFastScore of 0 says whether most exceed fastLinkRate, in bytes per second.
	fastLinkRate, maxFastScore = 4e6, 16
)

// receiverLimits bound windowSize and readySize. One more block may exceed each.
type receiverLimits struct{ maxWindowSize, maxReadySize int }

// A refusal at maxReadySize shows the pace of TakeBlock, so a client's takes megabytes to reach.
// A server holds several rounds of one member.
var clientLimits, serverLimits = receiverLimits{4 << 20, 16 << 20}, receiverLimits{512 << 10, 512 << 10}

// arrival is an authentic datagram. report is nil unless it is a report or a probe.
type arrival struct {
	sequenceNumber uint32
	size           int
	time           time.Duration
	report         *report
}

// receiver assembles blocks, and records the datagrams for reports.
type receiver struct {
	limits receiverLimits
	// window[i%windowLength] is block i, for the windowLength IDs from that of the first incomplete block.
	window            [windowLength]*Block
	firstIncompleteID uint32
	// ready has the earlier blocks until TakeBlock. The sizes are those of the blocks' buffers.
	ready                 []*Block
	windowSize, readySize int

	// received has all datagrams, and reported those that have left arrivals.
	received, reported report
	highestReceived    uint32
	arrivals           []arrival
	// newestReport has left arrivals, and awaits ApplyArrivals.
	newestReport arrival
	latestShard  arrival
	fastScore    int
}

// Receive stores a shard for TakeBlock, and leaves all other effects to ApplyArrivals. It erases datagram.
// isNewest means that the source is the peer's current address. Any error but ErrIgnored ends the session.
func (s *Session) Receive(datagram []byte, arrivalTime time.Duration) (isNewest bool, err error) {
	if len(datagram) < headerSize {
		return false, ErrIgnored
	}
	header, sealed := datagram[:headerSize], datagram[headerSize:]
	defer clear(sealed)
	sequenceNumber := binary.BigEndian.Uint32(header[8:])
	body, err := s.opener.Open(sealed[:0], header, sealed, header)
	if err != nil || !s.received.addArrival(sequenceNumber, arrivalTime) {
		return false, ErrIgnored
	}
	isNewest, s.highestReceived = sequenceNumber > s.highestReceived, max(sequenceNumber, s.highestReceived)
	r := parseReport(body)
	if r == nil {
		if isStored, err := s.storeShard(body); !isStored {
			return isNewest, err // The peer takes the shard for lost.
		}
	} else if r.lastWordIndex > s.lastShardNumber/wordLength || r.findBits(s.lastShardNumber) != 0 {
		s.reportedShardNumber = s.lastShardNumber
	}
	if len(s.arrivals) == maxArrivalCount {
		s.applyArrival(s.arrivals[0])
		s.arrivals = s.arrivals[1:]
	}
	s.arrivals = append(s.arrivals, arrival{sequenceNumber, len(datagram), arrivalTime, r})
	return isNewest, nil
}

// storeShard returns false if the shard's block is new and exceeds a limit.
func (r *receiver) storeShard(body []byte) (isStored bool, err error) {
	part, err := parseShard(body)
	switch {
	case err != nil:
		return false, err
	case part.blockID < r.firstIncompleteID:
		return true, nil
	case part.blockID-r.firstIncompleteID >= windowLength:
		return false, nil
	}
	b := r.window[part.blockID%windowLength]
	if b == nil {
		if r.readySize > r.limits.maxReadySize || r.windowSize > r.limits.maxWindowSize && part.blockID != r.firstIncompleteID {
			return false, nil
		}
		b = newBlock(part.geometry)
		r.window[part.blockID%windowLength], r.windowSize = b, r.windowSize+cap(b.buffer)
	}
	if b.geometry != part.geometry {
		return false, fmt.Errorf("the shards of block %d declare the geometries %v and %v", part.blockID, b.geometry, part.geometry)
	}
	b.addShard(part)
	for ; ; r.firstIncompleteID++ {
		if b = r.window[r.firstIncompleteID%windowLength]; b == nil || !b.isComplete() {
			return true, nil
		}
		r.window[r.firstIncompleteID%windowLength], r.ready = nil, append(r.ready, b)
		r.windowSize, r.readySize = r.windowSize-cap(b.buffer), r.readySize+cap(b.buffer)
	}
}

// HasBlock reports whether TakeBlock would return one.
func (s *Session) HasBlock() bool { return len(s.ready) > 0 }

// HasIncompleteBlock reports whether a block lacks some of its shards.
func (s *Session) HasIncompleteBlock() bool { return s.windowSize > 0 }

// TakeBlock returns the next block of the stream, or nil. The caller must release it.
func (s *Session) TakeBlock() *Block {
	if !s.HasBlock() {
		return nil
	}
	b := s.ready[0]
	s.ready[0], s.ready, s.readySize = nil, s.ready[1:], s.readySize-cap(b.buffer)
	return b
}

func (r *receiver) measureDistance(a arrival) {
	if a.sequenceNumber == r.latestShard.sequenceNumber+1 && a.size >= MinSize {
		if (a.time - r.latestShard.time).Seconds() < float64(a.size)/fastLinkRate {
			r.fastScore = min(r.fastScore+1, maxFastScore)
		} else {
			r.fastScore = max(r.fastScore-1, -maxFastScore)
		}
	}
	r.latestShard, r.reported.isFast = a, r.fastScore > 0
}

func (s *Session) applyArrival(a arrival) {
	s.reported.addArrival(a.sequenceNumber, a.time)
	if a.report == nil {
		s.measureDistance(a)
	}
	isProbe := a.report != nil && a.size > ReportSize
	if isProbe && s.datagramSize == 0 {
		s.datagramSize = a.size
	}
	s.isConfirmed = s.isConfirmed || s.datagramSize > 0 && isProbe == s.isClient
	if a.report != nil && a.sequenceNumber > s.newestReport.sequenceNumber {
		s.newestReport = a
	}
}

// GetReportTime returns the arrival time of the peer's newest report until the latest cutoff.
func (s *Session) GetReportTime() time.Duration { return s.newestReport.time }

// ApplyArrivals lets the datagrams that have arrived until cutoff affect the output. The caller has passed
// all of them to Receive. A burst has left up to sendTimeError after the time of its FillBurst.
func (s *Session) ApplyArrivals(cutoff, sendTimeError time.Duration) error {
	s.arrivals = slices.DeleteFunc(s.arrivals, func(a arrival) bool {
		if a.time <= cutoff {
			s.applyArrival(a)
		}
		return a.time <= cutoff
	})
	r := s.newestReport.report
	if s.reported.cutoff, s.newestReport.report = cutoff, nil; r == nil {
		return nil
	}
	return s.applyReport(r, sendTimeError, cutoff)
}
