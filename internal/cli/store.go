package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/daemon"
	"meridian.example/meridian/internal/storage/cold"
	"meridian.example/meridian/internal/storage/store/backup"
)

// exitCodeDamagedStore means that a store command completed and found damage.
const exitCodeDamagedStore = 2

func newStoreCommand() *cobra.Command {
	check := func(ctx context.Context, paths []string, layout backup.Layout) (*backup.Report, error) {
		return layout.Check(ctx, paths[0])
	}
	importBlocks := func(ctx context.Context, paths []string, layout backup.Layout) (*backup.Report, error) {
		return layout.Import(ctx, paths[0], paths[1])
	}
	return newParentCommand("store", "Initialize, check, back up and restore data directories",
		newStoreInitCommand(),
		configureStoreCommand(check, &cobra.Command{
			Use:   "check --genesis FILE DATA_DIR",
			Short: "Verify every block and certificate of a data directory or backup; the node may run",
			Args:  cobra.ExactArgs(1),
		}),
		newStoreBackupCommand(),
		newStoreRestoreCommand(),
		configureStoreCommand(importBlocks, &cobra.Command{
			Use:   "import --genesis FILE SOURCE_DIR DATA_DIR",
			Short: "Verify the later blocks of any node's data directory or backup, and append them to a stopped node's ledger",
			Args:  cobra.ExactArgs(2),
		}),
	)
}

func newStoreBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup --genesis FILE [--base EARLIER_BACKUP_DIR] DATA_DIR BACKUP_DIR",
		Short: "Copy a data directory to a new directory and verify the copy; the node may run",
		Args:  cobra.ExactArgs(2),
	}
	basePath := command.Flags().String("base", "", "earlier backup `DIR` on the same file system; what it holds is hard-linked instead of copied")
	return configureStoreCommand(func(ctx context.Context, paths []string, layout backup.Layout) (*backup.Report, error) {
		return layout.Create(ctx, paths[0], *basePath, paths[1])
	}, command)
}

func newStoreRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore --genesis FILE [--allow-damage] BACKUP_DIR DATA_DIR",
		Short: "Copy a backup to the empty data directory of a stopped node and verify the copy",
		Args:  cobra.ExactArgs(2),
	}
	isDamageAllowed := command.Flags().Bool("allow-damage", false, "keep the copy of a damaged backup; use it only if no intact backup exists")
	return configureStoreCommand(func(ctx context.Context, paths []string, layout backup.Layout) (*backup.Report, error) {
		if *isDamageAllowed {
			return layout.RestoreDamaged(ctx, paths[0], paths[1])
		}
		report, err := layout.Restore(ctx, paths[0], paths[1])
		if err == nil && len(report.Problems) > 0 {
			err = &exitError{exitCodeDamagedStore, fmt.Errorf("nothing was restored, because %s is damaged (%s): use an intact backup, or --allow-damage if none exists",
				paths[0], strings.Join(report.Problems, "; "))}
		}
		return report, err
	}, command)
}

// configureStoreCommand makes command print the report of run, which describes the
// directory in its last argument.
func configureStoreCommand(run func(context.Context, []string, backup.Layout) (*backup.Report, error), command *cobra.Command) *cobra.Command {
	source := addGenesisFlags(command)
	archive := command.Flags().String("archive", "", "directory or `URL` of a replica's cold archive, if that is not in its data directory")
	credentialsFile := command.Flags().String("archive-credentials", "", "`FILE` with the credentials for the archive's URL")
	printResult := addReportFormatFlag(command)
	command.Long = fmt.Sprintf("%s.\nThe exit code is %d if the command completes but finds damage.", command.Short, exitCodeDamagedStore)
	command.RunE = func(command *cobra.Command, paths []string) error {
		genesis, err := source.loadGenesis()
		if err != nil {
			return err
		}
		layout := newStoreLayout(genesis)
		if *archive != "" {
			if layout.Bucket, err = cold.OpenBucket(*archive, *credentialsFile); err != nil {
				return fmt.Errorf("--archive: %w", err)
			}
		}
		report, err := run(command.Context(), paths, layout)
		if err != nil {
			return err
		}
		path := paths[len(paths)-1]
		if err := printResult(report, formatStoreReport(path, report)); err != nil || len(report.Problems) == 0 {
			return err
		}
		return &exitError{exitCodeDamagedStore, fmt.Errorf(
			"%s is damaged: a running node fetches damaged blocks from its peers, but a damaged outbox or archive may need an intact backup", paths[0])}
	}
	return command
}

func formatStoreReport(path string, report *backup.Report) string {
	chain := &report.Ledger
	text := fmt.Sprintf("Directory:\t%s\nFirst height:\t%d\nTip:\theight %d, hash %s\nVerified:\t%d blocks, %d entries\n",
		path, chain.FirstHeight, chain.Height, chain.Hash, chain.BlockCount, chain.EntryCount)
	if archived := report.Archive; archived != nil {
		text += fmt.Sprintf("Cold archive:\t%d blocks, %d entries, up to height %d\n", archived.BlockCount, archived.EntryCount, archived.Height)
	} else if report.HasConsensusState && chain.FirstHeight > 1 {
		text += "Cold archive:\tnot checked; name it with --archive\n"
	}
	if report.HasConsensusState {
		text += "Consensus state:\tintact\n"
	}
	if report.QueuedEntryCount > 0 {
		text += fmt.Sprintf("Outbox:\t%d queued entries\n", report.QueuedEntryCount)
	}
	if report.BaseProblem != "" {
		text += fmt.Sprintf("Damaged base:\t%s; this backup has its own copy of that block and all later ones\n", report.BaseProblem)
	}
	for _, problem := range report.Problems {
		text += fmt.Sprintf("Damaged:\t%s\n", problem)
	}
	return text
}

func newStoreInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init --config FILE",
		Short: "Create the data directory of a replica that has never run",
		Long: "Create the data directory of a replica with a newly generated key, before its first start.\n" +
			"Never run it after a lost disk: it declares that the replica has not voted.\n" +
			"A replica that starts with an empty directory recovers from its peers.",
		Args: cobra.NoArgs,
	}
	var settingsPath string
	addRequiredFlag(command, &settingsPath, "config", "TOML settings `FILE` of the replica")
	command.RunE = func(command *cobra.Command, _ []string) error {
		settings, err := config.LoadServerSettings(settingsPath)
		if err != nil {
			return err
		}
		if settings.DataDirectory == "" {
			return fmt.Errorf("%s has no data_dir: a replica needs one, and a stand-alone worker needs no initialization", settingsPath)
		}
		genesis, err := config.LoadGenesis(settings.Genesis, settings.Successions...)
		if err != nil {
			return err
		}
		if err := daemon.InitializeReplica(settings, genesis); err != nil {
			return fmt.Errorf("initialize %s: %w", settings.DataDirectory, err)
		}
		return printReport(command, fmt.Sprintf("Initialized %s for ledger %s\n", settings.DataDirectory, genesis.LedgerID()))
	}
	return command
}
