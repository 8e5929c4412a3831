//go:build !linux

package transport

import (
	"math"
	"time"
)

// pollTimer is a runtime timer with the methods that timer_linux.go describes.
type pollTimer struct {
	timer   *time.Timer
	stopped chan struct{}
}

func newPollTimer() (*pollTimer, error) {
	return &pollTimer{time.NewTimer(math.MaxInt64), make(chan struct{})}, nil
}

func (t *pollTimer) stop() { close(t.stopped) }

func (t *pollTimer) setDelay(delay time.Duration) { t.timer.Reset(delay) }

func (t *pollTimer) runLoop(handleExpiry func() bool) {
	for {
		select {
		case <-t.stopped:
			return
		case <-t.timer.C:
		}
		if !handleExpiry() {
			return
		}
	}
}
