package transport

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"math/big"
	"sync"
	"time"

	"meridian.example/meridian/internal/version"
)

// ApplicationProtocol is the ALPN name, and the version of the frame format.
var ApplicationProtocol = fmt.Sprint("meridian/", version.Protocol)

type publicKey = [ed25519.PublicKeySize]byte

// newTLSConfig returns the settings of both clients and servers. A certificate
// only carries a key: isAuthorized replaces the verification of chain, name and
// dates, and crypto/tls verifies that the peer holds the private key.
func newTLSConfig(isAuthorized func(publicKey) bool) *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		NextProtos:                  []string{ApplicationProtocol},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		InsecureSkipVerify:          true,
		ClientAuth:                  tls.RequireAnyClientCert,
		VerifyConnection: func(state tls.ConnectionState) error {
			if state.NegotiatedProtocol != ApplicationProtocol {
				return fmt.Errorf("ALPN protocol is %q, expected %q", state.NegotiatedProtocol, ApplicationProtocol)
			}
			key, err := getPeerKey(state)
			if err == nil && !isAuthorized(key) {
				return fmt.Errorf("%w: %x", ErrUnauthorized, key)
			}
			return err
		},
	}
}

func getPeerKey(state tls.ConnectionState) (publicKey, error) {
	if count := len(state.PeerCertificates); count != 1 {
		return publicKey{}, fmt.Errorf("peer sent %d certificates, expected 1", count)
	}
	key, ok := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	if !ok {
		return publicKey{}, fmt.Errorf("peer key algorithm is %s, expected Ed25519", state.PeerCertificates[0].PublicKeyAlgorithm)
	}
	return publicKey(key), nil
}

// certificateCache holds the certificate of the most recently used key.
type certificateCache struct {
	mutex       sync.Mutex
	certificate *tls.Certificate
}

// getCertificate returns a self-signed certificate for key. Only the key and the
// signature vary, so the size of a handshake does not identify a node.
func (c *certificateCache) getCertificate(key ed25519.PrivateKey) (*tls.Certificate, error) {
	if len(key) != ed25519.PrivateKeySize {
		return nil, fmt.Errorf("local key has %d bytes, expected %d", len(key), ed25519.PrivateKeySize)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.certificate != nil && key.Equal(c.certificate.PrivateKey) {
		return c.certificate, nil
	}
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1),
		NotBefore:    time.Unix(0, 0),
		NotAfter:     time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC),
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("create certificate: %w", err)
	}
	c.certificate = &tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}
	return c.certificate, nil
}
