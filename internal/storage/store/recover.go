package store

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"meridian.example/meridian/internal/storage/framing"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

// recovery derives the state of a store from its files, without writing.
type recovery struct {
	*Store
	// candidates are unverified transitions, sorted by height.
	candidates []*ledger.Block
	// position follows the last of the store's transitions.
	position ledger.Tip
}

// recoverStore returns a read-only store and the file names in directory.
func recoverStore(directory vfs.FS, options Options) (*Store, []string, error) {
	if options.Genesis == nil {
		return nil, nil, errors.New("open store: Options.Genesis is nil")
	}
	prefix := formatPrefix(options.Genesis.LedgerID())
	r := recovery{position: options.Genesis.Tip(), Store: &Store{
		directory: directory, options: options, prefix: prefix,
		verifier:     blockVerifier{genesis: options.Genesis},
		firstMarker:  marker{prefix: prefix, suffix: firstSuffix},
		syncedMarker: marker{prefix: prefix, suffix: syncedSuffix},

		unexpiredMarker: marker{prefix: prefix, suffix: unexpiredSuffix},
	}}
	r.writeErr.Store(&ErrReadOnly)
	// Recovery reads blocks while it changes the contents, and has no concurrent reader.
	r.published.Store(&r.contents)
	defer r.publishContents()
	names, err := directory.List()
	if err == nil {
		err = r.loadNames(names)
	}
	if err == nil && options.DiscardsCache {
		err = r.discardCaches()
	}
	if err == nil {
		err = r.recoverChain()
	}
	if err == nil {
		err = r.checkTrustedCheckpoint()
	}
	if err != nil {
		return nil, nil, fmt.Errorf("open store: %w", err)
	}
	return r.Store, names, nil
}

// loadNames sets the markers, firstHeight and segments, including missing ones.
func (r *recovery) loadNames(names []string) error {
	for _, name := range names {
		if err := r.checkPrefix(name); err != nil {
			return err
		}
		r.firstMarker.loadHeight(name)
		r.syncedMarker.loadHeight(name)
		r.unexpiredMarker.loadHeight(name)
	}
	nextHeight := r.firstMarker.height
	for _, name := range names {
		g, isValid := r.parseSegmentName(name, blocksSuffix)
		if !isValid || g.first < nextHeight {
			continue
		}
		if nextHeight == 0 {
			// Without the marker, earlier segments count as missing and not as pruned.
			nextHeight = 1
			if checkpoint := r.options.Checkpoint; checkpoint != nil && checkpoint.Header.Height < g.first {
				nextHeight = checkpoint.Header.Height + 1
			}
		}
		for ; nextHeight < g.first; nextHeight += maxSegmentSpan {
			r.segments = append(r.segments, segment{nextHeight, min(nextHeight+maxSegmentSpan, g.first) - 1})
		}
		r.segments, nextHeight = append(r.segments, g), g.last+1
		r.firstHeight = r.segments[0].first
	}
	return nil
}

func (r *recovery) discardCaches() error {
	for _, name := range r.listUnsyncedNames() {
		file, err := r.directory.Open(name)
		if err == nil {
			err = errors.Join(file.DiscardCache(), file.Close())
		}
		if vfs.IgnoreNotExist(err) != nil {
			return err
		}
	}
	return nil
}

// recoverChain sets the tip to the last intact block whose configuration can be
// derived from the genesis.
func (r *recovery) recoverChain() error {
	stored, err := r.readTransitionsFiles()
	if err != nil {
		return err
	}
	r.addCandidates(stored)
	r.loadSnapshot()
	if r.options.Checkpoint != nil {
		r.addCandidates(r.options.Checkpoint.Transitions)
	}
	r.applyCandidates(math.MaxUint64)
	for maxHeight := uint64(math.MaxUint64); len(r.segments) > 0; {
		g := r.segments[len(r.segments)-1]
		last, err := r.scanTail(g, min(maxHeight, g.last))
		if err != nil {
			return fmt.Errorf("%s: %w", r.getSegmentName(g, blocksSuffix), err)
		}
		if last == nil {
			r.segments = r.segments[:len(r.segments)-1]
			continue
		}
		r.tip.Height = last.Header.Height // This makes the earlier blocks readable.
		if maxHeight, err = r.recoverTransitions(last); err != nil {
			return err
		}
		if maxHeight == last.Header.Height {
			r.tip, r.tipBlock = r.getTipAfter(&last.Header, r.position.Configuration), copyCertifiedHeader(last)
			return nil
		}
	}
	return r.startEmpty()
}

func (r *recovery) getTipAfter(header *ledger.Header, configuration *ledger.Configuration) ledger.Tip {
	return ledger.Tip{LedgerID: r.position.LedgerID, Height: header.Height, Round: header.Round, Hash: header.Hash(), Configuration: configuration}
}

func (r *recovery) addCandidates(blocks []*ledger.Block) {
	r.candidates = slices.DeleteFunc(append(r.candidates, blocks...), func(block *ledger.Block) bool { return block == nil })
	slices.SortStableFunc(r.candidates, func(a, b *ledger.Block) int { return cmp.Compare(a.Header.Height, b.Header.Height) })
}

func (r *recovery) startEmpty() (err error) {
	r.tip, r.transitions, r.tailPage, r.activeSize = r.options.Genesis.Tip(), nil, offsetPage{}, 0
	if checkpoint := r.options.Checkpoint; checkpoint != nil {
		if r.tip, err = checkpoint.Verify(r.options.Genesis); err != nil {
			return fmt.Errorf("verify checkpoint: %w", err)
		}
		r.transitions = append(r.transitions, checkpoint.Transitions...)
		r.tipBlock = &ledger.Block{Header: checkpoint.Header, Certificate: checkpoint.Certificate}
	}
	r.firstHeight = r.tip.Height + 1
	return nil
}

// applyCandidates moves position to the last verifiable transition up to height.
func (r *recovery) applyCandidates(height uint64) {
	if r.position.Height > height {
		r.position, r.transitions = r.options.Genesis.Tip(), nil
	}
	for _, candidate := range selectTransitions(r.candidates, height) {
		if candidate.Header.Height > r.position.Height {
			r.applyTransition(candidate)
		}
	}
}

func (r *recovery) applyTransition(block *ledger.Block) (isValid bool) {
	position, err := r.position.ApplyTransition(block)
	if err == nil {
		r.position, r.transitions = position, append(r.transitions, block)
	}
	return err == nil
}

// recoverTransitions completes the transitions up to last from the segments. It
// returns the highest possible tip, which is below last if a transition is lost.
func (r *recovery) recoverTransitions(last *ledger.Block) (maxHeight uint64, err error) {
	for {
		r.applyCandidates(last.Header.Height)
		if r.position.Configuration.Hash() == last.Header.NextConfigurationHash {
			return last.Header.Height, nil
		}
		block, err := r.findNextTransition(last)
		if err != nil {
			return 0, err
		}
		if !r.applyTransition(block.StripEntries()) {
			return block.Header.Height - 1, nil
		}
	}
}

// findNextTransition bisects for the first intact block, at the latest last, after
// which the configuration of position is no longer in force.
func (r *recovery) findNextTransition(last *ledger.Block) (*ledger.Block, error) {
	result := last
	for low, high := max(r.position.Height+1, r.firstHeight), last.Header.Height; low < high; {
		middle := low + (high-low)/2
		var block *ledger.Block
		for height := middle; block == nil && height < high; height++ {
			var err error
			if block, err = r.loadBlock(height); err != nil && !isDamage(err) {
				return nil, err
			}
		}
		if block != nil && block.Header.NextConfigurationHash == r.position.Configuration.Hash() {
			low = block.Header.Height + 1
		} else {
			high, result = middle, cmp.Or(block, result)
		}
	}
	return result, nil
}

// scanTail returns the last intact block of g up to maxHeight, or nil, and sets
// tailPage and activeSize accordingly.
func (r *recovery) scanTail(g segment, maxHeight uint64) (last *ledger.Block, err error) {
	r.tailPage = offsetPage{}
	file, err := r.directory.Open(r.getSegmentName(g, blocksSuffix))
	if err != nil {
		return nil, vfs.IgnoreNotExist(err)
	}
	defer file.Close()
	nextHeight, start := r.findScanStart(g, file, maxHeight)
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	var page, trustedPage offsetPage
	_, err = BlockFormat.Scan(file, start, size, func(stored framing.Frame) error {
		height := stored.Sequence
		if height < nextHeight || height > maxHeight || height == g.first && stored.Offset != 0 {
			return framing.ErrCorrupt
		}
		block, err := decodeBlock(stored.Payload, height)
		if err != nil {
			return err
		}
		// An entry's payload can imitate a frame, so one that was found by searching
		// needs a valid certificate. It could still be an embedded copy of an earlier
		// block, so offsets between two damaged ranges are not kept.
		if stored.IsResynchronized {
			if r.verifier.verifyBlock(block, r.transitions) != nil {
				return framing.ErrCorrupt
			}
			if stored.Offset != r.activeSize {
				page = trustedPage
			}
		}
		page.moveTo(g, height)
		page.setOffset(height, stored.Offset)
		if !stored.IsResynchronized {
			trustedPage = page
		}
		last, nextHeight, r.activeSize = block, height+1, stored.End()
		return nil
	})
	r.tailPage = page
	return last, err
}

// findScanStart returns the last block up to maxHeight that starts an offset page
// and is intact, or else the start of the segment.
func (r *recovery) findScanStart(g segment, file vfs.File, maxHeight uint64) (height uint64, offset int64) {
	if size, err := file.Size(); err == nil {
		maxHeight = min(maxHeight, g.first+uint64(size)/(framing.HeaderSize+ledger.HeaderSize))
	}
	for height := maxHeight; height >= g.first+offsetsPerPage; height -= offsetsPerPage {
		page := r.loadOffsetPage(g, height)
		if offset := page.getOffset(page.firstHeight); offset != unknownOffset {
			if stored, err := BlockFormat.ReadAt(file, offset, nil); err == nil && stored.Sequence == page.firstHeight {
				return page.firstHeight, offset
			}
		}
	}
	return g.first, 0
}
