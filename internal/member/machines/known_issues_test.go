package machines

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/testutil"
)

// Every probe succeeds, but one takes probeDuration, as behind the syncs or the computation of a busy private process.
func TestKnownIssueSlowProbeCausesAFailover(t *testing.T) {
	errVisibleLoad := errors.New("the duration of private work decides whether a failover occurs")
	listPreemptions := func(probeDuration time.Duration) string {
		var heartbeat Heartbeat
		var watchdog Watchdog
		heartbeat.Send()
		hasExpired := false
		for now := time.Duration(0); now < probeDuration; now += 100 * time.Millisecond {
			hasExpired = watchdog.HasExpired(&heartbeat, now)
		}
		return scene{count: 3}.listPreemptions(func(s *scene) { s.hasFailed[0] = hasExpired })
	}
	var result error
	if idle, busy := listPreemptions(HeartbeatInterval), listPreemptions(heartbeatTimeout+time.Second); busy != idle {
		result = fmt.Errorf("%w: the preemptions are %s, expected %s", errVisibleLoad, busy, idle)
	}
	testutil.ExpectFailure(t, errVisibleLoad, result)
}
