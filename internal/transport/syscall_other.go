//go:build !linux

package transport

import (
	"syscall"
	"time"
)

var readNonblocking = syscall.Read

func writeNonblocking(descriptor int, segments [][]byte) (int, error) {
	return syscall.Write(descriptor, segments[0])
}

type polledReader struct{}

func (polledReader) readInput(descriptor int, buffer []byte) (int, error) {
	return syscall.Read(descriptor, buffer)
}

// sleepThread returns immediately, so its caller spins.
func sleepThread(time.Duration) {}
