package public

import (
	"errors"

	"meridian.example/meridian/internal/protocol/witness"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
)

// openWitness returns the monitor of the chain in blocks, with the forks saved in directory.
// If the last block is damaged, the node presents no certificate before the next one.
func openWitness(blocks *store.Store, directory vfs.FS) (*witness.Monitor, error) {
	checkpoint, err := blocks.GetCheckpoint()
	if err != nil && !errors.Is(err, store.ErrNotFound) && !errors.Is(err, store.ErrCorrupt) {
		return nil, err
	}
	monitor := witness.NewMonitor(blocks.Tip(), checkpoint)
	return monitor, monitor.LoadForks(directory)
}

// advanceTip returns state extended by next, which the witness then presents. The caller
// holds the mutex.
func (c *chain) advanceTip(state *chainState, next verifiedBlock) *chainState {
	c.witness.Advance(next.tip, witness.CertifiedHeader{Header: next.summary.Header, Certificate: next.summary.Certificate})
	return state.extend(next)
}
