package cli

import (
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/ledger"
)

// shapeFlags binds the flags that dev and bench share to a devnet.Shape.
type shapeFlags struct {
	*pflag.FlagSet
	shape devnet.Shape
}

func newShapeFlags() *shapeFlags {
	f := &shapeFlags{pflag.NewFlagSet("shape", pflag.ContinueOnError), devnet.DefaultShape()}
	f.IntVar(&f.shape.ReplicaCount, "replicas", f.shape.ReplicaCount, "replicas per group, 3 to 5")
	f.IntVar(&f.shape.WorkerCount, "workers", 0, "stand-alone workers per group")
	f.AddFlagSet(bindLedgerParameters(&f.shape.Parameters))
	return f
}

// scaleDefaults scales the timing parameters that the user did not set to the
// round duration and the table to the roster, and validates the shape.
func (f *shapeFlags) scaleDefaults(command *cobra.Command) (err error) {
	if count, _ := f.GetInt("members"); count < 1 {
		return fmt.Errorf("members is %d, expected at least 1", count)
	}
	if f.shape.Parameters, err = overrideLedgerParameters(command, ledger.DefaultParameters().WithRosterSize(f.shape.GetRosterSize())); err != nil {
		return err
	}
	return f.shape.CheckLimits()
}

// checkExisting refuses flags that contradict the cluster in directory.
func (f *shapeFlags) checkExisting(directory string) error {
	layout, err := devnet.LoadLayout(directory)
	if err != nil {
		return err
	}
	if layout.Shape.MemberCount == 0 {
		return fmt.Errorf("--dir %s holds a benchmark, which cannot be resumed", directory)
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
