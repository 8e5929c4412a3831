package bench

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/prometheus/procfs"

	"meridian.example/meridian/internal/tools/bench/timeline"
)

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

// serverUsage is the record of one server process. Its file has this object, without
// samples, as the first line and one sample on each further line.
type serverUsage struct {
	Version int    `json:"version"`
	Kernel  string `json:"kernel"`
	timeline.Trace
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
		var sample timeline.Sample
		switch err := decoder.Decode(&sample); {
		case errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF):
			return &usage, checkVersion(usage.Version)
		case err != nil:
			return nil, err
		}
		usage.Samples = append(usage.Samples, sample)
	}
}
