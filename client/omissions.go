package client

import (
	"context"
	"io"
	"net/http"
	"strings"
)

// OmissionsHeader is the header of a disclosure's response that holds its omissions as a JSON array.
const OmissionsHeader = "Meridian-Omissions"

// OmissionKind is the cause of an [Omission]. Later versions may add kinds.
type OmissionKind string

// The kinds of omissions.
const (
	// OmissionUnscannedBlocks means that the node never had some blocks, or lost their archive.
	OmissionUnscannedBlocks OmissionKind = "unscanned_blocks"
	// OmissionMissingKey means that the node scanned some blocks without the member's key of that time.
	OmissionMissingKey OmissionKind = "missing_key"
	// OmissionLostOutbox means that the node scanned some blocks without the outbox of that
	// time, which alone identifies public entries.
	OmissionLostOutbox OmissionKind = "lost_outbox"
	// OmissionUnknownRecipients means that a filter by recipient cannot be applied to some sent records.
	OmissionUnknownRecipients OmissionKind = "unknown_recipients"
	// OmissionMissingBodies means that the node knows some saved submissions, but not their bodies.
	OmissionMissingBodies OmissionKind = "missing_bodies"
	// OmissionUnprovableRecords means that a disclosure lacks matches for which the node has no proof.
	OmissionUnprovableRecords OmissionKind = "unprovable_records"
	// OmissionHeldRecords means that saved records wait for an earlier one of their author. A list
	// that continues from the answer's cursor gets them once they are released.
	OmissionHeldRecords OmissionKind = "held_records"
	// OmissionExcludedCorrections means that a disclosure's filter excludes corrections of its records.
	OmissionExcludedCorrections OmissionKind = "excluded_corrections"
	// OmissionBlockedSender means that the member has chosen not to keep the records of a sender.
	OmissionBlockedSender OmissionKind = "blocked_sender"
	// OmissionBehind means that the node may lack the latest blocks. A stale read has it, and
	// so does the outbox of a node that is cut off.
	OmissionBehind OmissionKind = "behind"
)

// Omission describes records that may match a filter, and that an answer lacks.
type Omission struct {
	Kind OmissionKind `json:"kind"`
	// Detail is a sentence for the user.
	Detail string `json:"detail"`
	// Count, unless 0, is an upper bound of the number of such records.
	Count int `json:"count,omitempty"`
	// FirstHeight and LastHeight, unless 0, bound the blocks that may hold them.
	FirstHeight uint64 `json:"first_height,omitempty"`
	LastHeight  uint64 `json:"last_height,omitempty"`
}

// DismissOutboxLoss stops the reports of [OmissionLostOutbox] for past losses. It needs the full token.
func (c *Client) DismissOutboxLoss(ctx context.Context) error {
	return c.copyResponse(ctx, io.Discard, request{method: http.MethodDelete, path: "/v1/omissions/" + string(OmissionLostOutbox)})
}

// IncompleteError reports an answer that is valid, but may lack records.
type IncompleteError struct{ Omissions []Omission }

// Error implements error.
func (e *IncompleteError) Error() string {
	lines := []string{"the result may be incomplete:"}
	for _, omission := range e.Omissions {
		lines = append(lines, omission.Detail)
	}
	return strings.Join(lines, "\n")
}
