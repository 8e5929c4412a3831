package daemon

import (
	"context"
	"log/slog"
	"time"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/ledger"
)

const (
	keyCheckInterval = time.Second
	keyRetryInterval = time.Minute
)

// eraseRetiredKeys removes from a server's key files each key that a certified change has
// replaced, until ctx ends. A quorum of retired keys could forge receipts of their period.
// syncBlocks makes the change durable first, since a server that loses it needs the old keys.
func eraseRetiredKeys(ctx context.Context, paths []string, getTip func() ledger.Tip, listPastGroups func(height uint64) []ledger.Group, syncBlocks func() error, logger *slog.Logger) {
	var checkedSequence uint64
	for {
		delay := keyCheckInterval
		if tip := getTip(); tip.Configuration.Sequence != checkedSequence {
			if err := syncBlocks(); err != nil {
				logger.Error("cannot sync the ledger, so retired keys are kept", "error", err)
				delay = keyRetryInterval
			} else if eraseFromFiles(paths, tip.Configuration, listPastGroups(tip.Height), logger) {
				checkedSequence = tip.Configuration.Sequence
			} else {
				delay = keyRetryInterval
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
	}
}

func eraseFromFiles(paths []string, configuration *ledger.Configuration, pastGroups []ledger.Group, logger *slog.Logger) (isComplete bool) {
	isComplete = true
	for _, path := range paths {
		if count, err := config.EraseRetiredKeys(path, configuration, pastGroups); err != nil {
			isComplete = false
			logger.Error("cannot erase retired keys: run `meridian key prune` as the file's owner", "path", path, "error", err)
		} else if count > 0 {
			logger.Info("erased retired keys", "path", path, "count", count)
		}
	}
	return isComplete
}
