package replica

import (
	"time"

	"meridian.example/meridian/internal/node"
)

// syncTimer measures the durable writes of a Storage. It measures nothing while clock is nil.
type syncTimer struct {
	clock       node.Clock
	maxDuration time.Duration
}

func (t *syncTimer) timeSync(sync func() error) error {
	if t.clock == nil {
		return sync()
	}
	startTime := t.clock.Now()
	err := sync()
	t.maxDuration = max(t.maxDuration, t.clock.Now()-startTime)
	return err
}

// TakeMaxSyncDuration returns the duration of the slowest durable write since the previous call.
func (r *Replica) TakeMaxSyncDuration() (duration time.Duration) {
	duration, r.Storage.timer.maxDuration = r.Storage.timer.maxDuration, 0
	return duration
}
