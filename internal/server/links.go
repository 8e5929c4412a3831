package server

import (
	"slices"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

const (
	// redialInterval is the least time between two dials of one peer.
	redialInterval = 200 * time.Millisecond
	// silenceTimeout is how long a connection to a peer that is not live is kept.
	// After a partition a new connection is faster than TCP's retransmission.
	silenceTimeout = 2 * time.Second
)

// link is the sending side toward one peer. The peer sends on a connection of its own.
type link struct {
	id   ledger.ServerID
	peer ledger.Server
	// outbound is nil before the first dial.
	outbound *outbound
	dialTime time.Duration
	// liveTime is the latest of dialTime and the last time that the peer was live.
	liveTime time.Duration
}

// outbound is the handler of a connection that only sends.
type outbound struct {
	connection node.Connection
	isClosed   atomic.Bool
}

// GetFrameLimit implements node.Handler.
func (o *outbound) GetFrameLimit(node.Kind) int { return -1 }

// HandleFrame implements node.Handler.
func (o *outbound) HandleFrame(node.Kind, []byte) error { return nil }

// HandleClose implements node.Handler.
func (o *outbound) HandleClose(error) { o.isClosed.Store(true) }

func (l *link) close() {
	if l.outbound != nil {
		l.outbound.connection.Close()
	}
}

func (l *link) sendFrames(frames ...node.Frame) {
	if l.outbound != nil && len(frames) > 0 {
		l.outbound.connection.Send(frames...)
	}
}

func (s *Server) findLink(id ledger.ServerID) *link {
	if index := slices.IndexFunc(s.links, func(l *link) bool { return l.id == id }); index >= 0 {
		return s.links[index]
	}
	return nil
}

// listPeers returns the servers that identity exchanges messages with. Replicas
// form a full mesh, and a stand-alone worker is linked to its group's replicas.
func listPeers(identity *protocol.Identity) []ledger.ServerID {
	if identity == nil {
		return nil
	}
	configuration, self := identity.Configuration, identity.Self
	var peers []ledger.ServerID
	for group := range uint8(ledger.GroupCount) {
		for _, id := range configuration.ListServers(group) {
			isReplica, isPeerReplica := configuration.IsReplica(self), configuration.IsReplica(id)
			if id != self && (isReplica && isPeerReplica || group == self.Group && (isReplica || isPeerReplica)) {
				peers = append(peers, id)
			}
		}
	}
	return peers
}

// configureLinks rebuilds the links after a change from the previous identity.
// Connections whose keys and address are unchanged stay open.
func (s *Server) configureLinks(previous *protocol.Identity) {
	obsolete := s.links
	s.links = nil
	for _, id := range listPeers(s.identity) {
		peer, _ := s.tip.Configuration.GetServer(id)
		l := &link{peer: peer}
		if index := slices.IndexFunc(obsolete, func(l *link) bool { return l.peer == peer }); index >= 0 && previous.Key.Equal(s.identity.Key) {
			l = obsolete[index]
			obsolete = slices.Delete(obsolete, index, index+1)
		}
		l.id = id
		s.links = append(s.links, l)
	}
	for _, l := range obsolete {
		l.close()
	}
}

// maintainLinks dials where needed and sends every peer a heartbeat.
func (s *Server) maintainLinks(now time.Duration) {
	for _, l := range s.links {
		if s.detector.IsLive(l.id) {
			l.liveTime = now
		}
		// A connection from before the peer's start is half-open or waits to retransmit.
		isObsolete := s.detector.GetStartTime(l.peer.PublicKey)-l.liveTime >= redialInterval
		if isObsolete || l.outbound == nil || l.outbound.isClosed.Load() && now-l.dialTime >= redialInterval || now-l.liveTime >= silenceTimeout {
			l.close()
			l.outbound, l.dialTime, l.liveTime = &outbound{}, now, now
			l.outbound.connection = s.options.Host.Dial(node.Endpoint{Address: l.peer.Address, LocalKey: s.identity.Key, RemoteKey: l.peer.PublicKey}, l.outbound)
		}
		s.send(&protocol.Message{Heartbeat: s.detector.BuildHeartbeat(l.peer.PublicKey)}, l.id)
	}
}
