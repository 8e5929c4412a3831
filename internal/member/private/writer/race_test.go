//go:build race

package writer

// Each fault history is single-threaded, and takes about 9 s under the race detector.
func init() { faultHistoryDivisor = 15 }
