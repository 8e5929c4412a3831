package daemon

import (
	"errors"
	"time"

	"meridian.example/meridian/internal/gate"
)

const (
	// stopDuration is the time from the end of a member's traffic to its exit. A supervisor
	// starts the next process after that exit, so an observer can measure it.
	stopDuration = 2 * time.Second
	// closeTimeout leaves the rest of stopDuration to a sync in progress, which would delay the exit.
	closeTimeout = 1500 * time.Millisecond
)

var errCloseTimeout = errors.New("the private half is still working; the next start recovers its files")

// closeInFixedTime returns the result of closeMember after stopDuration. If there is none at
// closeTimeout, it suspends the private work at the gate, and returns errCloseTimeout.
// The caller then exits, which the stores treat as a crash.
func closeInFixedTime(closeMember func() error) error {
	exitTime, err := time.Now().Add(stopDuration), closeWithTimeout(closeMember)
	if errors.Is(err, errCloseTimeout) {
		defer gate.Register(func() { time.Sleep(time.Hour) })()
	}
	time.Sleep(time.Until(exitTime))
	return err
}

// closeWithTimeout returns the result of closeMember, or errCloseTimeout at closeTimeout.
func closeWithTimeout(closeMember func() error) error {
	result := make(chan error, 1)
	go func() { result <- closeMember() }()
	select {
	case err := <-result:
		return err
	case <-time.After(closeTimeout):
		return errCloseTimeout
	}
}
