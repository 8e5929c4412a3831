//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"meridian.example/meridian/internal/tools/devnet"
)

// reserveCore takes the last of the process's cores from all its threads, and returns it.
func reserveCore() (core int, err error) {
	var cores unix.CPUSet
	if err := unix.SchedGetaffinity(0, &cores); err != nil || cores.Count() < 2 {
		return 0, errors.Join(err, fmt.Errorf("the process has %d cores, expected at least 2", cores.Count()))
	}
	for index, remaining := 0, cores.Count(); remaining > 0; index++ {
		if cores.IsSet(index) {
			core, remaining = index, remaining-1
		}
	}
	cores.Clear(core)
	runtime.GOMAXPROCS(cores.Count())
	threads, err := procfs.AllThreads(os.Getpid())
	for _, thread := range threads {
		err = errors.Join(err, unix.SchedSetaffinity(thread.PID, &cores))
	}
	return core, err
}

// formatCoreMask returns the mask of one core in the format of sysfs.
func formatCoreMask(core int) string {
	return fmt.Sprintf("%x", uint32(1)<<(core%32)) + strings.Repeat(",00000000", core/32)
}

// measureCore returns the part of the interval in which core is neither idle nor stolen. Unlike the
// time of a process, that includes interrupts and the kernel's work on packets.
func measureCore(ctx context.Context, core int, startTime, endTime time.Time) (float64, error) {
	proc, err := procfs.NewDefaultFS()
	var unusedSeconds [2]float64
	for index, sampleTime := range []time.Time{startTime, endTime} {
		if err := errors.Join(err, devnet.SleepUntil(ctx, sampleTime)); err != nil {
			return 0, err
		}
		var statistics procfs.Stat
		statistics, err = proc.Stat()
		times := statistics.CPU[int64(core)]
		unusedSeconds[index] = times.Idle + times.Iowait + times.Steal
	}
	return 1 - (unusedSeconds[1]-unusedSeconds[0])/endTime.Sub(startTime).Seconds(), err
}
