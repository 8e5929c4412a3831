package adversary

import (
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/member/private/writer"
	"meridian.example/meridian/internal/member/public"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/test/internal/lockstep"
)

// replaceTargetKeys gives the target keys whose secret the coalition knows, and waits until they apply.
func (c *coalition) replaceTargetKeys() {
	isSent := false
	c.rewriteSent(func(frame *lockstep.Frame) bool {
		if frame.Kind != protocol.KindSessionKeys || frame.To.Member != c.target {
			return false
		}
		announced := must.Get(protocol.DecodeMemberKeys(frame.Body))
		for offset := range announced.Keys {
			round := c.GetSubmissionRound(announced.FirstRound + uint64(offset)).GetID()
			keys := c.ListSessionKeys(round.Number)
			keys[frame.From.Server.Group] = attempt.DeriveSessionKey([]byte("known secret"), round, attempt.Nonce{}).PublicKey
			digest := attempt.ComputeDigest(round, keys)
			announced.Keys[offset] = protocol.MemberKey{PublicKey: keys[frame.From.Server.Group], Hint: protocol.KeysHint(digest[:])}
		}
		frame.Body, isSent = announced.Encode(), true
		// A tie goes to the latest frame.
		c.Schedule(c.GetTime().Add(time.Millisecond), frame.Send)
		return true
	})
	c.RunUntil(10, "the target has got other keys", func() bool { return isSent })
}

// Attempts under other keys would decrypt to nothing in the block. Their author would retry them, and the group could link the copies.
func TestAttemptsUnderOtherKeysEnterNoTable(t *testing.T) {
	runRoles(t, func(t *testing.T, c *coalition) {
		c.replaceTargetKeys()
		entry := c.SubmitEntry(c.target)
		for range maxExcludedRoundCount {
			c.RunRounds(1)
			c.requirePaddedBlock(memberCount - 1)
		}
		testutil.RequireEqual(t, "the entry is saved", c.GetStatus(entry).State == writer.StateSaved, false)
		testutil.RequireEqual(t, "the target has the alarm", c.Members[c.target].HasAlarm(public.AlarmExcluded), true)
		c.stopDeviating()
		c.CheckLedger()
	}, eachGroup...)
}

func TestOneServerWithOtherKeysCostsNoRound(t *testing.T) {
	standby := oneAggregator
	standby.name, standby.target = "one standby", 4
	runRoles(t, func(t *testing.T, c *coalition) {
		c.replaceTargetKeys()
		if records, _ := c.recordRounds(maxExcludedRoundCount); slices.ContainsFunc(records, func(r roundRecord) bool { return r != normalRound }) {
			t.Errorf("rounds are %+v, expected all served and accepted without an alarm", records)
		}
		c.stopDeviating()
	}, oneWorker, oneAggregator, standby)
}

// announceKeysRepeatedly follows each announcement of the coalition with 50 that have other keys and digests.
func (c *coalition) announceKeysRepeatedly() {
	c.rewriteSent(func(frame *lockstep.Frame) bool {
		if frame.KeyAnnouncement == nil {
			return false
		}
		for range 50 {
			for index := range frame.KeyAnnouncement.Keys {
				frame.KeyAnnouncement.Keys[index].PublicKey[0]++
				frame.KeyAnnouncement.Digests[index][0]++
			}
			frame.Send()
		}
		return true
	})
}

func TestChangingKeysCauseFewFrames(t *testing.T) {
	t.Parallel()
	const roundCount, maxFramesPerRound = 2, 10
	c := startCoalition(t, oneAggregator)
	c.announceKeysRepeatedly()
	frameCounts := map[[2]lockstep.Peer]int{}
	c.FilterSent(func(frame *lockstep.Frame) {
		if !c.isDishonest(frame.From) && (frame.KeyAnnouncement != nil || frame.Kind == protocol.KindSessionKeys) {
			frameCounts[[2]lockstep.Peer{frame.From, frame.To}]++
		}
	})
	c.RunRounds(roundCount)
	c.stopDeviating()
	for path, frameCount := range frameCounts {
		if frameCount > roundCount*maxFramesPerRound {
			t.Fatalf("%+v sent %+v %d frames of keys in %d rounds, expected at most %d a round", path[0], path[1], frameCount, roundCount, maxFramesPerRound)
		}
	}
}
