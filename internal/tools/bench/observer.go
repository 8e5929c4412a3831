package bench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"meridian.example/meridian/internal/daemon"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/ledger"
)

// drainProgress decides from the ledger when a run is over. Every process knows
// the whole schedule, so all of them find the same final block without a control
// channel, and no member leaves while another still needs participants.
type drainProgress struct {
	workload      *workload
	configuration *ledger.Configuration
	unsaved       map[ledger.Hash]int // by payload hash
	// progressRound is the last round of the load, or that of the latest save after it.
	progressRound uint64
}

// stallGraceRounds is how long after DrainTimeout a process waits for the block that ends a stalled run.
const stallGraceRounds = 4

func newDrainProgress(w *workload, configuration *ledger.Configuration) *drainProgress {
	p := &drainProgress{w, configuration, w.indexPayloads(), configuration.RoundAt(w.getEndTime())}
	for _, member := range w.realMembers {
		p.unsaved[hashPayload(w.generateEndMarker(member))] = -1
	}
	return p
}

func (p *drainProgress) addPayload(round uint64, payload []byte) {
	unsavedCount := len(p.unsaved)
	delete(p.unsaved, hashPayload(payload))
	if len(p.unsaved) < unsavedCount {
		p.progressRound = max(p.progressRound, round)
	}
}

// getStallTime returns when no entry will have been saved for DrainTimeout.
func (p *drainProgress) getStallTime() time.Time {
	return p.configuration.RoundStart(p.progressRound + 1).Add(p.workload.plan.DrainTimeout)
}

// isFinalRound reports whether round follows the load, and leaves no entry unsaved or ends a stalled run.
func (p *drainProgress) isFinalRound(round uint64) bool {
	return len(p.unsaved) == 0 && round >= p.progressRound || !p.configuration.RoundStart(round).Before(p.getStallTime())
}

// getStallTimeout returns the time after which the run ends even without a block.
func (p *drainProgress) getStallTimeout() time.Duration {
	return time.Until(p.getStallTime()) + stallGraceRounds*p.configuration.Parameters.RoundDuration
}

// observer follows the ledger copy of one member of a swarm.
type observer struct {
	workload       *workload
	member         *daemon.Member
	arrivalOffsets []time.Duration // by height-1
	finalHeight    uint64          // the last block read
}

// waitUntilDrained reads blocks up to the final one, or until the run stalls.
func (o *observer) waitUntilDrained(ctx context.Context) error {
	blocks := o.member.Store()
	progress := newDrainProgress(o.workload, blocks.Tip().Configuration)
	for {
		changed := o.member.Changed()
		for o.finalHeight < blocks.Tip().Height {
			o.finalHeight++
			o.arrivalOffsets = append(o.arrivalOffsets, time.Since(o.workload.startTime))
			block, err := blocks.ReadBlock(o.finalHeight)
			if errors.Is(err, store.ErrPruned) {
				continue // Its entries count as unsaved here, so this process stays until the run stalls.
			} else if err != nil {
				return fmt.Errorf("read block %d: %w", o.finalHeight, err)
			}
			o.logBlock(&block.Header, len(progress.unsaved))
			for _, entry := range block.Entries {
				progress.addPayload(block.Header.Round, entry.Payload)
			}
			if progress.isFinalRound(block.Header.Round) {
				return nil
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(progress.getStallTimeout()):
			return nil
		}
	}
}

// logBlock writes the course of the run to the log of the member process.
func (o *observer) logBlock(header *ledger.Header, unsavedCount int) {
	delay := time.Since(o.member.Store().Tip().Configuration.RoundStart(header.Round))
	slog.Info("block", "round", header.Round, "delay_ms", delay.Milliseconds(), "participants", header.ParticipantCount,
		"table", header.Table, "allowance", header.Admission.Allowance, "unsaved", unsavedCount)
}

// waitUntilChainStops returns once member has received no block for two rounds and
// a second, or after timeout.
func waitUntilChainStops(ctx context.Context, member *daemon.Member, timeout time.Duration) error {
	tip, startTime := member.Store().Tip(), time.Now()
	changeTime, idleDuration := startTime, 2*tip.Configuration.Parameters.RoundDuration+time.Second
	return devnet.WaitUntil(ctx, func() bool {
		if latest := member.Store().Tip(); latest.Height > tip.Height {
			tip, changeTime = latest, time.Now()
		}
		return time.Since(changeTime) > idleDuration || time.Since(startTime) > timeout
	})
}

// readLedger reads a whole store and verifies its chain, certificates and bodies
// again from genesis.
func readLedger(genesis *ledger.Genesis, source *store.Store, arrivalOffsets []time.Duration) ([]blockRecord, error) {
	records, tip := make([]blockRecord, source.Tip().Height), genesis.Tip()
	rounds := newRoundHistory(genesis)
	for index := range records {
		block, err := source.ReadBlock(tip.Height + 1)
		if err == nil {
			tip, err = tip.Extend(block)
		}
		if err != nil {
			return nil, fmt.Errorf("verify stored block %d: %w", index+1, err)
		}
		admission, record := block.Header.Admission, &records[index]
		*record = blockRecord{
			Round: tip.Round, Hash: tip.Hash, ParticipantCount: int(block.Header.ParticipantCount),
			AdmittedWrites: float64(admission.Allowance) * float64(admission.Probability) / ledger.ProbabilityOne,
			SkippedRounds:  rounds.addHeader(&block.Header),
		}
		if index < len(arrivalOffsets) {
			record.ArrivalOffset = arrivalOffsets[index]
		}
		for _, entry := range block.Entries {
			record.Entries = append(record.Entries, entryRecord{entry.ID(), hashPayload(entry.Payload)})
		}
	}
	return records, nil
}
