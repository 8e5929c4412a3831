//go:build !linux

package devnet

import "syscall"

// newProcessAttributes leaves a child in its parent's process group, so that the
// terminal's signals reach it. This system has no parent-death signal.
func newProcessAttributes() *syscall.SysProcAttr { return nil }
