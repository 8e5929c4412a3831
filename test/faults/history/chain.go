package history

import (
	"bytes"
	"crypto/ed25519"
	"maps"
	"slices"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

// streamID identifies one sequential reader of blocks or of an inbox.
type streamID struct {
	node   string
	stream int64
}

func (c *checker) loadConfigurations() {
	var transitions []*ledger.Block
	for _, event := range c.events[KindCheckpoint] {
		if _, err := event.Checkpoint.Verify(c.genesis); err != nil {
			c.reportViolation(RuleCertificate, "checkpoint of %s: %v", event.Node, err)
		} else if len(event.Checkpoint.Transitions) > len(transitions) {
			transitions = event.Checkpoint.Transitions
		}
	}
	c.ChangeCount = len(transitions)
	for index, block := range transitions {
		tip, err := c.tips[index].ApplyTransition(block)
		if err != nil {
			c.reportViolation(RuleCertificate, "transition %d: %v", index, err)
		}
		c.tips = append(c.tips, tip)
	}
}

func (c *checker) getConfiguration(height uint64) *ledger.Configuration {
	for _, tip := range slices.Backward(c.tips) {
		if tip.Height < height {
			return tip.Configuration
		}
	}
	return c.genesis.Configuration
}

// checkBlocks compares all copies of each block, and checks every reader's sequence.
func (c *checker) checkBlocks() {
	nextHeights := map[streamID]uint64{}
	for _, event := range c.events[KindBlock] {
		block, stream := event.Block, streamID{event.Node, event.Stream}
		expected, isStarted := nextHeights[stream]
		if !isStarted {
			expected = event.FromHeight
		}
		if c.countCase(RuleStream, RuleFork); block.Height != expected {
			c.reportViolation(RuleStream, "%s delivered height %d, expected %d", event.Node, block.Height, expected)
		}
		nextHeights[stream] = block.Height + 1

		first := c.blocks[block.Height]
		if first == nil {
			c.blocks[block.Height] = block
		} else if !areBlocksEqual(first, block) {
			c.reportViolation(RuleFork, "block %s of %s differs from block %s at height %d", block.Hash, event.Node, first.Hash, block.Height)
		}
		if event.StartTime >= c.upgradeTime && !block.Time.Equal(c.getBlockTime(block.Height)) {
			c.reportViolation(RuleTime, "block %d of %s has time %s, expected %s", block.Height, event.Node, block.Time, c.getBlockTime(block.Height))
		}
		if first == nil || !slices.Equal(first.Certificate, block.Certificate) {
			c.checkCertificate(event.Node, block)
		}
	}
}

func areBlocksEqual(a, b *client.Block) bool {
	return a.Hash == b.Hash && a.Round == b.Round && a.PreviousHash == b.PreviousHash && a.ParticipantCount == b.ParticipantCount &&
		slices.EqualFunc(a.Entries, b.Entries, func(x, y client.Entry) bool {
			return x.ID == y.ID && x.PublicKey == y.PublicKey && bytes.Equal(x.Payload, y.Payload)
		})
}

// checkCertificate counts signatures itself, so that it does not share a defect
// with ledger.Certificate.Verify.
func (c *checker) checkCertificate(node string, block *client.Block) {
	c.countCase(RuleCertificate)
	validCount := 0
	for groupIndex, group := range c.getConfiguration(block.Height).Groups {
		signerCount := 0
		for index, replica := range group.Replicas {
			if slices.ContainsFunc(block.Certificate, func(s client.ReplicaSignature) bool {
				return s.Group == groupIndex && s.Replica == index && ed25519.Verify(replica.PublicKey[:], block.Hash[:], s.Signature[:])
			}) {
				signerCount++
			}
		}
		if validCount += signerCount; 2*signerCount <= len(group.Replicas) {
			c.reportViolation(RuleCertificate, "block %d of %s has %d signers in group %d", block.Height, node, signerCount, groupIndex)
		}
	}
	if validCount != len(block.Certificate) {
		c.reportViolation(RuleCertificate, "block %d of %s has %d false or repeated signatures", block.Height, node, len(block.Certificate)-validCount)
	}
}

// isClosing is ledger.Header.IsClosing for the block at height.
func (c *checker) isClosing(height uint64) bool {
	return c.blocks[height].Table == ledger.TableAbsent.String() && c.getConfiguration(height+1) == c.getConfiguration(height)
}

// checkChain checks the links between blocks and indexes their entries.
func (c *checker) checkChain() {
	previous := &client.Block{Hash: c.genesis.LedgerID()}
	// The round of a closing block counts as void. closingCount such blocks follow that of lastRound.
	var lastRound, closingCount uint64
	for _, height := range slices.Sorted(maps.Keys(c.blocks)) {
		block := c.blocks[height]
		isClosing := c.isClosing(height)
		switch {
		case height != previous.Height+1:
			c.reportViolation(RuleIncomplete, "no node delivered height %d", previous.Height+1)
		case block.PreviousHash != previous.Hash || block.Round <= previous.Round:
			c.reportViolation(RuleFork, "block %d of round %d does not extend block %s of round %d", height, block.Round, previous.Hash, previous.Round)
		case height > 1 && !isClosing:
			c.VoidRoundCount += block.Round - lastRound - 1
			c.MaxRoundGap = max(c.MaxRoundGap, block.Round-lastRound)
		}
		if closingCount++; !isClosing {
			lastRound, closingCount = block.Round, 0
		}
		c.countCase(RuleParticipants)
		if block.Table == ledger.TableAbsent.String() { // checkPadding requires that it has no entry.
			if window := protocol.GetAttemptWindow(c.getConfiguration(height).Parameters.RoundDuration); block.ParticipantCount != 0 || closingCount >= window {
				c.reportViolation(RuleParticipants, "block %d has no table and %d participants, and ends %d closing blocks, expected 0 and fewer than %d",
					height, block.ParticipantCount, closingCount, window)
			}
		} else if size := c.getConfiguration(height).CountActiveMembers(); 2*block.ParticipantCount <= size || block.ParticipantCount > size {
			c.reportViolation(RuleParticipants, "block %d has %d participants of %d members", height, block.ParticipantCount, size)
		}
		for index, entry := range block.Entries {
			c.indexEntry(entry, position{height, index})
		}
		previous = block
	}
	c.BlockCount = len(c.blocks)
}

func (c *checker) indexEntry(entry client.Entry, location position) {
	c.EntryCount++
	c.countCase(RuleAltered, RuleDuplicated)
	if entry.ID != ledger.ComputeHash("entry", entry.PublicKey[:], entry.Payload) {
		c.reportViolation(RuleAltered, "ID %s at %+v is not the hash of its entry", entry.ID, location)
	}
	bodyHash := HashBody(entry.Payload)
	if earlier, exists := c.bodyPositions[bodyHash]; exists {
		c.reportViolation(RuleDuplicated, "the payload of entry %s is at %+v and %+v", entry.ID, earlier, location)
		return
	}
	c.idPositions[entry.ID], c.bodyPositions[bodyHash] = location, location
}

func (c *checker) checkTips() {
	latest, hashes := map[string]*Event{}, map[uint64]ledger.Hash{}
	for height, block := range c.blocks {
		hashes[height] = block.Hash
	}
	for _, event := range slices.Concat(c.events[KindTip], c.events[KindReplicaTip]) {
		tip := event.Tip
		if hash, exists := hashes[tip.Height]; !exists {
			hashes[tip.Height] = tip.Hash
		} else if hash != tip.Hash {
			c.reportViolation(RuleFork, "%s reports hash %s at height %d, expected %s", event.Node, tip.Hash, tip.Height, hash)
		}
	}
	for _, event := range c.events[KindTip] {
		tip := event.Tip
		if earlier := latest[event.Node]; earlier != nil && tip.Height < earlier.Tip.Height && !c.mayRegress(earlier, event) {
			c.reportViolation(RuleRetracted, "the height of %s fell from %d to %d", event.Node, earlier.Tip.Height, tip.Height)
		}
		latest[event.Node] = event
	}
}

func (c *checker) checkProofs() {
	for _, event := range c.events[KindCheckpoint] {
		c.checkHeader(event.Node, event.Checkpoint.Header)
	}
	for _, event := range c.events[KindReceipt] {
		c.countCase(RuleReceipt)
		if err := event.Receipt.Verify(c.genesis); err != nil {
			c.reportViolation(RuleReceipt, "receipt of %s: %v", event.Key, err)
		}
		if r := c.requestsByKey[event.Key]; r == nil || !c.isProvedBy(r, event.Receipt) {
			c.reportViolation(RuleReceipt, "receipt of %s proves another entry, %s", event.Key, event.Receipt.EntryID)
		} else if !c.mayBeUnarchived(r, event) {
			c.checkDate(event, r, event.Receipt.Checkpoint.Header.Height, event.Receipt.Checkpoint.GetTime(c.genesis))
		}
		switch proof := event.Receipt.Authorship; {
		case event.Statement == "" && proof != nil:
			c.reportViolation(RuleLinkable, "the plain receipt of %s names %s", event.Key, proof.MemberName)
		case event.Statement != "" && (proof == nil || proof.MemberName != event.Node || proof.Statement != event.Statement):
			c.reportViolation(RuleReceipt, "receipt of %s has authorship %+v, expected member %s and statement %q", event.Key, proof, event.Node, event.Statement)
		}
		c.checkHeader(event.Node, event.Receipt.Checkpoint.Header)
	}
}

// isProvedBy reports whether receipt has the ID of r. A packed record's proof of authorship
// instead has that of the entry that completed its pack.
func (c *checker) isProvedBy(r *request, receipt *ledger.Receipt) bool {
	return receipt.EntryID == r.id || receipt.Authorship != nil && r.isSaved && r.isPacked() && c.idPositions[receipt.EntryID] == r.last
}

// checkHeader binds a block's content to its signed hash. The API's blocks omit
// header fields, so only receipts and checkpoints permit that.
func (c *checker) checkHeader(node string, header ledger.Header) {
	block := c.blocks[header.Height]
	if block == nil {
		return
	}
	c.headers[header.Height] = header
	var ids []ledger.Hash
	for _, entry := range block.Entries {
		ids = append(ids, entry.ID)
	}
	if header.Hash() != block.Hash {
		c.reportViolation(RuleFork, "%s proves header %s at height %d, expected %s", node, header.Hash(), header.Height, block.Hash)
	} else if header.EntriesRoot != ledger.ComputeEntriesRoot(ids) || header.Round != block.Round || int(header.ParticipantCount) != block.ParticipantCount ||
		!header.IsVersion1 && header.Table.String() != block.Table {
		c.reportViolation(RuleAltered, "block %d does not match its signed header", header.Height)
	}
}
