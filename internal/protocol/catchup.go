package protocol

import "meridian.example/meridian/ledger"

// BlockRequest asks a replica for consecutive certified blocks.
type BlockRequest struct {
	_          struct{} `cbor:",toarray"`
	FromHeight uint64
	// AllowsCheckpoint lets the replica send its tip instead, unless FromHeight is recent.
	AllowsCheckpoint bool
	// MaxCount, unless 0, bounds the number of blocks. A server then gets the checkpoint that many blocks
	// below the tip, and only if it lacks twice as many.
	MaxCount uint64
	// RequiresCheckpoint asks for the tip even if FromHeight is recent.
	RequiresCheckpoint bool
}

// BlockResponse answers a BlockRequest. It has neither blocks nor a checkpoint if
// the replica lacks the first block or is at its rate limit.
type BlockResponse struct {
	_ struct{} `cbor:",toarray"`
	// Height is the replica's certified height.
	Height uint64
	// Blocks are encoded ledger.Block values, starting at FromHeight.
	Blocks [][]byte
	// Checkpoint lacks the transitions below FromHeight if the requester is a member.
	Checkpoint *ledger.Checkpoint
}

// ForEachBlock decodes the blocks in order and passes each to apply, until an error.
func (r *BlockResponse) ForEachBlock(apply func(block *ledger.Block) error) error {
	for _, encoded := range r.Blocks {
		block := new(ledger.Block)
		if err := block.UnmarshalBinary(encoded); err != nil {
			return err
		}
		if err := apply(block); err != nil {
			return err
		}
	}
	return nil
}
