package api

import (
	"context"
	"net/http"
	"time"
)

// catchUpTimeout is how long a read waits for a starting node to catch up.
const catchUpTimeout = 5 * time.Second

// waitForLedger precedes an answer that claims the absence of an entry or record. It
// waits for the catch-up after a start, and fails with status 503 if that continues.
// It then waits for the block that other members may have had when the request
// arrived, for at most one round, since that round may be void.
func (s *Service) waitForLedger(ctx context.Context) error {
	node := s.options.Node
	releasedRound := node.GetHealth().ReleasedRound
	_ = s.waitUntil(ctx, catchUpTimeout, node.Changed, func() (bool, error) { return !node.GetHealth().IsCatchingUp, nil })
	tip := s.store.Tip()
	if health := node.GetHealth(); health.IsCatchingUp || !health.IsWritable && tip.Height == 0 {
		return newError(http.StatusServiceUnavailable, "the node is catching up and has verified round %d of %d", tip.Round, health.Round)
	}
	return s.waitUntil(ctx, tip.Configuration.Parameters.RoundDuration, node.Changed, func() (bool, error) {
		return s.store.Tip().Round >= releasedRound, nil
	})
}

// waitForInbox is waitForLedger followed by the inbox's scan of the verified blocks.
func (s *Service) waitForInbox(ctx context.Context) error {
	if err := s.waitForLedger(ctx); err != nil {
		return err
	}
	// A client that has seen a height in /v1/status expects the records up to it.
	verifiedHeight := s.store.Tip().Height
	var scannedHeight uint64
	err := s.waitUntil(ctx, scanTimeout, s.inbox.Changed, func() (bool, error) {
		progress := s.inbox.GetProgress()
		scannedHeight = progress.Height
		return scannedHeight >= verifiedHeight, progress.Err
	})
	switch {
	case err != nil:
		return newError(http.StatusServiceUnavailable, "inbox is stalled at height %d: %v", scannedHeight, err)
	case scannedHeight < verifiedHeight:
		return newError(http.StatusServiceUnavailable, "inbox has scanned the ledger up to height %d of %d", scannedHeight, verifiedHeight)
	}
	return nil
}
