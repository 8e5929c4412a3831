package sim

import (
	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/consensus"
	"meridian.example/meridian/internal/store"
	"meridian.example/meridian/ledger"
)

// powerLossSampleCount is the number of random power losses that a durable state must survive.
const powerLossSampleCount = 16

// readDurableDecision returns the decision of height on the disk of m, a replica, or nil
// if there is none or a power loss can remove it. It does not change the disk.
func (m *machine) readDurableDecision(height uint64) (decision *consensus.Decision) {
	for seed := range uint64(powerLossSampleCount) {
		disk := m.disk.Clone()
		disk.SetSeed(seed)
		disk.LosePower()
		var state struct {
			Version   int             `cbor:"0,keyasint"`
			Consensus consensus.State `cbor:"1,keyasint"`
			Block     *ledger.Block   `cbor:"2,keyasint,omitzero"`
		}
		_, data, err := store.OpenStateFile(disk, "consensus")
		if err != nil || codec.Unmarshal(data, &state) != nil || state.Consensus.Height != height || state.Consensus.Decision == nil {
			return nil
		}
		decision = state.Consensus.Decision
	}
	return decision
}
