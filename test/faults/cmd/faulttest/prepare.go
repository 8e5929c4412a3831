package main

import (
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/ledger"
	"meridian.example/meridian/test/faults/workload"
)

// adminPortOffset is the distance from a server's port to its loopback admin port.
const adminPortOffset = 100

func newPrepareCommand() *cobra.Command {
	command := &cobra.Command{Use: "prepare", Short: "Write the layout of a new ledger", Args: cobra.NoArgs}
	flags, shape := command.Flags(), devnet.DefaultShape()
	groups := flags.StringArray("servers", nil, "HOST:PORT,... of one group, replicas first; give it three times")
	apiPort := flags.Int("api-port", 7400, "member i has its API on this loopback port plus i")
	flags.IntVar(&shape.ReplicaCount, "replicas", shape.ReplicaCount, "replicas per group; further servers are stand-alone workers")
	flags.IntVar(&shape.MemberCount, "members", shape.MemberCount, "members with an API")
	flags.IntVar(&shape.SwarmMemberCount, "swarm-members", 0, "members that send only cover traffic")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if len(*groups) != ledger.GroupCount {
			return fmt.Errorf("--servers is given %d times, expected %d", len(*groups), ledger.GroupCount)
		}
		var addresses devnet.Addresses
		for group, list := range *groups {
			for address := range strings.SplitSeq(list, ",") {
				_, portText, splitErr := net.SplitHostPort(address)
				port, err := strconv.Atoi(portText)
				if err != nil {
					return fmt.Errorf("--servers address %q: %w", address, errors.Join(splitErr, err))
				}
				addresses.Servers[group] = append(addresses.Servers[group],
					devnet.ServerAddresses{Advertised: address, Listen: ":" + portText, Admin: formatLoopbackAddress(port + adminPortOffset)})
			}
		}
		shape.Parameters = shape.Parameters.WithRosterSize(max(shape.GetRosterSize(), workload.MinTableRosterSize))
		shape.WorkerCount = max(0, len(addresses.Servers[0])-shape.ReplicaCount)
		if err := errors.Join(shape.Validate(), devnet.CheckRange("--api-port", *apiPort, 1, 1<<16-shape.MemberCount)); err != nil {
			return err
		}
		for index := range shape.MemberCount {
			addresses.MemberAPIs = append(addresses.MemberAPIs, formatLoopbackAddress(*apiPort+index))
		}
		_, err := devnet.CreateLayout(getLayoutDirectory(command), shape, addresses)
		return err
	}
	return command
}

func formatLoopbackAddress(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

func getNodeFiles(layout *devnet.Layout, name string) devnet.NodeFiles {
	return devnet.GetNodeFiles(filepath.Join(layout.Directory, name))
}

func findMember(layout *devnet.Layout, name string) (int, bool) {
	index, exists := layout.Genesis.Configuration.FindMemberByName(name)
	return int(index), exists && int(index) < layout.Shape.MemberCount
}

func findServer(layout *devnet.Layout, name string) (ledger.ServerID, error) {
	for group := range uint8(ledger.GroupCount) {
		for _, id := range layout.Genesis.Configuration.ListServers(group) {
			if layout.GetServerName(id) == name {
				return id, nil
			}
		}
	}
	return ledger.ServerID{}, fmt.Errorf("the layout has no node %q", name)
}

func newConfigureCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "configure NODE DATA_DIR", Args: cobra.ExactArgs(2),
		Short: "Write the settings of replica-G-I, worker-G-I or member-I unless they exist, and print their path",
	}
	isDiskLost := command.Flags().Bool("lost-disk", false, "the replica ran on a machine that was replaced, so do not initialize DATA_DIR")
	command.RunE = runWithLayout(func(command *cobra.Command, layout *devnet.Layout, arguments []string) (err error) {
		files := getNodeFiles(layout, arguments[0])
		if files.DataDirectory, err = filepath.Abs(arguments[1]); err != nil {
			return err
		}
		id, err := findServer(layout, arguments[0])
		if index, isMember := findMember(layout, arguments[0]); isMember {
			err = layout.PrepareMember(index, files)
			if err == nil && index == workload.RotatedMemberIndex {
				err = workload.RotateKeyFile(layout, files.KeyFile)
			}
		} else if err == nil {
			err = layout.PrepareServer(id, files, !*isDiskLost)
		}
		if err == nil {
			_, err = fmt.Fprintln(command.OutOrStdout(), files.SettingsFile)
		}
		return err
	})
	return command
}
