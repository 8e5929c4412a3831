package operations

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/testutil"
)

// findAPIProcess waits until the member "carrier" is ready, and returns the process that holds its API and its outbox.
func (d *deployment) findAPIProcess() (pid int) {
	d.waitUntil(func() error {
		_, err := d.nodes["carrier"].client.GetStatus(d.Context())
		return err
	})
	pids := d.nodes["carrier"].ListPIDs()
	return pids[len(pids)-1]
}

func (d *deployment) waitForExit(pid int) {
	d.Helper()
	d.waitUntil(func() error {
		process, _ := procfs.NewProc(pid)
		if status, err := process.Stat(); err == nil && status.State != "Z" {
			return fmt.Errorf("process %d has state %s, expected its exit", pid, status.State)
		}
		return nil
	})
}

// waitForFullBlocks waits for blockCount later blocks in which every founding member takes part.
func (d *deployment) waitForFullBlocks(blockCount int) {
	d.Helper()
	height := d.getHeight()
	d.waitUntil(func() error {
		for ; height < d.getHeight(); height++ {
			if d.getBlock(height+1).ParticipantCount == len(foundingMemberNames) {
				blockCount--
			}
		}
		if blockCount > 0 {
			return fmt.Errorf("%d blocks with all members are missing at height %d", blockCount, height)
		}
		return nil
	})
}

// SIGSTOP is the limit of private work that does not yield, such as a garbage collection.
func TestSendPathDoesNotWaitForThePrivateHalf(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	d := startDeployment(t)
	d.startLoad("carrier")
	d.saveEntry("carrier", "before the freeze")
	pid := d.findAPIProcess()
	d.requireSuccess(errors.Join(syscall.Kill(pid, syscall.SIGHUP), syscall.Kill(pid, syscall.SIGSTOP)))
	d.waitForFullBlocks(12)
	d.saveEntry("customs", "during the freeze", "carrier")
	d.requireSuccess(syscall.Kill(pid, syscall.SIGCONT))
	d.expectInbox("carrier", "customs: during the freeze")
	d.checkLedger()

	const maxNice = 19
	publicNice := must.Get(must.Get(procfs.NewProc(d.nodes["carrier"].GetPID())).Stat()).Nice
	for _, thread := range must.Get(procfs.AllThreads(pid)) {
		if nice := must.Get(thread.Stat()).Nice; nice < min(publicNice+1, maxNice) {
			t.Errorf("thread %d of the private process has niceness %d, expected more than %d", thread.PID, nice, publicNice)
		}
	}
	testutil.RequireEqual(t, "coredump_filter", testutil.ReadFile(t, fmt.Sprintf("/proc/%d/coredump_filter", pid)), "00000000\n")
}

func TestPrivateProcessIsReplacedWithoutLossOrDuplicate(t *testing.T) {
	t.Parallel()
	d := createDeployment(t)
	program := d.getPath("carrier/meridian")
	d.requireSuccess(os.Symlink(executable, program))
	d.nodes["carrier"].Command[0] = program
	d.startFoundingNodes()
	// A replacement needs none of the files that the node has read at its start.
	for _, name := range []string{"meridian", "settings.toml", "node.key", "api.token"} {
		path := d.getPath("carrier/" + name)
		d.requireSuccess(os.Rename(path, path+".moved"))
		defer func() { d.requireSuccess(os.Rename(path+".moved", path)) }()
	}
	d.startLoad("carrier")
	for index, signal := range slices.Repeat([]syscall.Signal{syscall.SIGKILL, syscall.SIGTERM}, 2) {
		d.saveEntry("carrier", fmt.Sprint("before signal ", index))
		d.findAPIProcess()
		d.endPrivateProcess(signal)
		d.waitForFullBlocks(2)
		d.findAPIProcess()
	}
	d.checkLedger()
}

func TestFrozenPublicProcessCausesNoStaleAnswer(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	d := startDeployment(t)
	carrier := d.nodes["carrier"]
	d.startLoad("carrier")
	d.saveEntry("carrier", "before the freeze")
	d.requireSuccess(syscall.Kill(carrier.GetPID(), syscall.SIGSTOP))
	d.saveEntry("customs", "during the freeze", "carrier")
	_, err := carrier.newClient().ReadInbox(t.Context(), client.InboxQuery{})
	testutil.RequireEqual(t, "status of the inbox", client.GetStatusCode(err), http.StatusServiceUnavailable)
	d.requireSuccess(carrier.Resume())
	d.expectInbox("carrier", "customs: during the freeze")
	d.checkLedger()
}

func TestFrozenPrivateProcessEndsWithItsNode(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	d := startDeployment(t)
	d.startLoad("carrier")
	for index, endNode := range []func(...string){d.killNodes, d.stopNodes} {
		d.saveEntry("carrier", fmt.Sprint("before restart ", index))
		pid := d.findAPIProcess()
		d.requireSuccess(syscall.Kill(pid, syscall.SIGSTOP))
		endNode("carrier")
		d.startNodes("carrier")
		d.waitForExit(pid)
		d.waitForAllNodes()
	}
	d.checkLedger()
}

// Linux divides contended processors among control groups first, and enforces quotas per group.
// Private work thus uses up the send path's share, whatever their priorities are.
func TestKnownIssueBothProcessesShareAControlGroup(t *testing.T) {
	t.Parallel()
	d := createDeployment(t)
	d.startNodes("carrier")
	d.waitForHealthResponse()
	readGroups := func(pid int) string { return testutil.ReadFile(t, fmt.Sprintf("/proc/%d/cgroup", pid)) }
	errShared := errors.New("the private process is in the control groups of the public one")
	var result error
	if pids := d.nodes["carrier"].ListPIDs(); readGroups(pids[0]) == readGroups(pids[1]) {
		result = errShared
	}
	testutil.ExpectFailure(t, errShared, result)
}

// The API's priority keeps private work from delaying packets, and also lets every other process go first.
func TestKnownIssueAPIYieldsToOtherProcesses(t *testing.T) {
	t.Parallel()
	d := createDeployment(t)
	d.startNodes("carrier")
	d.waitForHealthResponse()
	readAttributes := func(pid int) *unix.SchedAttr { return must.Get(unix.SchedGetAttr(pid, 0)) }
	errYields := errors.New("the private process has a lower priority than the process that started the node")
	var result error
	if own, private := readAttributes(0), readAttributes(d.nodes["carrier"].ListPIDs()[1]); private.Nice > own.Nice || private.Policy != own.Policy {
		result = errYields
	}
	testutil.ExpectFailure(t, errYields, result)
}
