// Package branch tells whether a member's private data was derived from the chain in its ledger
// copy. After a fork is resolved, the same heights can hold other blocks.
package branch

import (
	"errors"
	"fmt"

	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/ledger"
)

// ErrForkPointPruned reports private data that cannot be rolled back, because the ledger copy does
// not show how much of it belongs to the discarded branch.
var ErrForkPointPruned = errors.New(`it has data of a discarded branch, and the ledger copy lacks the blocks that show which; ` +
	`move "ledger" away and fetch it again without retention or checkpoint, or restore "outbox", "inbox" and "sent" from before the fork`)

// ErrBranchUnknown reports private data that precedes the ledger copy, so that a fork may have been resolved since.
var ErrBranchUnknown = errors.New("it may have data of a discarded branch")

// refetchRemedy names retain_blocks because a ledger copy with retention starts at the member's admission.
const refetchRemedy = `move "ledger" away and fetch it again without a checkpoint (and with retain_blocks = 0 if the missing block precedes the member's admission)`

// Ledger is the part of *store.Store that this package reads.
type Ledger interface {
	Tip() ledger.Tip
	FirstHeight() uint64
	ReadBlock(height uint64) (*ledger.Block, error)
	ComparePrunedHash(height uint64, hash ledger.Hash) (isEqual, isKnown bool, _ error)
	GetMajorityRotationHeight() uint64
	NeedsComparison(height uint64) bool
}

// Position identifies a block, and thereby all earlier ones. Hash is zero if it is unknown.
type Position struct {
	_      struct{} `cbor:",toarray"`
	Height uint64
	Hash   ledger.Hash
}

// Relation is the result of Compare.
type Relation int

const (
	// RelationPending means that the ledger copy has yet to reach the position.
	RelationPending Relation = iota
	// RelationSame means that the ledger copy has the position's block.
	RelationSame
	// RelationDiverged means that the ledger copy has another block at that height.
	RelationDiverged
	// RelationUnknown means that one of the two hashes will never be available.
	RelationUnknown
)

// Compare relates p to the chain in blocks. After an error the result is RelationPending.
func (p Position) Compare(blocks Ledger) (Relation, error) {
	tip := blocks.Tip()
	hash := tip.Hash
	switch {
	case p.Hash == ledger.Hash{}:
		return RelationUnknown, nil
	case p.Height+1 < blocks.FirstHeight():
		return p.comparePruned(blocks)
	case p.Height > tip.Height:
		return RelationPending, nil
	case p.Height < tip.Height:
		// The block itself may be pruned once it is scanned, but not its successor.
		successor, err := blocks.ReadBlock(p.Height + 1)
		if err != nil {
			return RelationPending, fmt.Errorf("compare the hash of block %d: %w", p.Height, err)
		}
		hash = successor.Header.PreviousHash
	}
	if hash != p.Hash {
		return RelationDiverged, nil
	}
	return RelationSame, nil
}

func (p Position) comparePruned(blocks Ledger) (Relation, error) {
	switch isEqual, isKnown, err := blocks.ComparePrunedHash(p.Height, p.Hash); {
	case err != nil:
		return RelationPending, err
	case isEqual:
		return RelationSame, nil
	case isKnown:
		return RelationDiverged, nil
	}
	return RelationUnknown, nil
}

// CompareLatest is Compare for the latest block of private data. Instead of RelationUnknown it
// returns ErrBranchUnknown if operators may have resolved a fork after p.
func (p Position) CompareLatest(blocks Ledger) (Relation, error) {
	relation, err := p.Compare(blocks)
	if relation != RelationUnknown || p.Hash == (ledger.Hash{}) || p.Height == 0 {
		return relation, err
	}
	if height := blocks.GetMajorityRotationHeight(); height > p.Height {
		return RelationPending, fmt.Errorf(`%w: the ledger copy lacks its block %d, and block %d rotated the replica keys as after a fork; `+
			refetchRemedy+`, or with a checkpoint from well before the missing block`, ErrBranchUnknown, p.Height, height)
	}
	if blocks.NeedsComparison(p.Height) {
		return RelationPending, fmt.Errorf(`%w: the ledger copy lacks its block %d; `+refetchRemedy+
			`, or, if the operators confirm that the ledger has had no fork, set fork_free_height = %d and restart`, ErrBranchUnknown, p.Height, blocks.FirstHeight()-1)
	}
	return RelationUnknown, nil
}

// IsEntryDiscarded reports whether blocks has a readable block at height that lacks the entry id.
func IsEntryDiscarded(blocks Ledger, height uint64, id ledger.Hash) (bool, error) {
	if height == 0 || height > blocks.Tip().Height {
		return false, nil
	}
	block, err := blocks.ReadBlock(height)
	if errors.Is(err, store.ErrPruned) {
		return false, nil
	} else if err != nil {
		return false, fmt.Errorf("look up an entry in block %d: %w", height, err)
	}
	for _, entry := range block.Entries {
		if entry.ID() == id {
			return false, nil
		}
	}
	return true, nil
}
