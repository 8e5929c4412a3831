package cli

import (
	"cmp"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/meridian/internal/cli/ceremony"
	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/protocol/sizing"
	"meridian.example/meridian/ledger"
)

func newGenesisCommand() *cobra.Command {
	return newParentCommand("genesis", "Assemble and inspect the genesis file of a new ledger",
		newGenesisCreateCommand(), newGenesisShowCommand(), newGenesisCheckCommand())
}

func newGenesisCreateCommand() *cobra.Command {
	var name, outputPath string
	var startTime time.Time
	command := &cobra.Command{
		Use:   "create --name NAME PUBLIC_FILE_OR_DIRECTORY...",
		Short: "Assemble a genesis from every organization's public files",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			identities, err := ceremony.LoadIdentities(paths)
			if err != nil {
				return err
			}
			genesis, err := ceremony.CreateGenesis(name, cmp.Or(startTime, time.Now().Truncate(time.Second)), newParametersFunc(command), identities)
			if err != nil {
				return err
			}
			if err := ceremony.CreateDocument(outputPath, genesis); err != nil {
				return err
			}
			return printReport(command, formatGenesis(genesis)+"Wrote "+outputPath+". Each organization now runs `meridian genesis check`.\n")
		},
	}
	addRequiredFlag(command, &name, "name", "`NAME` of the ledger")
	command.Flags().StringVarP(&outputPath, "output", "o", "genesis.json", "`FILE` to create")
	command.Flags().TimeVar(&startTime, "start-time", time.Time{}, []string{time.RFC3339}, "start of round 1 in RFC 3339 format (default now)")
	command.Flags().AddFlagSet(bindLedgerFlags(new(ledger.DefaultParameters())))
	return command
}

func newGenesisShowCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "show GENESIS",
		Short: "Print the ledger ID, the parameters and every fingerprint",
		Args:  cobra.ExactArgs(1),
	}
	printResult := addReportFormatFlag(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		genesis, err := config.LoadGenesis(arguments[0])
		if err != nil {
			return err
		}
		c := genesis.Configuration
		listings := ceremony.ListConfiguration(c)
		return printResult(map[string]any{
			"ledger_id": genesis.LedgerID(), "name": genesis.Name, "start_time": c.StartTime, "parameters": c.Parameters, "identities": listings,
			"sizing": sizing.Summarize(c),
		}, formatGenesis(genesis)+"\n"+formatListings(" ", listings))
	}
	return command
}

func newGenesisCheckCommand() *cobra.Command {
	var expectedID string
	command := &cobra.Command{
		Use:   "check GENESIS PUBLIC_FILE_OR_DIRECTORY...",
		Short: "Check that a genesis holds your public files, and nothing else in your group",
		Args:  cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			genesis, genesisErr := config.LoadGenesis(arguments[0])
			identities, identitiesErr := ceremony.LoadIdentities(arguments[1:])
			if err := cmp.Or(genesisErr, identitiesErr); err != nil {
				return err
			}
			if id, err := ledger.ParseHash(expectedID); command.Flags().Changed("ledger-id") && (err != nil || id != genesis.LedgerID()) {
				return fmt.Errorf("--ledger-id is %q, but the genesis has ledger ID %s", expectedID, genesis.LedgerID())
			}
			if err := ceremony.CheckGenesis(genesis, identities); err != nil {
				return err
			}
			return printReport(command, formatGenesis(genesis)+"The genesis matches the given public files.\n")
		},
	}
	command.Flags().StringVar(&expectedID, "ledger-id", "", "ledger `ID` that the other organizations report")
	return command
}

func formatGenesis(genesis *ledger.Genesis) string {
	c := genesis.Configuration
	return fmt.Sprintf("Ledger ID:\t%s\nName:\t%s\nStart time:\t%s\n",
		genesis.LedgerID(), genesis.Name, c.StartTime.Format(time.RFC3339Nano)) + formatConfiguration(c)
}
