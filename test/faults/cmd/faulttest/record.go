package main

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/test/faults/history"
	"meridian.example/meridian/test/faults/workload"
)

func newRecordCommand() *cobra.Command {
	command := &cobra.Command{Use: "record [NODE...]", Short: "Drive the members and poll the replicas on this machine, and write a history file"}
	flags, options := command.Flags(), workload.Options{}
	path := flags.String("history", "history.jsonl", "history file; an existing one resumes")
	duration := flags.Duration("duration", time.Minute, "duration of the load")
	changeReplica := flags.String("change-replica", "", "replica on this machine that receives a configuration change after half of --duration")
	flags.Float64Var(&options.Rate, "rate", 40, "entries per second of all machines together")
	flags.Float64Var(&options.PortRate, "port-rate", 0, "further sealed events per second of the last member, which also submits lists")
	backlogSize := flags.Int("backlog", 0, "further requests that the only member submits at once at the start")
	flags.IntVar(&options.UnrepeatedBatchInterval, "batch-interval", 50, "requests of a member between two batches that it does not repeat; 0 for none")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the load")
	flags.DurationVar(&options.ProgressTimeout, "progress-timeout", 2*time.Minute, "longest time without progress after the load")
	flags.StringVar((*string)(&options.OutageKind), "outage", "", "what an API outage may mean: ledger_loss (power loss) or outbox_loss (empty or old disk)")
	command.RunE = runWithLayout(func(command *cobra.Command, layout *devnet.Layout, names []string) error {
		if !slices.Contains([]history.Kind{"", history.KindLedgerLoss, history.KindOutboxLoss}, options.OutageKind) {
			return fmt.Errorf("--outage is %q, expected ledger_loss or outbox_loss", options.OutageKind)
		}
		if err := errors.Join(devnet.CheckRange("--rate", options.Rate, 0, 10_000), devnet.CheckRange("--port-rate", options.PortRate, 0, 10_000), devnet.CheckRange("--backlog", *backlogSize, 0, 10_000)); err != nil {
			return err
		}
		if *backlogSize > 0 && len(names) != 1 {
			return fmt.Errorf("--backlog is given with %d nodes, expected 1", len(names))
		}
		backlogs := make(chan int, 1)
		backlogs <- *backlogSize
		options.Backlogs = backlogs
		replica, err := findServer(layout, *changeReplica)
		if err != nil && (*changeReplica != "" || len(names) == 0) {
			return fmt.Errorf("expected nodes or a valid --change-replica: %w", err)
		}
		options.Layout = layout
		for _, name := range names {
			if id, err := findServer(layout, name); err == nil && layout.Genesis.Configuration.IsReplica(id) {
				options.Replicas = append(options.Replicas, id)
				continue
			}
			member, err := loadMember(layout, name)
			if err != nil {
				return err
			}
			options.Members = append(options.Members, member)
		}
		if options.History, options.PreviousEvents, err = history.OpenWriter(*path); err != nil {
			return err
		}
		ctx, loadEnd := command.Context(), make(chan struct{})
		time.AfterFunc(*duration, func() { close(loadEnd) })
		var change sync.WaitGroup
		var changeErr error
		if *changeReplica != "" {
			change.Go(func() {
				if changeErr = devnet.SleepUntil(ctx, time.Now().Add(*duration/2)); changeErr == nil {
					changeErr = workload.ChangeConfiguration(ctx, layout, layout.Addresses.Servers[replica.Group][replica.Index].Admin, options.ProgressTimeout)
				}
			})
		}
		err = workload.Run(ctx, options, loadEnd)
		change.Wait()
		return errors.Join(err, changeErr, options.History.Close())
	})
	return command
}

func loadMember(layout *devnet.Layout, name string) (*devnet.Member, error) {
	index, exists := findMember(layout, name)
	if !exists {
		return nil, fmt.Errorf("the layout has no API member %q", name)
	}
	token, err := os.ReadFile(getNodeFiles(layout, name).APITokenFile)
	if err != nil {
		return nil, fmt.Errorf("run configure for %s on this machine first: %w", name, err)
	}
	member := &devnet.Member{Index: index, APIURL: "http://" + layout.Addresses.MemberAPIs[index], APIToken: strings.TrimSpace(string(token))}
	member.Client, err = client.New(member.APIURL, member.APIToken)
	return member, err
}
