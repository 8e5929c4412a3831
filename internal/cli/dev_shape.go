package cli

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"meridian.example/meridian/internal/protocol/sizing"
	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/ledger"
)

// shapeFlags binds the flags that dev and bench share to a devnet.Shape.
type shapeFlags struct {
	*pflag.FlagSet
	shape devnet.Shape
	// load is that of a benchmark, and otherwise zero.
	load sizing.Load
}

func newShapeFlags() *shapeFlags {
	f := &shapeFlags{FlagSet: pflag.NewFlagSet("shape", pflag.ContinueOnError), shape: devnet.DefaultShape()}
	f.IntVar(&f.shape.ReplicaCount, "replicas", f.shape.ReplicaCount, "replicas per group, 3 to 5")
	f.IntVar(&f.shape.WorkerCount, "workers", 0, "stand-alone workers per group")
	f.AddFlagSet(bindLedgerFlags(&f.shape.Parameters))
	return f
}

// scaleDefaults scales the timing parameters that the user did not set to the
// round duration and the table to the roster or to a higher load, and validates the shape.
func (f *shapeFlags) scaleDefaults(command *cobra.Command) (err error) {
	if count, _ := f.GetInt("members"); count < 1 {
		return fmt.Errorf("members is %d, expected at least 1", count)
	}
	defaults, load := ledger.DefaultParameters().WithRosterSize(f.shape.GetRosterSize()), f.load
	// A default table is sized for a quarter of its attempts.
	isDefaultTooSmall := 4*load.PeakRate*f.shape.Parameters.RoundDuration.Seconds() > float64(defaults.GetAttemptCount())
	if !f.Changed("peak-rate") && !f.Changed("member-rate") && (f.Changed("round-capacity") || !isDefaultTooSmall) {
		load = sizing.Load{}
	}
	if f.shape.Parameters, err = overrideLedgerParameters(command, defaults, load); err != nil {
		return err
	}
	return cmp.Or(f.shape.CheckLimits(), f.shape.Parameters.CheckNewCellCount())
}

// checkExisting refuses flags that contradict the cluster in directory.
func (f *shapeFlags) checkExisting(command *cobra.Command, directory string) error {
	layout, err := devnet.LoadLayout(directory)
	if err != nil {
		return err
	}
	if layout.Shape.MemberCount == 0 {
		return fmt.Errorf("--dir %s holds a benchmark, which cannot be resumed", directory)
	}
	if f.Changed("peak-rate") || f.Changed("member-rate") {
		if declared, declaredErr := overrideLedgerParameters(command, layout.Shape.Parameters, sizing.Load{}); declaredErr != nil || declared != layout.Shape.Parameters {
			err = fmt.Errorf("the cluster in %s is sized for another --peak-rate or --member-rate; omit the flags or choose another --dir", directory)
		}
	}
	given := make(map[string]string)
	f.VisitAll(func(flag *pflag.Flag) { given[flag.Name] = flag.Value.String() })
	f.shape = layout.Shape
	f.VisitAll(func(flag *pflag.Flag) {
		if flag.Changed && flag.Value.String() != given[flag.Name] {
			err = fmt.Errorf("--%s is %s, but the cluster in %s has %s; omit the flag or choose another --dir", flag.Name, given[flag.Name], directory, flag.Value)
		}
	})
	return err
}

// addDirectoryFlag adds a required flag that names a directory.
func addDirectoryFlag(command *cobra.Command, value *string, name, usage string) {
	addRequiredFlag(command, value, name, usage)
	cobra.CheckErr(command.MarkFlagDirname(name))
}

func addMemberRangeFlags(command *cobra.Command, members *devnet.MemberRange) {
	command.Flags().IntVar(&members.First, "first", 0, "roster index of the first member")
	command.Flags().IntVar(&members.Count, "count", 0, "number of members (required)")
	cobra.CheckErr(command.MarkFlagRequired("count"))
}
