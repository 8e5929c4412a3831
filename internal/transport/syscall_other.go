//go:build !linux

package transport

import (
	"syscall"
	"time"
)

var readNonblocking, writeNonblocking = syscall.Read, syscall.Write

type polledReader struct{}

func (polledReader) readInput(descriptor int, buffer []byte) (int, error) {
	return syscall.Read(descriptor, buffer)
}

// sleepThread returns immediately, so its caller spins.
func sleepThread(time.Duration) {}
