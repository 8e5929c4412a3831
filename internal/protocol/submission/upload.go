package submission

import "meridian.example/meridian/ledger"

// GetMeanUploadSize returns the mean size in bytes of both parts of one of activeCount members.
func GetMeanUploadSize(p ledger.Parameters, activeCount int) float64 {
	decoysSize := GetEarlySize(p, decoysPerAttempt*p.GetAttemptCount()) - GetEarlySize(p, 0)
	return float64(GetEarlySize(p, 0)+GetLateSize(p)) + float64(decoysSize)/float64(activeCount)
}
