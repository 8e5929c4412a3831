// Package gate keeps a member's private work away from the instants at which its public
// half sends, so that the load does not show in the timing of packets.
//
// Private work starts with input and ends with output, so the daemon puts the gate into
// every resource that the private half has: its directory (WrapFS) and its listener
// (WrapListener). Private code does not call the gate, except that a computation of over
// a millisecond without I/O iterates with All, writes through WrapWriter or uses a StepCounter.
//
// There is one gate per process, like the scheduler and the collector that it protects.
// It is always open in a process that has called no Register.
package gate

import (
	"io"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
)

// chunkSize is the number of bytes that a wrapped writer processes between two waits.
const chunkSize = 4 << 10

var (
	// waitFunctions is replaced, never modified, under registerMutex.
	waitFunctions atomic.Pointer[[]*func()]
	registerMutex sync.Mutex
)

func listWaitFunctions() []*func() {
	if functions := waitFunctions.Load(); functions != nil {
		return *functions
	}
	return nil
}

// Register closes the gate whenever wait blocks, until unregister is called.
func Register(wait func()) (unregister func()) {
	registerMutex.Lock()
	defer registerMutex.Unlock()
	waitFunctions.Store(new(append(slices.Clone(listWaitFunctions()), &wait)))
	return func() {
		registerMutex.Lock()
		defer registerMutex.Unlock()
		waitFunctions.Store(new(slices.DeleteFunc(slices.Clone(listWaitFunctions()), func(f *func()) bool { return f == &wait })))
	}
}

// Wait blocks while the gate is closed. The public half never calls it.
func Wait() {
	for _, wait := range listWaitFunctions() {
		(*wait)()
	}
}

// All is slices.All with a wait before each element.
func All[Slice ~[]E, E any](elements Slice) iter.Seq2[int, E] {
	return func(yield func(int, E) bool) {
		for index := range elements {
			if Wait(); !yield(index, elements[index]) {
				return
			}
		}
	}
}

// WrapWriter returns a writer that waits before each 4 KiB that it passes to destination,
// such as a compressor.
func WrapWriter(destination io.Writer) io.Writer { return writer{destination} }

type writer struct{ destination io.Writer }

func (w writer) Write(data []byte) (writtenCount int, err error) {
	for chunk := range slices.Chunk(data, chunkSize) {
		Wait()
		count, err := w.destination.Write(chunk)
		writtenCount += count
		if err != nil {
			return writtenCount, err
		}
	}
	return writtenCount, nil
}

// maxStepCount is the number of steps that a StepCounter allows between two waits.
const maxStepCount = 512

// StepCounter gates a loop whose steps take less than a microsecond, which is too short for a
// wait before each. The zero value is ready for use. It is not safe for concurrent use.
type StepCounter struct{ count int }

// AddSteps counts stepCount steps, and waits once maxStepCount have accumulated.
func (c *StepCounter) AddSteps(stepCount int) {
	if c.count += stepCount; c.count >= maxStepCount {
		c.count = 0
		Wait()
	}
}
