package server

import (
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/ledger"
)

// getReducerLink returns an open link to another stand-alone worker of the group, or nil if the
// group has no such server. Such a link carries only slices of tables, and no heartbeats.
func (s *Server) getReducerLink(id ledger.ServerID) *link {
	peer, isFound := s.tip.Configuration.GetServer(id)
	if !isFound || id.Group != s.identity.Self.Group {
		return nil
	}
	l, now := s.reducerLinks[id.Index], s.options.Host.Now()
	if l == nil || l.outbound.closeCause.Load() != nil && now-l.dialTime >= redialInterval {
		l = &link{id: id, peer: peer, outbound: &outbound{}, dialTime: now}
		l.outbound.connection = s.options.Host.Dial(node.Endpoint{Address: peer.Address, LocalKey: s.identity.Key, RemoteKey: peer.PublicKey, IsUrgent: true}, l.outbound)
		s.reducerLinks[id.Index] = l
	}
	return l
}

// closeReducerLinks follows the aggregator's request for slices that were sent to reducers. That is
// the only evidence of a connection that is half-open or waits to retransmit.
func (s *Server) closeReducerLinks(reducers []ledger.ServerID) {
	for _, id := range reducers {
		if l := s.reducerLinks[id.Index]; l != nil && s.options.Host.Now()-l.dialTime >= silenceTimeout {
			l.close()
			s.reducerLinks[id.Index] = nil
		}
	}
}

// resetReducerLinks follows a change of the configuration, which may move indices and keys.
func (s *Server) resetReducerLinks() {
	for index, l := range s.reducerLinks {
		if l != nil {
			l.close()
			s.reducerLinks[index] = nil
		}
	}
}
