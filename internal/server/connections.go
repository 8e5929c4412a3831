package server

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/catchup"
	"meridian.example/meridian/internal/protocol/witness"
	"meridian.example/meridian/internal/server/worker"
	"meridian.example/meridian/ledger"
)

// maxConnectionsPerKey bounds the incoming connections of one member or server.
// A further one replaces the oldest. A member needs up to four, and a second node with
// its key must not displace them.
const maxConnectionsPerKey = 8

// maxPartSize bounds a part of a share under every configuration that can run.
const maxPartSize = 6 << 20

// inboundConnections tracks the accepted connections by the peer's key.
type inboundConnections struct {
	mutex sync.Mutex
	byKey map[ledger.PublicKey][]*inbound
	// checkedSequence is the configuration that all keys were last checked against. The
	// server's mutex guards it.
	checkedSequence uint64
}

// inbound is the handler of one accepted connection.
type inbound struct {
	server     *Server
	key        ledger.PublicKey
	connection node.Connection
	requester  catchup.Requester
	// session is nil if the peer is a server, or has a retired or unknown key.
	session *worker.Session
	// guest is nil unless the key is unknown.
	guest *guest
	// evidenceLimiter is nil before a member's first proof.
	evidenceLimiter *rate.Limiter
	// claimedHeight is the unverified tip in the member's latest proof.
	claimedHeight atomic.Uint64
	// uploadCredit is the number of uploads that the member has been asked for and has not sent.
	uploadCredit atomic.Int32
}

func isAuthorized(configuration *ledger.Configuration, key ledger.PublicKey) bool {
	_, isMember := configuration.FindMember(key)
	_, isServer := configuration.FindServer(key)
	return isMember || isServer
}

// GetLocalKey implements node.Acceptor.
func (s *Server) GetLocalKey() ed25519.PrivateKey {
	if identity := s.GetStatus().Identity; identity != nil {
		return identity.Key
	}
	keys := s.options.Keyring.SigningKeys
	return keys[len(keys)-1]
}

// IsAuthorized implements node.Acceptor.
func (s *Server) IsAuthorized(remoteKey [ed25519.PublicKeySize]byte) bool {
	return isAuthorized(s.GetStatus().Tip.Configuration, remoteKey) || s.findRetirement(remoteKey) != 0 || s.canAcceptGuest()
}

// findRetirement is catchup.Responder.FindRetirement, or 0 on a stand-alone worker.
func (s *Server) findRetirement(key ledger.PublicKey) uint64 {
	if s.responder == nil {
		return 0
	}
	return s.responder.FindRetirement(key)
}

// Accept implements node.Acceptor.
func (s *Server) Accept(remoteKey [ed25519.PublicKeySize]byte, connection node.Connection) (node.Handler, error) {
	configuration := s.GetStatus().Tip.Configuration
	in := &inbound{server: s, key: remoteKey, connection: connection}
	if member, isMember := configuration.FindMember(in.key); isMember {
		in.session = s.worker.OpenSession(member, in.key, connection)
	} else if _, isServer := configuration.FindServer(in.key); isServer {
		in.requester.IsServer = true
	} else if height := s.findRetirement(in.key); height != 0 {
		in.requester.RetirementHeight = height
	} else if s.canAcceptGuest() {
		in.guest = &guest{openTime: s.options.Host.Now(), sequence: configuration.Sequence}
		s.guestCount.Add(1)
	} else {
		return nil, fmt.Errorf("key %s is not in configuration %d", in.key, configuration.Sequence)
	}
	s.inbound.add(in)
	return in, nil
}

func (c *inboundConnections) add(in *inbound) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.byKey == nil {
		c.byKey = map[ledger.PublicKey][]*inbound{}
	}
	open := c.byKey[in.key]
	if len(open) == maxConnectionsPerKey {
		open[0].connection.Close()
		open = slices.Delete(open, 0, 1)
	}
	c.byKey[in.key] = append(open, in)
}

func (c *inboundConnections) remove(in *inbound) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.byKey[in.key] = slices.DeleteFunc(c.byKey[in.key], func(other *inbound) bool { return other == in })
	if len(c.byKey[in.key]) == 0 {
		delete(c.byKey, in.key)
	}
}

func (c *inboundConnections) isConnected(key ledger.PublicKey) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.byKey[key]) > 0
}

// closeUnauthorized ends the connections of keys that configuration has dropped.
func (c *inboundConnections) closeUnauthorized(configuration *ledger.Configuration) {
	if c.checkedSequence == configuration.Sequence {
		return
	}
	c.checkedSequence = configuration.Sequence
	for _, in := range c.list(func(in *inbound) bool { return !isAuthorized(configuration, in.key) }) {
		in.connection.Close()
	}
}

// list returns the connections that satisfy isIncluded, in a reproducible order.
func (c *inboundConnections) list(isIncluded func(*inbound) bool) (included []*inbound) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, open := range c.byKey {
		for _, in := range open {
			if isIncluded(in) {
				included = append(included, in)
			}
		}
	}
	slices.SortStableFunc(included, func(a, b *inbound) int { return bytes.Compare(a.key[:], b.key[:]) })
	return included
}

// isMember includes guests, which may be members of a later configuration.
func (in *inbound) isMember() bool { return in.session != nil || in.guest != nil }

// GetFrameLimit implements node.Handler.
func (in *inbound) GetFrameLimit(kind node.Kind) int {
	switch {
	case in.guest != nil:
		return in.getGuestFrameLimit(kind)
	case in.requester.RetirementHeight != 0 && kind != protocol.KindBlockRequest:
		return -1
	case protocol.IsSharePart(kind) && in.session != nil:
		return in.getSubmissionLimit()
	case kind == witness.KindProof || kind == witness.KindFork:
		return witness.MaxEvidenceSize
	case kind == witness.KindUpload && (in.session == nil || in.uploadCredit.Load() > 0):
		return witness.MaxUploadFrameSize
	case kind == protocol.KindServerMessage && in.session == nil:
		return protocol.MaxServerFrameSize
	case kind == protocol.KindBlockRequest && in.server.responder != nil:
		return catchup.MaxRequestSize
	}
	return -1
}

// getSubmissionLimit keeps the connections of members whose shares are those of a
// configuration that the server has lost, and is fetching from them.
func (in *inbound) getSubmissionLimit() int {
	limit := in.session.GetFrameLimit()
	if in.server.GetStatus().IsRestoring {
		return max(limit, maxPartSize)
	}
	return limit
}

// HandleFrame implements node.Handler.
func (in *inbound) HandleFrame(kind node.Kind, body []byte) error {
	if protocol.IsSharePart(kind) && in.session != nil {
		return in.session.HandleFrame(kind, body)
	}
	defer node.ReleaseBuffer(body)
	switch kind {
	case protocol.KindEarlyPart, protocol.KindLatePart:
		return in.answerGuest(kind, body)
	case witness.KindProof, witness.KindFork:
		return in.handleEvidence(kind, body)
	case witness.KindUpload:
		return in.handleUpload(body)
	case protocol.KindBlockRequest:
		return in.server.responder.HandleRequest(&in.requester, body, func(response node.Frame) {
			in.server.worker.ReserveLink(response.Size())
			in.connection.Send(response)
		})
	}
	message := new(protocol.Message)
	if err := codec.Unmarshal(body, message); err != nil {
		return err
	}
	return in.server.runLocked(func() error {
		in.server.handleMessage(in.key, message)
		return nil
	})
}

// HandleClose implements node.Handler.
func (in *inbound) HandleClose(cause error) {
	in.server.inbound.remove(in)
	switch {
	case in.session != nil:
		in.session.Close()
	case in.guest != nil:
		in.server.guestCount.Add(-1)
	default:
		in.server.recorder.Logger.Debug("server connection closed", "key", in.key, "cause", cause)
	}
}
