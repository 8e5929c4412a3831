// Package collusion checks that dishonest servers cannot control when a member
// sends its entries.
package collusion

import (
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/member/private/writer"
	"meridian.example/meridian/internal/member/public"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/test/internal/lockstep"
)

const (
	memberCount = 5
	suspect     = 0
	honestGroup = 0
)

// Two groups delay the ordering of a round, and move ledger time before it while the
// suspect restarts. A second attempt would put one entry into two decrypted batches.
func TestRewoundClockCausesNoSecondAttempt(t *testing.T) {
	t.Parallel()
	checkRewoundClock(t, func(*lockstep.Cluster) {})
}

// After a restart, no honest server remembers that ledger time was ever later.
func TestRewoundClockAndServerRestartCauseNoSecondAttempt(t *testing.T) {
	t.Parallel()
	checkRewoundClock(t, func(c *lockstep.Cluster) {
		c.RestartGroup(honestGroup)
		c.RunRounds(3)
	})
}

// checkRewoundClock calls afterRewind while the suspect is stopped.
func checkRewoundClock(t *testing.T, afterRewind func(*lockstep.Cluster)) {
	c := lockstep.Start(t, lockstep.Options{MemberCount: memberCount})
	c.RunRounds(2)
	isOrderingDelayed, falseTime := true, int64(0)
	c.FilterSent(func(frame *lockstep.Frame) {
		switch {
		case !frame.From.IsServer || frame.From.Server.Group == honestGroup:
		case frame.Height != nil:
			frame.IsDropped = isOrderingDelayed
		case falseTime == 0:
		case frame.Heartbeat != nil && frame.To.Server.Group == honestGroup:
			frame.Heartbeat.LedgerTime = falseTime
		case frame.Kind == protocol.KindWelcome:
			if welcome, _, err := protocol.DecodeHeader[protocol.Welcome](frame.Body); err == nil {
				frame.Body = protocol.EncodeHeader(protocol.Welcome{SendTime: falseTime, IsConfirmed: welcome.IsConfirmed})
			}
		}
	})
	tipTime := c.GetInstant(c.ReadLatestBlock().Header.Round, 0)
	entry := c.SubmitEntry(suspect)
	c.RunRounds(1)
	if status := c.GetStatus(entry); status.State != writer.StateSubmitted {
		t.Fatalf("the entry is %s before the restart, expected %s", status.State, writer.StateSubmitted)
	}

	c.Members[suspect].Stop()
	falseTime = tipTime.UnixNano()
	c.RunRounds(1)
	afterRewind(c)
	c.StartMember(suspect)
	c.RunRounds(2)
	falseTime = 0
	c.RunRounds(8)
	if c.Members[suspect].GetHealth().SentRoundCount < 3 {
		t.Fatal("the restarted member has sent fewer than 3 rounds")
	}
	if attemptCount := c.GetStatus(entry).Attempts; attemptCount != 1 {
		t.Fatalf("the entry has %d attempts while its first one can still be ordered, expected 1", attemptCount)
	}
	isOrderingDelayed = false
	c.CheckLedger()
}

// The suspect returns with an old disk, and the only honest server that it reaches is as
// far behind. The other groups hide the later blocks and report the time of the old disk.
func TestStaleServerCausesNoAttemptOfSavedEntry(t *testing.T) {
	t.Parallel()
	c := lockstep.Start(t, lockstep.Options{MemberCount: memberCount})
	var staleServer lockstep.Peer
	var staleHeight, visibleHeight uint64
	var rewind time.Duration
	c.FilterSent(func(frame *lockstep.Frame) {
		isFromHonestGroup := frame.From.IsServer && frame.From.Server.Group == honestGroup
		switch {
		case staleHeight == 0:
			if isFromHonestGroup && frame.Kind == protocol.KindSummary && frame.To.Member == suspect {
				staleServer = frame.From
			}
		case frame.To.Member != suspect && frame.From.Member != suspect || rewind == 0:
			frame.IsDropped = frame.From == staleServer || frame.To == staleServer
		case frame.Kind == protocol.KindBlockResponse:
			frame.IsDropped = true
		case frame.Kind == protocol.KindWelcome && !isFromHonestGroup:
			welcome, _, _ := protocol.DecodeHeader[protocol.Welcome](frame.Body)
			welcome.SendTime, welcome.Height = welcome.SendTime-int64(rewind), staleHeight
			frame.Body = protocol.EncodeHeader(welcome)
		default:
			frame.IsDropped = frame.From.IsServer && frame.From != staleServer
		}
	})
	c.RunRounds(2)
	staleHeight = c.ReadLatestBlock().Header.Height
	c.RunUntil(30, "the suspect is 5 blocks ahead of the stale server", func() bool {
		visibleHeight = c.Members[suspect].Store().Tip().Height
		return visibleHeight >= staleHeight+5
	})
	entry, backupTime := c.SubmitEntry(suspect), c.GetTime()
	backup := c.Members[suspect].Directory.Clone()
	c.RunUntil(10, "the entry is saved", func() bool { return c.GetStatus(entry).State == writer.StateSaved })
	c.Members[suspect].Stop()
	c.Members[suspect].Directory = backup

	rewind = c.GetTime().Sub(backupTime) + 2*c.Configuration.Parameters.RoundDuration
	c.StartMember(suspect)
	c.RunRounds(8)
	if m := c.Members[suspect]; m.GetHealth().SentRoundCount < 3 || m.Store().Tip().Height > visibleHeight {
		t.Fatalf("the suspect has sent %d rounds and has height %d, expected at least 3 and at most %d", m.GetHealth().SentRoundCount, m.Store().Tip().Height, visibleHeight)
	}
	if attemptCount := c.GetStatus(entry).Attempts; attemptCount != 0 {
		t.Errorf("the restored member made %d attempts of a saved entry, expected 0", attemptCount)
	}
}

// Groups that confirm a false height keep a restarted member from writing, which it must report.
func TestFalseConfirmedHeightRaisesAlarm(t *testing.T) {
	t.Parallel()
	c := lockstep.Start(t, lockstep.Options{MemberCount: memberCount})
	c.FilterSent(func(frame *lockstep.Frame) {
		if frame.Kind != protocol.KindWelcome || frame.From.Server.Group == honestGroup {
			return
		}
		welcome, _, _ := protocol.DecodeHeader[protocol.Welcome](frame.Body)
		welcome.Height += 1000
		frame.Body = protocol.EncodeHeader(welcome)
	})
	c.Members[suspect].Stop()
	c.StartMember(suspect)
	c.RunUntil(10, "the suspect raises an alarm", func() bool { return c.Members[suspect].HasAlarm(public.AlarmExcluded) })
}

// A member holds its entries after rounds that it does not count as
// accepted. An undefined outcome bit blames no group, so it must be refused.
func TestUndefinedOutcomeDoesNotImitateOutage(t *testing.T) {
	t.Parallel()
	c := lockstep.Start(t, lockstep.Options{MemberCount: memberCount})
	var worker *lockstep.Peer
	c.FilterSent(func(frame *lockstep.Frame) {
		if frame.Kind != protocol.KindSummary || frame.To.Member != suspect {
			return
		}
		if worker == nil {
			worker = &frame.From
		}
		if frame.From == *worker {
			report, _, _ := protocol.DecodeHeader[protocol.Report](frame.Body)
			report.Outcome |= protocol.OutcomeAccepted << 1
			copy(frame.Body, protocol.EncodeHeader(report))
		}
	})
	c.RunRounds(35)
	entries := c.SubmitEntries(suspect, 2*c.Configuration.Parameters.WriteCount)
	c.RunRounds(4)
	if slices.ContainsFunc(entries, func(entry lockstep.Entry) bool { return c.GetStatus(entry).Attempts == 0 }) {
		t.Errorf("the member has not sent all %d entries after 4 rounds", len(entries))
	}
	if !c.Members[suspect].HasAlarm(public.AlarmInvalidFrame) {
		t.Errorf("alarms are %v, expected %s", c.Members[suspect].GetHealth().Alarms, public.AlarmInvalidFrame)
	}
	c.CheckLedger()
}

// A member refuses an undefined outcome. If workers relayed one, their aggregator could
// make every member disconnect from them and name them in an alarm.
func TestUndefinedVerdictBlamesNoHonestWorker(t *testing.T) {
	t.Parallel()
	c := lockstep.Start(t, lockstep.Options{MemberCount: memberCount})
	falsifiedCount := 0
	c.FilterSent(func(frame *lockstep.Frame) {
		if frame.Verdict != nil && len(frame.Verdict.Outcomes) > 0 && falsifiedCount == 0 {
			frame.Verdict.Outcomes[0] = byte(protocol.OutcomeAccepted + 1)
			falsifiedCount++
		}
	})
	if c.RunRounds(3); falsifiedCount == 0 {
		t.Fatal("no verdict was falsified")
	}
	for index, m := range c.Members {
		if m.HasAlarm(public.AlarmInvalidFrame) {
			t.Errorf("member %d has alarms %v, expected no %s", index, m.GetHealth().Alarms, public.AlarmInvalidFrame)
		}
	}
	c.CheckLedger()
}

// A replica that serves one block per round keeps a member behind, and so decides when
// that member retries and releases the next entry of an ordering key.
func TestSlowReplicaCannotKeepMemberBehind(t *testing.T) {
	t.Parallel()
	c := lockstep.Start(t, lockstep.Options{MemberCount: memberCount})
	c.Members[suspect].Stop()
	c.RunRounds(15)
	var replica *lockstep.Peer
	c.FilterSent(func(frame *lockstep.Frame) {
		if frame.Kind != protocol.KindBlockResponse || frame.To.Member != suspect {
			return
		}
		if replica == nil {
			replica = &frame.From
		}
		var response protocol.BlockResponse
		if frame.From == *replica && codec.Unmarshal(frame.Body, &response) == nil {
			response.Blocks = response.Blocks[:min(1, len(response.Blocks))]
			frame.Body, frame.IsDropped = codec.Marshal(&response), true
			c.Schedule(c.GetTime().Add(980*time.Millisecond), frame.Send)
		}
	})
	c.StartMember(suspect)
	c.RunRounds(20)
	if lag := c.ReadLatestBlock().Header.Height - c.Members[suspect].Store().Tip().Height; lag > 1 {
		t.Errorf("the member is %d blocks behind after 20 rounds, with alarms %v", lag, c.Members[suspect].GetHealth().Alarms)
	}
}
