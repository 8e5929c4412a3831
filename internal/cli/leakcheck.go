package cli

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/tools/leakcheck"
)

const (
	exitCodeLeak            = 2
	maxLeakcheckTokenSize   = 1024
	leakcheckProgressRounds = 100
)

func newLeakcheckCommand() *cobra.Command {
	var settingsPath, plotPath string
	var options leakcheck.NodeOptions
	command := &cobra.Command{
		Use:   "leakcheck --config FILE",
		Short: "Check whether a running member's packets show when it writes",
		Long: `Capture the packet headers of a member node on this machine while it writes in a random
half of the rounds, and compare those rounds with the idle ones. This needs Linux and root.

Each write adds one permanent entry of random bytes to the ledger. Other clients should
not write meanwhile. The exit code is 0 if no leak was detected, 2 if one was, and 1 if
the check failed or was inconclusive.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := loadLeakcheckOptions(settingsPath, &options); err != nil {
				return err
			}
			options.ReportProgress = func(roundIndex int, schedule leakcheck.Schedule) {
				if roundIndex%leakcheckProgressRounds == 0 {
					command.PrintErrf("round %d of %d; %v remaining\n", roundIndex+1, schedule.RoundCount, time.Duration(schedule.RoundCount-roundIndex)*schedule.RoundDuration)
				}
			}
			observation, err := leakcheck.ObserveNode(command.Context(), options)
			if err != nil {
				return err
			}
			return reportLeakcheck(command, observation, plotPath)
		},
	}
	flags := command.Flags()
	flags.StringVar(&settingsPath, "config", "", "TOML settings `file` of the running member")
	flags.IntVar(&options.RoundCount, "rounds", 600, "rounds to observe; four times as many detect a difference half as large")
	flags.StringVar(&options.Interface, "interface", "", "`name` of the network interface (default: the one with the node's address)")
	flags.StringVar(&plotPath, "svg", "", "also plot the distributions to this `file`")
	cobra.CheckErr(command.MarkFlagRequired("config"))
	return command
}

func loadLeakcheckOptions(settingsPath string, options *leakcheck.NodeOptions) error {
	settings, err := config.LoadMemberSettings(settingsPath)
	if err != nil {
		return err
	}
	token, err := config.ReadTextFile(settings.APITokenFile, maxLeakcheckTokenSize)
	if err != nil {
		return fmt.Errorf("api_token_file: %w", err)
	}
	options.APIAddress, options.APIToken = settings.APIAddress, string(token)
	options.Genesis, err = config.LoadGenesis(settings.Genesis, settings.Successions...)
	return err
}

func reportLeakcheck(command *cobra.Command, observation *leakcheck.NodeObservation, plotPath string) error {
	pairs, output := observation.Pairs, command.OutOrStdout()
	report, err := leakcheck.Analyze(pairs)
	if err != nil {
		return err
	}
	for _, feature := range []leakcheck.Feature{leakcheck.UploadBytes, leakcheck.DownloadBytes, leakcheck.SendOffset} {
		fmt.Fprintln(output, leakcheck.FormatHistogram(pairs, feature))
	}
	fmt.Fprintf(output, "%v\n%d of %d entries were saved in their write round.\n", report, observation.OnTimeCount, len(pairs))
	if plotPath != "" {
		err = vfs.WriteFileAtomically(plotPath, leakcheck.RenderSVG(pairs, report), 0o644)
	}
	switch {
	case report.HasLeak:
		err = errors.Join(err, &exitError{exitCodeLeak, errors.New("the node's packets show when it writes")})
	case observation.OnTimeCount < len(pairs)/2:
		return errors.Join(err, errors.New("the check is inconclusive, because fewer than half of the entries were saved in their write round; repeat it when the ledger is neither paused nor overloaded"))
	case report.IsInconclusive():
		err = errors.Join(err, errors.New("the rounds differ, but possibly by chance; repeat the check with a higher --rounds"))
	}
	fmt.Fprintf(output, "Result: %s.\n", report.GetVerdict())
	return err
}
