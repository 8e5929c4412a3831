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
	*c = c.addScaled(1, r.readCoreTimes())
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

// readCoreTimes and readRunQueueSeconds avoid package procfs, whose parsers took a twentieth of a benchmark's processor time.
func (r *counterReader) readCoreTimes() (total Counters) {
	const ticksPerSecond = 100
	text, _ := os.ReadFile("/proc/stat")
	for line := range strings.Lines(string(text)) {
		if !strings.HasPrefix(line, "cpu") {
			break
		}
		fields := strings.Fields(line)
		if core, err := strconv.Atoi(fields[0][len("cpu"):]); err != nil || !r.allowedCores.IsSet(core) {
			continue
		}
		var ticks [8]float64 // user, nice, system, idle, iowait, irq, softirq, steal
		for index, field := range fields[1:min(len(fields), 1+len(ticks))] {
			ticks[index], _ = strconv.ParseFloat(field, 64)
		}
		total = total.addScaled(1.0/ticksPerSecond, Counters{
			UserSeconds: ticks[0] + ticks[1], KernelSeconds: ticks[2] + ticks[5] + ticks[6], IdleSeconds: ticks[3], DiskSeconds: ticks[4], StolenSeconds: ticks[7],
		})
	}
	return total
}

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
