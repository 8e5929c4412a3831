package daemon

import (
	"math"
	"time"

	"golang.org/x/sys/unix"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/transport"
)

const clockSampleCount = 16

// measureClockOffset returns bounds of CLOCK_MONOTONIC, which all processes share, minus clock.Now.
func measureClockOffset(clock node.Clock) (lower, upper time.Duration) {
	lower, upper = math.MinInt64, math.MaxInt64
	for range clockSampleCount {
		var reading unix.Timespec
		startTime := clock.Now()
		must.Succeed(unix.ClockGettime(unix.CLOCK_MONOTONIC, &reading))
		lower, upper = max(lower, time.Duration(reading.Nano())-clock.Now()), min(upper, time.Duration(reading.Nano())-startTime)
	}
	return lower, upper
}

// followerHost has the monotonic time of another process, and is never behind it. Only its clock is used.
type followerHost struct {
	node.Host
	offset time.Duration
}

// newFollowerHost takes the other process's lower result of measureClockOffset.
func newFollowerHost(otherOffset time.Duration) followerHost {
	host := transport.NewHost()
	_, ownOffset := measureClockOffset(host)
	return followerHost{host, ownOffset - otherOffset}
}

// Now implements node.Clock.
func (h followerHost) Now() time.Duration { return h.Host.Now() + h.offset }
