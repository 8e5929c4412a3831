//go:build !linux

package transport

import (
	"math"
	"time"
)

// pollTimer is a runtime timer with the methods that timer_linux.go describes.
type pollTimer struct{ timer *time.Timer }

func newPollTimer() (*pollTimer, error) { return &pollTimer{time.NewTimer(math.MaxInt64)}, nil }

func (t *pollTimer) setDelay(delay time.Duration) { t.timer.Reset(delay) }

func (t *pollTimer) runLoop(handleExpiry func() bool) {
	for range t.timer.C {
		if !handleExpiry() {
			return
		}
	}
}
