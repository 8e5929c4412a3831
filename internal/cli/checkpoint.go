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
type tipSource struct {
	*genesisSource
	checkpointPath, adminAddress string
}

// addTipFlags adds --genesis and a choice of --admin and --checkpoint.
func addTipFlags(command *cobra.Command) *tipSource {
	s := &tipSource{genesisSource: addGenesisFlags(command)}
	command.Flags().StringVar(&s.adminAddress, "admin", "", adminFlagUsage+", to fetch the current configuration")
	command.Flags().StringVar(&s.checkpointPath, "checkpoint", "", "checkpoint `FILE` with the current configuration, for use offline")
	command.MarkFlagsMutuallyExclusive("admin", "checkpoint")
	refuseEmptyFlags(command, "admin", "checkpoint")
	return s
}

// setChainAction makes command run action on the chain of --admin or --checkpoint. It requires
// one of them, so that the genesis is never mistaken for the current configuration.
func setChainAction(command *cobra.Command, action func(chain verifiedChain, arguments []string) error) *cobra.Command {
	source := addTipFlags(command)
	command.MarkFlagsOneRequired("admin", "checkpoint")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		chain, err := source.loadChain(command.Context())
		if err != nil {
			return err
		}
		return action(chain, arguments)
	}
	return command
}

// addAdminFlags adds --genesis and a required --admin.
func addAdminFlags(command *cobra.Command) *tipSource {
	s := &tipSource{genesisSource: addGenesisFlags(command)}
	addRequiredFlag(command, &s.adminAddress, "admin", adminFlagUsage)
	refuseEmptyFlags(command, "admin")
	return s
}

func (s *tipSource) newAdminClient() (*ceremony.AdminClient, error) {
	genesis, err := s.loadGenesis()
	if err != nil {
		return nil, err
	}
	return ceremony.NewAdminClient(s.adminAddress, genesis)
}

// verifiedChain is a checkpoint and the position that it proves.
type verifiedChain struct {
	genesis *ledger.Genesis
	// checkpoint is empty at height 0.
	checkpoint *ledger.Checkpoint
	tip        ledger.Tip
	// client is nil without --admin.
	client *ceremony.AdminClient
}

// loadChain returns the genesis position if neither --admin nor --checkpoint is set.
func (s *tipSource) loadChain(ctx context.Context) (chain verifiedChain, err error) {
	chain.genesis, err = s.loadGenesis()
	switch {
	case err != nil:
	case s.adminAddress != "":
		chain.client, err = ceremony.NewAdminClient(s.adminAddress, chain.genesis)
		if err == nil {
			chain.checkpoint, chain.tip, err = chain.client.FetchCheckpoint(ctx)
		}
	case s.checkpointPath != "":
		chain.checkpoint, err = config.LoadCheckpoint(s.checkpointPath)
		if err != nil {
			return chain, err
		}
		chain.tip, err = chain.checkpoint.Verify(chain.genesis)
		if err != nil {
			return chain, fmt.Errorf("%s does not match %s: %w", s.checkpointPath, s.genesisPath, err)
		}
	default:
		chain.checkpoint, chain.tip = new(ledger.Checkpoint), chain.genesis.Tip()
	}
	return chain, err
}

// loadState omits the presence of members if it is unknown, unless needsPresence is set.
func (s *tipSource) loadState(ctx context.Context, needsPresence bool) (ceremony.State, error) {
	chain, err := s.loadChain(ctx)
	if err != nil {
		return ceremony.State{}, err
	}
	state := ceremony.State{Configuration: chain.tip.Configuration, PastGroups: config.ListPastGroups(chain.genesis, chain.checkpoint.Transitions)}
	state.PastMemberKeys = ceremony.CollectMemberKeys(chain.genesis, chain.checkpoint.Transitions)
	if chain.client != nil {
		state.Presence, err = chain.client.FetchPresence(ctx, state.Configuration)
	} else if needsPresence {
		err = errors.New("only a replica knows which members are connected: pass --admin")
	}
	if errors.Is(err, ceremony.ErrNoPresence) && !needsPresence {
		return state, nil
	}
	return state, err
}

func newCheckpointCommand() *cobra.Command {
	export := &cobra.Command{
		Use:   "export --genesis FILE --admin HOST:PORT",
		Short: "Fetch, verify and save a replica's latest checkpoint",
		Args:  cobra.NoArgs,
	}
	source, printResult := addAdminFlags(export), addReportFormatFlag(export)
	outputPath := export.Flags().StringP("output", "o", "checkpoint.json", "`FILE` to write; only a checkpoint that is not newer is overwritten")
	export.RunE = func(command *cobra.Command, _ []string) error {
		previous, err := config.LoadCheckpoint(*outputPath)
		hasPrevious := err == nil
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("--output %s exists and is not a checkpoint: choose another path", *outputPath)
		}
		chain, err := source.loadChain(command.Context())
		if err != nil {
			return err
		}
		checkpoint, tip := chain.checkpoint, chain.tip
		if tip.Height == 0 {
			return fmt.Errorf("--admin %s has no checkpoint: it is not a replica, or has no block yet", source.adminAddress)
		}
		if hasPrevious {
			if previousTip, err := previous.Verify(chain.genesis); err == nil && previousTip.Height > tip.Height {
				return fmt.Errorf("--admin %s is at height %d, below the height %d of --output %s: ask a current replica, or choose another path",
					source.adminAddress, tip.Height, previousTip.Height, *outputPath)
			}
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
