package worker

import (
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
)

// maxRetainedBlockCount bounds the released blocks that a worker can send again.
const maxRetainedBlockCount = 3

// retainDelivery keeps a released block for the members that change to this worker.
func (f *fanout) retainDelivery(d delivery) {
	f.retained = append(f.retained[max(0, len(f.retained)+1-maxRetainedBlockCount):], d)
}

// resendBlocks answers the ResendHeight of the session's latest submission, so that
// the members of a failed worker need no catch-up connection. A session gets each
// block this way at most once, and none if it lacks a block older than retained.
// report has no round. The caller holds the worker's mutex.
func (s *Session) resendBlocks(retained []delivery, report protocol.Report) {
	fromHeight := s.header.ResendHeight
	s.header.ResendHeight = 0
	if fromHeight == 0 || len(retained) == 0 || fromHeight < retained[0].height {
		return
	}
	for _, d := range retained {
		if d.height < fromHeight || d.height <= s.resentHeight {
			continue
		}
		s.resentHeight, report.Height = d.height, d.height
		s.connection.Send(
			node.Frame{Kind: protocol.KindSummary, Prefix: protocol.EncodeHeader(report), Body: d.summary},
			node.Frame{Kind: protocol.KindPayload, Body: d.payload},
		)
	}
}
