package adversary

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/member"
	"meridian.example/meridian/internal/member/private/writer"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/test/internal/lockstep"
)

// delayOrdering makes ordering outlast the first release instant, so that batches precede blocks.
func delayOrdering(c *lockstep.Cluster) {
	c.FilterSent(func(f *lockstep.Frame) {
		if delayed := *f; f.Height != nil {
			f.IsDropped = true
			c.Schedule(c.GetTime().Add(80*time.Millisecond), delayed.Send)
		}
	})
}

func TestBatchAndKeysReplaceThePayload(t *testing.T) {
	t.Parallel()
	const memberCount, contentOffset = 6, 10
	for name, test := range map[string]struct {
		corruptFrame    func(*lockstep.Frame)
		isAlarmExpected bool
	}{
		"honest":        {func(*lockstep.Frame) {}, false},
		"withheld keys": {func(f *lockstep.Frame) { f.IsDropped = f.Kind == protocol.KindKeys && f.To.Member == 0 }, false},
		"forged batch": {func(f *lockstep.Frame) {
			if f.Kind == protocol.KindBatch && f.To.Member == 0 {
				f.Body[contentOffset]++
			}
		}, true},
		"forged keys": {func(f *lockstep.Frame) {
			if f.Kind == protocol.KindKeys && f.To.Member == 0 {
				f.Body[contentOffset]++
			}
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := lockstep.Start(t, lockstep.Options{MemberCount: memberCount})
			delayOrdering(c)
			c.RunRounds(3)
			round, counts := c.GetRound()+1, map[node.Kind]int{}
			var batches [][]byte
			c.FilterSent(func(f *lockstep.Frame) {
				if c.GetRound() == round && !f.To.IsServer {
					if counts[f.Kind]++; f.Kind == protocol.KindBatch {
						batches = append(batches, f.Body)
					}
					test.corruptFrame(f)
				}
			})
			entry := c.SubmitEntry(0)
			c.RunRounds(1)
			testutil.RequireEqual(t, "batch frames", counts[protocol.KindBatch], memberCount)
			testutil.RequireEqual(t, "keys frames", counts[protocol.KindKeys], memberCount)
			testutil.RequireEqual(t, "payload frames", counts[protocol.KindPayload], 0)
			payload := c.ReadLatestBlock().Entries[0].Payload
			testutil.RequireEqual(t, "a batch has the plaintext", slices.ContainsFunc(batches, func(body []byte) bool { return bytes.Contains(body, payload) }), false)
			testutil.RequireEqual(t, "alarm", c.Members[0].HasAlarm(member.AlarmInvalidFrame), test.isAlarmExpected)
			testutil.RequireEqual(t, "saved in its round", c.GetStatus(entry).State == writer.StateSaved, name == "honest")
			c.RunUntil(5, "the entry is saved", func() bool { return c.GetStatus(entry).State == writer.StateSaved })
			c.CheckLedger()
		})
	}
}
