package worker

import (
	"meridian.example/meridian/internal/protocol"
)

// maxRetainedBlockCount bounds the released blocks that a worker can send again.
const maxRetainedBlockCount = 3

// retainDelivery keeps a released block for the members that change to this worker.
func (f *fanout) retainDelivery(d delivery) {
	f.retained = append(f.retained[max(0, len(f.retained)+1-maxRetainedBlockCount):], d)
}

// takeResends answers the ResendHeight of the session's latest submission, so that
// the members of a failed worker need no catch-up connection. A session gets each
// block this way at most once, and none if it lacks a block older than retained.
// report has no round. The caller holds the worker's mutex.
func (s *Session) takeResends(retained []delivery, report protocol.Report) (frames []memberFrames) {
	fromHeight := s.header.ResendHeight
	s.header.ResendHeight = 0
	if fromHeight == 0 || len(retained) == 0 || fromHeight < retained[0].height {
		return nil
	}
	for _, d := range retained {
		if d.height < fromHeight || d.height <= s.resentHeight {
			continue
		}
		s.resentHeight, report.Height = d.height, d.height
		frames = append(frames, memberFrames{session: s, report: report, summary: d.summary, shared: d.payload})
	}
	return frames
}
