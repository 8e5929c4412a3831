package cli

// Flags and output that the key, genesis, change, configuration, checkpoint and verify commands share.

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"meridian.example/meridian/internal/cli/ceremony"
	"meridian.example/meridian/internal/cli/display"
	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/ledger"
)

// newParentCommand returns a command that fails on an unknown subcommand.
func newParentCommand(name, description string, subcommands ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{
		Use:   name,
		Short: description,
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(subcommands...)
	return command
}

func addRequiredFlag(command *cobra.Command, value *string, name, usage string) {
	command.Flags().StringVar(value, name, "", usage+" (required)")
	cobra.CheckErr(command.MarkFlagRequired(name))
}

// refuseEmptyFlags keeps an unset shell variable from silently selecting less verification.
func refuseEmptyFlags(command *cobra.Command, names ...string) {
	command.PreRunE = func(command *cobra.Command, _ []string) error {
		for _, name := range names {
			if flag := command.Flags().Lookup(name); flag.Changed && flag.Value.String() == "" {
				return fmt.Errorf("--%s is empty", name)
			}
		}
		return nil
	}
}

// genesisSource is the flags that select a ledger and the successions that the command accepts.
type genesisSource struct {
	genesisPath string
	successions []ledger.Hash
}

func addGenesisFlags(command *cobra.Command) *genesisSource {
	s := new(genesisSource)
	addRequiredFlag(command, &s.genesisPath, "genesis", "genesis `FILE` of the ledger")
	command.Flags().Func("succession", "accept the succession of a lost operator with this `HASH` (repeatable)", func(text string) error {
		hash, err := ledger.ParseHash(text)
		s.successions = append(s.successions, hash)
		return err
	})
	return s
}

func (s *genesisSource) loadGenesis() (*ledger.Genesis, error) {
	return config.LoadGenesis(s.genesisPath, s.successions...)
}

// printReport writes text to standard output with tab-separated columns aligned.
func printReport(command *cobra.Command, text string) error {
	writer := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
	_, err := io.WriteString(writer, text)
	return errors.Join(err, writer.Flush())
}

// addReportFormatFlag adds --json. The result prints value if the flag is set,
// and otherwise text.
func addReportFormatFlag(command *cobra.Command) func(value any, text string) error {
	isJSON := command.Flags().Bool("json", false, "print the result as JSON")
	return func(value any, text string) error {
		if *isJSON {
			return json.NewEncoder(command.OutOrStdout()).Encode(value)
		}
		return printReport(command, text)
	}
}

func formatListings(prefix string, listings []ceremony.Listing) string {
	var text strings.Builder
	for _, l := range listings {
		fmt.Fprintf(&text, "%s %s\t%s\t%s\t%s\t%s", prefix, l.Role, l.Name, l.Group, l.Address, l.Fingerprint)
		if l.IsPending {
			text.WriteString("  pending")
		}
		text.WriteString("\n")
	}
	return text.String()
}

func formatNames(label string, names []string) string {
	var text strings.Builder
	for _, name := range names {
		fmt.Fprintf(&text, "%s\t%s\n", label, display.EscapeLine(name))
	}
	return text.String()
}
