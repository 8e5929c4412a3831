package public

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/testutil"
)

func TestBarrierTimeNeedsTwoGroupsAndFollowsTheLater(t *testing.T) {
	const barrierTime = 10 * time.Second
	var reports groupReports
	reports[0].bounds[0] = heightBound{sendTime: 12 * time.Second, arrivalTime: time.Unix(105, 0)} // delayed
	reports[0].bounds[1] = heightBound{sendTime: 11 * time.Second, arrivalTime: time.Unix(101, 0)}
	reports[1].bounds[0] = heightBound{sendTime: 9 * time.Second, arrivalTime: time.Unix(99, 0)}
	testutil.RequireEqual(t, "time after one group's answer", reports.boundLedgerTime(barrierTime), time.Time{})
	reports[2].bounds[0] = heightBound{sendTime: 11 * time.Second, arrivalTime: time.Unix(1, 0)} // dishonest
	testutil.RequireEqual(t, "time", reports.boundLedgerTime(barrierTime), time.Unix(100, 0))
}
