package countleak

import (
	"errors"
	"fmt"
	"testing"

	"meridian.example/meridian/internal/testutil"
)

// maxAnonymousAUC is the highest AUC that counts as a guess.
const maxAnonymousAUC = 0.55

var errMemberRecognized = errors.New("the attacker recognizes the member by its rate")

// checkAnonymity fails if the whole confidence interval of the AUC is above maxAnonymousAUC.
func (e experiment) checkAnonymity(attacker coalition, targetRate float64) error {
	const pairCount = 32
	c := e.measureCells(pairCount, []coalition{attacker}, []float64{targetRate})[0]
	if c.auc.value-c.auc.margin > maxAnonymousAUC {
		return fmt.Errorf("%w: the AUC at %.1f entries a second is %v, expected at most %.2f", errMemberRecognized, targetRate, c.auc, maxAnonymousAUC)
	}
	return nil
}

// Each overflow compares the number of real entries with a threshold that the colluders choose.
func TestKnownIssueOverflowsRevealAModerateRate(t *testing.T) {
	testutil.SkipIfShort(t)
	for name, test := range map[string]struct {
		table    *primitives
		strategy strategy
		attacker coalition
	}{
		"group and four members at gap 2, third release's table": {getThirdReleasePrimitives(), gapAndCut, fourColluders},
		"group and 16 members": {getPrimitives(fullRosterSize), cut, coalition{groupCount: 1, memberCount: 16, isProbing: true}},
	} {
		t.Run(name, func(t *testing.T) {
			e := experiment{test.table, test.strategy, peakLoad}
			testutil.ExpectFailure(t, errMemberRecognized, e.checkAnonymity(test.attacker, 0.5))
		})
	}
}

// In FIFO order new entries wait for the backlog, and a gap of 2 leaves a table room for only an eighth of a round of it.
func TestKnownIssueEntriesWaitForTheBacklogDuringAGap(t *testing.T) {
	const maxLatency = 6
	errDelayed := errors.New("entries that follow an outage wait for its backlog")
	w := workload{load: load{name: "peak", rate: peakRate}, fault: deviation{gap: 2}, voidRoundCount: 6, faultRoundCount: 120, roundCount: 300}
	_, latency := w.runSeeds(getPrimitives(fullRosterSize)).reportMetric(t, "p99 latency", func(r *serviceResult) int {
		return r.computeP99(firstModerateAuthor, attackRound+10, w.getFaultEnd())
	})
	var result error
	if latency > maxLatency {
		result = fmt.Errorf("%w: the p99 is %d s, expected at most %d s", errDelayed, latency, maxLatency)
	}
	testutil.ExpectFailure(t, errDelayed, result)
}
