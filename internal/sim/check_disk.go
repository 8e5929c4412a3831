package sim

import (
	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/protocol/consensus"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/ledger"
)

// consensusPath is the file of a replica's consensus state.
const consensusPath = "consensus"

// checkShareRelease checks that p has a synced decision with a valid precommit quorum
// when it first sends the decryption shares of height. It skips resends, which can
// follow a flipped bit.
func (c *voteChecker) checkShareRelease(p *process, height uint64) {
	if p.releasedHeight == height {
		return
	}
	p.releasedHeight = height
	// The sender's own precommit may complete a decision that it has yet to send.
	durable := p.machine.readDurableDecision(height)
	c.checkSentDecision(p.machine, height, durable)
	if durable == nil && c.decisions[height] != nil {
		c.sim.reportViolation(PropertyDurability, "%s sent decryption shares for height %d without a synced decision", p.machine.name, height)
	}
}

// readDurableDecision returns the synced decision of height on the disk of m, a
// replica, or nil if there is none.
func (m *machine) readDurableDecision(height uint64) *consensus.Decision {
	if state := m.readDurableState(); state != nil && state.Height == height {
		return state.Decision
	}
	return nil
}

// hasLostDisk reports whether the synced consensus state of m is absent, or dates from the
// recovery of an empty disk. Any other state, however old, must not delay resumption.
func (m *machine) hasLostDisk() bool {
	state := m.readDurableState()
	return state == nil || state.HasLostDisk
}

// readDurableState returns the synced consensus state of m, or nil if there is none.
// It does not change the disk.
func (m *machine) readDurableState() *consensus.State {
	var state struct {
		Version   int             `cbor:"0,keyasint"`
		Consensus consensus.State `cbor:"1,keyasint"`
		Block     *ledger.Block   `cbor:"2,keyasint,omitzero"`
	}
	data, err := store.ReadStateFile(m.disk.CloneSyncedFile(consensusPath), consensusPath)
	if err != nil || codec.Unmarshal(data, &state) != nil {
		return nil
	}
	return &state.Consensus
}
