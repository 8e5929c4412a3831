package ledger_test

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/protocol/submission"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// ledgerSize is what CheckLimits reads of a configuration.
type ledgerSize struct {
	memberCount, workerCount             int
	projectionCount, cellCount, capacity int
	roundDuration                        time.Duration
}

func (s ledgerSize) buildConfiguration() *ledger.Configuration {
	c := &ledger.Configuration{Parameters: ledger.DefaultParameters().WithRoundDuration(s.roundDuration), Members: make([]ledger.Member, s.memberCount)}
	c.Parameters.ProjectionCount, c.Parameters.CellCount, c.Parameters.RoundCapacity = s.projectionCount, s.cellCount, s.capacity
	for index := range c.Groups {
		c.Groups[index].Replicas, c.Groups[index].Workers = make([]ledger.Server, ledger.MinReplicaCount), make([]ledger.Server, s.workerCount)
	}
	return c
}

func TestEachLimitAtItsBoundary(t *testing.T) {
	const second, minute = time.Second, time.Minute
	for _, test := range []struct {
		expectedText      string
		accepted, refused ledgerSize
	}{
		{"active member count is 1,", ledgerSize{2, 0, 2, 32, 20, second}, ledgerSize{1, 0, 2, 32, 20, second}},
		{"active member count is 65537", ledgerSize{65536, 20, 2, 256, 160, second}, ledgerSize{65537, 20, 2, 256, 160, second}},
		{"round_capacity is 9", ledgerSize{12, 0, 2, 8, 10, second}, ledgerSize{12, 0, 2, 8, 9, second}},
		{"round_capacity is 801", ledgerSize{200, 0, 2, 1024, 800, minute}, ledgerSize{200, 0, 2, 1024, 801, minute}},
		{"cell_count is 255", ledgerSize{200, 0, 1, 256, 160, second}, ledgerSize{200, 0, 1, 255, 160, second}},
		{"cell_count is 2049", ledgerSize{200, 0, 1, 2048, 40, second}, ledgerSize{200, 0, 1, 2049, 40, second}},
		{"cell_count is 64000", ledgerSize{6000, 0, 2, 256, 160, second}, ledgerSize{6000, 0, 2, 32000, 160, second}},
		{"attempt count is 257", ledgerSize{200, 0, 2, 512, 321, second / 10}, ledgerSize{200, 0, 2, 512, 322, second / 10}},
		{"add workers", ledgerSize{65000, 1, 2, 512, 160, second}, ledgerSize{65000, 0, 2, 512, 160, minute}},
		{"input in bytes of a server", ledgerSize{200, 224, 1, 2048, 40, second / 2}, ledgerSize{200, 225, 1, 2048, 40, second / 2}},
	} {
		t.Run(test.expectedText, func(t *testing.T) {
			testutil.RequireSuccess(t, test.accepted.buildConfiguration().CheckLimits())
			testutil.RequireErrorContains(t, test.refused.buildConfiguration().CheckLimits(), test.expectedText)
		})
	}
	c := ledgerSize{65537, 20, 2, 256, 160, second}.buildConfiguration()
	c.Members[0].Pending = true
	testutil.RequireErrorContains(t, c.Clone().CheckLimits(), "active and pending members is 65537")
	c.Members[0].Revoked, c.Parameters.SubmissionDeadline = true, c.Parameters.SendWindow+second/10
	testutil.RequireSuccess(t, c.Clone().CheckLimits())
	c.Parameters.SubmissionDeadline--
	testutil.RequireErrorContains(t, c.CheckLimits(), "submission_deadline")
}

func TestDefaultsFitEveryRoster(t *testing.T) {
	const maxUploadSize = 10_000_000 / 8
	for memberCount, expectedCapacity := range map[int]int{2: 20, 7: 20, 8: 40, 12: 40, 49: 40, 50: 80, 199: 80, 200: 200, 6000: 200} {
		p := ledger.DefaultParameters().WithRosterSize(memberCount)
		c := ledgerSize{memberCount, 0, p.ProjectionCount, p.CellCount, p.RoundCapacity, p.RoundDuration}.buildConfiguration()
		testutil.RequireSuccess(t, c.CheckLimits())
		if p.RoundCapacity != expectedCapacity || p.CellCount != min(p.GetAttemptCount(), 136) || c.GetMaxUploadSize() > maxUploadSize {
			t.Errorf("%d members get %+v and upload %d bytes, expected capacity %d within 10 Mbit/s", memberCount, p, c.GetMaxUploadSize(), expectedCapacity)
		}
	}
}

func TestLimitsApplyToNewChangesOnly(t *testing.T) {
	chain := ledgertest.New(ledgertest.Options{}).NewChain()
	parameters := chain.Tip.Configuration.Parameters
	parameters.CellCount = 32000
	block := chain.AppendChange(&ledger.Change{Parameters: &parameters})
	testutil.RequireErrorContains(t, chain.Genesis.Configuration.CheckNewChange(block.Change), "cell_count is 64000")
	tip, err := chain.GetCheckpoint(1).Verify(chain.Genesis)
	testutil.RequireSuccess(t, err)
	correction := chain.SignChange(tip.Configuration, &ledger.Change{Parameters: new(parameters.WithRosterSize(4))})
	testutil.RequireSuccess(t, tip.Configuration.CheckNewChange(correction))
}

func TestUploadBoundMatchesTheEncoding(t *testing.T) {
	const maxSlack = ledger.GroupCount * 512
	for _, size := range []ledgerSize{
		{2, 0, 2, 32, 20, time.Second}, {6000, 0, 2, 256, 160, time.Second}, {300, 0, 3, 128, 160, time.Second},
		{200, 0, 1, 2048, 40, time.Second}, {99, 0, 4, 512, 640, time.Minute},
	} {
		c := size.buildConfiguration()
		actual := int64(ledger.GroupCount * (submission.GetEarlySize(c.Parameters) + submission.GetLateSize(c.Parameters)))
		if bound := c.GetMaxUploadSize(); bound < actual || bound > actual+maxSlack {
			t.Errorf("%+v: upload has %d bytes, but its bound is %d", size, actual, bound)
		}
	}
}
