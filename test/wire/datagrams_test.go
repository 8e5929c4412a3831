//go:build linux

package wire

import (
	"fmt"
	"slices"
	"testing"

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
	c := &datagramChecker{roundUploadSize: ledger.GroupCount * datagram.ReportSize}
	for index, frame := range uploadTypes {
		segmentSize, totalSize := measureShards(frame)
		if c.uploadSizes = append(c.uploadSizes, segmentSize); index < 2 {
			c.roundUploadSize += ledger.GroupCount * (totalSize + datagram.ReportSize)
		}
	}
	for _, frame := range downloadTypes {
		segmentSize, _ := measureShards(frame)
		c.downloadSizes = append(c.downloadSizes, segmentSize)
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

func TestDatagramSizeCheck(t *testing.T) {
	c := newSizeChecker(ledgertest.New(ledgertest.Options{MemberCount: longMemberCount, Parameters: newParameters(0, false)}).Genesis).datagrams
	late := c.uploadSizes[1]
	for size, isValid := range map[int]bool{datagram.ReportSize: true, 3 * late: true, 3*late + datagram.ReportSize: true, 3*late + 1: false, datagram.ReportSize - 1: false} {
		if err := c.checkPacket(leakcheck.Packet{Size: uint16(size), IsUpload: true}); (err == nil) != isValid {
			t.Errorf("%d bytes: error is %v, expected validity %t", size, err, isValid)
		}
	}
}
