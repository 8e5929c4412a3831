package timeline

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"runtime"
	"time"
)

const (
	// Each speed is the best of trialCount trials, because other processes start at the same time.
	trialCount = 5
	// A trial processes trialChunkCount chunks, each about as large as a block.
	trialChunkCount, trialChunkSize = 16, 128 << 10
	syncSize                        = 4096
)

// Hardware describes the machine of a process. Only servers measure its speeds.
type Hardware struct {
	Host      string `json:"host"`
	CoreCount int    `json:"cores"`
	// LinkRate is the declared bytes per second of a server's link, or 0 on loopback.
	LinkRate float64 `json:"link_bytes_per_second,omitempty"`
	// HashRate is the bytes per second of SHA-256 on one core. LoopbackRate is the bytes that one
	// second of processor time both sends and receives over TCP.
	HashRate     float64       `json:"hash_bytes_per_second,omitempty"`
	LoopbackRate float64       `json:"loopback_bytes_per_second,omitempty"`
	SyncDuration time.Duration `json:"sync_ns,omitempty"`
}

// DescribeHardware returns the host and the number of cores on which the process may run.
func DescribeHardware() Hardware {
	host, _ := os.Hostname() // Without a name, all processes count as one machine.
	return Hardware{Host: host, CoreCount: runtime.NumCPU()}
}

// MeasureSpeeds sets the rates of the processor, and the SyncDuration of the disk that holds
// directory. It takes about 20 ms, during which the process should do nothing else.
func (h *Hardware) MeasureSpeeds(directory string) error {
	chunk := make([]byte, trialChunkSize)
	hashSeconds, hashErr := findBestTrial(func() error {
		for range trialChunkCount {
			sha256.Sum256(chunk)
		}
		return nil
	})
	loopbackSeconds, loopbackErr := measureLoopback(chunk)
	syncSeconds, syncErr := measureSync(directory, chunk[:syncSize])
	if err := errors.Join(hashErr, loopbackErr, syncErr); err != nil {
		return fmt.Errorf("measure the hardware: %w", err)
	}
	h.HashRate, h.LoopbackRate = math.Round(trialChunkCount*trialChunkSize/hashSeconds), math.Round(trialChunkCount*trialChunkSize/loopbackSeconds)
	h.SyncDuration = time.Duration(syncSeconds * float64(time.Second))
	return nil
}

// findBestTrial returns the least duration of runTrial, and at least a microsecond.
func findBestTrial(runTrial func() error) (seconds float64, err error) {
	seconds = math.Inf(1)
	for trial := 0; trial < trialCount && err == nil; trial++ {
		startTime := time.Now()
		err = runTrial()
		seconds = min(seconds, time.Since(startTime).Seconds())
	}
	return max(seconds, 1e-6), err
}

// measureLoopback sends and receives in turn, so that the wall time is that of one core.
func measureLoopback(chunk []byte) (float64, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return 0, err
	}
	defer listener.Close()
	sender, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		return 0, err
	}
	defer sender.Close()
	receiver, err := listener.Accept()
	if err != nil {
		return 0, err
	}
	defer receiver.Close()
	// A write returns only if the buffers of the sockets hold all of it.
	const writeSize = 32 << 10
	if err := sender.SetDeadline(time.Now().Add(10 * time.Second)); err != nil {
		return 0, err
	}
	return findBestTrial(func() (err error) {
		for offset := 0; offset < trialChunkCount*len(chunk) && err == nil; offset += writeSize {
			if _, err = sender.Write(chunk[:writeSize]); err == nil {
				_, err = io.ReadFull(receiver, chunk[:writeSize])
			}
		}
		return err
	})
}

func measureSync(directory string, data []byte) (float64, error) {
	file, err := os.CreateTemp(directory, "sync-trial-")
	if err != nil {
		return 0, err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	return findBestTrial(func() error {
		_, err := file.Write(data)
		return errors.Join(err, file.Sync())
	})
}
