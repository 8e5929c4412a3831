package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/ledger"
)

// addTrustFlags adds --genesis and --trusted-checkpoint. The result loads both.
func addTrustFlags(command *cobra.Command) func() (*ledger.Genesis, error) {
	source := addGenesisFlags(command)
	checkpointPath := command.Flags().String("trusted-checkpoint", "", "recent checkpoint `FILE`, which shows the server keys that are retired")
	refuseEmptyFlags(command, "trusted-checkpoint")
	return func() (*ledger.Genesis, error) {
		return config.LoadTrustedGenesis(source.genesisPath, *checkpointPath, source.successions...)
	}
}

// addTrustedHeightFlag adds the flag of a command that writes a proof.
func addTrustedHeightFlag(command *cobra.Command) *uint64 {
	return command.Flags().Uint64("trusted-height", 0, "omit the configuration changes up to `HEIGHT`; the proof then needs a --trusted-checkpoint of at least that height")
}

// formatCertification returns the line that says whose keys a proof relies on.
func formatCertification(c ledger.Certification) string {
	status := fmt.Sprintf("not replaced up to the trusted height %d", c.TrustedHeight)
	if c.TrustedHeight == 0 {
		status = "--trusted-checkpoint would show whether it had been replaced"
	} else if c.LastHeight != 0 {
		status = fmt.Sprintf("in force until height %d", c.LastHeight)
	}
	return fmt.Sprintf("Certified by:\tconfiguration %d, hash %s; %s\n", c.Sequence, c.Hash, status)
}
