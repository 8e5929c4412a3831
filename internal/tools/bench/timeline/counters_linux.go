package timeline

import (
	"math"
	"os"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// counterReader reads /proc. All its calls must be on one thread.
type counterReader struct {
	proc              procfs.FS
	allowedCores      unix.CPUSet
	initialInterfaces procfs.NetDev
	// initialThreadSeconds is the processor time that the thread had used for other goroutines.
	initialThreadSeconds float64
	// waitingNanoseconds keeps the threads that have exited, so that the sum never falls.
	waitingNanoseconds map[int]uint64
}

// newCounterReader ignores errors: without /proc, the counters stay 0.
func newCounterReader() *counterReader {
	r := &counterReader{initialThreadSeconds: getThreadSeconds(), waitingNanoseconds: make(map[int]uint64)}
	r.proc, _ = procfs.NewDefaultFS()
	r.initialInterfaces, _ = r.proc.NetDev()
	_ = unix.SchedGetaffinity(0, &r.allowedCores)
	return r
}

func getThreadSeconds() float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(unix.RUSAGE_THREAD, &usage) // Fails only on invalid arguments.
	return getCPUSeconds(&usage)
}

// completeCounters adds the other counters to those of [SampleProcess].
func (r *counterReader) completeCounters(c *Counters) {
	c.CPUSeconds -= getThreadSeconds() - r.initialThreadSeconds
	statistics, _ := r.proc.Stat()
	for core, times := range statistics.CPU {
		if r.allowedCores.IsSet(int(core)) {
			*c = c.addScaled(1, Counters{
				UserSeconds: times.User + times.Nice, KernelSeconds: times.System + times.IRQ + times.SoftIRQ,
				StolenSeconds: times.Steal, DiskSeconds: times.Iowait, IdleSeconds: times.Idle,
			})
		}
	}
	// A sum would count the packets of bonds, bridges and tunnels twice.
	interfaces, _ := r.proc.NetDev()
	for name, line := range interfaces {
		c.ReceivedBytes = max(c.ReceivedBytes, float64(line.RxBytes)-float64(r.initialInterfaces[name].RxBytes))
		c.SentBytes = max(c.SentBytes, float64(line.TxBytes)-float64(r.initialInterfaces[name].TxBytes))
	}
	c.RunQueueSeconds = r.readRunQueueSeconds()
	for _, seconds := range []*float64{&c.CPUSeconds, &c.RunQueueSeconds, &c.UserSeconds, &c.KernelSeconds, &c.StolenSeconds, &c.DiskSeconds, &c.IdleSeconds} {
		*seconds = math.Round(*seconds*1e6) / 1e6 // shortens the files
	}
}

func (r *counterReader) readRunQueueSeconds() (seconds float64) {
	threads, _ := r.proc.AllThreads(os.Getpid())
	for _, thread := range threads {
		if statistics, err := thread.Schedstat(); err == nil && thread.PID != unix.Gettid() {
			r.waitingNanoseconds[thread.PID] = statistics.WaitingNanoseconds
		}
	}
	for _, nanoseconds := range r.waitingNanoseconds {
		seconds += float64(nanoseconds) / 1e9
	}
	return seconds
}
