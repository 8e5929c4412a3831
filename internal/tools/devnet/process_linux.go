package devnet

import (
	"os"
	"slices"
	"syscall"

	"github.com/prometheus/procfs"
)

// newProcessAttributes keeps the terminal's SIGINT away from a child, which its
// parent stops, and kills the child if the parent dies.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

func signalProcessGroup(leader *os.Process, signal syscall.Signal) error {
	return syscall.Kill(-leader.Pid, signal)
}

func listChildren(parentPID int) (pids []int) {
	processes, _ := procfs.AllProcs() // Without /proc, no child is visible.
	for _, process := range processes {
		if status, err := process.Stat(); err == nil && status.PPID == parentPID {
			pids = append(pids, process.PID)
		}
	}
	return pids
}

// isGroupRunning reports whether any thread in the process group has not exited.
func isGroupRunning(groupID int) bool {
	processes, _ := procfs.AllProcs() // Without /proc, no process is visible.
	return slices.ContainsFunc(processes, func(process procfs.Proc) bool {
		status, err := process.Stat()
		return err == nil && status.PGRP == groupID && (status.State != "Z" || status.NumThreads > 1)
	})
}
