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
	// KindLatePart is a [SubmissionHeader] and the part of a share that carries a member's writes.
	KindLatePart
	// KindSummary is a [Report] and a delivery.Announcement, unless the round has no block, from a worker.
	KindSummary
	// KindStripe is a stripe of a delivery.Content from a worker.
	KindStripe
	// KindBlockRequest is a [BlockRequest] from any node to a replica.
	KindBlockRequest
	// KindBlockResponse is a [BlockResponse] from a replica.
	KindBlockResponse
	// KindServerMessage is a [Message] between two servers.
	KindServerMessage
	// KindEarlyPart is a [SubmissionHeader] and the part of a share that depends on no entry.
	// It precedes the late part on the same connection, usually by most of a round.
	KindEarlyPart
	// KindSessionKeys is a [MemberKeys] from a worker, after its first welcome and whenever it has new keys.
	KindSessionKeys
)

// MaxServerFrameSize bounds a frame from one authenticated server to another.
const MaxServerFrameSize = 64 << 20

// IsSharePart reports whether kind is that of an early or a late part.
func IsSharePart(kind node.Kind) bool { return kind == KindEarlyPart || kind == KindLatePart }
