package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/spf13/cobra"

	"meridian.example/meridian/internal/cli/ceremony"
	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/ledger"
)

const adminFlagUsage = "`HOST:PORT` of a replica's admin endpoint"

// tipSource is the flags that select a verified chain position.
type tipSource struct{ genesisPath, checkpointPath, adminAddress string }

// addTipFlags adds --genesis and a choice of --admin and --checkpoint.
func addTipFlags(command *cobra.Command) *tipSource {
	s := new(tipSource)
	addGenesisFlag(command, &s.genesisPath)
	command.Flags().StringVar(&s.adminAddress, "admin", "", adminFlagUsage+", to fetch the current configuration")
	command.Flags().StringVar(&s.checkpointPath, "checkpoint", "", "checkpoint `FILE` with the current configuration, for use offline")
	command.MarkFlagsMutuallyExclusive("admin", "checkpoint")
	return s
}

// addAdminFlags adds --genesis and a required --admin.
func addAdminFlags(command *cobra.Command) *tipSource {
	s := new(tipSource)
	addGenesisFlag(command, &s.genesisPath)
	addRequiredFlag(command, &s.adminAddress, "admin", adminFlagUsage)
	return s
}

func (s *tipSource) newAdminClient() (*ceremony.AdminClient, error) {
	genesis, err := config.LoadGenesis(s.genesisPath)
	if err != nil {
		return nil, err
	}
	return ceremony.NewAdminClient(s.adminAddress, genesis)
}

func (s *tipSource) fetchCheckpoint(ctx context.Context) (*ledger.Checkpoint, ledger.Tip, error) {
	client, err := s.newAdminClient()
	if err != nil {
		return nil, ledger.Tip{}, err
	}
	return client.FetchCheckpoint(ctx)
}

// loadTip returns the genesis position if neither --admin nor --checkpoint is set.
func (s *tipSource) loadTip(ctx context.Context) (ledger.Tip, error) {
	if s.adminAddress != "" {
		_, tip, err := s.fetchCheckpoint(ctx)
		return tip, err
	}
	genesis, err := config.LoadGenesis(s.genesisPath)
	if err != nil {
		return ledger.Tip{}, err
	}
	if s.checkpointPath == "" {
		return genesis.Tip(), nil
	}
	checkpoint, err := config.LoadCheckpoint(s.checkpointPath)
	if err != nil {
		return ledger.Tip{}, err
	}
	tip, err := checkpoint.Verify(genesis)
	if err != nil {
		return ledger.Tip{}, fmt.Errorf("%s does not match %s: %w", s.checkpointPath, s.genesisPath, err)
	}
	return tip, nil
}

func newCheckpointCommand() *cobra.Command {
	export := &cobra.Command{
		Use:   "export --genesis FILE --admin HOST:PORT",
		Short: "Fetch, verify and save a replica's latest checkpoint",
		Args:  cobra.NoArgs,
	}
	source, printResult := addAdminFlags(export), addReportFormatFlag(export)
	outputPath := export.Flags().StringP("output", "o", "checkpoint.json", "`FILE` to write; only another checkpoint is overwritten")
	export.RunE = func(command *cobra.Command, _ []string) error {
		if _, err := config.LoadCheckpoint(*outputPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("--output %s exists and is not a checkpoint: choose another path", *outputPath)
		}
		checkpoint, tip, err := source.fetchCheckpoint(command.Context())
		if err != nil {
			return err
		}
		if tip.Height == 0 {
			return fmt.Errorf("--admin %s has no checkpoint: it is not a replica, or has no block yet", source.adminAddress)
		}
		if err := config.SaveDocument(*outputPath, checkpoint); err != nil {
			return err
		}
		sequence := tip.Configuration.Sequence
		return printResult(map[string]any{"height": tip.Height, "round": tip.Round, "hash": tip.Hash, "configuration_sequence": sequence},
			fmt.Sprintf("Wrote %s: height %d, configuration %d, block hash %s\n", *outputPath, tip.Height, sequence, tip.Hash))
	}
	return newParentCommand("checkpoint", "Export a proof of the latest block and configuration", export)
}
