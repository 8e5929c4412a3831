package worker

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/clock"
	"meridian.example/meridian/internal/protocol/delivery"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

type recordingConnection struct{ frames []node.Frame }

func (c *recordingConnection) Send(frames ...node.Frame) { c.frames = append(c.frames, frames...) }
func (c *recordingConnection) Close()                    {}

// takeFrames returns a summary frame as its height, and a stripe as 0.
func (c *recordingConnection) takeFrames() (heights string, byteCount int) {
	for _, frame := range c.frames {
		report, _, _ := protocol.DecodeHeader[protocol.Report](frame.Prefix)
		heights, byteCount = heights+fmt.Sprint(report.Height), byteCount+frame.Size()
	}
	c.frames = nil
	return heights, byteCount
}

type fanoutFixture struct {
	*Worker
	chain *ledgertest.Chain
}

func newFanoutFixture() fanoutFixture {
	fixture := ledgertest.New(ledgertest.Options{})
	ledgerClock := clock.New(constantClock{fixture.Genesis.Configuration.StartTime.Add(-time.Second / 2)})
	return fanoutFixture{startWorker(fixture, ledgerClock, func(*protocol.Message, ...ledger.ServerID) {}), fixture.NewChain()}
}

func (f fanoutFixture) openSession(member uint32) (*Session, *recordingConnection) {
	connection := &recordingConnection{}
	session := f.OpenSession(member, f.chain.Tip.Configuration.Members[member].PublicKey, connection)
	connection.frames = nil
	return session, connection
}

func (f fanoutFixture) beginRound(session *Session, header protocol.SubmissionHeader) {
	f.options.Clock.Adjust(time.Second)
	header.Round, header.ConfigurationSequence = f.chain.Tip.Round+1, protocol.ProbeSequence
	must.Succeed(session.HandleFrame(protocol.KindLatePart, protocol.EncodeHeader(header)))
}

func (f fanoutFixture) certifyRound(entries ...ledger.Entry) {
	f.chain.AppendBlock(entries...)
	f.AddBlock(f.chain.Blocks[f.chain.Tip.Height-1])
}

func TestRoundHasOneSizeWithAndWithoutEarlyContent(t *testing.T) {
	f, header := newFanoutFixture(), protocol.SubmissionHeader{Stripe: delivery.Stripe{Count: 1}}
	session, connection := f.openSession(0)
	f.beginRound(session, header)
	f.certifyRound(ledgertest.NewEntries("entry", f.chain.Tip.Configuration.Parameters.GetAttemptCount(), ledger.MaxPayloadSize)...)
	frames, expectedSize := connection.takeFrames()
	testutil.RequireEqual(t, "frames without early content", frames, "10")

	f.beginRound(session, header)
	f.HandleEncryptedEntries(&protocol.EncryptedEntries{Round: 2})
	f.HandleEntryKeys(&protocol.EntryKeys{Round: 2})
	f.certifyRound()
	frames, size := connection.takeFrames()
	testutil.RequireEqual(t, "frames with early content", frames, "02")
	testutil.RequireEqual(t, "bytes with early content", size, expectedSize)

	f.beginRound(session, header)
	f.HandleEncryptedEntries(&protocol.EncryptedEntries{Round: 3})
	f.HandleEntryKeys(&protocol.EntryKeys{Round: 3})
	f.certifyRound(ledgertest.NewEntry("of another candidate"))
	frames, _ = connection.takeFrames()
	testutil.RequireEqual(t, "frames with the wrong early content", frames, "030")
}

func TestRetainedBlocksAreResentOnce(t *testing.T) {
	for resendHeight, expected := range map[uint64]string{0: "70", 2: "70", 3: "3456000070", 6: "6070", 7: "70"} {
		f, header := newFanoutFixture(), protocol.SubmissionHeader{Stripe: delivery.Stripe{Count: 1}, ResendHeight: resendHeight}
		other, _ := f.openSession(1)
		for range 6 {
			f.beginRound(other, protocol.SubmissionHeader{})
			f.certifyRound()
		}
		session, connection := f.openSession(0)
		f.beginRound(session, header)
		f.certifyRound()
		frames, _ := connection.takeFrames()
		testutil.RequireEqual(t, fmt.Sprintf("frames with ResendHeight %d", resendHeight), frames, expected)
		f.beginRound(session, header)
		f.certifyRound()
		frames, _ = connection.takeFrames()
		testutil.RequireEqual(t, "frames of a repeated request, without the new block", strings.TrimPrefix(frames, "7"), "80")
	}
}

func TestOverdueMemberGetsTheBlocksThatItMissed(t *testing.T) {
	for _, test := range []struct {
		missedCount int
		height      uint64
		stripe      delivery.Stripe
		expected    string
	}{
		{0, 0, delivery.Stripe{Count: 1}, ""},
		{1, 0, delivery.Stripe{Count: 1}, "20"},
		{3, 2, delivery.Stripe{Count: 1}, "3400"},
		{maxHeldCount + 1, 1, delivery.Stripe{Count: 1}, ""},
		{1, 1, delivery.Stripe{}, ""},
	} {
		f, header := newFanoutFixture(), protocol.SubmissionHeader{Stripe: test.stripe, Height: test.height}
		other, _ := f.openSession(1)
		session, connection := f.openSession(0)
		f.beginRound(session, header)
		f.certifyRound()
		for range test.missedCount {
			f.beginRound(other, protocol.SubmissionHeader{})
			f.certifyRound()
		}
		connection.takeFrames()
		f.beginRound(session, header)
		frames, _ := connection.takeFrames()
		testutil.RequireEqual(t, fmt.Sprintf("frames after %+v", test), frames, test.expected)
	}
}

func TestNewSessionGetsOnlyTheBlocksOfItsOwnRounds(t *testing.T) {
	for firstRound, expected := range map[uint64]string{1: "1200", 2: "20", 3: ""} {
		f := newFanoutFixture()
		other, _ := f.openSession(1)
		for range 2 {
			f.beginRound(other, protocol.SubmissionHeader{})
			f.certifyRound()
		}
		session, connection := f.openSession(0)
		header := protocol.SubmissionHeader{Round: firstRound, ConfigurationSequence: protocol.ProbeSequence, Stripe: delivery.Stripe{Count: 1}}
		testutil.RequireSuccess(t, session.HandleFrame(protocol.KindLatePart, protocol.EncodeHeader(header)))
		frames, _ := connection.takeFrames()
		testutil.RequireEqual(t, fmt.Sprintf("frames after a first late part for round %d", firstRound), frames, expected)
	}
}

func TestEndOfFallbackReachesMemberThatHasOnlyProbed(t *testing.T) {
	f := newFanoutFixture()
	prober, proberConnection := f.openSession(0)
	_, standbyConnection := f.openSession(1)
	f.beginRound(prober, protocol.SubmissionHeader{})
	prober.reportedShift, f.pace.fallbackShift, f.pace.notifiedShift = 1, 1, 1
	f.updateFallback(f.options.Clock.Now())
	testutil.RequireEqual(t, "frames of the prober", len(proberConnection.frames), 1)
	testutil.RequireEqual(t, "frames of the standby", len(standbyConnection.frames), 0)
}
