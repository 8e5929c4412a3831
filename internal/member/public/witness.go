package public

import (
	"errors"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/protocol/witness"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

// openWitness returns the monitor of the chain in blocks, with the forks saved in directory.
// If the last block is damaged, the node presents no certificate before the next one.
func openWitness(genesis *ledger.Genesis, blocks *store.Store, directory vfs.FS) (*witness.Monitor, error) {
	checkpoint, err := blocks.GetCheckpoint()
	if err != nil && !errors.Is(err, store.ErrNotFound) && !errors.Is(err, store.ErrCorrupt) {
		return nil, err
	}
	monitor := witness.NewMonitor(genesis, blocks.Tip(), checkpoint)
	return monitor, monitor.LoadForks(directory)
}

// reportFork hands the witness two certified blocks that contradict each other.
func (c *chain) reportFork(first, second *ledger.Block) {
	fork := witness.Fork{First: witness.NewCertifiedHeader(first), Second: witness.NewCertifiedHeader(second)}
	must.Get(c.witness.HandleEvidence(witness.KindFork, codec.Marshal(&fork)))
}
