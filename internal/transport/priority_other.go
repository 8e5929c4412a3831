//go:build !linux

package transport

import "syscall"

// setUrgentOptions does nothing, because SO_PRIORITY is specific to Linux.
func setUrgentOptions(_, _ string, _ syscall.RawConn) error { return nil }
