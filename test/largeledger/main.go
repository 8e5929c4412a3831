// Command largeledger creates a directory for `meridian dev --dir` whose ledger
// already has many certified blocks. docs/command-times.md describes its use.
package main

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/protocol/sizing"
	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/ledger"
)

type options struct {
	directory              string
	shape                  devnet.Shape
	blockCount, entryCount int
	eventCount, packSize   int
	hasFullBlocks          bool
}

func main() {
	o := options{shape: devnet.DefaultShape()}
	flag.StringVar(&o.directory, "dir", "", "new cluster directory")
	flag.IntVar(&o.shape.MemberCount, "members", 3, "members with an API and a copy of the ledger")
	flag.IntVar(&o.shape.SwarmMemberCount, "swarm-members", 0, "further members, which start with only the last block")
	flag.IntVar(&o.blockCount, "blocks", 86_400, "number of blocks")
	flag.IntVar(&o.entryCount, "entries", 400_000, "number of 1,024-byte entries")
	flag.IntVar(&o.eventCount, "events", 0, "number of further records, DCSA events that member-1 seals to member-0")
	flag.IntVar(&o.packSize, "pack-size", 100, "largest number of events in a pack; 1 seals each alone")
	flag.BoolVar(&o.hasFullBlocks, "full-blocks", false, "fill every block with further entries, as the padding does")
	var load sizing.Load
	flag.Float64Var(&load.PeakRate, "peak-rate", 0, "unless 0, size the rounds and blocks as genesis create does")
	flag.Float64Var(&load.MemberRate, "member-rate", 1, "as for genesis create")
	flag.Parse()
	o.shape.Parameters = o.shape.Parameters.WithRosterSize(max(o.shape.GetRosterSize(), devnet.DefaultShape().MemberCount))
	var err error
	if load.PeakRate > 0 {
		o.shape.Parameters, err = sizing.Derive(load, o.shape.Parameters)
	}
	if err == nil {
		err = generateCluster(o)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "largeledger:", err)
		os.Exit(1)
	}
}

func generateCluster(o options) (err error) {
	if o.directory == "" || devnet.FileExists(o.directory) {
		return fmt.Errorf("--dir is %q, expected a path that does not exist", o.directory)
	}
	if err := errors.Join(
		devnet.CheckRange("--members", o.shape.MemberCount, 2, 100),
		devnet.CheckRange("--blocks", o.blockCount, 1, 100_000_000),
		devnet.CheckRange("--events", o.eventCount, 0, 1_000_000_000),
		devnet.CheckRange("--pack-size", o.packSize, 1, ledger.MaxPackRecordCount),
		devnet.CheckRange("--entries", o.entryCount, 0, o.blockCount*o.shape.Parameters.RoundCapacity),
	); err != nil {
		return err
	}
	cluster, err := devnet.Open(o.directory, devnet.Options{Shape: o.shape})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()
	if err := backdateGenesis(cluster, o.blockCount); err != nil {
		return err
	}
	source := getLedgerPath(cluster.Members[0].NodeFiles)
	if err := writeLedger(cluster.Layout, source, o); err != nil {
		return err
	}
	for _, member := range cluster.Members[1:] {
		err = errors.Join(err, cloneLedger(source, getLedgerPath(member.NodeFiles), true))
	}
	for _, server := range cluster.Servers {
		err = errors.Join(err, cloneLedger(source, getLedgerPath(server.NodeFiles), false))
	}
	err = errors.Join(err, writeSwarmLedgers(cluster, source))
	if err != nil || o.eventCount == 0 {
		return err
	}
	return fillArchives(cluster.Layout, o.directory)
}

func getLedgerPath(files devnet.NodeFiles) string {
	return filepath.Join(files.DataDirectory, "ledger")
}

// backdateGenesis moves the start time roundCount rounds into the past. That changes
// the ledger ID, so it initializes the replicas again.
func backdateGenesis(cluster *devnet.Cluster, roundCount int) error {
	genesis, err := config.LoadGenesis(cluster.GetGenesisPath())
	if err != nil {
		return err
	}
	configuration := genesis.Configuration
	configuration.StartTime = configuration.StartTime.Add(-time.Duration(roundCount) * configuration.Parameters.RoundDuration)
	if err := devnet.WriteJSON(cluster.GetGenesisPath(), genesis); err != nil {
		return err
	}
	if cluster.Genesis, err = config.LoadGenesis(cluster.GetGenesisPath()); err != nil {
		return err
	}
	for _, server := range cluster.Servers {
		if err := os.RemoveAll(filepath.Dir(server.SettingsFile)); err != nil {
			return err
		}
		if err := cluster.PrepareServer(server.ID, server.NodeFiles, true); err != nil {
			return err
		}
	}
	return nil
}

// cloneLedger copies a store. Complete segments become hard links, so that all nodes
// together need little more disk space than one.
func cloneLedger(source, destination string, includeIndex bool) error {
	segments, err := fs.Glob(os.DirFS(source), "*.blocks")
	if err != nil {
		return err
	}
	if err := os.RemoveAll(destination); err != nil {
		return err
	}
	return fs.WalkDir(os.DirFS(source), ".", func(name string, entry fs.DirEntry, err error) error {
		sourcePath, destinationPath := filepath.Join(source, name), filepath.Join(destination, name)
		switch {
		case err != nil:
			return err
		case name == "index" && !includeIndex:
			return fs.SkipDir
		case entry.IsDir():
			return os.MkdirAll(destinationPath, 0o700)
		case slices.Contains(segments[:len(segments)-1], name):
			return os.Link(sourcePath, destinationPath)
		}
		data, err := os.ReadFile(sourcePath)
		if err != nil {
			return err
		}
		return os.WriteFile(destinationPath, data, 0o600)
	})
}
