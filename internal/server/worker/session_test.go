package worker

import (
	"testing"
	"time"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/testutil"
)

// getConfirmedHeight returns the height of the second welcome, or 0.
func (c *recordingConnection) getConfirmedHeight() uint64 {
	for _, frame := range c.frames {
		if welcome, _, _ := protocol.DecodeHeader[protocol.Welcome](frame.Body); frame.Kind == protocol.KindWelcome && welcome.IsConfirmed {
			return welcome.Height
		}
	}
	return 0
}

func (f fanoutFixture) confirmNextBlock(strideShift uint8) {
	block := ledgertest.BuildBlock(f.chain.Tip, f.chain.Tip.Round+1<<strideShift, nil, nil)
	block.Header.StrideShift = strideShift
	f.AddBlock(f.chain.CommitBlock(block))
	f.ConfirmHeight(f.chain.Tip.Height, time.Hour)
}

func TestBarrierOfTheThirdReleaseCoversALongAttemptWindow(t *testing.T) {
	f := newFanoutFixture()
	f.confirmNextBlock(1)
	startTip := f.chain.Tip
	oldSession, old := f.openSession(0)
	upgradedSession, upgraded := f.openSession(1)
	for session, height := range map[*Session]uint64{oldSession: 0, upgradedSession: protocol.StartTimeMarker} {
		header := protocol.SubmissionHeader{ConfigurationSequence: protocol.ProbeSequence, Height: height}
		testutil.RequireSuccess(t, session.HandleFrame(protocol.KindEarlyPart, protocol.EncodeHeader(header)))
	}
	f.ConfirmHeight(startTip.Height, time.Hour)
	testutil.RequireEqual(t, "confirmed height of the upgraded member", upgraded.getConfirmedHeight(), startTip.Height)
	for range 4 {
		f.confirmNextBlock(1)
	}
	if old.getConfirmedHeight() == 0 {
		t.Fatal("the old member has no confirmed height after 4 blocks")
	}
	roundDuration := startTip.Configuration.Parameters.RoundDuration
	barrierRound := protocol.GetAttemptWindowEnd(roundDuration, f.chain.Blocks[old.getConfirmedHeight()-1].Header.Round)
	if lastAttemptRound := protocol.GetLongAttemptWindowEnd(roundDuration, startTip.Round); barrierRound < lastAttemptRound {
		t.Errorf("barrierRound is %d, expected at least %d", barrierRound, lastAttemptRound)
	}
}

func TestHeightIsConfirmedAtOnceAfterAStride(t *testing.T) {
	f := newFanoutFixture()
	for _, strideShift := range []uint8{1, 0, 0, 0} {
		f.confirmNextBlock(strideShift)
	}
	_, connection := f.openSession(0)
	f.ConfirmHeight(f.chain.Tip.Height, time.Hour)
	testutil.RequireEqual(t, "confirmed height", connection.getConfirmedHeight(), f.chain.Tip.Height)
}
