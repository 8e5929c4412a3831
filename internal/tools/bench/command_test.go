package bench_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/cli"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/internal/tools/bench"
	"meridian.example/meridian/internal/tools/devnet"
)

// The breakdown needs a block of a round that starts during the load. A fault starts after a third of it.
const loadFlags = " --members 5 --rate 5 --duration 9s --seed 1 --round-duration 500ms"

// TestMain runs the test binary as meridian if its first argument is bench or member.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && (os.Args[1] == "bench" || os.Args[1] == "member") {
		os.Exit(cli.Run(os.Args[1:]))
	}
	m.Run()
}

// workspace runs bench commands in one temporary directory.
type workspace struct {
	*testing.T
	directory string
}

func (w workspace) newCommand(arguments string) *exec.Cmd {
	executable, err := os.Executable()
	w.requireSuccess(err)
	ctx, cancel := context.WithTimeout(w.Context(), 2*time.Minute)
	w.Cleanup(cancel)
	command := exec.CommandContext(ctx, executable, strings.Fields("bench "+arguments)...)
	command.Dir, command.Stderr = w.directory, w.Output()
	return command
}

func (w workspace) requireSuccess(err error) {
	w.Helper()
	testutil.RequireSuccess(w, err)
}

func (w workspace) runReport(arguments string) (report bench.Report, exitError error) {
	w.Helper()
	output, exitError := w.newCommand(arguments + " --json").Output()
	w.requireSuccess(json.Unmarshal(output, &report))
	return report, exitError
}

func (w workspace) requireCorrectRun(arguments string) bench.Report {
	w.Helper()
	report, err := w.runReport(arguments)
	if err != nil || report.Saved == 0 || report.Saved != report.Submitted || report.SampledServers != 9 || report.UploadBytes == 0 {
		w.Fatalf("report is %+v with error %v, expected a complete and correct run", report, err)
	}
	// A pause can move every entry out of the traced rounds, and there is then no slowest one to describe.
	if b := report.Breakdown; b == nil || len(b.Phases) != len(telemetry.Stages)+1 || b.Limit.P99 == 0 ||
		b.Slowest.Certifying <= 0 && (b.Slowest.Count > 0 || report.VoidRounds == 0) {
		w.Fatalf("breakdown is %+v, expected every phase, the limit and the slowest entries", b)
	}
	return report
}

// The two tests with a cluster are not parallel, because other packages share the processors.
func TestLocalRunWithLostQuorum(t *testing.T) {
	testutil.SkipIfShort(t)
	report := workspace{t, t.TempDir()}.requireCorrectRun("--dir run --api-members 0 --members-per-process 3 --fault kill --fault-target quorum --fault-duration 3s" + loadFlags)
	if report.VoidRounds == 0 {
		t.Error("void_rounds is 0, expected the fault to pause rounds")
	}
}

func TestRunFromSeparateCommands(t *testing.T) {
	w := workspace{t, t.TempDir()}
	var ports devnet.PortReservation
	t.Cleanup(ports.Release)
	var addresses []any
	for range 9 {
		address, err := ports.ReserveAddress()
		w.requireSuccess(err)
		addresses = append(addresses, address)
	}
	w.requireSuccess(w.newCommand("prepare --layout layout --api-members 2 --list-size 20 --api-ordering-key" + loadFlags + fmt.Sprintf(strings.Repeat(" --servers %s,%s,%s", 3), addresses...)).Run())
	const directoryFlags = " --layout layout --data-dir data --results results"
	for index := range addresses {
		server := w.newCommand(fmt.Sprintf("server --group %d --index %d", index/3, index%3) + directoryFlags)
		w.requireSuccess(server.Start())
		t.Cleanup(func() { _ = server.Wait() }) // The end of the test's context kills it.
	}
	const members = "members --start-file start.json" + directoryFlags
	first, second := w.newCommand(members+" --count 3"), w.newCommand(members+" --first 3 --count 2 --members-per-process 1")
	w.requireSuccess(errors.Join(first.Start(), second.Start()))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for _, name := range []string{"swarm-0-2", "swarm-3-4"} {
		w.requireSuccess(devnet.WaitUntil(ctx, func() bool { return devnet.FileExists(devnet.GetReadyPath(filepath.Join(w.directory, "data", name))) }))
	}
	w.requireSuccess(devnet.WriteJSON(filepath.Join(w.directory, "start.json"), time.Now().Add(time.Second)))
	w.requireSuccess(errors.Join(first.Wait(), second.Wait()))
	if report := w.requireCorrectRun("report --layout layout --member-range 0-4@250ms results"); report.MemberRanges[0].LimitP99 < report.Breakdown.Limit.P99+249 || report.Delivered == 0 || report.List.Saved != 20 || report.DeliveryP99 == 0 || report.MemberRanges[0].Saved != report.Saved {
		t.Errorf("report is %+v, expected delivered records and a member range with all entries", report)
	}

	// The message shows that both forms of --start-time are parsed.
	for _, startTime := range []string{"1000000000", "2001-09-09T01:46:40Z"} {
		command := w.newCommand("members --count 1 --start-time " + startTime + directoryFlags)
		command.Env, command.Stderr = append(os.Environ(), "TZ=UTC"), nil
		if output, _ := command.CombinedOutput(); !strings.Contains(string(output), "start-time 2001-09-09T01:46:40Z has already ended") {
			t.Errorf("--start-time %s gives %q, expected a refusal that names that time", startTime, output)
		}
	}
	if report, err := w.runReport("report --layout layout results/swarm-0-2.members.json"); err == nil || report.MissingMembers != 2 {
		t.Errorf("partial results give %d missing members and error %v, expected 2 and a failure", report.MissingMembers, err)
	}
}
