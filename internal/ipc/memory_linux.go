package ipc

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// CreateMemory returns the descriptor of a zero T in memory that belongs to no file system.
func CreateMemory[T any]() (*os.File, error) {
	descriptor, err := unix.MemfdCreate("meridian", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	file := os.NewFile(uintptr(descriptor), "shared memory")
	if err := file.Truncate(int64(getSize[T]())); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func getSize[T any]() int { return int(unsafe.Sizeof(*(*T)(nil))) }

// MapMemory maps a result of CreateMemory until the process exits. T must hold no pointers.
func MapMemory[T any](file *os.File) (*T, error) {
	if info, err := file.Stat(); err != nil || info.Size() != int64(getSize[T]()) {
		return nil, fmt.Errorf("descriptor %d is no shared memory of %d bytes", file.Fd(), getSize[T]())
	}
	data, err := unix.Mmap(int(file.Fd()), 0, getSize[T](), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	return (*T)(unsafe.Pointer(unsafe.SliceData(data))), nil
}

// Event is an eventfd(2). Signals that no Wait has consumed are merged.
type Event struct{ *os.File }

// CreateEvent returns an Event without a pending signal.
func CreateEvent() (Event, error) {
	descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return Event{}, os.NewSyscallError("eventfd", err)
	}
	return Event{os.NewFile(uintptr(descriptor), "event")}, nil
}

// Signal ends the current or the next Wait. It never blocks.
func (e Event) Signal() error { return binary.Write(e, binary.NativeEndian, uint64(1)) }

// Wait blocks until Signal or Close.
func (e Event) Wait() error { return binary.Read(e, binary.NativeEndian, new(uint64)) }
