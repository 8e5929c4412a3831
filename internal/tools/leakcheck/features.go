package leakcheck

import (
	"cmp"
	"math"
	"net/netip"
	"slices"
	"time"

	"meridian.example/meridian/ledger"
)

// Feature is an index into a Sample. Times are in microseconds: an offset runs from
// the start of the round, and a delay from the server's preceding segment.
type Feature int

// The features of one round. Those from SendOffset on can be missing.
const (
	RoundIndex Feature = iota
	UploadBytes
	DownloadBytes
	UploadSegments
	DownloadSegments
	Retransmissions
	ACKCount
	WindowUpdates
	DialCount
	CloseCount
	SendOffset
	LastSendOffset
	FirstSendGap
	SecondSendGap
	FirstEarlyGap
	SecondEarlyGap
	SendDuration
	FirstSendGroup
	DownloadOffset
	DownloadDuration
	MinACKDelay
	MaxACKDelay
	LastACKDelay
	WindowUpdateDelay
	MinWindow
	MaxWindow
	MaxWindowDecrease
	DialOffset
	HandshakeDelay
	CloseOffset
	CloseDelay
	featureCount
)

var featureNames = [featureCount]string{
	"round_index", "upload_bytes", "download_bytes", "upload_segments", "download_segments", "retransmissions",
	"ack_count", "window_updates", "dial_count", "close_count", "send_offset_us", "last_send_offset_us",
	"first_send_gap_us", "second_send_gap_us", "first_early_gap_us", "second_early_gap_us", "send_duration_us", "first_send_group", "download_offset_us",
	"download_duration_us", "min_ack_delay_us", "max_ack_delay_us", "last_ack_delay_us", "window_update_delay_us",
	"min_window", "max_window", "max_window_decrease", "dial_offset_us", "handshake_delay_us", "close_offset_us", "close_delay_us",
}

// String returns the name of f.
func (f Feature) String() string { return featureNames[f] }

// missing is the value of a feature whose event did not occur. Unlike NaN it is
// ordered, so rank statistics and trees use the absence as information.
var missing = math.Inf(-1)

// Sample is what an observer sees of one member in one round.
type Sample [featureCount]float64

func (s *Sample) keepMinimum(feature Feature, value float64) {
	if s[feature] == missing || value < s[feature] {
		s[feature] = value
	}
}

func (s *Sample) keepMaximum(feature Feature, value float64) { s[feature] = max(s[feature], value) }

// Schedule describes consecutive rounds by the capturing machine's clock.
type Schedule struct {
	Start         time.Time
	RoundDuration time.Duration
	RoundCount    int
}

// GetTime returns the instant that is roundCount rounds after Start.
func (s Schedule) GetTime(roundCount float64) time.Time {
	return s.Start.Add(time.Duration(roundCount * float64(s.RoundDuration)))
}

// flowState is the history of one flow that later packets are compared with.
type flowState struct {
	upload, download Stream
	// lastUpload is the client's latest segment.
	lastUpload Packet
	// downloadTime is the time of the server's latest data, FIN or RST.
	downloadTime  int64
	isHandshaking bool
}

// roundState accumulates a Sample.
type roundState struct {
	Sample
	// The lists hold the offsets of each group's data segments.
	uploads, downloads [ledger.GroupCount][]float64
}

// ExtractSamples returns one sample per round of schedule from the packets of one
// member, which it sorts by time. groups maps a server's address to its group. A
// round's interval begins 5% early, which allows for clock error.
func ExtractSamples(packets []Packet, groups map[netip.AddrPort]uint8, schedule Schedule) []Sample {
	rounds := make([]roundState, schedule.RoundCount)
	for index := range rounds {
		rounds[index].Sample[RoundIndex] = float64(index)
		for feature := SendOffset; feature < featureCount; feature++ {
			rounds[index].Sample[feature] = missing
		}
	}
	slices.SortStableFunc(packets, func(a, b Packet) int { return cmp.Compare(a.Time, b.Time) })
	flows, unscheduled := map[Flow]*flowState{}, new(roundState)
	for _, packet := range packets {
		if flows[packet.Flow] == nil || packet.IsDial() {
			flows[packet.Flow] = new(flowState)
		}
		elapsed := packet.Time - schedule.GetTime(-0.05).UnixNano()
		round, index := unscheduled, elapsed/int64(schedule.RoundDuration)
		if elapsed >= 0 && index < int64(len(rounds)) {
			round = &rounds[index]
		}
		offset := float64(packet.Time-schedule.GetTime(float64(index)).UnixNano()) / 1e3
		if packet.IsUpload {
			round.addUpload(packet, flows[packet.Flow], groups[packet.Server], offset)
		} else {
			round.addDownload(packet, flows[packet.Flow], groups[packet.Server], offset)
		}
	}
	samples := make([]Sample, len(rounds))
	for index := range rounds {
		samples[index] = rounds[index].finishSample()
	}
	return samples
}

func (r *roundState) addDownload(packet Packet, flow *flowState, group uint8, offset float64) {
	if packet.Size > 0 || packet.Flags&(flagFIN|flagRST) != 0 {
		flow.downloadTime = packet.Time
	}
	if packet.Size > 0 {
		r.Sample[DownloadSegments]++
		r.Sample[DownloadBytes] += float64(flow.download.AddPacket(packet))
		r.downloads[group] = append(r.downloads[group], offset)
	}
}

func (r *roundState) addUpload(packet Packet, flow *flowState, group uint8, offset float64) {
	previous, delay := flow.lastUpload, missing
	if flow.lastUpload = packet; flow.downloadTime != 0 {
		delay = float64(packet.Time-flow.downloadTime) / 1e3
	}
	switch byteCount := flow.upload.AddPacket(packet); {
	case packet.IsDial():
		flow.isHandshaking = true
		r.Sample[DialCount]++
		r.keepMinimum(DialOffset, offset)
		return
	case packet.Flags&(flagFIN|flagRST) != 0:
		r.Sample[CloseCount]++
		r.keepMinimum(CloseOffset, offset)
		r.keepMaximum(CloseDelay, delay)
		return
	case byteCount > 0:
		r.Sample[UploadSegments]++
		r.Sample[UploadBytes] += float64(byteCount)
		r.uploads[group] = append(r.uploads[group], offset)
		if flow.isHandshaking && delay != missing {
			flow.isHandshaking = false
			r.keepMaximum(HandshakeDelay, delay)
		}
	case packet.Size > 0:
		r.Sample[Retransmissions]++
	case packet.Acknowledgment != previous.Acknowledgment:
		r.Sample[ACKCount]++
		r.Sample[LastACKDelay] = delay
		r.keepMinimum(MinACKDelay, delay)
		r.keepMaximum(MaxACKDelay, delay)
	case packet.Window != previous.Window:
		r.Sample[WindowUpdates]++
		r.keepMaximum(WindowUpdateDelay, delay)
	}
	if packet.IsUDP {
		return
	}
	r.keepMinimum(MinWindow, float64(packet.Window))
	r.keepMaximum(MaxWindow, float64(packet.Window))
	r.keepMaximum(MaxWindowDecrease, float64(previous.Window)-float64(packet.Window))
}

func (r *roundState) finishSample() Sample {
	// A group first gets the late part of the round, and last the early part of the next.
	var sendOffsets, earlyOffsets []float64
	for group := range ledger.GroupCount {
		if offsets := r.uploads[group]; len(offsets) > 0 {
			sendOffsets, earlyOffsets = append(sendOffsets, offsets[0]), append(earlyOffsets, slices.Max(offsets))
			if r.keepMinimum(SendOffset, offsets[0]); r.Sample[SendOffset] == offsets[0] {
				r.Sample[FirstSendGroup] = float64(group)
			}
			r.keepMaximum(LastSendOffset, slices.Max(offsets))
			r.keepMaximum(SendDuration, slices.Max(offsets)-offsets[0])
		}
		if offsets := r.downloads[group]; len(offsets) > 0 {
			r.keepMinimum(DownloadOffset, offsets[0])
			r.keepMaximum(DownloadDuration, slices.Max(offsets)-offsets[0])
		}
	}
	r.setGaps(FirstSendGap, sendOffsets)
	r.setGaps(FirstEarlyGap, earlyOffsets)
	return r.Sample
}

// setGaps sorts offsets, and stores their differences in the features from first on.
func (s *Sample) setGaps(first Feature, offsets []float64) {
	slices.Sort(offsets)
	for index := 1; index < len(offsets); index++ {
		s[first+Feature(index-1)] = offsets[index] - offsets[index-1]
	}
}
