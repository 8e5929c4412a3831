//go:build !linux

package meter

import "time"

func readCounters() counters { return counters{time: time.Now()} }
