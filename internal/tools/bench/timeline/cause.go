package timeline

import "time"

// Cause is the reason for which a participant finished a phase last.
type Cause string

// The causes, in the order in which findCause tests them.
const (
	// CauseLateStart means that earlier phases explain at least half of its lag behind the median.
	CauseLateStart Cause = "late_start"
	// CauseStolen means that the host took at least a fifth of its machine.
	CauseStolen Cause = "stolen"
	// CauseRunQueue means that its threads waited for a core at least half as long as they ran, and as it lagged.
	CauseRunQueue Cause = "run_queue"
	// CauseLink means that its declared link was at least 80% used in one direction.
	CauseLink Cause = "link"
	// CauseMoreWork means that it used 1.5 times the median processor time, and at least half a core.
	CauseMoreWork Cause = "more_work"
	// CauseDisk means that its machine waited for a disk for at least half of the time.
	CauseDisk Cause = "disk"
	// CauseWaiting means none of these: it waited for a message or a timer.
	CauseWaiting Cause = "waiting"
	// CauseUnknown means that it has no samples.
	CauseUnknown Cause = "unknown"
)

// findCause explains the last of intervals, which are sorted by their end.
func findCause(intervals []interval) Cause {
	durations, cpuSeconds := make([]time.Duration, len(intervals)), make([]float64, len(intervals))
	for index, own := range intervals {
		durations[index], cpuSeconds[index] = own.end.Sub(own.start), own.trace.Measure(own.start, own.end).CPUSeconds
	}
	last := getPercentile(intervals, 100)
	lag, duration := last.end.Sub(getPercentile(intervals, 50).end), last.end.Sub(last.start)
	c, linkBytes := last.trace.Measure(last.start, last.end), last.trace.Hardware.LinkRate*duration.Seconds()
	switch {
	case lag > 0 && duration-computeMedian(durations) <= lag/2:
		return CauseLateStart
	case len(last.trace.Samples) == 0:
		return CauseUnknown
	case c.StolenSeconds > 0 && c.StolenSeconds >= c.getMachineSeconds()/5:
		return CauseStolen
	case c.RunQueueSeconds >= max(c.CPUSeconds/2, lag.Seconds()/2) && c.RunQueueSeconds > 0:
		return CauseRunQueue
	case linkBytes > 0 && max(c.ReceivedBytes, c.SentBytes) >= 0.8*linkBytes:
		return CauseLink
	case c.CPUSeconds >= max(1.5*computeMedian(cpuSeconds), duration.Seconds()/2):
		return CauseMoreWork
	case c.DiskSeconds >= duration.Seconds()/2:
		return CauseDisk
	}
	return CauseWaiting
}
