package devnet

import (
	"context"
	"time"
)

const pollInterval = 50 * time.Millisecond

// WaitUntil polls condition until it holds or ctx ends.
func WaitUntil(ctx context.Context, condition func() bool) error {
	for !condition() {
		if err := SleepUntil(ctx, time.Now().Add(pollInterval)); err != nil {
			return err
		}
	}
	return nil
}

// SleepUntil returns nil at deadline, or the cause if ctx ends first.
func SleepUntil(ctx context.Context, deadline time.Time) error {
	select {
	case <-ctx.Done():
	case <-time.After(time.Until(deadline)):
	}
	return context.Cause(ctx)
}
