package meter

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

func readCounters() counters {
	c := counters{time: time.Now(), idleSeconds: map[int64]float64{}, interfaceBytes: map[string]uint64{}}
	var usage unix.Rusage
	if unix.Getrusage(unix.RUSAGE_SELF, &usage) == nil {
		c.processSeconds = time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
	}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return c
	}
	var allowedCores unix.CPUSet
	if statistics, err := proc.Stat(); err == nil && unix.SchedGetaffinity(0, &allowedCores) == nil {
		total := statistics.CPUTotal
		c.busySeconds, c.stolenSeconds = total.User+total.Nice+total.System+total.IRQ+total.SoftIRQ, total.Steal
		for core, times := range statistics.CPU {
			if allowedCores.IsSet(int(core)) {
				c.idleSeconds[core] = times.Idle + times.Iowait + times.Nice
			}
		}
	}
	if interfaces, err := proc.NetDev(); err == nil {
		delete(interfaces, "lo")
		for name, line := range interfaces {
			c.interfaceBytes[name+" received"], c.interfaceBytes[name+" sent"] = line.RxBytes, line.TxBytes
		}
	}
	return c
}
