package bench

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"meridian.example/meridian/internal/daemon"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/ledger"
)

// observer decides from one member's ledger when a run is over. Every process knows
// the whole schedule, so all of them find the same final block without a control
// channel, and no member leaves while another still needs participants.
type observer struct {
	workload       *workload
	member         *daemon.Member
	unsaved        map[ledger.Hash]int // by payload hash
	arrivalOffsets []time.Duration     // by height-1
	finalHeight    uint64              // the last block read
}

func newObserver(w *workload, member *daemon.Member) *observer {
	return &observer{workload: w, member: member, unsaved: w.indexPayloads()}
}

// waitUntilDrained reads blocks up to the first one that follows the load and
// leaves no entry unsaved, or until no entry was saved for DrainTimeout.
func (o *observer) waitUntilDrained(ctx context.Context) error {
	w, blocks := o.workload, o.member.Store()
	lastLoadRound := blocks.Tip().Configuration.RoundAt(w.getEndTime())
	progressOffset := w.plan.Duration
	for {
		changed := o.member.Changed()
		for o.finalHeight < blocks.Tip().Height {
			o.finalHeight++
			offset := time.Since(w.startTime)
			o.arrivalOffsets = append(o.arrivalOffsets, offset)
			block, err := blocks.ReadBlock(o.finalHeight)
			if err != nil {
				return fmt.Errorf("read block %d: %w", o.finalHeight, err)
			}
			o.logBlock(&block.Header)
			unsavedCount := len(o.unsaved)
			for _, entry := range block.Entries {
				delete(o.unsaved, hashPayload(entry.Payload))
			}
			if len(o.unsaved) < unsavedCount {
				progressOffset = max(progressOffset, offset)
			}
			if len(o.unsaved) == 0 && block.Header.Round >= lastLoadRound {
				return nil
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(progressOffset + w.plan.DrainTimeout - time.Since(w.startTime)):
			return nil
		}
	}
}

// logBlock writes the course of the run to the log of the member process.
func (o *observer) logBlock(header *ledger.Header) {
	delay := time.Since(o.member.Store().Tip().Configuration.RoundStart(header.Round))
	slog.Info("block", "round", header.Round, "delay_ms", delay.Milliseconds(), "participants", header.ParticipantCount,
		"table", header.Table, "stride", 1<<header.StrideShift, "allowance", header.Admission.Allowance, "unsaved", len(o.unsaved))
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
