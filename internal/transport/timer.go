package transport

import (
	"context"
	"time"
)

// RunTimer calls tick now and after each delay that it returns, until it fails or ctx ends. On Linux, it is
// more precise than a runtime timer, and leaves the runtime's monitor thread asleep during a flush.
func RunTimer(ctx context.Context, tick func() (time.Duration, error)) error {
	timer, err := newPollTimer()
	if err != nil {
		return err
	}
	timer.setDelay(0)
	defer context.AfterFunc(ctx, timer.stop)()
	timer.runLoop(func() bool {
		if ctx.Err() != nil {
			return false
		}
		var delay time.Duration
		delay, err = tick()
		timer.setDelay(delay)
		return err == nil
	})
	return err
}
