package ledger

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"math/big"
	"time"
)

// Limits of [Parameters].
const (
	MinRoundDuration   = 100 * time.Millisecond
	MaxRoundDuration   = time.Minute
	MaxProjectionCount = 4
	MaxTableCellCount  = 1 << 16 // of all projections together
	MaxWriteCount      = 32
	MaxRoundCapacity   = 4096
	MaxPeakRate        = 100_000
)

// DefaultWriteCount is the WriteCount of DefaultParameters.
const DefaultWriteCount = 8

// Parameters are the schedule of a round and the geometry of its table.
type Parameters struct {
	RoundDuration time.Duration
	// SendWindow bounds the random instant of a round at which a member sends.
	SendWindow time.Duration
	// SubmissionDeadline is the instant from which a worker closes a round unless shares
	// are still arriving.
	// SendWindow < SubmissionDeadline <= 0.8 * RoundDuration.
	SubmissionDeadline time.Duration
	// Workers send nothing of a round's block before ReleaseOffset. They wait
	// ReleaseInterval for further shares before they close a round early.
	// SendWindow < ReleaseOffset <= 0.8 * RoundDuration.
	ReleaseOffset, ReleaseInterval time.Duration

	ProjectionCount int
	CellCount       int // per projection
	WriteCount      int // per member and round
	RoundCapacity   int // entries per block

	// PeakRate is the most entries per second that the operators expect from all members together,
	// or 0 if they have not declared it. It determines how fast members send a backlog.
	PeakRate int

	// MinDecoyRosterSize has no effect. The hashes of earlier releases cover it.
	MinDecoyRosterSize int
}

// DefaultParameters returns the parameters for 6,000 members and 40 entries a
// second.
func DefaultParameters() Parameters {
	return Parameters{
		RoundDuration:      time.Second,
		SendWindow:         20 * time.Millisecond,
		SubmissionDeadline: 400 * time.Millisecond,
		ReleaseOffset:      100 * time.Millisecond,
		ReleaseInterval:    50 * time.Millisecond,
		WriteCount:         DefaultWriteCount,
	}.WithRosterSize(6000)
}

// WithRosterSize returns p with a table in proportion to memberCount active members. Below 200 members it
// is cheap enough for a development cluster, and has no margin against members that provoke overflows.
func (p Parameters) WithRosterSize(memberCount int) Parameters {
	p.ProjectionCount = 3
	switch {
	case memberCount < 8:
		p.CellCount, p.RoundCapacity = 16, 20
	case memberCount < 50:
		p.CellCount, p.RoundCapacity = 32, 40
	case memberCount < 200:
		p.CellCount, p.RoundCapacity = 64, 80
	default:
		// With less, a backlog drains slower than it arose; see journal/fifo-release.md.
		p.CellCount, p.RoundCapacity = 136, 200
	}
	return p
}

// GetAttemptCount returns K, the number of attempts that every table is padded to.
func (p Parameters) GetAttemptCount() int { return max(1, p.RoundCapacity*4/5) }

func (p *Parameters) listDurations() [5]*time.Duration {
	return [...]*time.Duration{&p.RoundDuration, &p.SendWindow, &p.SubmissionDeadline, &p.ReleaseOffset, &p.ReleaseInterval}
}

func (p *Parameters) listCounts() [5]*int {
	return [...]*int{&p.ProjectionCount, &p.CellCount, &p.WriteCount, &p.RoundCapacity, &p.MinDecoyRosterSize}
}

// WithRoundDuration returns p with all five durations scaled so that a round
// lasts duration.
func (p Parameters) WithRoundDuration(duration time.Duration) Parameters {
	if divisor := big.NewInt(int64(p.RoundDuration)); divisor.Sign() > 0 {
		for _, field := range p.listDurations() {
			product := new(big.Int).Mul(big.NewInt(int64(*field)), big.NewInt(int64(duration)))
			*field = time.Duration(product.Quo(product, divisor).Int64())
		}
	}
	p.RoundDuration = duration
	return p
}

// Validate returns an error that names the first parameter that is out of range.
func (p Parameters) Validate() error {
	maxOffset := p.RoundDuration * 4 / 5
	return cmp.Or(
		checkRange("round_duration", p.RoundDuration, MinRoundDuration, MaxRoundDuration),
		checkRange("submission_deadline", p.SubmissionDeadline, time.Millisecond, maxOffset),
		checkRange("release_offset", p.ReleaseOffset, time.Millisecond, maxOffset),
		checkRange("send_window", p.SendWindow, 0, min(p.SubmissionDeadline, p.ReleaseOffset)-time.Millisecond),
		checkRange("release_interval", p.ReleaseInterval, time.Millisecond, p.RoundDuration),
		checkRange("projection_count", p.ProjectionCount, 1, MaxProjectionCount),
		checkRange("write_count", p.WriteCount, 1, MaxWriteCount),
		checkRange("cell_count", p.CellCount, p.WriteCount, MaxTableCellCount/max(p.ProjectionCount, 1)),
		checkRange("round_capacity", p.RoundCapacity, 1, MaxRoundCapacity),
		checkRange("peak_rate", p.PeakRate, 0, MaxPeakRate),
		checkRange("min_decoy_roster_size", p.MinDecoyRosterSize, 0, MaxMemberCount),
	)
}

// peakRateFlag, in the first byte of the encoded MinDecoyRosterSize, says that PeakRate follows.
// Parameters without one thus keep the hashes of earlier releases.
const peakRateFlag = 0x80

func appendParameters(buffer []byte, p Parameters) []byte {
	for _, field := range p.listDurations() {
		buffer = binary.BigEndian.AppendUint64(buffer, uint64(*field))
	}
	for _, field := range p.listCounts() {
		buffer = binary.BigEndian.AppendUint32(buffer, uint32(*field))
	}
	if p.PeakRate != 0 {
		buffer[len(buffer)-countSize] |= peakRateFlag
		buffer = binary.BigEndian.AppendUint32(buffer, uint32(p.PeakRate))
	}
	return buffer
}

func (d *decoder) readParameters() (p Parameters) {
	for _, field := range p.listDurations() {
		*field = time.Duration(d.readUint64())
	}
	for _, field := range p.listCounts() {
		*field = int(d.readUint32())
	}
	if last := uint32(p.MinDecoyRosterSize); last>>24&peakRateFlag != 0 {
		if p.MinDecoyRosterSize, p.PeakRate = int(last&^(peakRateFlag<<24)), int(d.readUint32()); p.PeakRate == 0 {
			d.setError("peak_rate is present and 0, expected it to be absent")
		}
	}
	return p
}

// textDuration is a duration whose JSON form is a string such as "250ms".
type textDuration time.Duration

func (d textDuration) MarshalText() ([]byte, error) { return []byte(time.Duration(d).String()), nil }

func (d *textDuration) UnmarshalText(text []byte) error {
	duration, err := time.ParseDuration(string(text))
	*d = textDuration(duration)
	return err
}

// bindJSON returns the JSON form of p, whose fields point into p. A nil peakRate is omitted.
func (p *Parameters) bindJSON(peakRate *int) any {
	return &struct {
		RoundDuration      *textDuration `json:"round_duration"`
		SendWindow         *textDuration `json:"send_window"`
		SubmissionDeadline *textDuration `json:"submission_deadline"`
		ReleaseOffset      *textDuration `json:"release_offset"`
		ReleaseInterval    *textDuration `json:"release_interval"`
		ProjectionCount    *int          `json:"projection_count"`
		CellCount          *int          `json:"cell_count"`
		WriteCount         *int          `json:"write_count"`
		RoundCapacity      *int          `json:"round_capacity"`
		PeakRate           *int          `json:"peak_rate,omitempty"`
		MinDecoyRosterSize *int          `json:"min_decoy_roster_size"`
	}{
		(*textDuration)(&p.RoundDuration), (*textDuration)(&p.SendWindow), (*textDuration)(&p.SubmissionDeadline),
		(*textDuration)(&p.ReleaseOffset), (*textDuration)(&p.ReleaseInterval),
		&p.ProjectionCount, &p.CellCount, &p.WriteCount, &p.RoundCapacity, peakRate, &p.MinDecoyRosterSize,
	}
}

// MarshalJSON implements [json.Marshaler]. Durations are strings such as "250ms".
func (p Parameters) MarshalJSON() ([]byte, error) {
	if p.PeakRate == 0 {
		return json.Marshal(p.bindJSON(nil))
	}
	return json.Marshal(p.bindJSON(&p.PeakRate))
}

// UnmarshalJSON implements [json.Unmarshaler]. Absent fields keep their values.
func (p *Parameters) UnmarshalJSON(data []byte) error {
	return decodeObject(data, p.bindJSON(&p.PeakRate))
}
