package server

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/server/liveness"
	"meridian.example/meridian/ledger"
)

const (
	// redialInterval is the least time between two dials of one peer.
	redialInterval = 200 * time.Millisecond
	// silenceTimeout is how long a connection to a peer that is not live is kept.
	// After a partition a new connection is faster than TCP's retransmission.
	silenceTimeout = 2 * time.Second
	// unreachableTimeout is the time without a heartbeat after which an alarm names a peer. By
	// then a new connection has failed too, which gives the cause.
	unreachableTimeout = 2*silenceTimeout + liveness.FailureTimeout
	// firstContactTimeout replaces it for a peer that may still be starting.
	firstContactTimeout = 15 * time.Second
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
	// progressTime is that of the latest heartbeat in which the peer had this server's tip.
	progressTime time.Duration
	// alarmTime is when the peer counts as unreachable, unless it is live again by then.
	alarmTime time.Duration
	// failure is why the latest connection since the peer was live has ended.
	failure error
	// isReported is true while an alarm names the peer as unreachable.
	isReported bool
}

// outbound is the handler of a connection that only sends.
type outbound struct {
	connection node.Connection
	// closeCause is nil while the connection is open.
	closeCause atomic.Pointer[error]
}

// GetFrameLimit implements node.Handler.
func (o *outbound) GetFrameLimit(node.Kind) int { return -1 }

// HandleFrame implements node.Handler.
func (o *outbound) HandleFrame(node.Kind, []byte) error { return nil }

// HandleClose implements node.Handler.
func (o *outbound) HandleClose(cause error) { o.closeCause.Store(&cause) }

var (
	errNoAnswer    = errors.New("connection attempts get no answer: its machine is down, or a firewall or the network drops the packets")
	errNoHeartbeat = errors.New("it accepts connections but answers no heartbeat: its process or disk hangs, or it cannot dial this server")
)

// getFailure returns why a connection to a peer that is not live has been of no use.
func (o *outbound) getFailure() error {
	if cause := o.closeCause.Load(); cause != nil {
		return *cause
	}
	if queue, hasState := o.connection.(node.SendQueue); hasState && !queue.GetSendState().IsConnected {
		return errNoAnswer
	}
	return errNoHeartbeat
}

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
	s.resetReducerLinks()
	obsolete := s.links
	s.links = nil
	for _, id := range listPeers(s.identity) {
		peer, _ := s.tip.Configuration.GetServer(id)
		l := &link{peer: peer, alarmTime: s.options.Host.Now() + firstContactTimeout}
		if index := slices.IndexFunc(obsolete, func(l *link) bool { return l.peer == peer }); index >= 0 && previous.Key.Equal(s.identity.Key) {
			l = obsolete[index]
			obsolete = slices.Delete(obsolete, index, index+1)
		}
		l.id = id
		s.links = append(s.links, l)
	}
	for _, l := range obsolete {
		l.liveTime = s.options.Host.Now()
	}
	s.obsoleteLinks = append(s.obsoleteLinks, obsolete...)
}

// lingerDuration is the time in which an obsolete link delivers the block of its change, which a
// removed worker passes on to its members. Close would discard it.
const lingerDuration = time.Second

func (s *Server) closeObsoleteLinks(now time.Duration) {
	for len(s.obsoleteLinks) > 0 && now-s.obsoleteLinks[0].liveTime >= lingerDuration {
		s.obsoleteLinks[0].close()
		s.obsoleteLinks = s.obsoleteLinks[1:]
	}
}

// inspectLinks tells the detector what the peers' kernels show. That of an ended process has closed the
// connections of both directions and refused a new one, and that of a stalled process acknowledges heartbeats.
func (s *Server) inspectLinks() {
	for _, l := range s.links {
		l.progressTime = max(l.progressTime, s.detector.GetProgressTime(l.id, s.tip.Height))
		if l.failure != nil && l.outbound.closeCause.Load() != nil && !s.inbound.isConnected(l.peer.PublicKey) {
			s.detector.RecordExit(l.peer.PublicKey)
		}
		s.detector.InspectSilence(l.peer.PublicKey, l.isAcknowledged)
	}
}

// isAcknowledged reports whether the peer's kernel has acknowledged one of the last two heartbeats.
func (l *link) isAcknowledged() bool {
	if l.outbound == nil || l.outbound.closeCause.Load() != nil {
		return false
	}
	var state node.SendState
	if queue, hasState := l.outbound.connection.(node.SendQueue); hasState {
		state = queue.GetSendState()
	}
	return state.IsConnected && state.SilentDuration < liveness.FailureTimeout/2
}

// maintainLinks dials where needed and sends every peer a heartbeat.
func (s *Server) maintainLinks(now time.Duration) {
	s.updateDiagnostics(now)
	for _, l := range s.links {
		if s.detector.IsLive(l.id) {
			l.liveTime, l.alarmTime, l.failure = now, now+unreachableTimeout, nil
		}
		// A connection from before the peer's start is half-open or waits to retransmit.
		isObsolete := s.detector.GetStartTime(l.peer.PublicKey)-l.liveTime >= redialInterval
		if isObsolete || l.outbound == nil || l.outbound.closeCause.Load() != nil && now-l.dialTime >= redialInterval || now-l.liveTime >= silenceTimeout {
			if l.outbound != nil {
				l.failure = l.outbound.getFailure()
			}
			l.close()
			l.outbound, l.dialTime, l.liveTime = &outbound{}, now, now
			l.outbound.connection = s.options.Host.Dial(node.Endpoint{Address: l.peer.Address, LocalKey: s.identity.Key, RemoteKey: l.peer.PublicKey, IsUrgent: true}, l.outbound)
			if s.aggregator != nil {
				s.aggregator.RecordDial()
			}
		}
		s.send(&protocol.Message{Heartbeat: s.detector.BuildHeartbeat(l.peer.PublicKey)}, l.id)
	}
}
