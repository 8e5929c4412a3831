package writer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"time"

	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/internal/storage/hashindex"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

const (
	prunedDirectoryName = "pruned-index"
	// maxIndexedBlockCount bounds the blocks that one ReleaseBlocks reads.
	maxIndexedBlockCount = 1024
	// prunedMergeSpan bounds the heights of one index file, so that expired ones can be deleted.
	prunedMergeSpan = 1 << 15

	transientErrorTimeout = 30 * time.Second
)

// releaseBlocks indexes the gaps up to height, and raises ReleasedHeight as far as they are
// indexed. It returns that height, and the one up to which the index has expired. Blocks before
// expiryTime, in Unix milliseconds, need no index.
func (c *coverageMap) releaseBlocks(height uint64, expiryTime int64, lookUpRequests func() error) (releasedHeight, expiredHeight uint64, _ error) {
	if c.getStored().IndexedHeight > 0 {
		if _, err := c.pruned.getHeight(); err != nil {
			return 0, 0, err
		}
	}
	c.pruned.acknowledgeLoss()
	coverage := c.getEffective()
	if coverage.PrunedHorizon > c.getStored().PrunedHorizon {
		height = coverage.ReleasedHeight // the loss of the index must be durable before new blocks hide it
	}
	for _, gap := range coverage.Gaps {
		first := max(gap.FirstHeight, coverage.ReleasedHeight+1)
		if last := min(height, getLastHeight(gap)); first <= last {
			preservedHeight, err := c.preserveGap(&coverage, first, last, expiryTime)
			if err != nil {
				return 0, 0, fmt.Errorf("keep the entry IDs of blocks %d to %d: %w", first, last, err)
			}
			if preservedHeight < last {
				height = preservedHeight
			}
		}
	}
	coverage.ReleasedHeight = max(coverage.ReleasedHeight, height)
	expiredCount := c.expireGaps(&coverage, expiryTime)
	if expiredCount > 0 {
		expiredHeight = coverage.Gaps[expiredCount-1].LastHeight
	}
	return coverage.ReleasedHeight, expiredHeight, c.applyRelease(&coverage, expiredCount, lookUpRequests)
}

// preserveGap indexes blocks from first to at most last, and returns the height that it has
// reached. If they have expired, only the permanent index gets them, and the horizon rises.
func (c *coverageMap) preserveGap(coverage *outbox.Coverage, first, last uint64, expiryTime int64) (uint64, error) {
	timeline, trace := c.roster.getTimeline(), c.roster.getTrace()
	getBlockTime := func(block *ledger.Block) int64 { return timeline.GetTime(block.Header.Round).UnixMilli() }
	firstBlock, firstErr := c.store.ReadBlock(first)
	// No block before the first configuration with one of the member's keys has an entry of its secrets.
	if first = min(max(first, trace.admissionHeight), last); !trace.isFound {
		first = last
	}
	last = min(last, first+maxIndexedBlockCount-1)
	lastBlock, err := c.store.ReadBlock(last)
	if err != nil {
		return 0, err
	}
	c.permanent.acknowledgeLoss()
	state, err := c.permanent.readState()
	if err != nil {
		return 0, err
	}
	state.horizon = state.computeHorizon(coverage)
	lastTime := getBlockTime(lastBlock)
	for height := first; height <= last; height++ {
		block, err := c.store.ReadBlock(height)
		if err == nil {
			state.lastTime = getBlockTime(block)
			err = c.addPermanentEntries(&state, block, height == last)
		}
		if err == nil && lastTime >= expiryTime {
			err = c.pruned.addEntries(listIndexEntries(block, func(ledger.Entry) bool { return true }), height)
		}
		if err != nil {
			return 0, err
		}
	}
	if err := c.permanent.useIndex((*hashindex.Index).Sync); err != nil {
		return 0, err
	}
	if firstErr != nil || firstBlock.Header.IsVersion1 {
		coverage.Version1Time = lastTime + version1AcceptanceMilliseconds
	}
	if lastTime < expiryTime {
		coverage.PrunedHorizon = max(coverage.PrunedHorizon, lastTime)
		return last, nil
	}
	coverage.IndexedHeight, coverage.IndexedTime = last, lastTime
	return last, c.pruned.useIndex((*hashindex.Index).Sync)
}

// expireGaps raises the horizons above the leading gaps that are released and older than
// expiryTime, and returns their number.
func (c *coverageMap) expireGaps(coverage *outbox.Coverage, expiryTime int64) (count int) {
	for _, gap := range coverage.Gaps {
		if getLastHeight(gap) > coverage.ReleasedHeight || gap.LastTime >= expiryTime {
			break
		}
		coverage.PrunedHorizon = max(coverage.PrunedHorizon, gap.LastTime)
		coverage.KeyHorizon = max(coverage.KeyHorizon, c.getKeyHorizon(&outbox.Coverage{Gaps: []outbox.Gap{gap}}, true))
		count++
	}
	return count
}

// applyRelease adopts coverage once every request that was accepted under the earlier
// horizon has been looked up in the store.
func (c *coverageMap) applyRelease(coverage *outbox.Coverage, expiredCount int, lookUpRequests func() error) error {
	if coverage.PrunedHorizon > c.getEffective().PrunedHorizon {
		c.horizonMutex.Lock()
		defer c.horizonMutex.Unlock()
	}
	c.mutex.Lock()
	next := *coverage
	next.Gaps, next.PrunedHorizon = c.stored.Gaps[expiredCount:], max(next.PrunedHorizon, c.stored.PrunedHorizon)
	next.Version1Time = max(next.Version1Time, c.stored.Version1Time)
	c.stored = next
	c.mutex.Unlock()
	return lookUpRequests()
}

// prunedIndex maps the entry IDs of pruned gaps to their locations. Its cursor is a height.
type prunedIndex struct {
	parent        vfs.FS
	directoryName string
	options       hashindex.Options
	mutex         sync.Mutex
	index         *hashindex.Index // nil until first used
	// isDamaged means that a part of the index was lost while this process used it.
	isDamaged bool
	// hasNewLoss means that the index lost a part after the last acknowledgeLoss.
	hasNewLoss bool
}

// newPrunedIndex returns the index of all entries of recent gaps. expiredHeight precedes every gap,
// so the files up to it may be deleted.
func newPrunedIndex(parent vfs.FS, expiredHeight uint64) *prunedIndex {
	return &prunedIndex{parent: parent, directoryName: prunedDirectoryName, options: hashindex.Options{FirstCursor: expiredHeight, MaxMergeSpan: prunedMergeSpan}}
}

// indexBits is the width of the entry's index in a value, below its height.
const indexBits = 16

func computeRoundKey(height uint64) ledger.Hash {
	return ledger.ComputeHash("pruned-round", binary.BigEndian.AppendUint64(nil, height))
}

func (p *prunedIndex) useIndex(use func(*hashindex.Index) error) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.index == nil {
		directory, err := p.parent.Sub(p.directoryName)
		if err != nil {
			return err
		}
		p.options.IsIrreplaceable = true
		opened, err := hashindex.Open(directory, p.options)
		if err != nil {
			return err
		}
		p.index = opened
	}
	height := p.index.GetCursor()
	err := use(p.index)
	if p.index.GetCursor() < height {
		p.isDamaged, p.hasNewLoss = true, true
	}
	return err
}

// acknowledgeLoss lets addEntries continue after a loss. The caller must then read what the index covers.
func (p *prunedIndex) acknowledgeLoss() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.hasNewLoss = false
}

// getHeight returns the height up to which the index is complete.
func (p *prunedIndex) getHeight() (height uint64, err error) {
	err = p.useIndex(func(index *hashindex.Index) error {
		if !p.isDamaged {
			height = index.GetCursor()
		}
		return nil
	})
	return height, err
}

// listIndexEntries returns the locations of the selected entries and, if there are any, the block's round.
func listIndexEntries(block *ledger.Block, isSelected func(ledger.Entry) bool) (entries []hashindex.Entry) {
	height := block.Header.Height
	for index, entry := range block.Entries {
		if isSelected(entry) {
			entries = append(entries, hashindex.Entry{Key: entry.ID(), Value: height<<indexBits | uint64(index)})
		}
	}
	if len(entries) == 0 {
		return nil
	}
	return append(entries, hashindex.Entry{Key: computeRoundKey(height), Value: block.Header.Round})
}

func (p *prunedIndex) addEntries(entries []hashindex.Entry, height uint64) error {
	return p.useIndex(func(index *hashindex.Index) error {
		if p.hasNewLoss {
			return hashindex.ErrCorrupt // a higher cursor would hide the loss from the next process
		} else if height <= index.GetCursor() {
			return nil // an interrupted release has added them
		}
		if err := index.Add(entries, height); err != nil || index.GetCursor() == height {
			return err
		}
		return hashindex.ErrCorrupt
	})
}

func (p *prunedIndex) removeUpTo(height uint64) {
	_ = p.useIndex(func(index *hashindex.Index) error { // a failure only keeps the files
		index.Prune(min(height, index.GetCursor()))
		return nil
	})
}

func (p *prunedIndex) findEntry(id ledger.Hash) (location store.Location, isFound bool, err error) {
	err = p.useIndex(func(index *hashindex.Index) error {
		value, hasValue, err := index.Find(id)
		if hasValue {
			location = store.Location{Height: value >> indexBits, Index: int(value % (1 << indexBits))}
			location.Round, isFound, err = index.Find(computeRoundKey(location.Height))
		}
		return err
	})
	if errors.Is(err, hashindex.ErrCorrupt) {
		return location, false, nil // getHeight reports the loss, which raises the horizon
	}
	return location, isFound, err
}
