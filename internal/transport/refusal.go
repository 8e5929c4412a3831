package transport

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
)

// The alerts of RFC 8446, section 6, with which a Listener refuses a peer.
const (
	alertBadCertificate        tls.AlertError = 42
	alertNoApplicationProtocol tls.AlertError = 120
)

var (
	// ErrVersionMismatch means that the two programs have no wire protocol in common.
	ErrVersionMismatch = errors.New("the peer does not speak wire protocol " + ApplicationProtocol + ": upgrade the older of the two programs")
	// ErrKeyRefused means that the peer does not authorize the local key.
	ErrKeyRefused = errors.New("the peer refuses this node's key: in the peer's configuration it is revoked, replaced or not yet admitted")
)

// explainCause adds the meaning to the errors with which a peer ends a connection.
func explainCause(cause error) error {
	if errors.Is(cause, io.EOF) {
		return fmt.Errorf("the peer closed the connection: %w", cause)
	}
	// crypto/tls does not export the type of a received alert.
	if remote, ok := errors.AsType[*net.OpError](cause); ok && remote.Op == "remote error" {
		switch remote.Err.Error() {
		case alertNoApplicationProtocol.Error():
			return ErrVersionMismatch
		case alertBadCertificate.Error():
			return ErrKeyRefused
		}
	}
	return cause
}
