package cli

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/meridian/internal/cli/ceremony"
	"meridian.example/meridian/internal/protocol/sizing"
	"meridian.example/meridian/ledger"
)

func newConfigurationCommand() *cobra.Command {
	return newParentCommand("configuration", "Show a ledger's current configuration, its history and its absent members",
		newConfigurationShowCommand(), newConfigurationHistoryCommand(), newConfigurationAbsentCommand())
}

func newConfigurationShowCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "show --genesis FILE (--admin HOST:PORT | --checkpoint FILE)",
		Short: "Print the parameters, servers and members in force, with their fingerprints",
		Args:  cobra.NoArgs,
	}
	printResult := addReportFormatFlag(command)
	return setChainAction(command, func(chain verifiedChain, _ []string) error {
		tip, c := chain.tip, chain.tip.Configuration
		listings := ceremony.ListConfiguration(c)
		text := fmt.Sprintf("Ledger ID:\t%s\nName:\t%s\nLatest block:\theight %d, %s\nConfiguration:\t%d, hash %s\n",
			tip.LedgerID, chain.genesis.Name, tip.Height, tip.GetTime().Format(time.RFC3339), c.Sequence, c.Hash())
		return printResult(map[string]any{
			"ledger_id": tip.LedgerID, "name": chain.genesis.Name, "height": tip.Height, "time": tip.GetTime(), "sequence": c.Sequence, "hash": c.Hash(),
			"active_member_count": c.CountActiveMembers(), "min_participant_count": c.MinParticipants(), "parameters": c.Parameters, "identities": listings,
		}, text+formatConfiguration(c)+"\n"+formatListings(" ", listings))
	})
}

func newConfigurationHistoryCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "history --genesis FILE (--admin HOST:PORT | --checkpoint FILE)",
		Short: "Print every saved change, oldest first",
		Args:  cobra.NoArgs,
	}
	printResult := addReportFormatFlag(command)
	return setChainAction(command, func(chain verifiedChain, _ []string) error {
		history, err := ceremony.ListHistory(chain.genesis, chain.checkpoint.Transitions)
		if err != nil {
			return err
		}
		var text strings.Builder
		fmt.Fprintf(&text, "Changes up to height %d: %d\n", chain.tip.Height, len(history))
		for _, change := range history {
			fmt.Fprintf(&text, "\nSaved at:\theight %d, %s\n%s", change.Height, change.Time.Format(time.RFC3339), formatEffect(&change.Effect))
		}
		return printResult(map[string]any{"height": chain.tip.Height, "changes": history}, text.String())
	})
}

func newConfigurationAbsentCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "absent --genesis FILE --admin HOST:PORT",
		Short: "List the active members that the latest round lacked, and the pending members",
		Args:  cobra.NoArgs,
	}
	source, printResult := addAdminFlags(command), addReportFormatFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		state, err := source.loadState(command.Context(), true)
		if err != nil {
			return err
		}
		c, presence := state.Configuration, state.Presence
		connected, disconnected := slices.Sorted(slices.Values(presence.ConnectedPending)), []string{}
		for _, member := range c.Members {
			if _, isConnected := slices.BinarySearch(connected, member.Name); member.Pending && !member.Revoked && !isConnected {
				disconnected = append(disconnected, member.Name)
			}
		}
		text := fmt.Sprintf("Round %d lacked %d of %d active members. A round needs %d.\n", presence.Round, len(presence.Absent), c.CountActiveMembers(), c.MinParticipants())
		return printResult(map[string]any{
			"round": presence.Round, "active_member_count": c.CountActiveMembers(),
			"absent": presence.Absent, "connected_pending": presence.ConnectedPending, "disconnected_pending": disconnected,
		}, text+formatNames("absent", presence.Absent)+formatNames("pending, connected", connected)+formatNames("pending, not connected", disconnected))
	}
	return command
}

func formatConfiguration(c *ledger.Configuration) string {
	return fmt.Sprintf("Members:\t%d active, of which a round needs %d\nParameters:\t%s\nUpload:\tat most %d KB per member and round\n",
		c.CountActiveMembers(), c.MinParticipants(), formatLedgerParameters(c.Parameters), c.GetMaxUploadSize()/1000+1) + formatSizing(sizing.Summarize(c))
}
