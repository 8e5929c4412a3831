package cli

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"meridian.example/meridian/internal/cli/ceremony"
	"meridian.example/meridian/internal/protocol/sizing"
	"meridian.example/meridian/ledger"
)

// defaultMemberRateDivisor fits Zipf authors: the busiest of 10,000 writes a tenth of all entries.
const defaultMemberRateDivisor = 10

// bindLedgerParameters returns one flag for each field of p that operators set directly.
func bindLedgerParameters(p *ledger.Parameters) *pflag.FlagSet {
	flags := pflag.NewFlagSet("parameters", pflag.ContinueOnError)
	flags.SortFlags = false
	flags.DurationVar(&p.RoundDuration, "round-duration", p.RoundDuration, "length of a round; scales the other durations unless they are given")
	flags.DurationVar(&p.SendWindow, "send-window", p.SendWindow, "members send within this time from the start of a round")
	flags.DurationVar(&p.SubmissionDeadline, "submission-deadline", p.SubmissionDeadline, "latest offset at which workers close a round")
	flags.DurationVar(&p.ReleaseOffset, "release-offset", p.ReleaseOffset, "earliest offset at which a block is sent to members")
	flags.DurationVar(&p.ReleaseInterval, "release-interval", p.ReleaseInterval, "interval between later release instants")
	flags.IntVar(&p.ProjectionCount, "projection-count", p.ProjectionCount, "projections of the table")
	flags.IntVar(&p.CellCount, "cell-count", p.CellCount, "cells per projection, a multiple of 8; the default depends on the roster's size")
	flags.IntVar(&p.WriteCount, "write-count", p.WriteCount, "writes per member and round")
	flags.IntVar(&p.RoundCapacity, "round-capacity", p.RoundCapacity, "entries per block; the default depends on the roster's size")
	return flags
}

// bindLedgerFlags returns the flags that declare a load, and those of bindLedgerParameters.
func bindLedgerFlags(p *ledger.Parameters) *pflag.FlagSet {
	flags := pflag.NewFlagSet("ledger", pflag.ContinueOnError)
	flags.Float64("peak-rate", 0, "size the round and the table for `RATE` entries per second from all members together")
	flags.Float64("member-rate", 0, "size them for `RATE` entries per second from the busiest member (default: a tenth of the peak rate)")
	flags.AddFlagSet(bindLedgerParameters(p))
	return flags
}

// readDeclaredLoad returns load with the given flags. An absent flag keeps what base is sized for.
func readDeclaredLoad(given *pflag.FlagSet, load sizing.Load, base ledger.Parameters) (sizing.Load, error) {
	peakRate, peakErr := given.GetFloat64("peak-rate")
	memberRate, memberErr := given.GetFloat64("member-rate")
	if !given.Changed("peak-rate") {
		if peakRate = cmp.Or(load.PeakRate, float64(base.PeakRate)); peakRate == 0 {
			return load, errors.New("--member-rate needs --peak-rate")
		}
	}
	if !given.Changed("member-rate") {
		if memberRate = cmp.Or(load.MemberRate, peakRate/defaultMemberRateDivisor); base.PeakRate > 0 {
			memberRate = max(memberRate, sizing.GetMemberRate(base))
		}
		memberRate = min(memberRate, peakRate)
	}
	return sizing.Load{PeakRate: peakRate, MemberRate: memberRate, IsRoundFixed: given.Changed("round-duration")}, errors.Join(peakErr, memberErr)
}

// overrideLedgerParameters returns base with the flags of bindLedgerFlags that were given to command.
// A flag for one parameter overrides the derived value. A nonzero load replaces absent load flags.
func overrideLedgerParameters(command *cobra.Command, base ledger.Parameters, load sizing.Load) (ledger.Parameters, error) {
	given, p := command.Flags(), base
	duration, err := given.GetDuration("round-duration")
	if given.Changed("round-duration") {
		p = p.WithRoundDuration(duration)
	}
	if (given.Changed("peak-rate") || given.Changed("member-rate") || load.PeakRate > 0) && p.RoundDuration > 0 {
		if load, err = readDeclaredLoad(given, load, base); err == nil {
			p, err = sizing.Derive(load, p)
		}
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
		return overrideLedgerParameters(command, defaults, sizing.Load{})
	}
}

// formatLedgerParameters returns the flags that reproduce p.
func formatLedgerParameters(p ledger.Parameters) string {
	var arguments []string
	bindLedgerParameters(&p).VisitAll(func(flag *pflag.Flag) {
		arguments = append(arguments, fmt.Sprintf("--%s=%s", flag.Name, flag.Value))
	})
	if p.PeakRate > 0 {
		arguments = append(arguments, fmt.Sprintf("--peak-rate=%d", p.PeakRate))
	}
	return strings.Join(arguments, " ")
}

func formatSizing(s sizing.Summary) string {
	load := fmt.Sprintf("%g entries/s from one member; no --peak-rate is declared", s.MemberRate)
	if s.PeakRate > 0 {
		load = fmt.Sprintf("%d entries/s, %g from one member; tolerates %d colluding members", s.PeakRate, s.MemberRate, s.ToleratedColluderCount)
	}
	return fmt.Sprintf("Load:\t%s\nWorkers:\t%d needed per group at 1 Gbit/s, beside the replicas\n", load, s.WorkerCount)
}
