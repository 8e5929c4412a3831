package clock

import (
	"math"
	"testing"
	"time"
)

type manualSource struct {
	now  time.Duration
	wall time.Time
}

func (s *manualSource) Now() time.Duration  { return s.now }
func (s *manualSource) WallTime() time.Time { return s.wall }

func TestWallClockJumpDoesNotMoveLedgerTime(t *testing.T) {
	start := time.Unix(1_800_000_000, 0)
	source := &manualSource{now: time.Second, wall: start}
	c := New(source)
	source.now, source.wall = 3*time.Second, start.Add(time.Hour)
	if expected := start.Add(2 * time.Second); !c.Now().Equal(expected) {
		t.Errorf("ledger time is %v, expected %v", c.Now(), expected)
	}
	if expected := 2*time.Second - time.Hour; c.GetWallOffset() != expected {
		t.Errorf("wall offset is %v, expected %v", c.GetWallOffset(), expected)
	}
}

func TestCorrectionIsTheSmallestThatSatisfiesTheBounds(t *testing.T) {
	const sendTime, receiveTime = 10 * time.Second, 11 * time.Second
	start := time.Unix(1_800_000_000, 0)
	c := New(&manualSource{now: sendTime, wall: start})
	for remoteElapsed, expected := range map[time.Duration]time.Duration{
		0: 0, 900 * time.Millisecond: 0, time.Second: 0,
		time.Hour: time.Hour - time.Second, -time.Hour: -time.Hour,
	} {
		remoteTime := start.Add(remoteElapsed).UnixNano()
		if actual := c.GetCorrection(NewBounds(remoteTime, receiveTime).Narrow(remoteTime, sendTime)); actual != expected {
			t.Errorf("remote reading %v after the send gives correction %v, expected %v", remoteElapsed, actual, expected)
		}
	}
	if actual := c.GetCorrection(NewBounds(math.MinInt64, receiveTime).Narrow(math.MinInt64, sendTime)); actual >= 0 {
		t.Errorf("the lowest possible reading gives correction %v, expected a negative one", actual)
	}
}

func TestMedianOfAnEvenCountIsTheLowerOne(t *testing.T) {
	if actual := ComputeMedian([]time.Duration{9, -4, 0, 7}); actual != 0 {
		t.Errorf("median is %d, expected 0", actual)
	}
}
