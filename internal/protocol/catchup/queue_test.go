package catchup

import (
	"testing"

	"meridian.example/meridian/internal/testutil"
)

func TestAnswersFollowASlowOneInOrder(t *testing.T) {
	var queue requestQueue
	release, answers := make(chan struct{}), make(chan int, maxQueuedCount+1)
	testutil.RequireSuccess(t, queue.runInOrder(true, func() { <-release; answers <- 0 }))
	for index := 1; index < maxQueuedCount; index++ {
		testutil.RequireSuccess(t, queue.runInOrder(false, func() { answers <- index }))
	}
	testutil.RequireErrorContains(t, queue.runInOrder(false, func() { answers <- -1 }), "unanswered")
	close(release)
	for index := range maxQueuedCount {
		testutil.RequireEqual(t, "answer", <-answers, index)
	}
}
