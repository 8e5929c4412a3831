//go:build !linux

package timeline

type counterReader struct{}

func newCounterReader() *counterReader { return nil }

func (*counterReader) completeCounters(*Counters) {}
