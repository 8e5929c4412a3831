package inbox

import (
	"cmp"
	"errors"
	"fmt"

	"meridian.example/meridian/internal/crypto/seal"
)

const (
	// maxScanCost bounds one ScanBlocks; each block and each entry costs 1.
	maxScanCost = 4096
	// maxUnsavedBlockCount bounds how many blocks without a fragment for this member are
	// scanned again after a crash.
	maxUnsavedBlockCount = 32
)

// ScanBlocks trial-decrypts the entries of the next blocks, and reports whether further
// blocks are ready. A record becomes visible only once it is durable. After an error
// the call can be repeated.
func (b *Inbox) ScanBlocks() (hasMore bool, err error) {
	next, err := b.advanceState()
	if err != nil {
		b.roster, next = nil, b.current.Load().state
		err = b.recordDamage(err)
	} else if b.roster != nil {
		err = b.roster.checkSealKey(b.options.Ledger.Tip().Configuration)
	}
	if current := b.current.Load(); next != current.state || err != nil || current.err != nil {
		b.publishState(next, err)
	}
	return err == nil && next.Height < b.options.Ledger.Tip().Height, err
}

// recordDamage schedules a rebuild if err is ErrDamaged, and returns what to report.
func (b *Inbox) recordDamage(err error) error {
	if !errors.Is(err, ErrDamaged) {
		return err
	}
	if b.options.Ledger.FirstHeight() > b.current.Load().FirstHeight {
		return b.explainDamage(err)
	}
	b.isDamaged.Store(true)
	return fmt.Errorf("%w; it is being rebuilt from the ledger", err)
}

// prepareFiles empties the inbox if the ledger copy can rebuild a better one.
func (b *Inbox) prepareFiles() error {
	current, firstHeight := b.current.Load().state, max(b.options.Ledger.FirstHeight(), 1)
	isDefective := b.isDamaged.Load() || current.MissedHeight > 0
	if isDefective && firstHeight <= current.FirstHeight && b.options.Ledger.Tip().Height >= current.Height {
		return b.resetFiles()
	}
	if b.isSaveUncertain {
		// The failed save may have committed the bytes that are about to be overwritten.
		return b.saveState(current)
	}
	return nil
}

// advanceState returns the state after the next blocks, with its records durable.
func (b *Inbox) advanceState() (state, error) {
	if err := b.prepareFiles(); err != nil {
		return state{}, err
	}
	next, tip := b.current.Load().state, b.options.Ledger.Tip()
	if firstHeight := max(b.options.Ledger.FirstHeight(), 1); next.FirstHeight == 0 {
		next.FirstHeight, next.Height = firstHeight, firstHeight-1
	} else if firstHeight > next.Height+1 {
		next.MissedHeight = cmp.Or(next.MissedHeight, next.Height+1)
		next.Height, b.roster = firstHeight-1, nil
	}
	var err error
	if b.roster == nil && next.Height < tip.Height {
		if b.roster, err = loadRoster(b.options, next.Height); err != nil {
			return state{}, err
		}
	}
	for cost := 0; next.Height < tip.Height && cost < maxScanCost && b.roster.checkSealKey(tip.Configuration) == nil; {
		entryCount, err := b.scanNextBlock(&next)
		if err != nil {
			return state{}, fmt.Errorf("scan block %d: %w", next.Height, err)
		}
		cost += 1 + entryCount
	}
	if next.Trie != b.saved.Trie || next.Height >= b.saved.Height+maxUnsavedBlockCount {
		err = b.saveState(next)
	}
	return next, err
}

func (b *Inbox) scanNextBlock(next *state) (entryCount int, err error) {
	b.options.Pause()
	next.Height++
	block, err := b.options.Ledger.ReadBlock(next.Height)
	if err != nil {
		return 0, err
	}
	for index, entry := range block.Entries {
		b.options.Pause()
		if fragment, ok := seal.OpenEntry(next.LedgerID, b.roster.sealKeys, entry); ok {
			arrival := assembler{view: b.newView(next), roster: b.roster, round: block.Header.Round, position: Cursor{next.Height, uint32(index)}}
			if err := arrival.addFragment(fragment); err != nil {
				return 0, err
			}
		}
	}
	return len(block.Entries), b.roster.applyBlock(block)
}
