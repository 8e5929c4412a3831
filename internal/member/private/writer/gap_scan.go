package writer

import (
	"errors"
	"fmt"
	"slices"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/gate"
	"meridian.example/meridian/internal/member/private/outbox"
)

// maxGapScanBlockCount bounds the blocks that one Advance reads for a gapScanner.
const maxGapScanBlockCount = 64

// gapScanner lets sealed requests proceed while the archive of sent records is unusable. If the
// gaps hold no record of this member that the outbox lacks, the archive has none to find.
type gapScanner struct {
	outbox   *outbox.Outbox
	coverage *coverageMap
	reader   ownPackReader
	// hasUnknownRecord means that only the archive can tell which requests are saved.
	hasUnknownRecord bool
}

// scanGaps raises coverage.accountedHeight. It does nothing while the archive works.
func (g *gapScanner) scanGaps() error {
	c := g.coverage
	if g.hasUnknownRecord || !c.sent.isFailing() {
		return nil
	}
	if sent := c.sent.getArchive(); sent != nil && sent.GetProgress().Height+1 < c.store.FirstHeight() {
		return nil // The archive has yet to report the pruned blocks that it lacks.
	}
	tipHeight, blockCount := c.store.Tip().Height, 0
	for _, gap := range c.getStored().Gaps {
		// checkHorizons covers the blocks that the store lacks.
		for height := max(gap.FirstHeight, c.store.FirstHeight(), c.accountedHeight.Load()+1); height <= min(getLastHeight(gap), tipHeight); height++ {
			if blockCount == maxGapScanBlockCount {
				return nil
			}
			if err := g.scanBlock(height); err != nil || g.hasUnknownRecord {
				return err
			}
			blockCount++
			c.accountedHeight.Store(height)
		}
	}
	c.accountedHeight.Store(tipHeight)
	return nil
}

func (g *gapScanner) scanBlock(height uint64) error {
	block, err := g.coverage.store.ReadBlock(height)
	if err != nil {
		return fmt.Errorf("scan block %d for sent records: %w", height, err)
	}
	if keys := g.coverage.keys; block.Header.IsVersion1 || block.Header.IsVersion2 { // Its entries have another format.
		fragments := seal.Opener{LedgerID: keys.ledgerID, Yield: gate.Wait}.OpenOwnEntries(keys.secrets, block.Entries)
		g.hasUnknownRecord = slices.ContainsFunc(fragments, func(fragment *seal.Fragment) bool { return fragment != nil })
	}
	return g.reader.readBlock(block, func(saved *ownPack) error {
		for _, record := range saved.records {
			_, err := g.outbox.FindRequest(record.ID)
			if errors.Is(err, ErrNotFound) {
				g.hasUnknownRecord = true
			} else if err != nil {
				return err
			}
		}
		return nil
	})
}
