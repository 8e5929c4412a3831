package bench

import "time"

// delivery is the copy of a sealed record for one real member.
type delivery struct {
	index int // in the schedule
	// offset is when the inbox had the copy. For a missing copy, it is the end of the run.
	offset time.Duration
}

// ListReport covers the port's list. Its durations are lower bounds unless all of it is saved.
type ListReport struct {
	Size              int     `json:"size"`
	Saved             int     `json:"saved"`
	SavedDuration     float64 `json:"saved_ms"`
	DeliveredDuration float64 `json:"delivered_ms"`
}

// measureDeliveries sets the figures of the inboxes and of the list.
func (r *Report) measureDeliveries(deliveries []delivery) {
	list := ListReport{Size: r.workload.plan.ListSize}
	var latencies []time.Duration
	for _, d := range deliveries {
		if entry := r.workload.arrivals[d.index]; entry.isListed {
			list.DeliveredDuration = max(list.DeliveredDuration, toMilliseconds(d.offset))
		} else if r.window.contains(entry.offset) {
			latencies = append(latencies, d.offset-entry.offset)
		}
	}
	r.DeliveryP50, r.DeliveryP99, r.DeliveryMax = ComputePercentile(latencies, 50), ComputePercentile(latencies, 99), ComputePercentile(latencies, 100)
	for _, record := range r.result.Submissions {
		if r.workload.arrivals[record.Index].isListed {
			list.SavedDuration = max(list.SavedDuration, toMilliseconds(r.getLatency(record)))
			if record.isSaved() {
				list.Saved++
			}
		}
	}
	if list.Size > 0 {
		r.List = &list
	}
}
