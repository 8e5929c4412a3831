//go:build !linux

package devnet

import (
	"os"
	"syscall"
)

// newProcessAttributes leaves a child in its parent's process group, so that the
// terminal's signals reach it. This system has no parent-death signal.
func newProcessAttributes() *syscall.SysProcAttr { return nil }

// signalProcessGroup signals only leader, because no node has children on this system.
func signalProcessGroup(leader *os.Process, signal syscall.Signal) error {
	return leader.Signal(signal)
}

func listChildren(int) []int { return nil }

func hasOnlyThreadStates(int, string) bool { return true }
