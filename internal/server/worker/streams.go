package worker

import (
	"slices"
	"time"
)

const (
	// parityFactor is the usual size of a content's datagrams over that of the content.
	parityFactor = 1.1
	// maxStreamDuration bounds the memory for connections whose rate is too low to matter.
	maxStreamDuration = 2 * time.Second
)

// stream is a stripe that its connection sends at a rate of its own. It takes linkShare of the link until endTime.
type stream struct {
	linkShare float64
	endTime   time.Duration
}

// streamSet has the streams that had not ended at updateTime. If those were charged when they start, the
// link would be idle at first, and overloaded once the stripes of other connections join them.
type streamSet struct {
	streams    []stream
	totalShare float64
	updateTime time.Duration
}

// advanceTime returns the link time that the streams have taken since its previous call.
func (s *streamSet) advanceTime(now time.Duration) (usedDuration time.Duration) {
	s.totalShare = 0
	s.streams = slices.DeleteFunc(s.streams, func(active stream) bool {
		usedDuration += time.Duration(active.linkShare * float64(min(active.endTime, now)-s.updateTime))
		if active.endTime > now {
			s.totalShare += active.linkShare
		}
		return active.endTime <= now
	})
	s.updateTime = now
	return usedDuration
}

// addStream starts a stream that needs linkDuration of the whole link, unless the link has no room for
// half of linkShare. The link is then too full as often as it is too empty.
func (s *streamSet) addStream(linkDuration time.Duration, linkShare float64) (isAdded bool) {
	if s.totalShare+linkShare/2 > 1 {
		return false
	}
	duration := min(time.Duration(parityFactor*float64(linkDuration)/linkShare), maxStreamDuration)
	s.streams, s.totalShare = append(s.streams, stream{linkShare, s.updateTime + duration}), s.totalShare+linkShare
	return true
}
