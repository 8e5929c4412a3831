//go:build linux

package wire

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/delivery"
	"meridian.example/meridian/internal/protocol/submission"
	"meridian.example/meridian/internal/protocol/witness"
	"meridian.example/meridian/internal/tools/leakcheck"
	"meridian.example/meridian/internal/transport"
	"meridian.example/meridian/internal/transport/datagram"
	"meridian.example/meridian/ledger"
)

const (
	// maxControlSegmentSize exceeds a TLS handshake flight and a block request.
	maxControlSegmentSize = 2500
	// minResponseRatio is below the size of a block divided by that of its request.
	minResponseRatio = 200
	// maxCoalescedCount is the number of rounds, with two frames each, that a stalled connection may merge.
	maxCoalescedCount = 4
	// A worker resends up to resendCount blocks in one write, which the frames of one round can join.
	resendCount = 4
	// minSplitSize is below the first segment of any write that TCP splits on loopback.
	minSplitSize    = 16 << 10
	maxWelcomeCount = 2
	// maxStripeSurplus allows for a stripe that awaits its block, and one whose block went elsewhere.
	maxStripeSurplus = 2
)

// frameType is a kind of frame with one of its sizes in the TCP stream.
type frameType struct {
	kind           node.Kind
	size, bodySize int
}

// diversion ends the TCP stream of a connection that uses datagrams.
var diversion = newFrameType(254, 0)

func newFrameType(kind node.Kind, bodySize int) frameType {
	return frameType{kind, transport.GetWireSize(node.FrameHeaderSize + bodySize), bodySize}
}

// sizeChecker follows connections from their dial, across trials. It requires that
// each connection with a submission carries only frames of the expected sizes after
// its TLS handshake. The result does not depend on timing.
type sizeChecker struct {
	early, late, welcome, keys, report, summary, keySummary, stripe frameType
	datagrams                                                       *datagramChecker
	uploadTypes, downloadTypes                                      []frameType
	connections                                                     map[leakcheck.Flow]*connectionState
	// shardCounts has the uploaded shards of each UDP flow's parts.
	shardCounts map[leakcheck.Flow]map[node.Kind]int
}

type connectionState struct {
	upload, download direction
	// isEstablished is true from the client's second TLS flight on.
	isEstablished, hasSubmitted, canDivert bool
	welcomeCount                           int
	// stripeSurplus counts the stripes in excess of the summaries.
	stripeSurplus int
	err           error
}

func (c *connectionState) addDiversion(types []frameType) []frameType {
	if c.canDivert {
		return append(slices.Clip(types), diversion)
	}
	return types
}

type direction struct {
	leakcheck.Stream
	// pendingSize counts the bytes since the last segment that ended a frame.
	pendingSize int
}

// sentPart is an early or a late part.
type sentPart struct {
	leakcheck.Packet
	kind node.Kind
}

func newSizeChecker(genesis *ledger.Genesis) *sizeChecker {
	configuration, p := genesis.Configuration, genesis.Configuration.Parameters
	s := &sizeChecker{
		connections: map[leakcheck.Flow]*connectionState{},
		shardCounts: map[leakcheck.Flow]map[node.Kind]int{},
		late:        newFrameType(protocol.KindLatePart, protocol.SubmissionHeaderSize+submission.GetLateSize(p)),
		early:       newFrameType(protocol.KindEarlyPart, protocol.SubmissionHeaderSize+submission.GetEarlySize(p)),
		keys:        newFrameType(protocol.KindSessionKeys, protocol.MemberKeysSize),
		welcome:     newFrameType(protocol.KindWelcome, protocol.WelcomeSize),
		report:      newFrameType(protocol.KindSummary, protocol.ReportSize),
		summary:     newFrameType(protocol.KindSummary, protocol.ReportSize+delivery.GetAnnouncementSize(0)),
		keySummary:  newFrameType(protocol.KindSummary, protocol.ReportSize+delivery.GetAnnouncementSize(p.GetAttemptCount())),
		stripe:      newFrameType(protocol.KindStripe, delivery.GetStripeSize(p, 1)),
	}
	// findFrames prefers earlier types, and several small frames can add up to a larger one.
	s.downloadTypes = []frameType{s.stripe, s.keySummary, s.keys, s.summary, s.report, s.welcome}
	s.uploadTypes = []frameType{s.early, s.late}
	// A member proves its tip to a worker that has not reported it. A quorum is two replicas of each group.
	for signatureCount := 2 * ledger.GroupCount; signatureCount <= len(configuration.ListReplicas()); signatureCount++ {
		proof := witness.NewFrame(witness.KindProof, witness.Proof{{Certificate: make(ledger.Certificate, signatureCount)}})
		s.uploadTypes = append(s.uploadTypes, newFrameType(proof.Kind, len(proof.Body)))
	}
	s.datagrams = newDatagramChecker(s.uploadTypes, s.downloadTypes)
	return s
}

// findFrames returns at most maxCount frames whose sizes add up to size, in the reverse order of types.
func findFrames(types []frameType, size, maxCount int) (frames []frameType, isFound bool) {
	for index, candidate := range types {
		if maxCount > 0 && candidate.size <= size {
			if frames, isFound = findFrames(types[index:], size-candidate.size, maxCount-1); isFound {
				return append(frames, candidate), true
			}
		}
	}
	return nil, size == 0
}

// addBytes returns the frames that a segment of size bytes completes. Only the frames of resend, with
// those of one more round, may exceed maxCoalescedCount rounds.
func (d *direction) addBytes(types, resend []frameType, size int) ([]frameType, error) {
	resendSize := 0
	for _, frame := range resend {
		resendSize += frame.size
	}
	d.pendingSize += size
	if frames, isFound := findFrames(types, d.pendingSize, 2*maxCoalescedCount); isFound {
		d.pendingSize = 0
		return frames, nil
	}
	if frames, isFound := findFrames(types, d.pendingSize-resendSize, 2); isFound {
		d.pendingSize = 0
		return append(frames, resend...), nil
	}
	largest := slices.MaxFunc(types, func(a, b frameType) int { return cmp.Compare(a.size, b.size) })
	if d.pendingSize < minSplitSize || d.pendingSize > max(resendSize+resendSize/resendCount, maxCoalescedCount*(largest.size+maxControlSegmentSize)) {
		return nil, fmt.Errorf("a write has %d bytes, expected frames of %v", d.pendingSize, types)
	}
	return nil, nil
}

// checkFrameSizes checks packets, which continue those of earlier calls, and returns their parts.
func (s *sizeChecker) checkFrameSizes(packets []leakcheck.Packet) (parts []sentPart, err error) {
	for _, packet := range packets {
		if packet.IsUDP {
			parts, err = append(parts, s.listDatagramParts(packet)...), errors.Join(err, s.datagrams.checkPacket(packet))
			continue
		}
		if packet.IsDial() {
			s.connections[packet.Flow] = &connectionState{canDivert: usesDatagrams(int(packet.Client.Addr().As4()[3]) - 1)}
		}
		c := s.connections[packet.Flow]
		if c == nil {
			continue
		}
		if packet.IsUpload {
			for _, frame := range s.checkUpload(c, c.upload.AddPacket(packet)) {
				parts = append(parts, sentPart{packet, frame.kind})
			}
		} else {
			c.err = cmp.Or(c.err, s.checkDownload(c, c.download.AddPacket(packet)))
		}
		if cause := c.getError(); cause != nil {
			err = errors.Join(err, fmt.Errorf("connection %v: %w", packet.Flow, cause))
			delete(s.connections, packet.Flow)
		}
	}
	return parts, err
}

func (s *sizeChecker) listDatagramParts(packet leakcheck.Packet) (parts []sentPart) {
	if !packet.IsUpload {
		return nil
	}
	// A probe precedes the first shard of a session, which may have the port of an earlier one.
	if s.shardCounts[packet.Flow] == nil || packet.Size == datagram.MaxSize {
		s.shardCounts[packet.Flow] = map[node.Kind]int{}
	}
	for _, kind := range s.datagrams.listStartedParts(packet, s.shardCounts[packet.Flow]) {
		parts = append(parts, sentPart{packet, kind})
	}
	return parts
}

// getError applies the frame sizes only to a connection with a submission. Any other is a standby
// or one for catch-up, and may upload only its handshake, a proof and requests for what it gets.
func (c *connectionState) getError() error {
	if c.hasSubmitted {
		return c.err
	}
	if limit := 3*maxControlSegmentSize/2 + c.download.Size/minResponseRatio; c.upload.Size > limit {
		return fmt.Errorf("%d bytes were uploaded without a submission, expected at most %d", c.upload.Size, limit)
	}
	return nil
}

// countCatchUpConnections counts the dials in packets, which are checked, since startTime that
// got blocks without a submission.
func (s *sizeChecker) countCatchUpConnections(packets []leakcheck.Packet, startTime time.Time) (count int) {
	for _, packet := range packets {
		if c := s.connections[packet.Flow]; packet.IsDial() && packet.Time >= startTime.UnixNano() && c != nil && !c.hasSubmitted && c.download.Size > minSplitSize {
			count++
		}
	}
	return count
}

func (s *sizeChecker) checkUpload(c *connectionState, size int) []frameType {
	c.isEstablished = c.isEstablished || size > 0 && c.download.Size > 0
	c.hasSubmitted = c.hasSubmitted || c.isEstablished && size > maxControlSegmentSize
	if !c.hasSubmitted || size == 0 {
		return nil
	}
	frames, err := c.upload.addBytes(c.addDiversion(s.uploadTypes), nil, size)
	c.err = cmp.Or(c.err, err)
	return frames
}

// checkDownload requires a welcome first and at most two in all. Every other frame,
// except session keys, follows the first submission.
func (s *sizeChecker) checkDownload(c *connectionState, size int) error {
	if !c.isEstablished || size == 0 {
		return nil
	}
	frames, err := c.download.addBytes(c.addDiversion(s.downloadTypes), slices.Repeat([]frameType{s.keySummary, s.stripe}, resendCount), size)
	for _, frame := range frames {
		switch {
		case frame == s.welcome:
			c.welcomeCount++
		case (frame == s.keys || frame == diversion) && c.welcomeCount > 0:
		case c.welcomeCount == 0 || !c.hasSubmitted:
			return fmt.Errorf("a frame of kind %d precedes the welcome or the first submission", frame.kind)
		case frame == s.stripe:
			c.stripeSurplus++
		default:
			// A resent block's stripe follows its summary.
			c.stripeSurplus = max(c.stripeSurplus-1, -maxCoalescedCount)
		}
	}
	if c.welcomeCount > maxWelcomeCount || c.stripeSurplus > maxStripeSurplus {
		return fmt.Errorf("%d welcomes and %d stripes without a summary, expected at most %d and %d", c.welcomeCount, c.stripeSurplus, maxWelcomeCount, maxStripeSurplus)
	}
	return err
}

// checkFrameCounts requires at most one late part per group and round, and one early part per
// connection and round. It allows for one round that was sent late, and for one probe's
// early part that was replaced. Each of repairCount repairs on datagrams can look like one more part.
func checkFrameCounts(parts []sentPart, schedule leakcheck.Schedule, repairCount int) error {
	lateCount, earlyCount, earlyCounts := 0, 0, map[leakcheck.Flow]int{}
	for _, part := range parts {
		switch {
		case part.Time < schedule.Start.UnixNano() || part.Time >= schedule.GetTime(float64(schedule.RoundCount)).UnixNano():
		case part.kind == protocol.KindLatePart:
			lateCount++
		case part.kind == protocol.KindEarlyPart:
			earlyCounts[part.Flow]++
			earlyCount = max(earlyCount, earlyCounts[part.Flow])
		}
	}
	if max(0, lateCount-(schedule.RoundCount+1)*ledger.GroupCount)+max(0, earlyCount-(schedule.RoundCount+2)) > repairCount {
		return fmt.Errorf("%d rounds with %d repairs have %d late parts, and %d early parts on one connection", schedule.RoundCount, repairCount, lateCount, earlyCount)
	}
	return nil
}

// countRegularRounds counts the rounds with exactly three late parts, three early parts, three
// summaries, one stripe, and session keys on no connection or on each.
func (s *sizeChecker) countRegularRounds(samples []leakcheck.Sample, usesDatagrams bool) (count int) {
	const connectionCount = 2 * ledger.GroupCount
	for _, sample := range samples {
		if usesDatagrams {
			if s.isRegularWithDatagrams(sample) {
				count++
			}
			continue
		}
		surplus := int(sample[leakcheck.DownloadBytes]) - 2*s.summary.size - s.keySummary.size - s.stripe.size
		if int(sample[leakcheck.UploadBytes]) == ledger.GroupCount*(s.late.size+s.early.size) && (surplus == 0 || surplus == connectionCount*s.keys.size) {
			count++
		}
	}
	return count
}

func TestSizeCheck(t *testing.T) {
	genesis := ledgertest.New(ledgertest.Options{MemberCount: longMemberCount, Parameters: newParameters(0, false)}).Genesis
	s := newSizeChecker(genesis)
	// Uploads have negative sizes.
	early, late, welcome, summary, stripe := -s.early.size, -s.late.size, s.welcome.size, s.keySummary.size, s.stripe.size
	repeatAfterStart := func(count int, sizes ...int) []int {
		return append([]int{welcome, late}, slices.Repeat(sizes, count)...)
	}
	splitWrite := func(size int) []int {
		const segmentSize = 32 << 10
		return append(repeatAfterStart(size/segmentSize, segmentSize), size%segmentSize)
	}
	for name, test := range map[string]struct {
		sizes   []int
		isValid bool
	}{
		"early second welcome":      {[]int{welcome, welcome, early, late, summary}, true},
		"late second welcome":       {[]int{welcome, late, summary, welcome}, true},
		"coalesced writes":          {[]int{welcome, early + late, 2*summary + welcome}, true},
		"split writes":              {[]int{2 * welcome, early + 9, -9, 20_000, stripe - 20_000, summary}, true},
		"regular rounds":            {repeatAfterStart(3, early, late, stripe, summary), true},
		"resend and a new block":    {splitWrite(5 * (stripe + summary)), true},
		"resend and a new stripe":   {splitWrite(5*stripe + 4*summary), true},
		"resend and session keys":   {splitWrite(4*(stripe+summary) + s.keys.size), true},
		"resend and three frames":   {append(splitWrite(4*(stripe+summary)+3*s.keys.size), stripe), false},
		"long resend":               {splitWrite(5*(stripe+summary) + 1), false},
		"short resend":              {append(splitWrite(5*(stripe+summary)-1), summary), false},
		"six coalesced blocks":      {splitWrite(6 * (stripe + summary)), false},
		"two stripes a round":       {repeatAfterStart(4, stripe, stripe, summary), false},
		"extra late parts":          {repeatAfterStart(6, late), false},
		"extra early parts":         {repeatAfterStart(4, early), false},
		"upload of a standby":       {[]int{welcome, -1000, -1000}, false},
		"five coalesced rounds":     {[]int{welcome, late, 10 * s.report.size}, false},
		"third welcome":             {[]int{welcome, welcome, late, summary, welcome}, false},
		"coalesced third welcome":   {[]int{2 * welcome, late, summary + welcome}, false},
		"early third welcome":       {[]int{welcome, welcome, welcome, late}, false},
		"two late welcomes":         {[]int{welcome, late, summary + welcome, welcome}, false},
		"session keys":              {[]int{welcome + s.keys.size, late, s.keys.size}, true},
		"long session keys":         {[]int{welcome, late, s.keys.size + 1}, false},
		"no welcome":                {[]int{late, summary}, false},
		"summary before submission": {[]int{welcome, summary, late}, false},
		"long summary":              {[]int{welcome, late, summary + 1}, false},
		"long stripe":               {repeatAfterStart(7, stripe+1, summary), false},
		"long late part":            {[]int{welcome, late - 1}, false},
		"long early part":           {repeatAfterStart(7, early-1, late), false},
	} {
		checker := newSizeChecker(genesis)
		checker.connections[leakcheck.Flow{}] = new(connectionState)
		var packets []leakcheck.Packet
		sequences := map[bool]uint32{}
		for _, size := range append([]int{-1500, 1700, -400}, test.sizes...) {
			packet := leakcheck.Packet{Time: 1, IsUpload: size < 0, Size: uint16(max(size, -size)), Sequence: sequences[size < 0]}
			packets = append(packets, packet)
			sequences[packet.IsUpload] += uint32(packet.Size)
		}
		parts, err := checker.checkFrameSizes(packets)
		err = errors.Join(err, checkFrameCounts(parts, leakcheck.Schedule{Start: time.Unix(0, 0), RoundDuration: roundDuration, RoundCount: 1}, 0))
		if (err == nil) != test.isValid {
			t.Errorf("%s: error is %v, expected validity %t", name, err, test.isValid)
		}
	}
}
