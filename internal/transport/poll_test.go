package transport

import (
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"meridian.example/meridian/internal/testutil"
)

func TestPollsAreFrequentOnlyWhileAReplyIsDue(t *testing.T) {
	const writeTime, replyDelay, arrivalTime = time.Second, 230 * time.Millisecond, 1300 * time.Millisecond
	schedule := &pollSchedule{host: NewShapedHost(), isPeriodic: true}
	schedule.host.SetRoundTiming(replyDelay, time.Second)
	schedule.replyTime.Store(int64(writeTime + replyDelay))
	pollCount := 0
	for now := writeTime; now < writeTime+time.Second; now += schedule.getDelay(now, false) {
		if pollCount++; now >= arrivalTime && schedule.inputTime == 0 {
			schedule.recordInput(now)
		}
	}
	if delay := schedule.inputTime - arrivalTime; delay < 0 || delay > 2*pollInterval || pollCount > 18 {
		t.Errorf("%d polls read the reply after %v, expected at most 18 polls and %v", pollCount, delay, 2*pollInterval)
	}
}

// pollUntilInput follows schedule from now until it has read input that arrives at
// arrivalTime, and returns the number of polls.
func pollUntilInput(t *testing.T, schedule *pollSchedule, now, arrivalTime time.Duration) (pollCount int) {
	t.Helper()
	for ; now < arrivalTime; now += schedule.getDelay(now, false) {
		pollCount++
	}
	if schedule.recordInput(now); now-arrivalTime > pollInterval {
		t.Errorf("input was read after %v, expected at most %v", now-arrivalTime, pollInterval)
	}
	return pollCount
}

func TestPollsAdaptToSlowReplies(t *testing.T) {
	schedule, pollCount := &pollSchedule{host: NewShapedHost(), isPeriodic: true}, 0
	for writeTime := time.Second; writeTime < 10*time.Second; writeTime += time.Second {
		schedule.expectReply(writeTime + 230*time.Millisecond)
		pollCount = pollUntilInput(t, schedule, writeTime, writeTime+900*time.Millisecond)
	}
	if pollCount > 22 {
		t.Errorf("a reply after 900 ms took %d polls, expected at most 22", pollCount)
	}
}

func TestReplyAfterTheNextWriteIsReadAtOnce(t *testing.T) {
	schedule := &pollSchedule{host: NewShapedHost(), isPeriodic: true}
	schedule.expectReply(1230 * time.Millisecond)
	schedule.expectReply(2230 * time.Millisecond)
	pollUntilInput(t, schedule, 2*time.Second, 2050*time.Millisecond)
}

func TestPollIntervalsFollowTheRoundDuration(t *testing.T) {
	for roundDuration, expected := range map[time.Duration][3]time.Duration{
		100 * time.Millisecond: {1, 1, 1}, 250 * time.Millisecond: {4, 1, 1}, 500 * time.Millisecond: {8, 2, 1}, time.Minute: {8, 2, 1},
	} {
		const now = 80 * pollInterval
		schedule := &pollSchedule{host: NewShapedHost(), isPeriodic: true}
		schedule.host.SetRoundTiming(0, roundDuration)
		idleDelay := schedule.getDelay(now, false)
		schedule.isInputDue = true
		actual := [3]time.Duration{idleDelay / pollInterval, schedule.getDelay(now, false) / pollInterval, schedule.getDelay(now, true) / pollInterval}
		if actual != expected {
			t.Errorf("rounds of %v have %d times pollInterval when idle, due and inside a frame, expected %d", roundDuration, actual, expected)
		}
	}
}

func TestWriteAdvancesThePollOfAnIdleConnection(t *testing.T) {
	host := NewShapedHost()
	schedule := &pollSchedule{host: host, isPeriodic: true, pollTime: time.Hour}
	result := make(chan error, 1)
	go func() { result <- host.poller.waitForInput(floodedSocket{}, schedule) }()
	waitUntil(t, func() bool { return host.poller.countWaiters() == 1 })
	schedule.expectReply(host.Now())
	host.poller.advancePolls()
	testutil.RequireSuccess(t, receiveValue(t, result))
}

// floodedSocket always has input.
type floodedSocket struct{}

func (floodedSocket) pollOnce() bool { return true }

func TestFloodedReaderYieldsToThePoller(t *testing.T) {
	schedule := &pollSchedule{host: NewShapedHost(), isPeriodic: true, pollTime: time.Hour}
	for range maxDirectReadCount + 1 {
		testutil.RequireSuccess(t, schedule.waitForInput(floodedSocket{}))
	}
	testutil.RequireEqual(t, "direct reads since the poller", schedule.directReadCount, 0)
}

func TestRunTimerEndsAtAnErrorOrWithItsContext(t *testing.T) {
	tickCount := 0
	err := RunTimer(t.Context(), func() (time.Duration, error) {
		if tickCount++; tickCount == 3 {
			return time.Hour, io.EOF
		}
		return time.Duration(tickCount-2) * time.Millisecond, nil
	})
	if !errors.Is(err, io.EOF) || tickCount != 3 {
		t.Errorf("RunTimer returned %v after %d ticks, expected io.EOF after 3", err, tickCount)
	}
	ctx, cancel := context.WithCancel(t.Context())
	testutil.RequireSuccess(t, RunTimer(ctx, func() (time.Duration, error) {
		cancel()
		return time.Hour, nil
	}))
}

func (p *poller) countWaiters() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.waiters)
}
