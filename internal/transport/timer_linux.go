package transport

import (
	"errors"
	"fmt"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"meridian.example/meridian/internal/must"
)

// pollTimer is a timerfd in Go's network poller. Its expiry costs one context switch. A
// runtime timer also wakes the monitor thread and a second processor, and needs a second
// epoll_wait for the fraction of a millisecond. journal/member-wakeups.md has the measurements.
type pollTimer struct {
	file       *os.File
	descriptor uintptr
}

// newPollTimer returns a stopped timer. The caller must call runLoop.
func newPollTimer() (*pollTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	file := os.NewFile(uintptr(descriptor), "timerfd")
	// NewFile ignores a failure to register with the network poller. A deadline reports it.
	if err := file.SetReadDeadline(time.Time{}); err != nil {
		return nil, errors.Join(fmt.Errorf("register timerfd with the network poller: %w", err), file.Close())
	}
	return &pollTimer{file, uintptr(descriptor)}, nil
}

// setDelay replaces the time of the next expiry.
func (t *pollTimer) setDelay(delay time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(max(1, delay.Nanoseconds()))} // 0 would stop the timer.
	// The call fails only for an invalid descriptor or time.
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, t.descriptor, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
}

// stop ends runLoop, after any call of handleExpiry that is in progress.
func (t *pollTimer) stop() { t.file.Close() }

// runLoop calls handleExpiry after each expiry. Once that reports false, t must not be used.
func (t *pollTimer) runLoop(handleExpiry func() bool) {
	defer t.file.Close()
	var expiryCount [8]byte
	// Read fails only after Close or a deadline.
	_ = must.Get(t.file.SyscallConn()).Read(func(descriptor uintptr) (isDone bool) {
		_, err := transferNonblocking(unix.SYS_READ, int(descriptor), expiryCount[:], 0)
		return err == nil && !handleExpiry()
	})
}
