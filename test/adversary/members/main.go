// Command members runs the external members of a benchmark layout as dishonest ones,
// until SIGINT or SIGTERM, and then prints what they sent and what workers answered.
// It is for measurements only and is not part of the meridian program.
//
//	meridian bench --members 6000 --external-members 600 --dir run &
//	members --layout run --mode mixture
package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/meridian/internal/member"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/tools/bench"
	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/internal/transport"
	"meridian.example/meridian/ledger"
	"meridian.example/meridian/test/internal/dishonest"
)

// layoutTimeout is how long the command waits for the benchmark to write its layout.
const layoutTimeout = time.Minute

// mode is a strategy and the reports that show its effect.
type mode struct {
	strategy               dishonest.Strategy
	isAccepted, isRejected bool
	// timings, if any, are assigned to the members in turn.
	timings []timing
}

var modes = map[string]mode{
	"honest":       {strategy: dishonest.SendHonestly, isAccepted: true},
	"mixture":      {strategy: dishonest.SendMixture, isAccepted: true, isRejected: true},
	"jam":          {strategy: dishonest.SendGarbage, isAccepted: true},
	"bad-proofs":   {strategy: dishonest.SendBadProof, isRejected: true},
	"false-counts": {strategy: dishonest.ClaimFullAllowance, isAccepted: true},
	"stale":        newUntimelyMode(timingStale),
	"overdue":      newUntimelyMode(timingOverdue),
	"partial":      newUntimelyMode(timingPartial),
	"untimely":     newUntimelyMode(timingStale, timingOverdue, timingPartial),
}

func newUntimelyMode(timings ...timing) mode {
	return mode{strategy: dishonest.SendHonestly, isRejected: true, timings: timings}
}

// newHost returns the host of the member with a roster index.
func (m mode) newHost(sockets node.Host, tip ledger.Tip, index int) *dishonest.Host {
	if len(m.timings) > 0 {
		sockets = &untimelyHost{Host: sockets, configuration: tip.Configuration, timing: m.timings[index%len(m.timings)]}
	}
	return dishonest.NewHost(sockets, tip, index, m.strategy, rand.Reader)
}

const modeUsage = `one of:
honest          the baseline
mixture         malformed, duplicated and partial submissions
jam             well-formed random writes
bad-proofs      count proofs that fail verification
false-counts    claims of the full allowance, without writes
stale           headers of a closed round and an old height, on all connections
overdue         late parts after the deadline, on all connections
partial         early parts only, on all connections
untimely        stale, overdue or partial, by member`

func main() {
	var members devnet.MemberRange
	layoutDirectory := flag.String("layout", "", "--layout of meridian bench prepare, or --dir of meridian bench (required)")
	modeName := flag.String("mode", "", modeUsage)
	flag.IntVar(&members.First, "first", 0, "roster index of the first member")
	flag.IntVar(&members.Count, "count", 0, "number of members (default: all external members of the layout)")
	flag.Parse()
	if err := runMembers(*layoutDirectory, *modeName, members); err != nil {
		fmt.Fprintln(os.Stderr, "Error:", err)
		os.Exit(1)
	}
}

func loadSetup(ctx context.Context, directory string) (setup *bench.Setup, err error) {
	if directory == "" {
		return nil, errors.New("--layout is required")
	}
	ctx, cancel := context.WithTimeout(ctx, layoutTimeout)
	defer cancel()
	timeoutErr := devnet.WaitUntil(ctx, func() bool {
		setup, err = bench.LoadSetup(directory)
		return err == nil
	})
	return setup, errors.Join(err, timeoutErr)
}

func runMembers(layoutDirectory, modeName string, members devnet.MemberRange) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	selectedMode, isKnown := modes[modeName]
	if !isKnown {
		return fmt.Errorf("--mode is %q, expected %s", modeName, modeUsage)
	}
	setup, err := loadSetup(ctx, layoutDirectory)
	if err != nil {
		return err
	}
	if members == (devnet.MemberRange{}) {
		members = devnet.MemberRange{First: setup.CountMeasuredMembers(), Count: setup.Plan.ExternalMemberCount}
	}
	if members.First < setup.CountMeasuredMembers() || members.Validate(setup.Shape.GetRosterSize()) != nil {
		return fmt.Errorf("--first is %d and --count is %d, expected a part of the layout's %d external members, which start at index %d",
			members.First, members.Count, setup.Plan.ExternalMemberCount, setup.CountMeasuredMembers())
	}
	dataDirectory, err := os.MkdirTemp("", "meridian-dishonest-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dataDirectory)

	tasks, ctx := errgroup.WithContext(ctx)
	tip, hosts := setup.Genesis.Tip(), make([]*dishonest.Host, members.Count)
	for offset := range hosts {
		index, sockets := members.First+offset, transport.NewHost()
		hosts[offset] = selectedMode.newHost(sockets, tip, index)
		tasks.Go(func() error {
			defer sockets.Close()
			return runMember(ctx, setup, index, hosts[offset], filepath.Join(dataDirectory, strconv.Itoa(index)))
		})
	}
	return errors.Join(tasks.Wait(), printStatistics(modeName, hosts))
}

// runMember runs both halves of a member on one goroutine: it has no entries to hide.
func runMember(ctx context.Context, setup *bench.Setup, index int, host *dishonest.Host, dataDirectory string) error {
	keyring, err := setup.DeriveMemberKeyring(index)
	if err != nil {
		return err
	}
	directory, err := vfs.OpenDirectory(dataDirectory)
	if err != nil {
		return err
	}
	defer directory.Close()
	m, err := member.Open(member.Options{
		Genesis: setup.Genesis, Keyring: keyring, Directory: directory, RetainBlocks: devnet.SwarmRetainBlocks,
		Host: host, Random: rand.Reader, Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		return err
	}
	defer m.Close()
	for timer := time.NewTimer(0); err == nil; {
		select {
		case <-ctx.Done():
			return nil
		case <-m.Work():
			err = m.Process()
		case <-timer.C:
			var delay time.Duration
			delay, err = m.Tick()
			timer.Reset(delay)
		}
	}
	return fmt.Errorf("member %d: %w", index, err)
}

// printStatistics fails unless the workers' reports show that the mode took effect.
func printStatistics(modeName string, hosts []*dishonest.Host) error {
	var total dishonest.Statistics
	for _, host := range hosts {
		statistics := host.GetStatistics()
		total.RoundCount += statistics.RoundCount
		total.ShareCount += statistics.ShareCount
		total.AcceptedReportCount += statistics.AcceptedReportCount
		total.RejectedReportCount += statistics.RejectedReportCount
	}
	if m := modes[modeName]; m.isAccepted && total.AcceptedReportCount == 0 || m.isRejected && total.RejectedReportCount == 0 {
		return fmt.Errorf("mode %s had no effect: %+v", modeName, total)
	}
	return json.NewEncoder(os.Stdout).Encode(total)
}
