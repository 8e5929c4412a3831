package devnet

import (
	"os"
	"slices"
	"strings"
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
		if status, err := process.Stat(); err == nil && status.PPID == parentPID && status.State != "Z" {
			pids = append(pids, process.PID)
		}
	}
	return pids
}

// hasOnlyThreadStates reports whether the state of each thread in the process group is a letter of states.
func hasOnlyThreadStates(groupID int, states string) bool {
	processes, _ := procfs.AllProcs() // Without /proc, no process is visible.
	return !slices.ContainsFunc(processes, func(process procfs.Proc) bool {
		if status, err := process.Stat(); err != nil || status.PGRP != groupID {
			return false
		}
		threads, _ := procfs.AllThreads(process.PID) // The process may have ended.
		return slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
			status, err := thread.Stat()
			return err == nil && !strings.Contains(states, status.State)
		})
	})
}
