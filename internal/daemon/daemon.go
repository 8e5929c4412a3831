// Package daemon runs servers and members on real sockets, disks and clocks.
package daemon

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"
)

// runTicks calls tick after each delay that it returns, until it fails or ctx ends.
func runTicks(ctx context.Context, requests <-chan struct{}, tick func() (time.Duration, error)) error {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-timer.C:
		case <-requests:
		}
		delay, err := tick()
		if err != nil {
			return err
		}
		timer.Reset(delay)
	}
}

// disableCoreDumps keeps a crash from writing shares and keys to disk.
func disableCoreDumps() error {
	if err := syscall.Setrlimit(syscall.RLIMIT_CORE, &syscall.Rlimit{}); err != nil {
		return fmt.Errorf("disable core dumps: %w", err)
	}
	// Linux ignores that limit if it pipes dumps to a program. The filter is absent on other
	// systems, and belongs to root in a process that is already not dumpable.
	err := os.WriteFile("/proc/self/coredump_filter", []byte("0"), 0)
	if err != nil && !errors.Is(err, os.ErrNotExist) && !errors.Is(err, os.ErrPermission) {
		return fmt.Errorf("disable core dumps: %w", err)
	}
	return nil
}
