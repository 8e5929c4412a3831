package workload

import (
	"context"
	"fmt"
	"time"

	"meridian.example/meridian/internal/cli/ceremony"
	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/ledger"
)

// ChangeConfiguration signs a change that enlarges the table and the blocks, and so
// every frame, and submits it to the replica at adminAddress until it is saved.
func ChangeConfiguration(ctx context.Context, layout *devnet.Layout, adminAddress string, timeout time.Duration) error {
	admin, err := ceremony.NewAdminClient(adminAddress, layout.Genesis)
	if err != nil {
		return err
	}
	base := layout.Genesis.Configuration
	parameters := base.Parameters
	parameters.CellCount += 10
	parameters.RoundCapacity += 16
	change := &ledger.Change{BaseHash: base.Hash(), Parameters: &parameters}
	for group := range ledger.GroupCount {
		keyring, err := layout.DeriveOperatorKeyring(group)
		if err != nil {
			return err
		}
		change.Signatures[group] = ledger.Sign(keyring.SigningKeys[0], change.SigningDigest())
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if _, err := admin.SubmitChange(ctx, change, time.Second); err != nil {
		return fmt.Errorf("submit the configuration change to %s: %w", adminAddress, err)
	}
	return nil
}
