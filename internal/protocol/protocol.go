// Package protocol defines the frames that members and servers exchange, and the
// timing rules that both sides derive from the configuration. The ALPN name of
// the TLS connection versions all of them.
package protocol

import (
	"meridian.example/meridian/internal/node"
)

// The kinds of frames.
const (
	// KindWelcome is a [Welcome] from a worker to a member.
	KindWelcome node.Kind = iota + 1
	// KindSubmission is a [SubmissionHeader] and a DPF share from a member.
	KindSubmission
	// KindSummary is a [Report] and a padded ledger.Summary from a worker.
	KindSummary
	// KindPayload is a padded ledger.Block from a worker.
	KindPayload
	// KindBlockRequest is a [BlockRequest] from any node to a replica.
	KindBlockRequest
	// KindBlockResponse is a [BlockResponse] from a replica.
	KindBlockResponse
	// KindServerMessage is a [Message] between two servers.
	KindServerMessage
	// KindBatch is the padded Entries of a [Batch] from a worker. It has the size of
	// a payload frame, and replaces that frame.
	KindBatch
	// KindKeys is the padded Keys for the connection's latest batch frame. It is empty
	// after a payload frame, so that a round has the same size with either.
	KindKeys
)

// MaxServerFrameSize bounds a frame from one authenticated server to another.
const MaxServerFrameSize = 64 << 20
