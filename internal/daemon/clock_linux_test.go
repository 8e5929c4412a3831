package daemon

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/transport"
)

func TestFollowerHostIsNeverBehind(t *testing.T) {
	other := followerHost{transport.NewHost(), time.Hour}
	offset, _ := measureClockOffset(other)
	host := newFollowerHost(offset)
	if before, actual := other.Now(), host.Now(); actual < before || actual > other.Now()+time.Second {
		t.Errorf("the follower has the time %v, expected slightly more than %v", actual, before)
	}
}
