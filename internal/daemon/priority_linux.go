package daemon

import (
	"errors"
	"os"
	"os/exec"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	// privateProcessName replaces "exe" in process listings, which show 15 bytes.
	privateProcessName = "meridian-priv"
	// The private process has about a tenth of the public one's weight. With SCHED_IDLE, a busy
	// host would stop its API and its entries (journal/bugs/private-process.md).
	niceIncrement, maxNice = 10, 19
	// privateTimeSlice exceeds the default, so that from Linux 6.12 on a waking thread of the
	// public process need not wait for its end. Earlier versions ignore it.
	privateTimeSlice = 4 * time.Millisecond
	// privateTimerSlack is how late the kernel may end a sleep of the private process. While that process
	// works, the Go runtime's monitor thread otherwise wakes every 70 microseconds.
	privateTimerSlack = time.Millisecond
)

// startWithTimerSlack starts the private process. Its monitor thread can only inherit a slack. The
// caller has locked its thread.
func startWithTimerSlack(command *exec.Cmd) error {
	// A failure only costs processor time. The value 0 restores the default.
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(privateTimerSlack), 0, 0, 0)
	defer func() { _ = unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0) }()
	return command.Start()
}

// lowerPriority applies to all threads of the process, and so to those that they create.
func lowerPriority() error {
	inherited, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		return os.NewSyscallError("sched_getattr", err)
	}
	if inherited.Policy == unix.SCHED_IDLE {
		return nil
	}
	// A thread with SCHED_BATCH preempts no other when it wakes.
	lowered := unix.SchedAttr{Policy: unix.SCHED_BATCH, Nice: min(inherited.Nice+niceIncrement, maxNice), Runtime: uint64(privateTimeSlice)}
	for isLowered, previousCount := map[int]bool{}, -1; len(isLowered) > previousCount; {
		previousCount = len(isLowered)
		threads, err := procfs.AllThreads(os.Getpid())
		if err != nil {
			return err
		}
		for _, thread := range threads {
			if err := unix.SchedSetAttr(thread.PID, &lowered, 0); err != nil && !errors.Is(err, unix.ESRCH) {
				return os.NewSyscallError("sched_setattr", err)
			}
			isLowered[thread.PID] = true
		}
	}
	return nil
}
