package protocol

import (
	"encoding/binary"
	"fmt"
	"time"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/protocol/delivery"
	"meridian.example/meridian/ledger"
)

// Outcome is the result of one member's submission in one round. Bit g, for g
// below ledger.GroupCount, is set if group g may have caused a miss.
type Outcome uint8

const (
	// OutcomeUnknown means that the round's audit did not finish.
	OutcomeUnknown Outcome = 0
	// OutcomeMismatch means that all groups had a share and the audit failed,
	// which does not identify a group.
	OutcomeMismatch Outcome = 1<<ledger.GroupCount - 1
	// OutcomeAccepted means that the submission passed the audit.
	OutcomeAccepted Outcome = 1 << ledger.GroupCount
)

// BlameGroup returns the outcome of a submission that group lacked.
func BlameGroup(group uint8) Outcome { return 1 << group }

// IsBlamed reports whether group may have caused the miss.
func (o Outcome) IsBlamed(group uint8) bool { return o&BlameGroup(group) != 0 }

// Welcome is the first frame from a worker that is ready to serve the member. The
// worker sends a second one once it can set IsConfirmed.
type Welcome struct {
	// SendTime is the worker's ledger time in Unix nanoseconds.
	SendTime int64
	// Height is the worker's certified height.
	Height uint64
	// IsConfirmed means that no block above Height had been certified when the
	// connection opened, according to a majority of the group's replicas.
	IsConfirmed bool
}

// ProbeSequence is the ConfigurationSequence of a submission that has zeros instead of
// a share. A worker answers it like any submission for another configuration.
const ProbeSequence = ^uint64(0)

// SubmissionHeader precedes each part of a share. Only a late part has Stripe, ResendHeight and Height.
type SubmissionHeader struct {
	Round uint64
	// ConfigurationSequence identifies the configuration that the share is for.
	ConfigurationSequence uint64
	// Stripe is the part of each block that this worker should send.
	Stripe delivery.Stripe
	// ResendHeight is 0, or the first block that the member lacks after it has lost a
	// source of stripes.
	ResendHeight uint64
	// Height is the member's verified tip. The member takes no part in a round of
	// servers that lack it.
	Height      uint64
	Incarnation Incarnation
	// IsUpgradeStaged means that the member has the executable of the next protocol.
	IsUpgradeStaged bool
	// IsMuted, in a late part, means that the member's frames may not have allowed it an attempt. It never depends on the outbox.
	IsMuted bool
}

// Report is the part of a summary frame that is specific to one member.
type Report struct {
	// SendTime is the worker's ledger time in Unix nanoseconds.
	SendTime int64
	// Height is the height of the frame's summary. In a filler frame it is the
	// worker's certified height.
	Height uint64
	// ArrivalTime is the worker's ledger time when the member's latest
	// submission arrived, which was for SubmissionRound.
	ArrivalTime     int64
	SubmissionRound uint64
	// Round is the round that Outcome describes. It is 0 if the frame only
	// delivers a block, or shows that the worker runs.
	Round   uint64
	Outcome Outcome
	// PausedGroups has bit g set if the worker knows that group g has no quorum. It also names the worker's
	// own group if the worker may lack more than one block, and the report then bounds no height.
	PausedGroups uint8
	// IsNextBlockSigned means that the worker's group may have signed the block after Height,
	// so that replicas in another partition may have certified it.
	IsNextBlockSigned bool
	// IsDuplicate means that the latest submission was ignored, because another process
	// with the member's key submitted here before it and still does.
	IsDuplicate bool
	// LatePartsDuration is the time for which the late parts of one round occupy the worker's link.
	LatePartsDuration time.Duration
	// FallbackShift is the worker's request for admission.Schedule.WithFallback, or admission.OnsetShift.
	FallbackShift uint8
	// Ejected has the servers of all groups that members should leave, as far as the worker knows.
	Ejected ServerSet
}

// The encoded sizes of the fixed-layout headers.
const (
	WelcomeSize          = 17
	SubmissionHeaderSize = 44
	ReportSize           = 149
)

// FixedHeader is a header that is encoded as its big-endian fields in order.
type FixedHeader interface {
	Welcome | SubmissionHeader | Report
}

// EncodeHeader returns the encoding of header.
func EncodeHeader[T FixedHeader](header T) []byte {
	return must.Get(binary.Append(nil, binary.BigEndian, &header))
}

// DecodeHeader decodes the header at the start of frame and returns the rest.
func DecodeHeader[T FixedHeader](frame []byte) (header T, rest []byte, err error) {
	size, err := binary.Decode(frame, binary.BigEndian, &header)
	if err != nil {
		return header, nil, fmt.Errorf("decode %T from %d bytes: %w", header, len(frame), err)
	}
	return header, frame[size:], nil
}
