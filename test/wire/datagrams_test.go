//go:build linux

package wire

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/tools/leakcheck"
	"meridian.example/meridian/internal/transport/datagram"
	"meridian.example/meridian/ledger"
)

// datagramChecker requires that a UDP write is a probe, or shards of a known frame and at most one
// report. On loopback the capture shows whole writes, and the datagram size is the largest.
type datagramChecker struct {
	uploadSizes, downloadSizes []int
	// roundUploadSize has both parts for each group, a report with each, and one for each standby.
	roundUploadSize int
	// totalSizes has the bytes of all shards of each downloaded frame.
	totalSizes map[frameType]int
	parts      []shardedPart
}

// shardedPart is an early or a late part on datagrams.
type shardedPart struct {
	kind                    node.Kind
	segmentSize, shardCount int
}

// measureShards returns the size of the datagrams of a frame, and their total.
func measureShards(frame frameType) (segmentSize, totalSize int) {
	frames := []node.Frame{{Body: make([]byte, frame.bodySize)}}
	session := datagram.NewSession(datagram.Secret{}, datagram.MaxSize, func() (node.Frame, bool) {
		if len(frames) == 0 {
			return node.Frame{}, false
		}
		defer func() { frames = nil }()
		return frames[0], true
	})
	for {
		burst, _, err := session.FillBurst(make([]byte, datagram.MaxBurstSize), 0, readyTimeout)
		if must.Succeed(err); len(burst.Data) == 0 {
			return segmentSize, totalSize
		}
		segmentSize, totalSize = burst.SegmentSize, totalSize+len(burst.Data)
	}
}

// newDatagramChecker takes the early and the late part as the first uploadTypes.
func newDatagramChecker(uploadTypes, downloadTypes []frameType) *datagramChecker {
	c := &datagramChecker{roundUploadSize: ledger.GroupCount * datagram.ReportSize, totalSizes: map[frameType]int{}}
	for index, frame := range uploadTypes {
		segmentSize, totalSize := measureShards(frame)
		if c.uploadSizes = append(c.uploadSizes, segmentSize); index < 2 {
			c.roundUploadSize += ledger.GroupCount * (totalSize + datagram.ReportSize)
			c.parts = append(c.parts, shardedPart{frame.kind, segmentSize, totalSize / segmentSize})
		}
	}
	for _, frame := range downloadTypes {
		segmentSize, totalSize := measureShards(frame)
		c.downloadSizes, c.totalSizes[frame] = append(c.downloadSizes, segmentSize), totalSize
	}
	return c
}

func (c *datagramChecker) checkPacket(packet leakcheck.Packet) error {
	size, sizes := int(packet.Size), c.downloadSizes
	if packet.IsUpload {
		sizes = c.uploadSizes
	}
	if size == datagram.MaxSize || size == datagram.ReportSize ||
		slices.ContainsFunc(sizes, func(segmentSize int) bool {
			return size%segmentSize == 0 || packet.IsUpload && size%segmentSize == datagram.ReportSize
		}) {
		return nil
	}
	return fmt.Errorf("a write of %v has %d bytes, expected datagrams of %v", packet.Flow, size, sizes)
}

// listStartedParts returns the parts of which the upload packet has the first shard. It adds the packet's shards to shardCounts.
func (c *datagramChecker) listStartedParts(packet leakcheck.Packet, shardCounts map[node.Kind]int) (kinds []node.Kind) {
	for _, part := range c.parts {
		if remainder := int(packet.Size) % part.segmentSize; remainder != 0 && remainder != datagram.ReportSize {
			continue
		}
		for range int(packet.Size) / part.segmentSize {
			if shardCounts[part.kind]%part.shardCount == 0 {
				kinds = append(kinds, part.kind)
			}
			shardCounts[part.kind]++
		}
	}
	return kinds
}

// isRegularWithDatagrams allows any number of the workers' reports, which follow their own timers, up to maxReportCount.
func (s *sizeChecker) isRegularWithDatagrams(sample leakcheck.Sample) bool {
	const connectionCount, maxReportCount = 2 * ledger.GroupCount, 5 * ledger.GroupCount
	sizes := s.datagrams.totalSizes
	surplus := int(sample[leakcheck.DownloadBytes]) - 2*sizes[s.summary] - sizes[s.keySummary] - sizes[s.stripe]
	isReports := func(size int) bool {
		return size >= 0 && size%datagram.ReportSize == 0 && size <= maxReportCount*datagram.ReportSize
	}
	return int(sample[leakcheck.UploadBytes]) == s.datagrams.roundUploadSize && (isReports(surplus) || isReports(surplus-connectionCount*sizes[s.keys]))
}

func TestDatagramSizeCheck(t *testing.T) {
	c := newSizeChecker(ledgertest.New(ledgertest.Options{MemberCount: longMemberCount, Parameters: newParameters(0, false)}).Genesis).datagrams
	late := c.uploadSizes[1]
	for size, isValid := range map[int]bool{datagram.ReportSize: true, 3 * late: true, 3*late + datagram.ReportSize: true, 3*late + 1: false, datagram.ReportSize - 1: false} {
		if err := c.checkPacket(leakcheck.Packet{Size: uint16(size), IsUpload: true}); (err == nil) != isValid {
			t.Errorf("%d bytes: error is %v, expected validity %t", size, err, isValid)
		}
	}
}

// Each case has one round, in which a connection may carry 6 late parts and 3 early parts.
func TestExtraPartOnDatagramsIsDetected(t *testing.T) {
	genesis := ledgertest.New(ledgertest.Options{MemberCount: shortMemberCount, Parameters: newParameters(0, true)}).Genesis
	parts := newSizeChecker(genesis).datagrams.parts
	early, late := parts[0].segmentSize*parts[0].shardCount, parts[1].segmentSize*parts[1].shardCount+datagram.ReportSize
	for name, test := range map[string]struct {
		sizes       []int
		repairCount int
		isValid     bool
	}{
		"limit":                    {slices.Repeat([]int{early, late, late, datagram.ReportSize, datagram.MaxSize}, 3), 0, true},
		"split part":               {[]int{early, early, parts[0].segmentSize, early - parts[0].segmentSize}, 0, true},
		"extra late part":          {slices.Repeat([]int{late}, 7), 0, false},
		"extra early part":         {slices.Repeat([]int{early}, 4), 0, false},
		"extra shard":              {[]int{early, early, early, parts[0].segmentSize}, 0, false},
		"repair":                   {slices.Repeat([]int{early}, 4), 1, true},
		"repair and an extra part": {slices.Concat(slices.Repeat([]int{early}, 4), slices.Repeat([]int{late}, 7)), 1, false},
	} {
		var packets []leakcheck.Packet
		for _, size := range test.sizes {
			packets = append(packets, leakcheck.Packet{Flow: leakcheck.Flow{IsUDP: true}, Time: 1, IsUpload: true, Size: uint16(size)})
		}
		sent, err := newSizeChecker(genesis).checkFrameSizes(packets)
		err = errors.Join(err, checkFrameCounts(sent, leakcheck.Schedule{Start: time.Unix(0, 0), RoundDuration: roundDuration, RoundCount: 1}, test.repairCount))
		if (err == nil) != test.isValid {
			t.Errorf("%s: error is %v, expected validity %t", name, err, test.isValid)
		}
	}
}
