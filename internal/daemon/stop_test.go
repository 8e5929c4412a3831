package daemon

import (
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/meridian/internal/gate"
)

func TestStopTakesTheSameTimeForAnyPrivateWork(t *testing.T) {
	const syncDuration = 400 * time.Millisecond
	for syncCount, expectedErr := range map[int]error{0: io.ErrShortWrite, 3: io.ErrShortWrite, 30: errCloseTimeout} {
		synctest.Test(t, func(t *testing.T) {
			var isSyncing atomic.Bool
			startTime, done := time.Now(), make(chan struct{})
			err := closeInFixedTime(func() error {
				defer close(done)
				for range syncCount {
					gate.Wait()
					isSyncing.Store(true)
					time.Sleep(syncDuration)
					isSyncing.Store(false)
				}
				return io.ErrShortWrite
			})
			if duration := time.Since(startTime); duration != stopDuration || !errors.Is(err, expectedErr) {
				t.Errorf("a close with %d syncs returns %v after %v, expected %v after %v", syncCount, err, duration, expectedErr, stopDuration)
			}
			if isSyncing.Load() {
				t.Errorf("one of %d syncs is in progress at the exit", syncCount)
			}
			<-done
		})
	}
}
