package timeline

import (
	"context"
	"runtime"
	"syscall"
	"time"

	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/ledger"
)

const (
	// samplesPerRound periodic samples are taken, the first at the start of the round.
	samplesPerRound = 10
	// minSampleInterval bounds the cost of sampling short rounds.
	minSampleInterval = 50 * time.Millisecond
	// timeResolution omits digits that would double the size of a compressed trace.
	timeResolution = 100 * time.Microsecond
	// stageQueueLength exceeds the stages that can end while the recorder waits for a core.
	stageQueueLength = 1024
)

// Recorder samples the calling process and its machine periodically, and after the end of each stage.
type Recorder struct {
	configuration *ledger.Configuration
	stageEnds     chan StageEnd
}

// NewRecorder returns a recorder for the rounds of configuration.
func NewRecorder(configuration *ledger.Configuration) *Recorder {
	return &Recorder{configuration, make(chan StageEnd, stageQueueLength)}
}

// ObserveStage is a [telemetry.StageObserver].
func (r *Recorder) ObserveStage(stage telemetry.Stage, round uint64) {
	select {
	case r.stageEnds <- StageEnd{stage, round, time.Now().Round(timeResolution)}:
	default:
	}
}

// Run passes each sample to writeSample. It returns after a last one when ctx has ended.
func (r *Recorder) Run(ctx context.Context, writeSample func(Sample) error) error {
	// On a thread of its own, the recorder can leave its own cost out of the counters.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	reader := newCounterReader()
	interval := max(r.configuration.Parameters.RoundDuration/samplesPerRound, minSampleInterval)
	var stageEnds []StageEnd
	for {
		isLast := ctx.Err() != nil
		for len(r.stageEnds) > 0 {
			stageEnds = append(stageEnds, <-r.stageEnds)
		}
		sample := SampleProcess()
		sample.StageEnds, stageEnds = stageEnds, nil
		reader.completeCounters(&sample.Counters)
		sample.Time, sample.Counters = sample.Time.Round(timeResolution), sample.roundCounters()
		if err := writeSample(sample); err != nil || isLast {
			return err
		}
		select {
		case <-ctx.Done():
		case end := <-r.stageEnds:
			stageEnds = []StageEnd{end}
		case <-time.After(interval - time.Since(r.configuration.StartTime).Abs()%interval):
		}
	}
}

// SampleProcess returns a sample whose only counter is CPUSeconds.
func SampleProcess() Sample {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // Fails only on invalid arguments.
	sample := Sample{Time: time.Now(), Counters: Counters{CPUSeconds: getCPUSeconds(&usage)}, GoroutineCount: runtime.NumGoroutine(), MaxResidentBytes: usage.Maxrss}
	if runtime.GOOS != "darwin" {
		sample.MaxResidentBytes *= 1024
	}
	return sample
}

func getCPUSeconds(usage *syscall.Rusage) float64 {
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}
