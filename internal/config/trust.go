package config

import (
	"fmt"

	"meridian.example/meridian/ledger"
)

// LoadTrustedGenesis is LoadGenesis followed by [ledger.Genesis.WithTrustedCheckpoint],
// unless checkpointPath is empty.
func LoadTrustedGenesis(genesisPath, checkpointPath string) (*ledger.Genesis, error) {
	genesis, err := LoadGenesis(genesisPath)
	if err != nil || checkpointPath == "" {
		return genesis, err
	}
	checkpoint, err := LoadCheckpoint(checkpointPath)
	if err != nil {
		return nil, err
	}
	if genesis, err = genesis.WithTrustedCheckpoint(checkpoint); err != nil {
		return nil, fmt.Errorf("%s does not match %s: %w", checkpointPath, genesisPath, err)
	}
	return genesis, nil
}
