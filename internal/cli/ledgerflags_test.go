package cli

import (
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/protocol/sizing"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

type tableSize struct {
	roundDuration                                 time.Duration
	peakRate, attemptCount, writeCount, cellCount int
}

func getTableSize(p ledger.Parameters) tableSize {
	return tableSize{p.RoundDuration, p.PeakRate, p.GetAttemptCount(), p.WriteCount, p.CellCount}
}

func TestBenchmarkTableFollowsItsLoad(t *testing.T) {
	for arguments, expected := range map[string]tableSize{
		"--members 6000 --rate 40":                       {time.Second, 0, 160, 8, 136},
		"--members 12 --rate 5":                          {time.Second, 0, 32, 8, 32},
		"--members 6000 --rate 40 --member-rate 10":      {time.Second, 40, 208, 16, 256},
		"--members 1500 --rate 200":                      {time.Second / 4, 200, 232, 16, 256},
		"--members 1500 --rate 200 --member-rate 20":     {time.Second / 2, 200, 320, 16, 256},
		"--members 1500 --rate 200 --round-capacity 200": {time.Second, 0, 160, 8, 136},
		"--members 1500 --rate 200 --peak-rate 200 --member-rate 20 --round-duration 500ms --cell-count 256": {time.Second / 2, 200, 320, 16, 256},
	} {
		command := &cobra.Command{}
		flags := addBenchSetupFlags(command)
		testutil.RequireSuccess(t, command.ParseFlags(strings.Fields(arguments)))
		shape, _, err := flags.resolve(command)
		testutil.RequireSuccess(t, err)
		testutil.RequireEqual(t, arguments, getTableSize(shape.Parameters), expected)
	}
}

func TestAbsentLoadFlagKeepsTheDeclaredLoad(t *testing.T) {
	base := must.Get(sizing.Derive(sizing.Load{PeakRate: 40, MemberRate: 10}, ledger.DefaultParameters()))
	for arguments, expected := range map[string]tableSize{
		"":                getTableSize(base),
		"--peak-rate 40":  getTableSize(base),
		"--peak-rate 100": {time.Second, 100, 320, 16, 256},
		"--member-rate 4": {time.Second, 40, 160, 8, 136},
	} {
		command := &cobra.Command{}
		command.Flags().AddFlagSet(bindLedgerFlags(new(ledger.Parameters)))
		testutil.RequireSuccess(t, command.ParseFlags(strings.Fields(arguments)))
		testutil.RequireEqual(t, arguments, getTableSize(must.Get(newParametersFunc(command)(base))), expected)
	}
}
