package admission_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/protocol/admission"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestOneSampleAtMostDoublesTheGap(t *testing.T) {
	var c admission.Controller
	c.RecordCollection(ledger.DefaultParameters(), 1, time.Minute)
	testutil.RequireEqual(t, "gap in rounds", c.GetGap().GetRounds(), 2.0)
}

func TestShrinkingQueueKeepsTheGap(t *testing.T) {
	var c admission.Controller
	for delay := 20 * time.Second; delay > time.Second; delay -= time.Second {
		c.RecordCollection(ledger.DefaultParameters(), 1, delay)
		testutil.RequireEqual(t, "gap in rounds at a delay of "+delay.String(), c.GetGap().GetRounds(), 2.0)
	}
}

func TestTimelyRoundsEndTheMaximumGap(t *testing.T) {
	var c admission.Controller
	p := ledger.DefaultParameters()
	for range 10 {
		c.RecordCongestion(p, ledger.MaxNamedDistance)
		c.RecordCongestion(p, ledger.MaxNamedDistance)
	}
	testutil.RequireEqual(t, "gap after lasting congestion", c.GetGap(), ledger.MaxGap)
	for range 12 {
		c.RecordCollection(p, uint64(c.GetGap().GetRounds()), 0)
	}
	testutil.RequireEqual(t, "gap after 12 timely rounds", c.GetGap(), 0)
}

func TestConstantLatencyCausesNoGap(t *testing.T) {
	var c admission.Controller
	for round := range uint64(20) {
		c.RecordBlock(ledger.DefaultParameters(), admission.BlockTiming{Round: round + 1, PreviousRound: round, Delay: 2 * time.Second, Pipeline: time.Second})
	}
	testutil.RequireEqual(t, "gap", c.GetGap(), 0)
}

func TestUsualPipelineEndsTheGapOnlyAfterAStall(t *testing.T) {
	const usualPipeline = 100 * time.Millisecond
	for slowPipeline, expectedRounds := range map[time.Duration]float64{3 * usualPipeline: 1, usualPipeline * 3 / 2: 2} {
		var c admission.Controller
		p := ledger.DefaultParameters()
		c.RecordBlock(p, admission.BlockTiming{Round: 1, Delay: 2 * usualPipeline, Pipeline: usualPipeline})
		c.RecordCollection(p, 1, 3*time.Second)
		c.RecordBlock(p, admission.BlockTiming{Round: 2, PreviousRound: 1, Delay: 4 * time.Second, Pipeline: slowPipeline})
		testutil.RequireEqual(t, "gap in rounds at a pipeline of "+slowPipeline.String(), c.GetGap().GetRounds(), 2.0)
		c.RecordBlock(p, admission.BlockTiming{Round: 3, PreviousRound: 2, Delay: 3 * time.Second, Pipeline: usualPipeline})
		testutil.RequireEqual(t, "gap in rounds after a pipeline of "+slowPipeline.String(), c.GetGap().GetRounds(), expectedRounds)
	}
}

func TestEarlyBlockEndsTheGapOfTheStartOnce(t *testing.T) {
	var c admission.Controller
	p, round := ledger.DefaultParameters(), uint64(0)
	recordRound := func(blockDelay, pipeline time.Duration) {
		distance := uint64(c.GetGap().GetRounds())
		round += distance
		c.RecordCollection(p, distance, 0)
		c.RecordBlock(p, admission.BlockTiming{Round: round, PreviousRound: round - distance, Delay: blockDelay, Pipeline: pipeline})
	}
	raiseGap := func() {
		for range 20 {
			c.RecordCongestion(p, ledger.MaxNamedDistance)
		}
	}
	const pipeline = 150 * time.Millisecond

	raiseGap() // before the first block, as when all members connect at once
	recordRound(p.RoundDuration*3/4, pipeline)
	testutil.RequireEqual(t, "gap after a block at 3/4 of its round", c.GetGap(), ledger.MaxGap)
	recordRound(p.RoundDuration/3, pipeline)
	testutil.RequireEqual(t, "gap after the first early block", c.GetGap(), 0)

	raiseGap()
	recordRound(p.RoundDuration/3, pipeline)
	testutil.RequireEqual(t, "gap after a second early block of the same overload", c.GetGap(), ledger.MaxGap)

	for range 100 {
		recordRound(p.RoundDuration/3, pipeline)
	}
	testutil.RequireEqual(t, "gap after 100 timely rounds", c.GetGap(), 0)
	raiseGap()
	recordRound(p.RoundDuration/2, 2*pipeline)
	testutil.RequireEqual(t, "gap after an early block at twice the usual pipeline", c.GetGap(), ledger.MaxGap)
}
