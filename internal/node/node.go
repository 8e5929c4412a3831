// Package node defines the boundary between protocol logic and its environment.
//
// Servers and members are passive objects: they read the clock and open
// connections through a [Host], receive frames through a [Handler], and do timed
// work in a Tick method. Package transport implements the environment with TLS
// sockets and the system clock. The simulator implements it on one goroutine.
package node

import (
	"crypto/ed25519"
	"time"
)

// FrameHeaderSize is the size of the kind byte and the big-endian 32-bit body
// length that precede every frame on a connection.
const FrameHeaderSize = 5

// Kind identifies the format of a frame's body.
type Kind uint8

// Frame is an outgoing message. The receiver gets Prefix and Body concatenated,
// so one Body can be shared by the frames of many connections. Neither slice may
// be modified after Send.
type Frame struct {
	Kind   Kind
	Prefix []byte
	Body   []byte
	// IsPooled transfers ownership of Body to the connection, which passes it
	// to ReleaseBuffer once the frame is written or dropped.
	IsPooled bool
	// IsPublic lets the connection send most of Body without encryption or authentication. Body
	// must be no secret from the network, and the receiver must verify it by other means.
	IsPublic bool
}

// Size returns the number of bytes that the frame occupies before encryption.
func (f Frame) Size() int { return FrameHeaderSize + len(f.Prefix) + len(f.Body) }

// Connection is an ordered, authenticated stream of frames. Its methods are safe
// for concurrent use, never block, and never call the Handler synchronously.
type Connection interface {
	// Send queues frames, also while the connection is still being established.
	// It closes the connection if the bounded send queue overflows.
	Send(frames ...Frame)
	// Close drops queued frames and ends the connection. It is idempotent.
	Close()
}

// SendState describes the sending side of a connection. It follows from the acknowledgments
// of the peer's kernel, which do not depend on the load of the peer's process.
type SendState struct {
	// IsConnected is true once the peer's kernel has accepted the connection.
	IsConnected bool
	// AcknowledgedBytes counts from the start of the connection. PendingBytes follow them.
	AcknowledgedBytes, PendingBytes uint64
	// SilentDuration is the time since the latest acknowledgment.
	SilentDuration time.Duration
	MinRoundTrip   time.Duration
	// InputAge is the time since the latest data of the peer has reached this machine, or 0 if that is unknown.
	InputAge time.Duration
	// HasParity is true if the frames travel as datagrams with parity, so that a light loss delays none.
	// The peer's process then acknowledges them, and AcknowledgedBytes is 0.
	HasParity bool
	// PacingRate, unless 0, is the most bytes per second, with parity, that a server's connection sends.
	PacingRate float64
}

// SendQueue is optionally implemented by a Connection.
type SendQueue interface {
	GetSendState() SendState
}

// Handler receives the events of one connection. Calls for one connection are
// sequential. Calls for different connections may be concurrent.
type Handler interface {
	// GetFrameLimit returns the largest valid body size for kind, or a negative
	// value if kind is not allowed. A frame above the limit closes the
	// connection before its body is allocated.
	GetFrameLimit(kind Kind) int
	// HandleFrame takes ownership of body, which comes from AcquireBuffer.
	// An error closes the connection.
	HandleFrame(kind Kind, body []byte) error
	// HandleClose is the last call, made exactly once, also after a failed dial
	// and after Connection.Close.
	HandleClose(cause error)
}

// InputPredictor is optionally implemented by the Handler of a periodic connection,
// whose host may otherwise postpone reading whatever follows the first reply to a write.
type InputPredictor interface {
	// IsInputDue reports, after HandleFrame, whether another frame is about to arrive.
	IsInputDue() bool
}

// Priority orders the work for untrusted peers on a busy host. Lower values go first.
type Priority uint8

// The values of Priority. Work for trusted peers precedes all of them.
const (
	// PriorityUrgent is for input that the current round waits for, and for outgoing frames.
	PriorityUrgent Priority = iota
	// PriorityNormal is for input of a later round.
	PriorityNormal
	// PriorityHandshake is for peers that are not authenticated yet.
	PriorityHandshake
	// PriorityCount is the number of priorities.
	PriorityCount = iota
)

// Prioritizer is optionally implemented by the Handler of an accepted connection.
type Prioritizer interface {
	// GetPriority returns the priority of the next frame.
	GetPriority() Priority
	// CanBlock reports whether HandleFrame can wait for a disk or a long-held lock for kind.
	CanBlock(kind Kind) bool
}

// TrustReporter is optionally implemented by the Handler of an accepted connection.
type TrustReporter interface {
	// IsTrusted reports whether progress relies on the peer anyway. The listener then
	// exempts it from the bound on the memory that all other peers share.
	IsTrusted() bool
}

// Endpoint describes an outgoing connection.
type Endpoint struct {
	Address string
	// LocalKey authenticates the dialing node.
	LocalKey ed25519.PrivateKey
	// RemoteKey is the Ed25519 key that the server must prove. The zero value
	// accepts any server, and is only valid for fetching certified blocks.
	RemoteKey [ed25519.PublicKeySize]byte
	// IsPeriodic marks a connection that carries a few frames per round and sends
	// them only during Tick. The host may delay its frames to hide the node's load.
	IsPeriodic bool
	// IsUrgent marks any other connection whose packets should pass those that wait in the machine's own queue.
	IsUrgent bool
}

// Clock reads a node's two local clocks.
type Clock interface {
	// Now returns the monotonic time since an arbitrary origin. It is positive.
	Now() time.Duration
	// WallTime returns the calendar time without a monotonic reading. It may be
	// wrong and may jump.
	WallTime() time.Time
}

// MaxDialPause is how long a Dial can pause the private work of a member without interruption.
const MaxDialPause = 150 * time.Millisecond

// Host is the environment of one node.
type Host interface {
	Clock
	// Dial returns immediately and connects in the background.
	Dial(endpoint Endpoint, handler Handler) Connection
}

// Acceptor decides on the incoming connections of a server. Its methods are safe
// for concurrent use.
type Acceptor interface {
	// GetLocalKey returns the key that authenticates the server at present.
	GetLocalKey() ed25519.PrivateKey
	// IsAuthorized reports whether remoteKey may complete a handshake.
	IsAuthorized(remoteKey [ed25519.PublicKeySize]byte) bool
	// Accept returns the handler of a connection whose peer has proved
	// remoteKey. An error closes the connection. The Acceptor must bound the
	// connections of each key.
	Accept(remoteKey [ed25519.PublicKeySize]byte, connection Connection) (Handler, error)
}
