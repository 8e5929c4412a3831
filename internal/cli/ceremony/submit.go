package ceremony

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"meridian.example/meridian/ledger"
)

var errPending = errors.New("no block holds the change yet")

// SubmitChange returns the height of the certified block that holds change. A
// replica keeps a pending change in memory only, so it is posted again every
// retryInterval until a checkpoint shows it or ctx ends. It is idempotent.
func (a *AdminClient) SubmitChange(ctx context.Context, change *ledger.Change, retryInterval time.Duration) (uint64, error) {
	var lastErr error
	for {
		height, err := a.attemptSubmission(ctx, change)
		if !errors.Is(err, errPending) && !errors.Is(err, errUnavailable) {
			return height, err
		}
		if lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
		select {
		case <-ctx.Done():
			return 0, fmt.Errorf("%w (%w); the change may still be saved, and submitting it again is safe", lastErr, ctx.Err())
		case <-time.After(retryInterval):
		}
	}
}

func (a *AdminClient) attemptSubmission(ctx context.Context, change *ledger.Change) (uint64, error) {
	if height, err := a.findChange(ctx, change); height > 0 || err != nil {
		return height, err
	}
	body, err := json.Marshal(change)
	if err != nil {
		return 0, err
	}
	_, postErr := a.sendRequest(ctx, http.MethodPost, "v1/changes", body)
	if postErr == nil {
		return 0, errPending
	}
	// The replica also refuses a change that was saved just before the request.
	if height, err := a.findChange(ctx, change); height > 0 || err != nil {
		return height, err
	}
	return 0, postErr
}

// findChange returns the height of the block that holds change, or 0 if change
// applies to the replica's current configuration.
func (a *AdminClient) findChange(ctx context.Context, change *ledger.Change) (uint64, error) {
	checkpoint, tip, err := a.FetchCheckpoint(ctx)
	if err != nil {
		return 0, err
	}
	for _, block := range checkpoint.Transitions {
		if block.Change.BaseHash != change.BaseHash {
			continue
		}
		if block.Change.SigningDigest() != change.SigningDigest() {
			return 0, fmt.Errorf("%w: another change was saved at height %d; propose this one again", ledger.ErrStaleChange, block.Header.Height)
		}
		return block.Header.Height, nil
	}
	if err = tip.Configuration.CheckNewChange(change); errors.Is(err, ledger.ErrStaleChange) {
		return 0, fmt.Errorf("%w: at height %d the replica has not reached base_hash %s", errPending, tip.Height, change.BaseHash)
	}
	return 0, err
}
