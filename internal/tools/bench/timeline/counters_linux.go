package timeline

import (
	"math"
	"os"
	"strconv"
	"strings"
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
	waitingNanoseconds map[string]uint64
}

// newCounterReader ignores errors: without /proc, the counters stay 0.
func newCounterReader() *counterReader {
	r := &counterReader{initialThreadSeconds: getThreadSeconds(), waitingNanoseconds: make(map[string]uint64)}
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

// readRunQueueSeconds avoids package procfs, which takes five times as long for the hundreds of threads of a swarm.
func (r *counterReader) readRunQueueSeconds() (seconds float64) {
	directory, err := os.Open("/proc/self/task")
	if err != nil {
		return 0
	}
	defer directory.Close()
	names, _ := directory.Readdirnames(0)
	ownName, buffer := strconv.Itoa(unix.Gettid()), make([]byte, 128)
	for _, name := range names {
		descriptor, err := unix.Openat(int(directory.Fd()), name+"/schedstat", unix.O_RDONLY|unix.O_CLOEXEC, 0)
		if err != nil {
			continue
		}
		size, _ := unix.Read(descriptor, buffer)
		_ = unix.Close(descriptor)
		// The fields are the running time, the waiting time and the number of time slices.
		if fields := strings.Fields(string(buffer[:max(size, 0)])); len(fields) > 1 && name != ownName {
			r.waitingNanoseconds[name], _ = strconv.ParseUint(fields[1], 10, 64)
		}
	}
	for _, nanoseconds := range r.waitingNanoseconds {
		seconds += float64(nanoseconds) / 1e9
	}
	return seconds
}
