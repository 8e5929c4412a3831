package store

import (
	"context"
	"errors"
	"slices"

	"meridian.example/meridian/internal/parallel"
	"meridian.example/meridian/ledger"
)

const verificationBatchSize = 128

// Report is the result of Verify.
type Report struct {
	FirstHeight uint64      `json:"first_height"`
	Height      uint64      `json:"height"`
	Hash        ledger.Hash `json:"hash"`
	// BlockCount and EntryCount cover the valid blocks.
	BlockCount uint64   `json:"block_count"`
	EntryCount uint64   `json:"entry_count"`
	Damage     []Damage `json:"damage,omitempty"`
}

// Damage is an inclusive range of unreadable or invalid blocks.
type Damage struct {
	FirstHeight uint64 `json:"first_height"`
	LastHeight  uint64 `json:"last_height"`
	// Cause is the error of the first block.
	Cause string `json:"cause"`
}

// verification is the check of one block against the position before it.
type verification struct {
	previous ledger.Tip
	block    *ledger.Block
	err      error
}

// Verify checks the checksum, hash link, entries, change and certificate of every
// block, on all cores. It skips blocks that a running node prunes meanwhile.
func (s *Store) Verify(ctx context.Context) (Report, error) { return s.VerifyFrom(ctx, 1) }

// VerifyFrom is Verify without the blocks below fromHeight.
func (s *Store) VerifyFrom(ctx context.Context, fromHeight uint64) (report Report, err error) {
	tip := s.Tip()
	report = Report{FirstHeight: s.FirstHeight(), Height: tip.Height, Hash: tip.Hash}
	transitions := s.GetTransitions(tip.Height)
	afterTransition, afterBlock := s.options.Genesis.Tip(), s.options.Genesis.Tip()
	var batch []verification
	for height := max(report.FirstHeight, fromHeight); height <= tip.Height; height++ {
		for ; len(transitions) > 0 && transitions[0].Header.Height < height; transitions = transitions[1:] {
			if afterTransition, err = afterTransition.ApplyTransition(transitions[0]); err != nil {
				return report, err
			}
		}
		current := verification{previous: afterBlock}
		current.previous.Height, current.previous.Configuration = height-1, afterTransition.Configuration
		if current.block, current.err = s.ReadBlock(height); current.err == nil {
			header := &current.block.Header
			if afterBlock.Height != height-1 {
				current.previous.Hash = header.PreviousHash // The predecessor is pruned or damaged.
			}
			afterBlock.Height, afterBlock.Round, afterBlock.Hash = height, header.Round, header.Hash()
		} else if !errors.Is(current.err, ErrCorrupt) && !errors.Is(current.err, ErrPruned) {
			return report, current.err
		}
		if batch = append(batch, current); len(batch) == verificationBatchSize || height == tip.Height {
			if err := errors.Join(ctx.Err(), s.verifyBatch(batch, &report)); err != nil {
				return report, err
			}
			batch = batch[:0]
		}
	}
	if syncedHeight := s.getSyncedHeight(); syncedHeight > s.Tip().Height {
		report.Damage = append(report.Damage, Damage{tip.Height + 1, syncedHeight, "synced blocks at the end of the chain are missing or damaged"})
	}
	return report, nil
}

func (s *Store) getSyncedHeight() uint64 {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	return s.syncedMarker.height
}

func (s *Store) verifyBatch(batch []verification, report *Report) (err error) {
	parallel.ForEach(len(batch), func(index int) {
		if current := &batch[index]; current.err == nil {
			_, current.err = current.previous.Extend(current.block)
		}
	})
	var firstHeight uint64
	if slices.ContainsFunc(batch, func(current verification) bool { return current.err != nil }) {
		firstHeight, err = s.readFirstHeight()
	}
	for _, current := range batch {
		if height := current.previous.Height + 1; current.err == nil {
			report.BlockCount++
			report.EntryCount += uint64(len(current.block.Entries))
		} else if height >= firstHeight {
			report.AddDamage(height, height, current.err)
		}
	}
	return err
}

// AddDamage appends a range of heights, or extends the last one.
func (r *Report) AddDamage(firstHeight, lastHeight uint64, cause error) {
	if count := len(r.Damage); count > 0 && r.Damage[count-1].LastHeight+1 == firstHeight {
		r.Damage[count-1].LastHeight = lastHeight
	} else {
		r.Damage = append(r.Damage, Damage{firstHeight, lastHeight, cause.Error()})
	}
}
