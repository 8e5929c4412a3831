package sim

import (
	"fmt"
	"slices"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/delivery"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs/memfs"
	"meridian.example/meridian/ledger"
)

// chainChecker holds the first certified block that any node stored at each
// height, and compares every other copy with it.
type chainChecker struct {
	// damagedRounds are those of the blocks with a damaged table.
	damagedRounds []uint64
	// closedRounds have a closing block.
	closedRounds []uint64
	sim          *simulation
	// tips[h] is the position after height h.
	tips []ledger.Tip
	// windowEnds[h] is the last round of the attempt window of the block at height h. It never decreases.
	windowEnds []uint64
	// configurations is indexed by sequence number.
	configurations []*ledger.Configuration
	// changeContents[i] is the content of the block that ends configuration i.
	changeContents []*delivery.Content
	// requests holds every request that was passed to a member, by entry ID.
	requests map[ledger.Hash]*request
	// opaqueRequests stand for the entries of random bytes: decoys, sealed entries and tombstones.
	opaqueRequests map[ledger.PublicKey]*request
}

func newChainChecker(s *simulation) chainChecker {
	tip := s.fixture.Genesis.Tip()
	return chainChecker{sim: s, tips: []ledger.Tip{tip}, windowEnds: []uint64{0}, configurations: []*ledger.Configuration{tip.Configuration}, requests: map[ledger.Hash]*request{}, opaqueRequests: map[ledger.PublicKey]*request{}}
}

func (c *chainChecker) getTip() ledger.Tip { return c.tips[len(c.tips)-1] }

// isClosing reports whether the latest block of tip is a closing one, whose round is void.
func (c *chainChecker) isClosing(tip ledger.Tip) bool {
	return slices.Contains(c.closedRounds, tip.Round)
}

// getProgressTip is getTip without trailing closing blocks, which save no entry.
func (c *chainChecker) getProgressTip() ledger.Tip {
	height := len(c.tips) - 1
	for c.isClosing(c.tips[height]) {
		height--
	}
	return c.tips[height]
}

// checkProcess runs after every step of p.
func (c *chainChecker) checkProcess(p *process) {
	tip := p.getTip()
	if tip.Height == p.checkedHeight {
		return
	}
	if tip.Height < p.checkedHeight {
		c.sim.reportViolation(PropertyDurability, "the height of %s fell from %d to %d", p.machine.name, p.checkedHeight, tip.Height)
	}
	p.checkedHeight = tip.Height
	for height := c.getTip().Height + 1; height <= tip.Height; height++ {
		if err := c.appendBlock(p, height); err != nil {
			c.sim.reportViolation(PropertyAgreement, "block %d of %s does not extend the chain: %v", height, p.machine.name, err)
			return
		}
	}
	c.checkHash(p.machine, tip.Height, tip.Hash)
}

func (c *chainChecker) checkHash(m *machine, height uint64, hash ledger.Hash) {
	if expected := c.tips[height].Hash; hash != expected {
		c.sim.reportViolation(PropertyAgreement, "block %d of %s has hash %s, expected %s", height, m.name, hash, expected)
	}
}

func (c *chainChecker) appendBlock(p *process, height uint64) error {
	if p.machine.role != RoleReplica {
		return fmt.Errorf("no replica has stored height %d", height)
	}
	block, err := p.blocks.ReadBlock(height)
	if err != nil && p.diskBeforeFault != nil {
		block, err = must.Get(c.openCopy(p.diskBeforeFault)).ReadBlock(height)
	}
	if err != nil {
		return err
	}
	s, previous := c.sim, c.getTip()
	tip, err := previous.Extend(block)
	if err != nil {
		return err
	}
	if tip.Round <= previous.Round {
		return fmt.Errorf("round is %d, expected a round above %d", tip.Round, previous.Round)
	}
	s.logf("block %d: round %d, %d participants, %d entries, gap %s, named %b, configuration %d", height, tip.Round, block.Header.ParticipantCount, len(block.Entries), block.Header.Gap, block.Header.NamedRounds, tip.Configuration.Sequence)
	s.countEvent("chain/block")
	if block.Header.Table == ledger.TableDamaged {
		c.damagedRounds = append(c.damagedRounds, tip.Round)
	}
	s.countEventIf(block.Header.Gap > 0, "chain/gap")
	s.countEventIf(height > 1 && tip.Round > previous.Round+1, "chain/skipped round")
	s.recovery.recordBlock(&block.Header)
	windowEnd := protocol.GetAttemptWindowEnd(tip.Configuration.Parameters.RoundDuration, tip.Round, block.Header.NamedRounds)
	if windowEnd < c.windowEnds[height-1] {
		return fmt.Errorf("its last named round is %d, expected at least %d", windowEnd, c.windowEnds[height-1])
	}
	if block.Header.IsClosing() {
		if c.closedRounds = append(c.closedRounds, tip.Round); windowEnd != c.windowEnds[height-1] {
			return fmt.Errorf("it has neither a table nor a change, and its last named round is %d, expected %d", windowEnd, c.windowEnds[height-1])
		}
		record := s.rounds.getRound(tip.Round) // A candidate with a table may have been proposed too.
		record.participants, record.startTime = nil, 0
		s.countEvent("chain/closing block")
	}
	c.tips, c.windowEnds = append(c.tips, tip), append(c.windowEnds, windowEnd)
	if block.Change != nil {
		c.configurations = append(c.configurations, tip.Configuration)
		c.changeContents = append(c.changeContents, delivery.NewContent(previous.Configuration.Parameters, tip.Round, must.Get(block.MarshalBinary())))
		s.scheduleForgeries(previous)
	}
	s.votes.checkBlock(block)
	c.checkEntries(block)
	for _, a := range s.applications {
		a.checkCopies(block, previous.Configuration)
	}
	return nil
}

func (c *chainChecker) checkEntries(block *ledger.Block) {
	for index, entry := range block.Entries {
		location := store.Location{Height: block.Header.Height, Round: block.Header.Round, Index: index}
		switch r := c.findRequest(entry); {
		case r == nil && isDecoy(entry):
			if r = c.getOpaqueRequest(entry); r.location.Height != 0 {
				c.sim.reportViolation(PropertyEntries, "the one-time key of the entry at %+v recurs at %+v", r.location, location)
			}
			r.location = location
		case r == nil || r.payload != string(entry.Payload):
			c.sim.reportViolation(PropertyEntries, "no client submitted the entry at %+v", location)
		case r.location.Height != 0:
			c.sim.reportViolation(PropertyEntries, "request %s is saved at %+v and at %+v", r.name, r.location, location)
		case r.predecessor != nil && r.predecessor.location.Height == 0:
			c.sim.reportViolation(PropertyEntries, "request %s is saved before its predecessor %s", r.name, r.predecessor.name)
		default:
			r.location = location
			c.sim.countEvent("chain/entry")
			if public := c.sim.findRecord(entry.Payload); public != nil {
				public.checkPublicRecord(entry.ID())
			}
		}
	}
}

// findRequest returns the request that a client has submitted for entry, or nil.
func (c *chainChecker) findRequest(entry ledger.Entry) *request {
	if r := c.sim.findRecord(entry.Payload); r != nil {
		return r.request
	}
	return c.requests[entry.ID()]
}

// getOpaqueRequest returns the same request for all entries with one public key, since that key links them.
func (c *chainChecker) getOpaqueRequest(entry ledger.Entry) *request {
	if c.opaqueRequests[entry.PublicKey] == nil {
		c.opaqueRequests[entry.PublicKey] = &request{name: fmt.Sprintf("opaque/%.8s", entry.PublicKey)}
	}
	return c.opaqueRequests[entry.PublicKey]
}

func (c *chainChecker) openCopy(disk *memfs.FS) (*store.Store, error) {
	return store.OpenReadOnly(must.Get(disk.Clone().Sub("ledger")), c.sim.fixture.Genesis)
}

// findDamage compares every block on the disk of m with the chain, and returns
// the first read error. It reads a copy, so the node does not learn of the damage.
func (c *chainChecker) findDamage(m *machine) error {
	blocks, err := c.openCopy(m.disk)
	if err != nil {
		return err
	}
	defer blocks.Close()
	for height := uint64(1); height <= m.process.checkedHeight; height++ {
		block, err := blocks.ReadBlock(height)
		if err != nil {
			return fmt.Errorf("read block %d of %s: %w", height, m.name, err)
		}
		if err := block.VerifyBody(); err != nil {
			c.sim.reportViolation(PropertyEntries, "block %d of %s is altered: %v", height, m.name, err)
		}
		c.checkHash(m, height, block.Header.Hash())
	}
	return nil
}
