package public

import (
	"crypto/ed25519"
	"slices"
	"sort"
	"sync"

	"meridian.example/meridian/internal/protocol/catchup"
	"meridian.example/meridian/internal/protocol/witness"
	"meridian.example/meridian/ledger"
)

// maxPositionCount bounds gapFetcher.positions. A configuration of 6,000 members takes about 1 MB.
const maxPositionCount = 4

// gapFetcher gets the blocks below the tip that the ledger copy lacks: first those after its
// last block, and then those before its first (gap_extension.go).
type gapFetcher struct {
	node           *Node
	later, earlier *catchup.Backfiller
	extension      *extensionQueue

	// mutex guards positions, which follow the transitions that were last needed, newest last.
	mutex     sync.Mutex
	positions []ledger.Tip
}

func newGapFetcher(n *Node) *gapFetcher {
	f := &gapFetcher{node: n, extension: newExtensionQueue(n.chain, n.options.Checkpoint)}
	options := catchup.BackfillerOptions{Host: n.options.Host, Seed: n.GetSeed(), ListResponsive: n.links.listResponsiveReplicas, Verify: f.verifyBlock}
	options.GetGap, options.Keep = n.chain.getGap, n.chain.keepGapBlock
	f.later = catchup.NewBackfiller(options)
	options.GetGap, options.Keep = f.extension.getGap, f.extension.keepBlock
	f.earlier = catchup.NewBackfiller(options)
	return f
}

// Poll is catchup.Backfiller.Poll.
func (f *gapFetcher) Poll(configuration *ledger.Configuration, key ed25519.PrivateKey) (isActive bool) {
	if f.later.Poll(configuration, key) {
		return true
	}
	return f.earlier.Poll(configuration, key)
}

// verifyBlock implements catchup.BackfillerOptions.Verify.
func (f *gapFetcher) verifyBlock(block *ledger.Block) (ledger.Tip, error) {
	f.node.chain.witness.CheckHeader(witness.NewCertifiedHeader(block))
	previous, err := f.findPosition(block.Header.Height)
	if err != nil {
		return previous, err
	}
	previous.Height, previous.Round, previous.Hash = block.Header.Height-1, 0, block.Header.PreviousHash
	return previous.Extend(block)
}

// findPosition returns a position whose configuration is in force at height.
func (f *gapFetcher) findPosition(height uint64) (position ledger.Tip, err error) {
	c := f.node.chain
	c.mutex.Lock()
	transitions, known := c.transitions, []ledger.Tip{c.queue.tip, c.getState().tip}
	c.mutex.Unlock()
	sequence := uint64(sort.Search(len(transitions), func(index int) bool { return transitions[index].Header.Height >= height }))

	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, candidate := range append(known, f.positions...) {
		if candidateSequence := candidate.Configuration.Sequence; candidateSequence == sequence {
			return candidate, nil
		} else if candidateSequence < sequence && (position.Configuration == nil || candidateSequence > position.Configuration.Sequence) {
			position = candidate
		}
	}
	if position.Configuration == nil {
		position = c.genesis.Tip()
	}
	for _, transition := range transitions[position.Configuration.Sequence:sequence] {
		position, err = position.ApplyTransition(transition)
		if err != nil {
			return position, err
		}
	}
	f.positions = append(slices.Delete(f.positions, 0, max(0, len(f.positions)+1-maxPositionCount)), position)
	return position, nil
}
