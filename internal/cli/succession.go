package cli

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/meridian/internal/cli/ceremony"
	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/daemon"
	"meridian.example/meridian/ledger"
)

func newSuccessionCommand() *cobra.Command {
	return newParentCommand("succession", "Replace an operator that has vanished with its servers",
		newSuccessionProposeCommand(), newSuccessionShowCommand(), newSuccessionSignCommand(), newSuccessionCertifyCommand(), newSuccessionSaveCommand())
}

// configureSuccessionCommand makes command print the review of the succession that run returns, after save unless that is nil.
func configureSuccessionCommand(command *cobra.Command, save func(path string, document any) error, run func(arguments []string) (*ceremony.Succession, *ledger.Genesis, error)) *cobra.Command {
	printResult := addReportFormatFlag(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		succession, genesis, err := run(arguments)
		if err != nil {
			return err
		}
		open, err := succession.Open(genesis)
		if err != nil {
			return err
		}
		review, err := open.Review()
		if err == nil && save != nil {
			err = save(arguments[0], succession)
		}
		if err != nil {
			return err
		}
		return printResult(review, formatSuccession(review))
	}
	return command
}

func openSuccession(path string, genesis *ledger.Genesis) (*ceremony.OpenSuccession, error) {
	succession, err := config.LoadDocument[ceremony.Succession](path)
	if err != nil {
		return nil, err
	}
	open, err := succession.Open(genesis)
	if err == nil {
		_, err = open.Review()
	}
	return open, err
}

// configureReplicaStep is configureSuccessionCommand for a step on the data directory of a stopped replica.
func configureReplicaStep(command *cobra.Command, save func(string, any) error, run func(arguments []string, replica daemon.StoppedReplica) (*ceremony.Succession, error)) *cobra.Command {
	var settingsPath string
	addRequiredFlag(command, &settingsPath, "config", "TOML settings `FILE` of a stopped replica")
	return configureSuccessionCommand(command, save, func(arguments []string) (succession *ceremony.Succession, genesis *ledger.Genesis, err error) {
		settings, err := config.LoadServerSettings(settingsPath)
		if err != nil {
			return nil, nil, err
		}
		err = daemon.UseStoppedReplica(settings, func(replica daemon.StoppedReplica) (err error) {
			genesis = replica.Genesis
			succession, err = run(arguments, replica)
			return err
		})
		return succession, genesis, err
	})
}

func newSuccessionProposeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "propose SUCCESSION_FILE --config FILE --lost GROUP PUBLIC_PATH...",
		Short: "Create an unsigned succession from a stopped replica's chain and the successor's public files",
		Args:  cobra.MinimumNArgs(2),
	}
	var lostName string
	addRequiredFlag(command, &lostName, "lost", "`NAME` of the group that has vanished")
	return configureReplicaStep(command, ceremony.CreateDocument, func(paths []string, replica daemon.StoppedReplica) (*ceremony.Succession, error) {
		successor, err := ceremony.LoadIdentities(paths[1:])
		if err != nil {
			return nil, err
		}
		return ceremony.ProposeSuccession(replica.Genesis, replica.Storage, lostName, successor, time.Now())
	})
}

// configureOfflineStep is configureSuccessionCommand for a step that needs only the genesis.
func configureOfflineStep(command *cobra.Command, save func(string, any) error, run func(*ceremony.OpenSuccession) error) *cobra.Command {
	source := addGenesisFlags(command)
	return configureSuccessionCommand(command, save, func(paths []string) (*ceremony.Succession, *ledger.Genesis, error) {
		genesis, err := source.loadGenesis()
		if err != nil {
			return nil, nil, err
		}
		open, err := openSuccession(paths[0], genesis)
		if err != nil {
			return nil, nil, err
		}
		return open.Succession, genesis, run(open)
	})
}

func newSuccessionShowCommand() *cobra.Command {
	return configureOfflineStep(&cobra.Command{
		Use: "show SUCCESSION_FILE --genesis FILE", Short: "Verify a succession, and print its effect and the setting that accepts it", Args: cobra.ExactArgs(1),
	}, nil, func(*ceremony.OpenSuccession) error { return nil })
}

func newSuccessionSignCommand() *cobra.Command {
	command := &cobra.Command{Use: "sign SUCCESSION_FILE --genesis FILE --key FILE", Short: "Add the signature of a surviving operator or of the successor", Args: cobra.ExactArgs(1)}
	var keyPath string
	addRequiredFlag(command, &keyPath, "key", "operator's secret key `FILE`")
	return configureOfflineStep(command, config.SaveDocument, func(open *ceremony.OpenSuccession) error {
		keyring, err := config.LoadKeyring(keyPath)
		if err != nil {
			return err
		}
		return ceremony.SignChange(open.GetBase(), open.Change, keyring)
	})
}

// configureSignedStep is configureReplicaStep for a succession that exists.
func configureSignedStep(command *cobra.Command, save func(string, any) error, run func(*ceremony.OpenSuccession, daemon.StoppedReplica) error) *cobra.Command {
	return configureReplicaStep(command, save, func(paths []string, replica daemon.StoppedReplica) (*ceremony.Succession, error) {
		open, err := openSuccession(paths[0], replica.Genesis)
		if err != nil {
			return nil, err
		}
		return open.Succession, run(open, replica)
	})
}

func newSuccessionCertifyCommand() *cobra.Command {
	return configureSignedStep(&cobra.Command{
		Use: "certify SUCCESSION_FILE --config FILE", Short: "Add the signature of a stopped replica, which then signs no other block in its place", Args: cobra.ExactArgs(1),
	}, config.SaveDocument, func(open *ceremony.OpenSuccession, replica daemon.StoppedReplica) error {
		return open.Certify(replica.Storage, replica.Keyring.SigningKeys)
	})
}

func newSuccessionSaveCommand() *cobra.Command {
	return configureSignedStep(&cobra.Command{
		Use: "save SUCCESSION_FILE --config FILE", Short: "Append a certified succession to the chain of a stopped replica whose settings accept it", Args: cobra.ExactArgs(1),
	}, nil, func(open *ceremony.OpenSuccession, replica daemon.StoppedReplica) error {
		return open.Save(replica.Storage)
	})
}

func formatSuccession(review *ceremony.SuccessionReview) string {
	text := fmt.Sprintf("Missing signatures:\t%s\nMissing certificates:\t%s\nLast block:\theight %d, hash %s\n",
		cmp.Or(strings.Join(review.MissingSignatures, ", "), "(none)"), cmp.Or(strings.Join(review.MissingCertificates, ", "), "(none)"), review.LastHeight, review.LastHash)
	text += formatEffect(&review.Effect)
	if len(review.Hashes) > 0 {
		text += "\nIf the successor is not independent of the other two operators, they can tell who writes. To accept it, add to the setting successions:\n"
	}
	for _, hash := range review.Hashes {
		text += fmt.Sprintf("  \"%s\"\n", hash)
	}
	return text
}
