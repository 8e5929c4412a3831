package submission

import (
	"runtime"
	"sync"

	"meridian.example/meridian/internal/crypto/count"
	"meridian.example/meridian/internal/crypto/dpf"
)

// maxThreadCount bounds the tables, and so the threads, of one collection.
const maxThreadCount = 8

// Collector holds what a worker's collections share across rounds and configurations:
// erased accumulators, and the members whose count proofs recently failed. It is safe
// for concurrent use.
type Collector struct {
	group       uint8
	threadCount int
	verifier    count.Verifier

	mutex sync.Mutex
	// geometry is that of every accumulator in free.
	geometry dpf.Geometry
	free     []*dpf.Accumulator
}

// NewCollector returns the collector of a worker of group.
func NewCollector(group uint8) *Collector {
	return &Collector{group: group, threadCount: min(runtime.GOMAXPROCS(0), maxThreadCount)}
}

func (c *Collector) acquireAccumulator(geometry dpf.Geometry) *dpf.Accumulator {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if geometry != c.geometry || len(c.free) == 0 {
		return dpf.NewAccumulator(geometry)
	}
	return popLast(&c.free)
}

// releaseAccumulator takes an erased accumulator of geometry.
func (c *Collector) releaseAccumulator(geometry dpf.Geometry, accumulator *dpf.Accumulator) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if geometry != c.geometry {
		c.geometry, c.free = geometry, nil
	}
	c.free = append(c.free, accumulator)
}

func popLast(stack *[]*dpf.Accumulator) *dpf.Accumulator {
	last := (*stack)[len(*stack)-1]
	*stack = (*stack)[:len(*stack)-1]
	return last
}
