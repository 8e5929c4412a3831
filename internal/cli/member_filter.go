package cli

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/meridian/client"
)

const consoleTimeLayout = time.DateTime + " UTC"

// timeFlag is the pflag.Value of a time.
type timeFlag struct {
	value *time.Time
	// isEndOfDay selects the last instant of a date in place of its first.
	isEndOfDay bool
}

func (f timeFlag) Set(text string) error {
	if text == "now" {
		*f.value = time.Now()
		return nil
	}
	for _, layout := range []string{time.RFC3339, time.DateTime, consoleTimeLayout, time.DateOnly} {
		if value, err := time.Parse(layout, text); err == nil {
			if layout == time.DateOnly && f.isEndOfDay {
				value = value.Add(24*time.Hour - 1)
			}
			if value.IsZero() && f.isEndOfDay { // The zero time would mean no bound.
				return errors.New("expected a time after 0001-01-01T00:00:00Z")
			}
			*f.value = value
			return nil
		}
	}
	return errors.New("expected a UTC date such as 2026-03-01, or a time such as 2026-03-01T08:00:00+01:00")
}

func (timeFlag) String() string { return "" }
func (timeFlag) Type() string   { return "time" }

// formatLedgerTime keeps a fraction of a second, so that the result selects its record as a value of timeFlag.
func formatLedgerTime(value time.Time) string {
	if value.IsZero() {
		return "unknown time"
	}
	return value.UTC().Format(time.RFC3339Nano)
}

// addFilterFlags adds the flags that select records.
func addFilterFlags(command *cobra.Command, location *nodeLocation, filter *client.RecordFilter) {
	flags := command.Flags()
	flags.StringVar(&filter.Text, "query", "", "only records that contain `TEXT`, in any case")
	flags.StringVar(&filter.Counterparty, "counterparty", "", "only records from or to the member `NAME`")
	flags.Var(timeFlag{value: &filter.Since}, "since", "only records from this UTC date or RFC 3339 `TIME` on")
	flags.Var(timeFlag{value: &filter.Until, isEndOfDay: true}, "until", "only records up to and including this UTC date or `TIME`")
	cobra.CheckErr(command.RegisterFlagCompletionFunc("counterparty", location.completeRecipients))
	addStaleFlag(command)
}

// addSubjectFlag is for the lists of saved records.
func addSubjectFlag(command *cobra.Command, filter *client.RecordFilter) {
	command.Flags().StringVar(&filter.Subject, "subject", "", "only records about `SUBJECT`, and those that acknowledge or correct them")
	refuseEmptyFlags(command, "subject")
}

func addDirectionFlag(command *cobra.Command, filter *client.RecordFilter) {
	addChoiceFlag(command, (*string)(&filter.Direction), "direction", "only records of this `DIRECTION`", "sent", "received")
}

func addStateFlag(command *cobra.Command, filter *client.RecordFilter) {
	addChoiceFlag(command, (*string)(&filter.State), "state", "only submissions in this `STATE`",
		"queued", "submitted", "saved", "cancelled", "failed", "unverifiable")
}

// addChoiceFlag adds a flag that accepts and completes only choices.
func addChoiceFlag(command *cobra.Command, value *string, name, usage string, choices ...string) {
	list := strings.Join(choices[:len(choices)-1], ", ") + " or " + choices[len(choices)-1]
	command.Flags().Func(name, usage+": "+list, func(text string) error {
		if !slices.Contains(choices, text) {
			return errors.New("expected " + list)
		}
		*value = text
		return nil
	})
	cobra.CheckErr(command.RegisterFlagCompletionFunc(name, cobra.FixedCompletions(choices, cobra.ShellCompDirectiveNoFileComp)))
}

// addStaleFlag adds the flag from which setMemberAction sets client.Client.AllowsStaleReads.
func addStaleFlag(command *cobra.Command) {
	command.Flags().Bool("stale", false, "use the node's copy even if it is behind the ledger")
}

// checkMemberNames refuses a misspelled name in the value of a flag. Names are never
// removed, so only an unknown one needs the current roster.
func (s *memberSession) checkMemberNames(flagName string, names ...string) error {
	nodeClient, unknownNames := *s.client, slices.Clone(names)
	for _, allowsStale := range []bool{true, s.client.AllowsStaleReads} {
		nodeClient.AllowsStaleReads = allowsStale
		members, err := callNode(s, func() ([]client.Member, error) { return nodeClient.ListMembers(s.ctx) })
		unknownNames = slices.DeleteFunc(unknownNames, func(name string) bool {
			return slices.ContainsFunc(members, func(member client.Member) bool { return member.Name == name })
		})
		if err != nil || len(unknownNames) == 0 {
			return err
		}
	}
	return newInputError("--%s names %.100q, which is not a member: 'meridian roster' lists all names", flagName, unknownNames[0])
}

// checkCounterparty applies checkMemberNames to the flag of addFilterFlags, if that is set.
func (s *memberSession) checkCounterparty() error {
	if flag := s.command.Flag("counterparty"); flag != nil && flag.Changed {
		return s.checkMemberNames(flag.Name, flag.Value.String())
	}
	return nil
}
