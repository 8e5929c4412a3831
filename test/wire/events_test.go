//go:build linux

package wire

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"meridian.example/meridian/internal/tools/leakcheck"
)

// waitForEvent polls hasOccurred for at most readyTimeout.
func (b *testbed) waitForEvent(description string, hasOccurred func(context.Context) bool) error {
	ctx, cancel := context.WithTimeout(b.t.Context(), readyTimeout)
	defer cancel()
	if err := b.ListProcesses().WaitUntil(ctx, func() bool { return hasOccurred(ctx) }); err != nil {
		return fmt.Errorf("wait for %s: %w", description, err)
	}
	return nil
}

// waitForClientEvents waits for the batches, searches, refusals and collisions of the trial's workloads.
func (b *testbed) waitForClientEvents() (err error) {
	var colliders []*subject
	for _, s := range b.subjects {
		if !s.isActive {
			continue
		}
		err = errors.Join(err, b.waitForEvent("an accepted batch at "+s.Name, func(context.Context) bool { return s.batchCount.Load() > 0 }))
		switch {
		case s.hasSearch:
			err = errors.Join(err, b.waitForEvent("a search at "+s.Name, func(context.Context) bool { return s.searchCount.Load() > 0 }))
		case s.maxQueuedEntries > 0:
			err = errors.Join(err, b.waitForEvent("a full outbox at "+s.Name, func(context.Context) bool { return s.refusalCount.Load() > 0 }))
		case s.needsCollision:
			colliders = append(colliders, s)
		}
	}
	return errors.Join(err, b.waitForEvent("a collision", func(ctx context.Context) bool {
		return len(colliders) == 0 || slices.ContainsFunc(colliders, func(s *subject) bool {
			_, collisionCount, err := s.countAttempts(ctx)
			return err == nil && collisionCount > 0
		})
	}))
}

// checkRefusals lets members be behind for longer than a request waits in one trial only. One stall
// of the machine can cause that, whereas a fault of the product recurs with its scenario.
func (b *testbed) checkRefusals(f fault) {
	var refusals error
	for _, s := range b.subjects {
		if err := s.behindError.Load(); err != nil {
			refusals = errors.Join(refusals, fmt.Errorf("%s in workload %q: %w", s.Name, s.name, *err))
		}
	}
	if refusals == nil {
		return
	}
	if b.t.Logf("trial %d with fault %q: %v", b.trialCount, f.name, refusals); b.hadRefusal {
		b.t.Error("members were behind in more than one trial")
	}
	b.hadRefusal = true
}

// crashSubject runs the crashes of s. If s needs a catch-up, it returns after the last one.
func (b *testbed) crashSubject(s *subject, schedule leakcheck.Schedule, firstRound float64) error {
	if !s.needsCatchUp {
		return crashRepeatedly(s.Process, schedule, firstRound, s.outageRounds, nil)
	}
	var missedHeight uint64
	err := crashRepeatedly(s.Process, schedule, firstRound, s.outageRounds, func() (err error) {
		missedHeight, err = b.waitForGap()
		return err
	})
	if err != nil {
		return err
	}
	// Both members of the pair are polled, so that the end of the trial is independent of its coin.
	return b.waitForEvent("the catch-up of "+s.Name, func(ctx context.Context) bool {
		height, err := s.GetHeight(ctx)
		return err == nil && height >= missedHeight
	})
}

// waitForGap waits until later rounds have more than minSplitSize bytes in blocks that no worker
// resends, and returns the height of the last such block.
func (b *testbed) waitForGap() (gapHeight uint64, err error) {
	ctx, cancel := context.WithTimeout(b.t.Context(), readyTimeout)
	defer cancel()
	currentRound, gapSize := b.Genesis.Configuration.RoundAt(time.Now()), 0
	observer := b.subjects[slices.IndexFunc(b.subjects, func(s *subject) bool { return s.isActive && s.outageRounds == 0 && !s.isOneCore })]
	health, err := observer.Client.GetHealth(ctx)
	if err != nil {
		return 0, err
	}
	for block, err := range observer.Client.StreamBlocks(ctx, health.Height+1) {
		switch {
		case err != nil:
			return 0, fmt.Errorf("wait for a gap of %d bytes after %d: %w", minSplitSize, gapSize, err)
		case block.Round <= currentRound:
		case gapSize <= minSplitSize:
			gapHeight = block.Height
			for _, entry := range block.Entries {
				gapSize += len(entry.Payload)
			}
		case block.Height >= gapHeight+maxCoalescedCount:
			return gapHeight, nil
		}
	}
	return 0, fmt.Errorf("the block stream of %s ended", observer.Name)
}
