//go:build !linux

package transport

import (
	"syscall"

	"meridian.example/meridian/internal/node"
)

// setUserTimeout does nothing, because TCP_USER_TIMEOUT is specific to Linux.
// Keepalive probes and the write timeout detect a dead peer.
func setUserTimeout(_, _ string, _ syscall.RawConn) error { return nil }

func setPeriodicOptions(_, _ string, _ syscall.RawConn) error { return nil }

func (*socket) maximizeReceiveBuffer() error { return nil }

func (*socket) raiseLowWaterMark() error { return nil }

func (*socket) restoreReceiveOptions() {}

func (s *socket) getSendState() node.SendState { return node.SendState{IsConnected: true} }

// CheckShaping has no setting to check, because input is not shaped outside Linux.
func CheckShaping() error { return nil }

func setWakeUpSize(uintptr, int) error { return nil }

func (*socket) getSegmentSize() int { return 0 }

func hasPeerClosed(int) bool { return true }
