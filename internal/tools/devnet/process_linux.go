package devnet

import "syscall"

// newProcessAttributes keeps the terminal's SIGINT away from a child, which its
// parent stops, and kills the child if the parent dies.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
