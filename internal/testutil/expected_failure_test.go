package testutil

import (
	"errors"
	"fmt"
	"testing"
)

type failureRecorder struct {
	testing.TB
	hasFailed bool
}

func (r *failureRecorder) Errorf(string, ...any) { r.hasFailed = true }

func TestExpectFailurePassesOnlyForItsReason(t *testing.T) {
	reason := errors.New("a record is lost")
	for _, testCase := range []struct {
		result            error
		isFailureExpected bool
	}{
		{fmt.Errorf("height 3: %w", reason), false},
		{errors.New("the cluster did not start"), true},
		{nil, true},
	} {
		recorder := &failureRecorder{TB: t}
		ExpectFailure(recorder, reason, testCase.result)
		if recorder.hasFailed != testCase.isFailureExpected {
			t.Errorf("result %v: hasFailed is %t, expected %t", testCase.result, recorder.hasFailed, testCase.isFailureExpected)
		}
	}
}
