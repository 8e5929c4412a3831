package cli

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"meridian.example/meridian/internal/version"
)

func newVersionCommand() *cobra.Command {
	command := &cobra.Command{Use: "version", Short: "Print the version, compiler, platform and protocol of this program", Args: cobra.NoArgs}
	printResult := addReportFormatFlag(command)
	command.RunE = func(*cobra.Command, []string) error {
		compiler, platform := runtime.Version(), runtime.GOOS+"/"+runtime.GOARCH
		return printResult(map[string]any{"version": version.Get(), "protocol": version.Protocol, "compiler": compiler, "platform": platform},
			fmt.Sprintf("meridian %s (%s, %s, protocol %d)\n", version.Get(), compiler, platform, version.Protocol))
	}
	return command
}
