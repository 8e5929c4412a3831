package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"meridian.example/meridian/internal/cli/ceremony"
	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/ledger"
)

// RotatedMemberIndex is the member whose keys ChangeConfiguration replaces.
const RotatedMemberIndex = 1

// listRevokedMembers names the last cover member, if there is one.
func listRevokedMembers(layout *devnet.Layout) []string {
	if layout.Shape.SwarmMemberCount == 0 {
		return nil
	}
	return []string{layout.Genesis.Configuration.Members[layout.Shape.GetRosterSize()-1].Name}
}

func deriveRotatedKeyring(layout *devnet.Layout) (*config.Keyring, error) {
	return config.GenerateMemberKeyring(rand.NewChaCha8(ledger.ComputeHash("fault-workload/rotation", layout.Seed[:])))
}

// RotateKeyFile adds the keys of the change to the key file of member RotatedMemberIndex,
// which needs them from its next start on.
func RotateKeyFile(layout *devnet.Layout, path string) error {
	keyring, err := layout.DeriveMemberKeyring(RotatedMemberIndex)
	if err != nil {
		return err
	}
	rotated, err := deriveRotatedKeyring(layout)
	if err != nil {
		return err
	}
	if err := keyring.Rotate(rotated); err != nil {
		return err
	}
	return keyring.Save(path)
}

// ChangeConfiguration signs a change that enlarges the table and the blocks, and so every
// frame, rotates one member's keys and revokes a cover member. It submits the change to the
// replica at adminAddress until it is saved.
func ChangeConfiguration(ctx context.Context, layout *devnet.Layout, adminAddress string, timeout time.Duration) error {
	admin, err := ceremony.NewAdminClient(adminAddress, layout.Genesis)
	if err != nil {
		return err
	}
	base := layout.Genesis.Configuration
	parameters := base.Parameters
	if preferred := parameters.WithRosterSize(len(base.Members)); preferred.RoundCapacity >= parameters.RoundCapacity {
		parameters = preferred // The genesis can be that of the previous release.
	}
	parameters.CellCount += 10
	parameters.RoundCapacity += 16
	keyring, err := deriveRotatedKeyring(layout)
	if err != nil {
		return err
	}
	rotated := base.Members[RotatedMemberIndex]
	rotated.PublicKey, rotated.SealKey = ledger.GetPublicKey(keyring.SigningKeys[0]), ledger.PublicKey(keyring.SealKeys[0].PublicKey().Bytes())
	change := &ledger.Change{BaseHash: base.Hash(), Parameters: &parameters, Rotate: []ledger.Member{rotated}, Revoke: listRevokedMembers(layout)}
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
