package worker

import (
	"cmp"
	"runtime"
	"slices"
	"sync"

	"meridian.example/meridian/internal/crypto/dpf"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/parallel"
)

const (
	// chunkSize is the number of shares that one pass over an accumulator handles.
	chunkSize = 16
	// maxAccumulatorCount bounds the tables, and so the threads, of one round.
	maxAccumulatorCount = 8
)

// collection holds the shares of one round and their running sum.
//
// The goroutines that deliver shares do the expansion: one that completes a chunk
// takes an idle accumulator and works until no full chunk is left. Every call of
// add happens before close, and the other methods follow it on one goroutine.
type collection struct {
	pool *accumulatorPool
	// addCalls counts the calls of add that are announced and not yet finished.
	addCalls sync.WaitGroup

	mutex  sync.Mutex
	frames [][]byte
	// submissions[:expandedCount] have been handed to an accumulator.
	submissions   []*dpf.Submission
	expandedCount int
	idle          []*dpf.Accumulator
	busyCount     int
}

// accumulatorPool reuses erased accumulators of one geometry.
type accumulatorPool struct {
	geometry dpf.Geometry
	// limit is the number of accumulators that one collection may use.
	limit int
	mutex sync.Mutex
	free  []*dpf.Accumulator
}

func newAccumulatorPool(geometry dpf.Geometry) *accumulatorPool {
	return &accumulatorPool{geometry: geometry, limit: min(runtime.GOMAXPROCS(0), maxAccumulatorCount)}
}

func (p *accumulatorPool) acquire() *dpf.Accumulator {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.free) == 0 {
		return dpf.NewAccumulator(p.geometry)
	}
	return popLast(&p.free)
}

func (p *accumulatorPool) release(accumulators []*dpf.Accumulator) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.free = append(p.free, accumulators...)
}

func popLast(stack *[]*dpf.Accumulator) *dpf.Accumulator {
	last := (*stack)[len(*stack)-1]
	*stack = (*stack)[:len(*stack)-1]
	return last
}

// add takes ownership of frame, which holds the share of submission. The caller
// has announced the call in addCalls.
func (c *collection) add(submission *dpf.Submission, frame []byte) {
	defer c.addCalls.Done()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.frames = append(c.frames, frame)
	c.submissions = append(c.submissions, submission)
	for len(c.submissions)-c.expandedCount >= chunkSize && c.busyCount < c.pool.limit {
		c.reserveAccumulators(1)
		accumulator := popLast(&c.idle)
		chunk := c.submissions[c.expandedCount:][:chunkSize]
		c.expandedCount += chunkSize
		c.busyCount++
		c.mutex.Unlock()
		accumulator.Add(chunk)
		c.mutex.Lock()
		c.busyCount--
		c.idle = append(c.idle, accumulator)
	}
}

// hasBacklog reports whether full chunks wait for an accumulator.
func (c *collection) hasBacklog() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.submissions)-c.expandedCount >= chunkSize
}

func (c *collection) reserveAccumulators(count int) {
	for len(c.idle) < count {
		c.idle = append(c.idle, c.pool.acquire())
	}
}

// applyInParallel calls operation on chunks of submissions, spread evenly over
// the accumulators.
func (c *collection) applyInParallel(submissions []*dpf.Submission, operation func(*dpf.Accumulator, []*dpf.Submission)) {
	const minSharesPerThread = 4
	threadCount := min(c.pool.limit, (len(submissions)+minSharesPerThread-1)/minSharesPerThread)
	c.reserveAccumulators(threadCount)
	parallel.ForEach(threadCount, func(index int) {
		part := submissions[index*len(submissions)/threadCount : (index+1)*len(submissions)/threadCount]
		for chunk := range slices.Chunk(part, chunkSize) {
			operation(c.idle[index], chunk)
		}
	})
}

// close finishes the audit and returns the submissions that passed the local
// checks, in member order.
func (c *collection) close() []*dpf.Submission {
	c.addCalls.Wait()
	c.applyInParallel(c.submissions[c.expandedCount:], (*dpf.Accumulator).Add)
	valid := slices.DeleteFunc(c.submissions, func(s *dpf.Submission) bool { return s.Err != nil })
	slices.SortFunc(valid, func(a, b *dpf.Submission) int { return cmp.Compare(a.Context.Member, b.Context.Member) })
	c.submissions, c.expandedCount = nil, 0
	return valid
}

// takeTable returns the sum of the valid shares other than excluded, and erases
// the accumulators.
func (c *collection) takeTable(excluded []*dpf.Submission) []byte {
	c.applyInParallel(excluded, (*dpf.Accumulator).Remove)
	cells := make([]byte, c.pool.geometry.TableSize())
	for _, accumulator := range c.idle {
		accumulator.Drain(cells)
	}
	c.pool.release(c.idle)
	c.idle = nil
	return cells
}

// erase overwrites the shares and whatever is left of their sum.
func (c *collection) erase() {
	c.addCalls.Wait()
	if len(c.idle) > 0 {
		clear(c.takeTable(nil))
	}
	for _, frame := range c.frames {
		node.ReleaseBuffer(frame)
	}
	c.frames = nil
}
