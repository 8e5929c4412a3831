//go:build linux

package main

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/testutil"
)

func TestLostDeliveriesCountInThePercentiles(t *testing.T) {
	delays := make([]time.Duration, 1000)
	for index := range 998 {
		delays[index] = time.Duration(index+1) * time.Millisecond
	}
	delays[998] = deadline + 1
	testutil.RequireEqual(t, "delays", formatDelays([][]time.Duration{delays[:10], delays[10:]}), "500/990/lost ms, 0.20% lost")
}

func TestDeliveryNeedsEveryMessageIntactAndOnce(t *testing.T) {
	s := schedule{time.Now().Add(-time.Hour), 1, warmUpRoundCount + 1}
	log, half := newArrivalLog(s, 200, s.getBlockTime), generateMessage(warmUpRoundCount, 100)
	for step, expected := range []struct{ isComplete, hasFailed bool }{{false, false}, {true, false}, {true, true}} {
		log.recordMessage(0, half)
		if delays, err := log.getDelays(); (delays[0][0] > 0) != expected.isComplete || (err != nil) != expected.hasFailed {
			t.Errorf("delay after message %d is %s with error %v, expected %+v", step, delays[0][0], err, expected)
		}
	}
	log, half[99] = newArrivalLog(s, 200, s.getBlockTime), half[99]+1
	if log.recordMessage(0, half); log.failure == nil {
		t.Error("an altered message was accepted")
	}
}
