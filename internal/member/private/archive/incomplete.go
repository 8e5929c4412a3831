package archive

// An entry of an incomplete record may be the last of a record that began in unscanned blocks,
// however long ago. Its block is therefore a gap until the record's other entries arrive. A held pack may
// likewise wait for one in those blocks. A complete scan would give it a cursor in its own block, which a follower has passed.

import "slices"

const (
	// An incomplete block becomes a permanent gap after maxIncompleteAge further blocks, or
	// maxIncompleteBlockCount further incomplete ones.
	maxIncompleteAge        = 3600
	maxIncompleteBlockCount = 64
)

// incompleteBlock is a block with entries that belong to no complete record.
type incompleteBlock struct {
	_             struct{} `cbor:",toarray"`
	Height, Round uint64
	// OffsetSum is the sum of those entries' offsets in the log, and of the messages of its held packs. A count could reach 0 through an
	// entry that a dishonest author uses in two records.
	OffsetSum int64
}

func (b incompleteBlock) getGap() Gap {
	return Gap{FirstHeight: b.Height, LastHeight: b.Height, LastRound: b.Round}
}

// addIncompleteBlock appends the latest scanned block, unless its OffsetSum is 0.
func (c *Coverage) addIncompleteBlock(added incompleteBlock) {
	oldest, isFull := c.IncompleteBlocks[0], added.OffsetSum != 0 && !slices.Contains(c.IncompleteBlocks[:], incompleteBlock{})
	c.removeIncompleteBlocks(func(block incompleteBlock) bool {
		isExpired := block.Height+maxIncompleteAge < added.Height || isFull && block == oldest
		if isExpired {
			c.Gaps[GapExpiredPartial].Extend(block.getGap())
		}
		return isExpired
	})
	if added.OffsetSum != 0 {
		c.IncompleteBlocks[slices.Index(c.IncompleteBlocks[:], incompleteBlock{})] = added
		c.Gaps[GapPartial].Extend(added.getGap())
	}
}

// completeEntries removes the entries of message from their incomplete blocks.
func (c *Coverage) completeEntries(message *storedMessage) {
	for entryIndex, location := range message.Locations {
		for index, block := range c.IncompleteBlocks {
			if block.Height > 0 && block.Height == location.Height {
				c.IncompleteBlocks[index].OffsetSum -= message.EntryOffsets[entryIndex]
			}
		}
	}
	c.removeIncompleteBlocks(func(block incompleteBlock) bool { return block.OffsetSum == 0 })
}

// markPackReleased removes a released pack from its incomplete block.
func (t *Transaction) markPackReleased(pack completePack) {
	if index := slices.Index(t.unusedOffsets, pack.MessageOffset); index >= 0 {
		t.unusedOffsets = slices.Delete(t.unusedOffsets, index, index+1)
		return
	}
	c := &t.Coverage
	if index := slices.IndexFunc(c.IncompleteBlocks[:], func(block incompleteBlock) bool { return block.Height == pack.Completion.Height }); index >= 0 {
		c.IncompleteBlocks[index].OffsetSum -= pack.MessageOffset
		c.removeIncompleteBlocks(func(block incompleteBlock) bool { return block.OffsetSum == 0 })
	}
}

// removeIncompleteBlocks also sets GapPartial to the range of the remaining blocks.
func (c *Coverage) removeIncompleteBlocks(shouldRemove func(incompleteBlock) bool) {
	c.Gaps[GapPartial] = Gap{}
	for _, block := range slices.DeleteFunc(c.IncompleteBlocks[:], shouldRemove) {
		c.Gaps[GapPartial].Extend(block.getGap())
	}
}
