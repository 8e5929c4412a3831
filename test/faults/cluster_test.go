//go:build linux

package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"testing"
	"time"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/ledger"
	"meridian.example/meridian/test/faults/history"
	"meridian.example/meridian/test/faults/inject"
	"meridian.example/meridian/test/faults/workload"
)

const (
	restartInterval = 500 * time.Millisecond
	// progressTimeout separates a deadlock from a slow machine.
	progressTimeout = 2 * time.Minute
)

var panicPattern = regexp.MustCompile(`(?m)^(panic: |fatal error: |.*panic serving).*`)

// node is a supervised process.
type node struct {
	*devnet.Process
	server                                    *devnet.Server // nil for members
	dataDirectory, controlFile, sourceAddress string

	// faultMutex is held by the one process or disk fault that targets the node.
	faultMutex sync.Mutex
	// startMutex excludes the supervisor, and guards the remaining fields.
	startMutex sync.Mutex
	// hasFatalFault is set during a fault on which a node may exit, and mayExit
	// from then until the next start without one.
	hasFatalFault, mayExit bool
	// privateExitCount is the number of exits that checkPrivateExits has seen.
	privateExitCount int
}

type harness struct {
	t       *testing.T
	cluster *devnet.Cluster
	history *history.Writer
	network network
	// environment holds further NAME=VALUE settings of every node.
	environment []string

	nodes, replicas, workers, members, swarms []*node
	groups                                    [ledger.GroupCount][]*node
	// diskLossSlots keeps the disks of one group intact, as the promises assume.
	diskLossSlots chan struct{}
}

func startHarness(t *testing.T, executable, directory string, shape devnet.Shape, seed uint64, environment ...string) *harness {
	h := &harness{t: t, environment: environment, diskLossSlots: make(chan struct{}, ledger.GroupCount-1)}
	h.network.random = rand.New(rand.NewPCG(seed, 0))
	listeners := map[ledger.ServerID]net.Listener{}
	var err error
	h.cluster, err = devnet.Open(directory, devnet.Options{Shape: shape, Executable: executable, AdvertiseAddress: func(id ledger.ServerID, _ string) string {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		testutil.RequireSuccess(t, err)
		t.Cleanup(func() { listener.Close() })
		listeners[id] = listener
		return listener.Addr().String()
	}})
	testutil.RequireSuccess(t, err)
	t.Cleanup(func() { h.reportError(h.cluster.Close()) })
	h.history, _, err = history.OpenWriter(h.getHistoryPath())
	testutil.RequireSuccess(t, err)

	for _, server := range h.cluster.Servers {
		role := &h.workers
		if h.cluster.Genesis.Configuration.IsReplica(server.ID) {
			role = &h.replicas
		}
		n := h.addNode(role, server.Process, server.DataDirectory)
		n.server, h.groups[server.ID.Group] = server, append(h.groups[server.ID.Group], n)
	}
	h.network.recorders = map[string]*disturbanceRecorder{}
	for _, member := range h.cluster.Members {
		n := h.addNode(&h.members, member.Process, member.DataDirectory)
		if timeout := protocol.GetReportDeadline(shape.Parameters); shape.Parameters.RoundDuration-timeout >= minObservationMargin {
			h.network.recorders[n.sourceAddress] = &disturbanceRecorder{history: h.history, name: n.Name, answerTimeout: timeout, endTime: history.GetTime()}
		}
	}
	for _, n := range slices.Concat(h.replicas, h.workers) {
		go h.network.serveProxy(t.Context(), listeners[n.server.ID], n)
	}
	for _, swarm := range h.cluster.Swarms {
		h.addNode(&h.swarms, swarm, filepath.Join(h.cluster.Directory, swarm.Name))
	}
	testutil.RequireSuccess(t, h.cluster.Start())
	ctx, cancel := context.WithTimeout(t.Context(), progressTimeout)
	defer cancel()
	testutil.RequireSuccess(t, h.cluster.WaitUntilReady(ctx))
	return h
}

func (h *harness) addNode(role *[]*node, process *devnet.Process, dataDirectory string) *node {
	n := &node{
		Process: process, dataDirectory: dataDirectory, sourceAddress: fmt.Sprintf("127.0.1.%d", len(h.nodes)+1),
		controlFile: filepath.Join(h.cluster.Directory, process.Name+".control"),
	}
	process.Environment = append([]string{inject.ControlFileVariable + "=" + n.controlFile, inject.SourceAddressVariable + "=" + n.sourceAddress, "GOMAXPROCS=2"}, h.environment...)
	h.nodes, *role = append(h.nodes, n), append(*role, n)
	return n
}

func (h *harness) getHistoryPath() string { return filepath.Join(h.cluster.Directory, "history.jsonl") }

func (h *harness) reportError(err error) {
	h.t.Helper()
	if err != nil {
		h.t.Error(err)
	}
}

func (h *harness) recordFailure(n *node, message string) {
	h.history.Append(history.Event{Kind: history.KindFailure, Node: n.Name, Error: message})
}

// checkPrivateExits applies mayExit to a member's private process, which the node restarts itself.
// The caller holds startMutex, and calls it before each change of mayExit.
func (h *harness) checkPrivateExits(n *node) {
	if n.server != nil {
		return
	}
	exits := testutil.ListPrivateExits(n.LogFile)
	if len(exits) > n.privateExitCount && !n.mayExit {
		h.recordFailure(n, exits[n.privateExitCount])
	}
	n.privateExitCount = len(exits)
}

// startNode starts n, whose startMutex the caller holds, unless it is running.
func (h *harness) startNode(n *node) {
	if n.IsRunning() {
		return
	}
	if failure := n.GetFailure(); failure != nil && !n.mayExit {
		h.recordFailure(n, failure.Error())
	}
	h.checkPrivateExits(n)
	n.mayExit = n.hasFatalFault
	h.reportError(n.Start())
}

// superviseNodes restarts every node that has exited. It is the only repair.
func (h *harness) superviseNodes(ctx context.Context) {
	for devnet.SleepUntil(ctx, time.Now().Add(restartInterval)) == nil {
		for _, n := range h.nodes {
			if n.startMutex.TryLock() {
				h.startNode(n)
				n.startMutex.Unlock()
			}
		}
	}
}

func (h *harness) fetchHeight() (height uint64) {
	for _, n := range h.replicas {
		status, _ := workload.FetchReadyStatus(n.server.Addresses.Admin) // A replica that is not ready also reports its height.
		height = max(height, status.Height)
	}
	return height
}

// waitForBlock reports whether a replica's height grew within timeout.
func (h *harness) waitForBlock(timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(h.t.Context(), timeout)
	defer cancel()
	for startHeight := h.fetchHeight(); devnet.SleepUntil(ctx, time.Now().Add(restartInterval)) == nil; {
		if h.fetchHeight() > startHeight {
			return true
		}
	}
	return false
}

// verifyRecovery requires that no node panicked, and that every server becomes
// ready, each replica with an undamaged ledger that is as long as any member's.
func (h *harness) verifyRecovery() {
	var finalHeight uint64
	for _, member := range h.cluster.Members {
		h.reportError(workload.RetryUntilDone(h.t.Context(), progressTimeout, func() (uint64, error) {
			height, err := member.GetHeight(h.t.Context()) // A member that lags by a few rounds answers 503.
			finalHeight = max(finalHeight, height)
			return 0, err
		}))
	}
	var tasks sync.WaitGroup
	for _, n := range slices.Concat(h.replicas, h.workers) {
		tasks.Go(func() {
			final := history.Event{Kind: history.KindFinal, Node: n.Name}
			if err := workload.RetryUntilDone(h.t.Context(), progressTimeout, func() (uint64, error) { return 0, h.verifyServer(n, finalHeight) }); err != nil {
				final.Error = err.Error()
			}
			h.history.Append(final)
		})
	}
	tasks.Wait()
	for _, n := range h.nodes {
		n.startMutex.Lock()
		h.checkPrivateExits(n)
		n.startMutex.Unlock()
		log, err := os.ReadFile(n.LogFile)
		h.reportError(err)
		if match := panicPattern.Find(log); match != nil {
			h.recordFailure(n, string(match))
		}
	}
}

func (h *harness) verifyServer(n *node, finalHeight uint64) error {
	status, err := workload.FetchReadyStatus(n.server.Addresses.Admin)
	if err != nil || slices.Contains(h.workers, n) {
		return err
	}
	if status.Height < finalHeight {
		return fmt.Errorf("height is %d, expected %d", status.Height, finalHeight)
	}
	h.history.Append(history.Event{Kind: history.KindTip, Node: n.Name, Tip: &client.Status{Height: status.Height, Hash: status.Hash}})
	if output, err := exec.Command(n.Command[0], "store", "check", "--genesis", h.cluster.GetGenesisPath(), n.dataDirectory).CombinedOutput(); err != nil {
		return fmt.Errorf("store check: %w: %s", err, output)
	}
	return nil
}
