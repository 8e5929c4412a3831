package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

var errUnpacedFanout = errors.New("members fall behind while every round is used")

// The stripes take the whole declared link rate, of which a worker uses 92%. The link itself keeps up.
func TestKnownIssueFanoutAboveTheDeclaredRateSkipsNoRound(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	// A member that lags by more than maxBlockLag refuses new records.
	const replicaCount, maxBlockLag, shortageDuration = 3, 2, 20 * time.Second
	result := runSchedule(newOptions(0), func(s *simulation) {
		s.buildLoadCluster(loadScenario{replicaCount: replicaCount, memberCount: scaledMemberCount})
		parameters := s.chain.getTip().Configuration.Parameters
		stripeBytesPerRound := scaledMemberCount * ledger.MaxBlockSize(parameters.GetAttemptCount()) / (replicaCount * ledger.GroupCount)
		for _, m := range s.listByRole(RoleReplica) {
			m.declaredRate = float64(stripeBytesPerRound) / parameters.RoundDuration.Seconds()
		}
		s.runUntil(startupDuration)
		firstTip := s.chain.getTip()
		s.runUntil(startupDuration + shortageDuration)
		lastTip := s.chain.getTip()
		laggingCount := len(s.listMachines(func(m *machine) bool {
			return m.role == RoleMember && m.process.checkedHeight+maxBlockLag < lastTip.Height
		}))
		var err error
		if laggingCount > 0 {
			err = fmt.Errorf("%d of %d members lag by more than %d blocks after %v", laggingCount, scaledMemberCount, maxBlockLag, shortageDuration)
			if lastTip.Round-firstTip.Round == lastTip.Height-firstTip.Height {
				err = fmt.Errorf("%w: %w", errUnpacedFanout, err)
			}
		}
		testutil.ExpectFailure(t, errUnpacedFanout, err)
	})
	if result.Violation != nil {
		t.Error(result.Violation)
	}
}
