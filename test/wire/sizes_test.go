//go:build linux

package wire

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"

	"meridian.example/meridian/internal/crypto/table"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/tools/leakcheck"
	"meridian.example/meridian/internal/transport"
	"meridian.example/meridian/ledger"
)

const (
	// maxControlSegmentSize exceeds a TLS handshake flight and a block request.
	maxControlSegmentSize = 2500
	// maxCoalescedCount is the number of writes that a stalled connection may merge.
	maxCoalescedCount = 4
	// minSplitSize is below the first segment of any download that TCP splits on loopback.
	minSplitSize    = 16 << 10
	maxWelcomeCount = 2
	// maxBatchSurplus allows for a batch that awaits its block, and one whose block went elsewhere.
	maxBatchSurplus = 2
)

// frameSizes are the sizes of frames in the TCP stream.
type frameSizes struct{ submission, summary, payload, keys, welcome int }

func computeFrameSizes(p ledger.Parameters) frameSizes {
	getSize := func(bodySize int) int { return transport.GetWireSize(node.FrameHeaderSize + bodySize) }
	return frameSizes{
		submission: getSize(protocol.SubmissionHeaderSize + table.NewGeometry(p).ShareSize()),
		summary:    getSize(protocol.ReportSize + protocol.GetSummaryBodySize(p.RoundCapacity)),
		welcome:    getSize(protocol.WelcomeSize),
		payload:    getSize(protocol.GetPayloadBodySize(p.RoundCapacity)),
		keys:       getSize(protocol.GetKeysBodySize(p.RoundCapacity)),
	}
}

// sizeChecker follows connections from their dial, across trials. It requires that
// each connection with a submission carries only frames of the expected sizes after
// its TLS handshake. The result does not depend on timing.
type sizeChecker struct {
	frameSizes
	connections map[leakcheck.Flow]*connectionState
}

type connectionState struct {
	upload, download leakcheck.Stream
	// isEstablished is true from the client's second TLS flight on.
	isEstablished, hasSubmitted bool
	welcomeCount                int
	// hasBatch is true if a batch frame awaits its keys.
	hasBatch bool
	// batchSurplus counts the batch frames in excess of later summaries.
	batchSurplus int
	// The pending sizes count the bytes since the last segment that ended a write.
	pendingUploadSize, pendingDownloadSize int
	err                                    error
}

func newSizeChecker(p ledger.Parameters) *sizeChecker {
	return &sizeChecker{computeFrameSizes(p), map[leakcheck.Flow]*connectionState{}}
}

// checkFrameSizes checks packets, which continue those of earlier calls.
func (s *sizeChecker) checkFrameSizes(packets []leakcheck.Packet) (err error) {
	for _, packet := range packets {
		if packet.IsDial() {
			s.connections[packet.Flow] = new(connectionState)
		}
		c := s.connections[packet.Flow]
		if c == nil {
			continue
		}
		if packet.IsUpload {
			c.err = cmp.Or(c.err, s.checkUpload(c, c.upload.AddPacket(packet)))
		} else {
			c.err = cmp.Or(c.err, s.checkDownload(c, c.download.AddPacket(packet)))
		}
		// A connection without a submission may be one for catch-up.
		if c.err != nil && c.hasSubmitted {
			err = errors.Join(err, fmt.Errorf("connection %v: %w", packet.Flow, c.err))
			delete(s.connections, packet.Flow)
		}
	}
	return err
}

func (s frameSizes) checkUpload(c *connectionState, size int) error {
	if c.isEstablished = c.isEstablished || size > 0 && c.download.Size > 0; !c.isEstablished {
		return nil
	}
	if c.hasSubmitted = c.hasSubmitted || size > maxControlSegmentSize; c.hasSubmitted {
		c.pendingUploadSize += size
	}
	if c.pendingUploadSize > maxCoalescedCount*s.submission {
		return fmt.Errorf("no segment of %d uploaded bytes ends a submission of %d bytes", c.pendingUploadSize, s.submission)
	}
	if c.pendingUploadSize%s.submission == 0 {
		c.pendingUploadSize = 0
	}
	return nil
}

// checkDownload requires a welcome first and at most two in all. Each other write
// follows the first submission. It is a summary, a summary with a payload and keys, a
// batch, or a summary with the keys of an earlier batch.
func (s frameSizes) checkDownload(c *connectionState, size int) error {
	if !c.isEstablished || size == 0 {
		return nil
	}
	c.pendingDownloadSize += size
	for count := max(c.welcomeCount, 1); count <= maxWelcomeCount; count++ {
		otherSize := c.pendingDownloadSize - (count-c.welcomeCount)*s.welcome
		if otherSize == 0 || c.hasSubmitted && s.matchDeliveries(c, otherSize) {
			c.pendingDownloadSize, c.welcomeCount = 0, count
			if c.batchSurplus > maxBatchSurplus {
				return fmt.Errorf("%d batches have no summary, expected at most %d", c.batchSurplus, maxBatchSurplus)
			}
			return nil
		}
	}
	if c.pendingDownloadSize < minSplitSize || c.pendingDownloadSize > maxCoalescedCount*(s.summary+s.payload+s.keys) {
		return fmt.Errorf("a download after %d welcomes has %d bytes, expected frames of %+v", c.welcomeCount, c.pendingDownloadSize, s)
	}
	return nil
}

// matchDeliveries reports whether size is that of whole writes, and if so updates c.
func (s frameSizes) matchDeliveries(c *connectionState, size int) bool {
	for summaryCount := range maxCoalescedCount + 1 {
		for payloadCount := range summaryCount + 1 {
			surplus := c.batchSurplus - summaryCount
			switch remainder := size - summaryCount*s.summary - payloadCount*(s.payload+s.keys); {
			case remainder == s.payload:
				c.hasBatch, surplus = true, surplus+1
			case remainder == s.keys && c.hasBatch && payloadCount < summaryCount:
				c.hasBatch = false
			case remainder != 0:
				continue
			}
			c.batchSurplus = max(surplus, 0)
			return true
		}
	}
	return false
}

// checkFrameCounts requires at most one submission per group and round. It allows
// for one round that was sent late, and for handshakes and block requests.
func (s frameSizes) checkFrameCounts(samples []leakcheck.Sample) error {
	byteCount, limit := 0, (len(samples)+1)*ledger.GroupCount*s.submission+maxControlSegmentSize
	for _, sample := range samples {
		byteCount += int(sample[leakcheck.UploadBytes])
		limit += int(sample[leakcheck.DialCount]) * maxControlSegmentSize
	}
	if byteCount > limit {
		return fmt.Errorf("upload of %d rounds has %d bytes, expected at most %d", len(samples), byteCount, limit)
	}
	return nil
}

// countRegularRounds counts the rounds with exactly three submissions, three
// summaries, one payload or batch, and one keys frame.
func (s frameSizes) countRegularRounds(samples []leakcheck.Sample) (count int) {
	for _, sample := range samples {
		if int(sample[leakcheck.UploadBytes]) == ledger.GroupCount*s.submission && int(sample[leakcheck.DownloadBytes]) == ledger.GroupCount*s.summary+s.payload+s.keys {
			count++
		}
	}
	return count
}

func TestSizeCheck(t *testing.T) {
	parameters := ledger.DefaultParameters().WithRosterSize(8)
	s := computeFrameSizes(parameters)
	// Uploads have negative sizes.
	submission, delivery := -s.submission, s.summary+s.payload+s.keys
	for name, test := range map[string]struct {
		sizes   []int
		isValid bool
	}{
		"early second welcome":      {[]int{s.welcome, s.welcome, submission, s.summary}, true},
		"late second welcome":       {[]int{s.welcome, submission, s.summary, s.welcome}, true},
		"coalesced writes":          {[]int{s.welcome, submission, 2*s.summary + s.welcome}, true},
		"split writes":              {[]int{2 * s.welcome, submission + 9, -9, 40_000, delivery - 40_000, s.summary}, true},
		"batch and keys":            {[]int{s.welcome, submission, 40_000, s.payload - 40_000, s.summary + s.keys}, true},
		"two batches a round":       {append([]int{s.welcome, submission}, slices.Repeat([]int{40_000, s.payload - 40_000, 40_000, s.payload - 40_000, s.summary + s.keys}, 4)...), false},
		"keys without a batch":      {[]int{s.welcome, submission, s.summary + s.keys}, false},
		"keys without a summary":    {[]int{s.welcome, submission, 40_000, s.payload - 40_000, s.keys}, false},
		"long keys":                 {[]int{s.welcome, submission, 40_000, s.payload - 40_000, s.summary + s.keys + 1}, false},
		"third welcome":             {[]int{s.welcome, s.welcome, submission, s.summary, s.welcome}, false},
		"coalesced third welcome":   {[]int{2 * s.welcome, submission, s.summary + s.welcome}, false},
		"early third welcome":       {[]int{s.welcome, s.welcome, s.welcome, submission}, false},
		"two late welcomes":         {[]int{s.welcome, submission, s.summary + s.welcome, s.welcome}, false},
		"no welcome":                {[]int{submission, s.summary}, false},
		"summary before submission": {[]int{s.welcome, s.summary, submission}, false},
		"long summary":              {[]int{s.welcome, submission, s.summary + 1}, false},
		"long payload":              {append([]int{s.welcome, submission}, slices.Repeat([]int{40_001, delivery - 40_000}, 4)...), false},
		"long submission":           {[]int{s.welcome, submission - 1, submission, submission, submission}, false},
	} {
		checker := newSizeChecker(parameters)
		checker.connections[leakcheck.Flow{}] = new(connectionState)
		var packets []leakcheck.Packet
		sequences := map[bool]uint32{}
		for _, size := range append([]int{-1500, 1700, -400}, test.sizes...) {
			packet := leakcheck.Packet{IsUpload: size < 0, Size: uint16(max(size, -size)), Sequence: sequences[size < 0]}
			packets = append(packets, packet)
			sequences[packet.IsUpload] += uint32(packet.Size)
		}
		if err := checker.checkFrameSizes(packets); (err == nil) != test.isValid {
			t.Errorf("%s: error is %v, expected validity %t", name, err, test.isValid)
		}
	}
}
