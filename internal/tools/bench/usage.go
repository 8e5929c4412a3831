package bench

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// usageSample is the resource use of one process since its start.
type usageSample struct {
	Time             time.Time `json:"time"`
	CPUSeconds       float64   `json:"cpu_seconds"`
	MaxResidentBytes int64     `json:"max_resident_bytes"`
	GoroutineCount   int       `json:"goroutines"`
}

func sampleUsage() usageSample {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // Fails only on invalid arguments.
	sample := usageSample{
		Time:           time.Now(),
		CPUSeconds:     time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds(),
		GoroutineCount: runtime.NumGoroutine(), MaxResidentBytes: usage.Maxrss,
	}
	if runtime.GOOS != "darwin" {
		sample.MaxResidentBytes *= 1024
	}
	return sample
}

// readProcessUsage returns the CPU time and the memory of other processes, in which a page that n
// processes share counts 1/n. Both are 0 without /proc.
func readProcessUsage(pids []int) (cpuSeconds float64, residentBytes int64) {
	for _, pid := range pids {
		process, err := procfs.NewProc(pid)
		if err != nil {
			continue
		}
		if status, err := process.Stat(); err == nil {
			cpuSeconds += status.CPUTime()
		}
		if memory, err := process.ProcSMapsRollup(); err == nil {
			residentBytes += int64(memory.Pss)
		}
	}
	return cpuSeconds, residentBytes
}

// serverUsage is the record of one server process. Its file has this object as
// the first line and one sample on each further line.
type serverUsage struct {
	Version int    `json:"version"`
	Name    string `json:"name"`
	Kernel  string `json:"kernel"`
	samples []usageSample
}

func readServerUsage(path string) (*serverUsage, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	usage, err := decodeServerUsage(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return usage, nil
}

// decodeServerUsage ignores an incomplete last line, because the server may be
// running or may have been killed.
func decodeServerUsage(source io.Reader) (*serverUsage, error) {
	var usage serverUsage
	decoder := json.NewDecoder(source)
	if err := decoder.Decode(&usage); err != nil {
		return nil, err
	}
	for {
		var sample usageSample
		switch err := decoder.Decode(&sample); {
		case errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF):
			return &usage, checkVersion(usage.Version)
		case err != nil:
			return nil, err
		}
		usage.samples = append(usage.samples, sample)
	}
}

// interpolateCPUSeconds returns the CPU time at instant. It is constant before the
// first sample and after the last.
func (u *serverUsage) interpolateCPUSeconds(instant time.Time) float64 {
	index := slices.IndexFunc(u.samples, func(sample usageSample) bool { return sample.Time.After(instant) })
	switch {
	case len(u.samples) == 0:
		return 0
	case index == 0:
		return u.samples[0].CPUSeconds
	case index < 0:
		return u.samples[len(u.samples)-1].CPUSeconds
	}
	before, after := u.samples[index-1], u.samples[index]
	fraction := instant.Sub(before.Time).Seconds() / after.Time.Sub(before.Time).Seconds()
	return before.CPUSeconds + fraction*(after.CPUSeconds-before.CPUSeconds)
}
