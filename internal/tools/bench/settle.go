package bench

import (
	"context"
	"slices"
	"time"

	"meridian.example/meridian/internal/daemon"
	"meridian.example/meridian/internal/tools/devnet"
)

const (
	// A ledger has settled once settledRoundCount consecutive rounds have had blocks that lack at most one member in settledDivisor.
	settledRoundCount, settledDivisor = 3, 100
	// maxSettleRoundCount bounds the wait on a machine that cannot carry the load.
	maxSettleRoundCount = 20
)

// waitUntilReady follows the start of all members at one instant, whose handshakes overload one machine
// for several rounds. A load that began earlier would measure that start.
func (r *swarmRun) waitUntilReady(ctx context.Context) error {
	if err := r.swarm.WaitUntilWritable(ctx); err != nil {
		return err
	}
	deadline := time.Now().Add(maxSettleRoundCount * r.setup.Shape.Parameters.RoundDuration)
	if err := devnet.WaitUntil(ctx, func() bool { return r.hasLedgerSettled() || time.Now().After(deadline) }); err != nil {
		return err
	}
	return r.swarm.WaitUntilReady(ctx)
}

// hasLedgerSettled also requires that every member of the process has the blocks.
func (r *swarmRun) hasLedgerSettled() bool {
	blocks, memberCount := r.swarm.Members[0].Store(), r.setup.CountMeasuredMembers()
	tip := blocks.Tip()
	if tip.Height < settledRoundCount || tip.Round+1 < tip.Configuration.RoundAt(time.Now()) {
		return false
	}
	for age := range uint64(settledRoundCount) {
		summary, err := blocks.ReadSummary(tip.Height - age)
		if err != nil || summary.Header.Round != tip.Round-age || int(summary.Header.ParticipantCount) < memberCount-memberCount/settledDivisor {
			return false
		}
	}
	return !slices.ContainsFunc(r.swarm.Members, func(member *daemon.Member) bool { return member.Store().Tip().Height+1 < tip.Height })
}
