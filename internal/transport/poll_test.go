package transport

import (
	"testing"
	"time"
)

func TestPollsAreFrequentOnlyWhileAReplyIsDue(t *testing.T) {
	const writeTime, replyDelay, arrivalTime = time.Second, 230 * time.Millisecond, 1300 * time.Millisecond
	schedule := &pollSchedule{host: NewShapedHost(), isPeriodic: true}
	schedule.host.SetReplyDelay(replyDelay)
	schedule.replyTime.Store(int64(writeTime + replyDelay))
	pollCount := 0
	for now := writeTime; now < writeTime+time.Second; now += schedule.getDelay(now, false) {
		if pollCount++; now >= arrivalTime && schedule.inputTime == 0 {
			schedule.recordInput(now)
		}
	}
	if delay := schedule.inputTime - arrivalTime; delay < 0 || delay > pollInterval || pollCount > 16 {
		t.Errorf("%d polls read the reply after %v, expected at most 16 polls and %v", pollCount, delay, pollInterval)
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
