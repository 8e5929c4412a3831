package config

import (
	"fmt"

	"meridian.example/meridian/ledger"
)

// LoadTrustedGenesis is LoadGenesis followed by [ledger.Genesis.WithTrustedCheckpoint],
// unless checkpointPath is empty.
func LoadTrustedGenesis(genesisPath, checkpointPath string, successions ...ledger.Hash) (*ledger.Genesis, error) {
	genesis, _, err := LoadGenesisAndCheckpoint(genesisPath, checkpointPath, successions...)
	return genesis, err
}

// LoadGenesisAndCheckpoint is LoadTrustedGenesis, and also returns the checkpoint, or nil.
func LoadGenesisAndCheckpoint(genesisPath, checkpointPath string, successions ...ledger.Hash) (*ledger.Genesis, *ledger.Checkpoint, error) {
	genesis, err := LoadGenesis(genesisPath, successions...)
	if err != nil || checkpointPath == "" {
		return genesis, nil, err
	}
	checkpoint, err := LoadCheckpoint(checkpointPath)
	if err != nil {
		return nil, nil, err
	}
	if genesis, err = genesis.WithTrustedCheckpoint(checkpoint); err != nil {
		return nil, nil, fmt.Errorf("%s does not match %s: %w", checkpointPath, genesisPath, err)
	}
	return genesis, checkpoint, nil
}
