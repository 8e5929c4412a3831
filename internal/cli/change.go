package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/meridian/internal/cli/ceremony"
	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/protocol/capacity"
	"meridian.example/meridian/ledger"
)

const changeRetryInterval = 500 * time.Millisecond

func newChangeCommand() *cobra.Command {
	return newParentCommand("change", "Propose, sign and submit a configuration change",
		newChangeProposeCommand(), newChangeShowCommand(), newChangeSignCommand(), newChangeSubmitCommand())
}

// changeSteps are what distinguishes propose, show and sign. Each obtains a
// change, reviews it against the current configuration and prints the review.
type changeSteps struct {
	obtainChange func(state ceremony.State, arguments []string) (*ledger.Change, error)
	// needsPresence, if not nil, reports whether obtainChange must know which members are connected.
	needsPresence func() bool
	// saveChange, if not nil, runs once the review has passed.
	saveChange func(change *ledger.Change, arguments []string) error
}

func (s changeSteps) configureCommand(command *cobra.Command) *cobra.Command {
	source, printResult := addTipFlags(command), addReportFormatFlag(command)
	isPauseAllowed := true
	if s.saveChange != nil {
		command.Flags().BoolVar(&isPauseAllowed, "allow-pause", false, "accept that rounds stop until the new or updated nodes are online")
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		state, err := source.loadState(command.Context(), s.needsPresence != nil && s.needsPresence())
		if err != nil {
			return err
		}
		change, err := s.obtainChange(state, arguments)
		if err != nil {
			return err
		}
		review, err := ceremony.ReviewChange(state, source.fetchLoads(command.Context()), change)
		if errors.Is(err, ledger.ErrStaleChange) {
			return fmt.Errorf("%w; pass --admin or a current --checkpoint, or propose the change again", err)
		} else if err != nil {
			return err
		}
		if len(review.PauseRisks) > 0 && !isPauseAllowed {
			return fmt.Errorf("rounds would stop until new or updated nodes are online: %s; split the change, or pass --allow-pause", review.PauseRisks[0])
		}
		if s.saveChange != nil {
			if err := s.saveChange(change, arguments); err != nil {
				return err
			}
		}
		return printResult(review, formatReview(review))
	}
	return command
}

// fetchLoads returns none without --admin.
func (s *tipSource) fetchLoads(ctx context.Context) ceremony.Loads {
	client, err := s.newAdminClient()
	if err != nil {
		return nil
	}
	return client.FetchLoads(ctx)
}

func newChangeProposeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "propose CHANGE_FILE --genesis FILE",
		Short: "Create an unsigned change",
		Example: `  meridian change propose admit.json --genesis genesis.json --admin 127.0.0.1:7001 --add insurer.pub
  meridian change propose activate.json --genesis genesis.json --admin 127.0.0.1:7001 --activate-connected
  meridian change propose replace.json --genesis genesis.json --checkpoint checkpoint.json --remove-server north-2 --add north-4.pub`,
		Args: cobra.ExactArgs(1),
	}
	proposal := ceremony.Proposal{OverrideParameters: newParametersFunc(command)}
	flags := command.Flags()
	addPaths := flags.StringArray("add", nil, "public file or directory `PATH` of new members, replicas or workers (repeatable)")
	updatePaths := flags.StringArray("update", nil, "public file or directory `PATH` with rotated keys or new addresses (repeatable)")
	flags.StringSliceVar(&proposal.RevokeMembers, "revoke", nil, "`NAME` of a member to revoke (repeatable)")
	flags.StringSliceVar(&proposal.RemoveServers, "remove-server", nil, "`NAME` of a replica or worker to remove (repeatable)")
	flags.BoolVar(&proposal.AdmitsPending, "pending", false, "admit new members as pending, even if rounds could continue without them")
	flags.StringSliceVar(&proposal.ActivateMembers, "activate", nil, "`NAME` of a pending member to activate (repeatable); needs --admin")
	flags.Uint32Var(&proposal.Protocol, "protocol", 0, "`VERSION` of the wire protocol to which all nodes switch; they must have staged its executable")
	activatesConnected := flags.Bool("activate-connected", false, "activate every pending member that is connected; needs --admin")
	flags.AddFlagSet(bindLedgerFlags(new(ledger.Parameters)))
	return changeSteps{
		needsPresence: func() bool { return *activatesConnected || len(proposal.ActivateMembers) > 0 },
		obtainChange: func(state ceremony.State, _ []string) (*ledger.Change, error) {
			var addErr, updateErr error
			proposal.Add, addErr = ceremony.LoadIdentities(*addPaths)
			proposal.Update, updateErr = ceremony.LoadIdentities(*updatePaths)
			if err := cmp.Or(addErr, updateErr); err != nil {
				return nil, err
			}
			if *activatesConnected {
				if len(state.Presence.ConnectedPending) == 0 {
					return nil, errors.New("no pending member is connected")
				}
				proposal.ActivateMembers = append(proposal.ActivateMembers, state.Presence.ConnectedPending...)
			}
			return proposal.BuildChange(state)
		},
		saveChange: func(change *ledger.Change, paths []string) error { return ceremony.CreateDocument(paths[0], change) },
	}.configureCommand(command)
}

func newChangeShowCommand() *cobra.Command {
	return changeSteps{
		obtainChange: func(_ ceremony.State, paths []string) (*ledger.Change, error) {
			return ceremony.LoadChange(paths...)
		},
	}.configureCommand(&cobra.Command{
		Use:   "show CHANGE_FILE... --genesis FILE",
		Short: "Print a change's digest, effect and missing signatures",
		Args:  cobra.MinimumNArgs(1),
	})
}

func newChangeSignCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "sign CHANGE_FILE --genesis FILE --key FILE",
		Short: "Add an operator's signature to a change file",
		Args:  cobra.ExactArgs(1),
	}
	var keyPath string
	addRequiredFlag(command, &keyPath, "key", "operator's secret key `FILE`")
	return changeSteps{
		obtainChange: func(state ceremony.State, paths []string) (*ledger.Change, error) {
			change, changeErr := ceremony.LoadChange(paths...)
			keyring, keyringErr := config.LoadKeyring(keyPath)
			if err := cmp.Or(changeErr, keyringErr); err != nil {
				return nil, err
			}
			return change, ceremony.SignChange(state.Configuration, change, keyring)
		},
		saveChange: func(change *ledger.Change, paths []string) error { return config.SaveDocument(paths[0], change) },
	}.configureCommand(command)
}

func newChangeSubmitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "submit CHANGE_FILE... --genesis FILE --admin HOST:PORT",
		Short: "Submit a signed change and wait until a certified block holds it",
		Args:  cobra.MinimumNArgs(1),
	}
	source, printResult := addAdminFlags(command), addReportFormatFlag(command)
	timeout := command.Flags().Duration("timeout", time.Minute, "maximum time to wait")
	command.RunE = func(command *cobra.Command, paths []string) error {
		if *timeout <= 0 {
			return fmt.Errorf("--timeout is %v, expected a positive duration", *timeout)
		}
		change, changeErr := ceremony.LoadChange(paths...)
		client, clientErr := source.newAdminClient()
		if err := cmp.Or(changeErr, clientErr); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		command.PrintErr(formatCapacityRisks(client.FetchCapacityRisks(ctx, change)))
		height, err := client.SubmitChange(ctx, change, changeRetryInterval)
		if err != nil {
			return err
		}
		return printResult(map[string]any{"digest": change.SigningDigest(), "height": height},
			fmt.Sprintf("The change is saved at height %d and in force from height %d.\n", height, height+1))
	}
	return command
}

func formatEffect(effect *ceremony.Effect) string {
	text := fmt.Sprintf("Digest:\t%s\nConfiguration:\t%d to %d\nActive members:\t%d to %d\n\n",
		effect.Digest, effect.BaseSequence, effect.BaseSequence+1, effect.OldActiveCount, effect.NewActiveCount)
	text += formatListings("-", effect.Removed) + formatListings("+", effect.Added) + formatNames("+ activation", effect.Activated)
	for _, order := range effect.Orders {
		text += "+ order of " + order + "\n"
	}
	if effect.Protocol != 0 {
		text += fmt.Sprintf("+ protocol %d\n", effect.Protocol)
	}
	if effect.OldParameters != effect.NewParameters {
		text += fmt.Sprintf("- parameters %s\n+ parameters %s\n", formatLedgerParameters(effect.OldParameters), formatLedgerParameters(effect.NewParameters))
	}
	return text
}

func formatReview(review *ceremony.Review) string {
	text := fmt.Sprintf("Missing signatures:\t%s\n", cmp.Or(strings.Join(review.MissingSignatures, ", "), "(none)")) + formatEffect(&review.Effect)
	if !review.IsPresenceKnown && review.NewActiveCount != review.OldActiveCount {
		text += "This review assumes that the existing members are connected. With --admin of an aggregator it checks that.\n"
	}
	if slices.ContainsFunc(review.Added, func(l ceremony.Listing) bool { return l.IsPending }) {
		text += "Pending members cannot write. Once their nodes are connected, propose --activate-connected.\n"
	}
	if readiness := review.Readiness; readiness != nil {
		text += fmt.Sprintf("%d of %d active members have staged protocol %d. Servers that have not: %s.\n",
			readiness.MemberCount, review.OldActiveCount, review.Protocol, cmp.Or(strings.Join(readiness.UnstagedServers, ", "), "none"))
	} else if review.Protocol != 0 {
		text += "This review assumes that the nodes have staged that protocol. With --admin it checks that.\n"
	}
	if len(review.PauseRisks) > 0 {
		text += "Warning: rounds stop until new or updated nodes are online: " + strings.Join(review.PauseRisks, "; ") + "\n"
	}
	if review.OldParameters != review.NewParameters {
		text += formatSizing(review.Sizing)
	}
	for _, need := range review.Needs {
		text += fmt.Sprintf("With one server lost, each server of group %s needs %.1f Mbit/s and about %.2f cores for members, instead of %.1f and %.2f.\n",
			need.Group, capacity.ToMbitPerSecond(need.New.LinkRate), need.New.CoreCount, capacity.ToMbitPerSecond(need.Old.LinkRate), need.Old.CoreCount)
	}
	return text + formatCapacityRisks(review.CapacityRisks)
}

func formatCapacityRisks(risks []string) (text string) {
	for _, risk := range risks {
		text += "Warning: the change exceeds capacity: " + risk + ". Add workers first.\n"
	}
	return text
}
