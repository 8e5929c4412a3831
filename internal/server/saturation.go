package server

import "time"

// busyMeter holds the totals from which isSaturated derives the use of the processors.
type busyMeter struct {
	// lockedDuration is the total time for which runLocked has held the mutex.
	lockedDuration time.Duration
	// sampledDuration was the total busy time at the monotonic sampleTime.
	sampledDuration, sampleTime time.Duration
}

// isSaturated reports whether the server could not have carried twice its load since the previous call.
func (s *Server) isSaturated() bool {
	now, busyDuration := s.options.Host.Now(), s.busy.lockedDuration
	if s.options.GetBusyDuration != nil {
		busyDuration += s.options.GetBusyDuration()
	}
	isBusy := 2*(busyDuration-s.busy.sampledDuration) > now-s.busy.sampleTime
	s.busy.sampledDuration, s.busy.sampleTime = busyDuration, now
	return isBusy || s.detector.IsCongested()
}
