package cli

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"meridian.example/meridian/internal/cli/ceremony"
	"meridian.example/meridian/ledger"
)

// bindLedgerParameters returns one flag for each field of p.
func bindLedgerParameters(p *ledger.Parameters) *pflag.FlagSet {
	flags := pflag.NewFlagSet("parameters", pflag.ContinueOnError)
	flags.SortFlags = false
	flags.DurationVar(&p.RoundDuration, "round-duration", p.RoundDuration, "length of a round; scales the other durations unless they are given")
	flags.DurationVar(&p.SendWindow, "send-window", p.SendWindow, "members send within this time from the start of a round")
	flags.DurationVar(&p.SubmissionDeadline, "submission-deadline", p.SubmissionDeadline, "latest offset at which workers close a round")
	flags.DurationVar(&p.ReleaseOffset, "release-offset", p.ReleaseOffset, "earliest offset at which a block is sent to members")
	flags.DurationVar(&p.ReleaseInterval, "release-interval", p.ReleaseInterval, "interval between later release instants")
	flags.IntVar(&p.ProjectionCount, "projection-count", p.ProjectionCount, "projections of the table")
	flags.IntVar(&p.CellCount, "cell-count", p.CellCount, "cells per projection; the default depends on the roster's size")
	flags.IntVar(&p.WriteCount, "write-count", p.WriteCount, "writes per member and round")
	flags.IntVar(&p.RoundCapacity, "round-capacity", p.RoundCapacity, "entries per block; the default depends on the roster's size")
	return flags
}

// overrideLedgerParameters returns p with the flags of bindLedgerParameters that
// were given to command.
func overrideLedgerParameters(command *cobra.Command, p ledger.Parameters) (ledger.Parameters, error) {
	given := command.Flags()
	duration, err := given.GetDuration("round-duration")
	if given.Changed("round-duration") {
		p = p.WithRoundDuration(duration)
	}
	bindLedgerParameters(&p).VisitAll(func(flag *pflag.Flag) {
		if given.Changed(flag.Name) {
			err = errors.Join(err, flag.Value.Set(given.Lookup(flag.Name).Value.String()))
		}
	})
	return p, errors.Join(err, p.Validate())
}

func newParametersFunc(command *cobra.Command) ceremony.ParametersFunc {
	return func(defaults ledger.Parameters) (ledger.Parameters, error) {
		return overrideLedgerParameters(command, defaults)
	}
}

// formatLedgerParameters returns the flags that reproduce p.
func formatLedgerParameters(p ledger.Parameters) string {
	var arguments []string
	bindLedgerParameters(&p).VisitAll(func(flag *pflag.Flag) {
		arguments = append(arguments, fmt.Sprintf("--%s=%s", flag.Name, flag.Value))
	})
	return strings.Join(arguments, " ")
}
