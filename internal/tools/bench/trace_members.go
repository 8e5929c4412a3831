package bench

import (
	"context"
	"time"

	"meridian.example/meridian/internal/daemon"
	"meridian.example/meridian/internal/tools/bench/timeline"
	"meridian.example/meridian/internal/tools/devnet"
)

const (
	// maxTracedRoundCount bounds the rounds, from the start of the load, that the phases cover.
	maxTracedRoundCount = 600
	// maxTimedMemberCount members of a process, evenly spaced, record when each block arrives.
	maxTimedMemberCount = 250
)

// memberTrace is the trace of the process that runs Members, or that starts their processes.
type memberTrace struct {
	Members devnet.MemberRange `json:"members"`
	timeline.Trace
}

// blockArrival is the offset at which a member's tip reached Round.
type blockArrival struct {
	Round  uint64        `json:"round"`
	Offset time.Duration `json:"offset_ns"`
}

// getTraceEndTime returns when the blocks of the traced rounds are long overdue.
func (w *workload) getTraceEndTime(roundDuration time.Duration) time.Time {
	return w.startTime.Add(min(w.plan.Duration, maxTracedRoundCount*roundDuration) + w.plan.DrainTimeout)
}

// traceProcess samples this process from the start of the load, and returns when ctx ends or the trace is complete.
func traceProcess(ctx context.Context, setup *Setup, w *workload, members devnet.MemberRange) memberTrace {
	trace, configuration := memberTrace{members, timeline.Trace{Name: members.GetName(), Hardware: timeline.DescribeHardware()}}, setup.Genesis.Configuration
	ctx, cancel := context.WithDeadline(ctx, w.getTraceEndTime(configuration.Parameters.RoundDuration))
	defer cancel()
	if devnet.SleepUntil(ctx, w.startTime) == nil {
		_ = timeline.NewRecorder(configuration).Run(ctx, func(sample timeline.Sample) error {
			trace.Samples = append(trace.Samples, sample)
			return nil
		})
	}
	return trace
}

// timeBlocks returns the arrivals of member's blocks, when ctx ends or the trace is complete.
func timeBlocks(ctx context.Context, w *workload, member *daemon.Member) (arrivals []blockArrival) {
	tip := member.Store().Tip()
	endTime := w.getTraceEndTime(tip.Configuration.Parameters.RoundDuration)
	for round := tip.Round; ctx.Err() == nil && time.Now().Before(endTime); {
		changed := member.Changed()
		if tip = member.Store().Tip(); tip.Round > round {
			round, arrivals = tip.Round, append(arrivals, blockArrival{tip.Round, time.Since(w.startTime).Round(time.Millisecond)})
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return arrivals
}
