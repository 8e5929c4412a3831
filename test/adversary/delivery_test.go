package adversary

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/member/private/writer"
	"meridian.example/meridian/internal/member/public"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/delivery"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
	"meridian.example/meridian/test/internal/lockstep"
)

// delayOrdering makes ordering outlast the first release instant, so that stripes precede blocks.
func delayOrdering(c *lockstep.Cluster) {
	c.FilterSent(func(f *lockstep.Frame) {
		if delayed := *f; f.Height != nil {
			f.IsDropped = true
			c.Schedule(c.GetTime().Add(80*time.Millisecond), delayed.Send)
		}
	})
}

// stripeContentOffset is within the entries of a stripe.
const stripeContentOffset = 100

func corruptStripe(f *lockstep.Frame) {
	if f.Kind == protocol.KindStripe {
		f.Body[stripeContentOffset]++
	}
}

// decodeAnnouncement returns the announcement of a summary frame, or else one without keys.
func decodeAnnouncement(f *lockstep.Frame) *delivery.Announcement {
	if f.Kind != protocol.KindSummary || len(f.Body) == protocol.ReportSize {
		return &delivery.Announcement{}
	}
	return must.Get(delivery.DecodeAnnouncement(f.Body[protocol.ReportSize:]))
}

func TestEncryptedEntriesAndKeysReplaceTheBlock(t *testing.T) {
	t.Parallel()
	const memberCount = 6
	for name, test := range map[string]struct {
		corruptFrame    func(*lockstep.Frame)
		isAlarmExpected bool
	}{
		"honest": {func(*lockstep.Frame) {}, false},
		"withheld keys": {func(f *lockstep.Frame) {
			if len(decodeAnnouncement(f).Keys) > 0 {
				f.Body = f.Body[:protocol.ReportSize]
			}
		}, false},
		"forged entries": {corruptStripe, true},
		"forged keys": {func(f *lockstep.Frame) {
			if announcement := decodeAnnouncement(f); len(announcement.Keys) > 0 {
				announcement.Keys[0]++
				copy(f.Body[protocol.ReportSize:], announcement.Encode(0))
			}
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := lockstep.Start(t, lockstep.Options{MemberCount: memberCount})
			delayOrdering(c)
			c.RunRounds(3)
			round, keysCount := c.GetRound()+1, 0
			var stripes [][]byte
			c.FilterSent(func(f *lockstep.Frame) {
				if c.GetRound() != round {
					return
				}
				if f.Kind == protocol.KindStripe {
					stripes = append(stripes, f.Body)
				}
				keysCount += min(1, len(decodeAnnouncement(f).Keys))
				if f.To.Member == 0 {
					test.corruptFrame(f)
				}
			})
			entry := c.SubmitEntry(0)
			c.RunRounds(1)
			testutil.RequireEqual(t, "stripe frames", len(stripes), memberCount)
			testutil.RequireEqual(t, "announcements with keys", keysCount, memberCount)
			testutil.RequireEqual(t, "a stripe has the plaintext", bytes.Contains(slices.Concat(stripes...), entry.Payload), false)
			testutil.RequireEqual(t, "alarm", c.Members[0].HasAlarm(public.AlarmInvalidFrame), test.isAlarmExpected)
			testutil.RequireEqual(t, "saved in its round", c.GetStatus(entry).State == writer.StateSaved, name == "honest")
			c.RunUntil(5, "the entry is saved", func() bool { return c.GetStatus(entry).State == writer.StateSaved })
			c.CheckLedger()
		})
	}
}

// A distant member that has lost a packet takes stripes from each group, and cannot tell which one is corrupt.
func TestCorruptRedundantStripeDelaysFewBlocks(t *testing.T) {
	runRoles(t, func(t *testing.T, c *coalition) {
		group, stripeCount, isLost := c.servers[0].Group, uint8(0), false
		c.FilterSent(func(f *lockstep.Frame) {
			delay := 100 * time.Millisecond
			if f.From.Member == c.target && f.Kind == protocol.KindLatePart {
				header, _, _ := protocol.DecodeHeader[protocol.SubmissionHeader](f.Body)
				stripeCount, f.IsDropped = header.Stripe.Count, true
				if isLost {
					delay = 350 * time.Millisecond
				}
			}
			// The corrupt stripe is one of the first four to arrive.
			f.IsDropped = f.IsDropped || f.Kind == protocol.KindStripe && f.To.Member == c.target && f.From.Server.Group == (group+1)%ledger.GroupCount
			if f.IsDropped {
				c.Schedule(c.GetTime().Add(delay), f.Send)
			}
		})
		c.Members[c.target].Stop()
		c.StartMember(c.target)
		c.RunRounds(12)
		isLost = true
		c.RunRounds(1)
		isLost = false
		c.RunUntil(4, "the target takes redundant stripes", func() bool { return stripeCount == 4 && c.Members[c.target].GetHealth().IsWritable })
		c.rewriteSent(func(f *lockstep.Frame) bool {
			if f.To.Member == c.target {
				corruptStripe(f)
			}
			return f.To.Member == c.target && f.Kind == protocol.KindStripe
		})
		records, maxLag := c.recordRounds(8)
		// The target has sent the first round ahead, before it had an entry.
		if excludedRun := computeLongestRun(records[1:], isServed, nil); excludedRun > 0 || maxLag > 2 || !c.Members[c.target].HasAlarm(public.AlarmInvalidFrame) {
			t.Errorf("rounds are %+v, lag is %d and alarms are %v, expected all served, at most 2 and %s", records, maxLag, c.Members[c.target].GetHealth().Alarms, public.AlarmInvalidFrame)
		}
	}, eachGroup...)
}
