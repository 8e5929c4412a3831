package ipc

import (
	"errors"
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// CreateMemory returns the descriptors of a zero T in memory that belongs to no file system. Children
// inherit them. There are several if T exceeds RLIMIT_FSIZE, which applies to each.
func CreateMemory[T any]() (descriptors []int, err error) {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_FSIZE, &limit); err != nil {
		return nil, os.NewSyscallError("getrlimit", err)
	}
	pageSize := uint64(os.Getpagesize())
	for remainingSize := uint64(getSize[T]()); remainingSize > 0; {
		size := min(remainingSize, max(limit.Cur/pageSize, 1)*pageSize)
		descriptor, err := unix.MemfdCreate("meridian", 0)
		if err == nil {
			descriptors, err = append(descriptors, descriptor), unix.Ftruncate(descriptor, int64(size))
		}
		if err != nil {
			for _, descriptor := range descriptors {
				err = errors.Join(err, unix.Close(descriptor))
			}
			return nil, fmt.Errorf("allocate %d bytes with memfd_create, in files within RLIMIT_FSIZE: %w", getSize[T](), err)
		}
		remainingSize -= size
	}
	return descriptors, nil
}

func getSize[T any]() int { return int(unsafe.Sizeof(*(*T)(nil))) }

// MapMemory maps a result of CreateMemory until the process exits. T must hold no pointers.
func MapMemory[T any](descriptors []int) (*T, error) {
	data, err := unix.Mmap(-1, 0, getSize[T](), unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	unmapped := data
	for _, descriptor := range descriptors {
		var status unix.Stat_t
		if unix.Fstat(descriptor, &status) != nil || status.Size > int64(len(unmapped)) {
			break
		}
		address := unsafe.Pointer(unsafe.SliceData(unmapped))
		if _, err := unix.MmapPtr(descriptor, 0, address, uintptr(status.Size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_FIXED); err != nil {
			return nil, os.NewSyscallError("mmap", err)
		}
		unmapped = unmapped[status.Size:]
	}
	if len(unmapped) > 0 {
		return nil, fmt.Errorf("descriptors %v are no shared memory of %d bytes", descriptors, len(data))
	}
	return (*T)(unsafe.Pointer(unsafe.SliceData(data))), nil
}

// Event is an eventfd(2). Signals that no Wait has consumed are merged.
type Event struct{ *os.File }

// CreateEvent returns the descriptor of an Event without a pending signal. Children inherit it.
func CreateEvent() (descriptor int, err error) {
	descriptor, err = unix.Eventfd(0, unix.EFD_NONBLOCK)
	return descriptor, os.NewSyscallError("eventfd", err)
}

// OpenEvent takes ownership of a result of CreateEvent.
func OpenEvent(descriptor int) Event { return Event{os.NewFile(uintptr(descriptor), "event")} }

// SignalEvent ends the current or the next Wait for a result of CreateEvent. It never blocks. The signaling
// process has no Event, because its network poller would wake at each signal, and again when that is consumed.
func SignalEvent(descriptor int) error {
	return os.NewSyscallError("write", transferCount(unix.SYS_WRITE, uintptr(descriptor)))
}

// Wait blocks until SignalEvent, or returns os.ErrClosed after Close.
func (e Event) Wait() (err error) {
	connection, closeErr := e.SyscallConn()
	if closeErr != nil || connection.Read(func(descriptor uintptr) (isDone bool) {
		err = transferCount(unix.SYS_READ, descriptor)
		return !errors.Is(err, unix.EAGAIN)
	}) != nil {
		return os.ErrClosed
	}
	return os.NewSyscallError("read", err)
}

// transferCount does not notify the Go scheduler of its system call, which would wake the runtime's monitor thread.
func transferCount(callNumber, descriptor uintptr) error {
	count := uint64(1)
	if _, _, errno := unix.RawSyscall(callNumber, descriptor, uintptr(unsafe.Pointer(&count)), unsafe.Sizeof(count)); errno != 0 {
		return errno
	}
	return nil
}
