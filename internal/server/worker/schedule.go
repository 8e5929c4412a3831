package worker

import "meridian.example/meridian/internal/protocol/admission"

// GetSchedule returns the used rounds as this server knows them. The result is valid until the next call of a method of w.
func (w *Worker) GetSchedule() *admission.Schedule { return &w.schedule }
