package adversary

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/member/private/writer"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
	"meridian.example/meridian/test/internal/dishonest"
	"meridian.example/meridian/test/internal/lockstep"
)

// startDishonestMembers returns a cluster whose last dishonestCount members follow strategy.
func startDishonestMembers(t *testing.T, options lockstep.Options, dishonestCount int, strategy dishonest.Strategy) (c *lockstep.Cluster, hosts []*dishonest.Host) {
	options.WrapMemberHost = func(genesis *ledger.Genesis, index int, host node.Host) node.Host {
		if index < options.MemberCount-dishonestCount {
			return host
		}
		hosts = append(hosts, dishonest.NewHost(host, genesis.Tip(), index, strategy, lockstep.NewRandomSource(t, "strategy", index)))
		return hosts[len(hosts)-1]
	}
	c = lockstep.Start(t, options)
	return c, hosts
}

func TestInvalidSubmissionsInEveryRoundDelayNoHonestEntry(t *testing.T) {
	t.Parallel()
	const honestCount, dishonestCount, roundCount = 12, 9, 15
	c, hosts := startDishonestMembers(t, lockstep.Options{MemberCount: honestCount + dishonestCount}, dishonestCount, dishonest.SendMixture)
	for index := range roundCount {
		entries := []lockstep.Entry{c.SubmitEntry(index % honestCount), c.SubmitEntry((index + 1) % honestCount)}
		c.RunRounds(1)
		// A third of the dishonest members send duplicates, of which one copy counts.
		if header := c.ReadLatestBlock().Header; !hasEntryCount(header, attemptCount) || header.ParticipantCount != honestCount+dishonestCount/3 {
			t.Errorf("header is %+v, expected %d entries and %d participants", header, attemptCount, honestCount+dishonestCount/3)
		}
		for _, entry := range entries {
			if status := c.GetStatus(entry); status.Location.Round != c.GetRound() || status.Attempts != 1 {
				t.Errorf("status is %+v, expected one attempt, saved in round %d", status, c.GetRound())
			}
		}
	}
	for _, host := range hosts {
		if statistics := host.GetStatistics(); statistics.RoundCount < roundCount || statistics.RejectedReportCount < roundCount/2 {
			t.Errorf("a dishonest member has statistics %+v, expected %d rounds and rejections in most", statistics, roundCount)
		}
	}
	for index, m := range c.Members[:honestCount] {
		if alarms := m.GetHealth().Alarms; len(alarms) > 0 {
			t.Errorf("honest member %d has alarms %v", index, alarms)
		}
	}
	c.CheckLedger()
}

// These are one fifth of 181 cells, a capacity of 160, 60 jammers and 40 entries a round.
// Each honest member writes once in four rounds.
const jammedCellCount, jammedCapacity, jammerCount, jammedEntryRate, jammedHonestCount = 36, 32, 12, 8, 32

func startJammedCluster(t *testing.T, cellCount, roundCapacity int) (*lockstep.Cluster, []*dishonest.Host) {
	parameters := ledgertest.GetVectorParameters()
	parameters.CellCount, parameters.RoundCapacity = cellCount, roundCapacity
	return startDishonestMembers(t, lockstep.Options{MemberCount: jammedHonestCount + jammerCount, Parameters: parameters}, jammerCount, dishonest.SendGarbage)
}

// The jammers destroy the tables before the allowance falls, so the first round's entries owe two
// rounds. Most tables with jammedCellCount are damaged and repay a fifth of a round, so the release rule
// alone can take the whole limit. Those entries get the time for one of the two rounds in addition.
func TestJammersOnlyDelayHonestEntries(t *testing.T) {
	t.Parallel()
	for cellCount, heldRoundCount := range map[int]int{jammedCellCount: 5, 51: 0} {
		t.Run(fmt.Sprint(cellCount, " cells"), func(t *testing.T) {
			t.Parallel()
			testutil.RequireSuccess(t, checkLatencyUnderJamming(t, cellCount, jammedCapacity, heldRoundCount, 0))
		})
	}
}

// Release edd0bbd met the limit with this capacity, and without extra rounds for any entry.
func TestKnownIssueJammersDelayEntriesOfASmallTable(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	// Each subtest has its own seed, and a few seeds meet the limit.
	var err error
	for index := 0; index < 10 && err == nil; index++ {
		t.Run(fmt.Sprint(index), func(t *testing.T) { err = checkLatencyUnderJamming(t, jammedCellCount, 2*jammedEntryRate, 0, 300) })
	}
	testutil.ExpectFailure(t, errHighLatency, err)
}

var errHighLatency = errors.New("the latency under jamming is too high")

// checkLatencyUnderJamming waits for the last entries up to extraDrainRoundCount rounds longer than CheckLedger does.
func checkLatencyUnderJamming(t *testing.T, cellCount, roundCapacity, heldRoundCount, extraDrainRoundCount int) error {
	const roundCount, maxP99RoundCount = 25, 10
	c, _ := startJammedCluster(t, cellCount, roundCapacity)
	firstRound := c.GetRound()
	var entries []lockstep.Entry
	for range roundCount {
		for range jammedEntryRate {
			entries = append(entries, c.SubmitEntry(len(entries)%jammedHonestCount))
		}
		c.RunRounds(1)
		if count := int(c.ReadLatestBlock().Header.ParticipantCount); count != len(c.Members) {
			t.Errorf("round %d has %d participants, expected all %d with the jammers", c.GetRound(), count, len(c.Members))
		}
	}
	isUnsaved := func(entry lockstep.Entry) bool { return c.GetStatus(entry).State != writer.StateSaved }
	for count := 0; count < extraDrainRoundCount && slices.ContainsFunc(entries, isUnsaved); count++ {
		c.RunRounds(1)
	}
	c.CheckLedger()
	var latencies []int
	collisionCount := 0
	for index, entry := range entries {
		status, roundIndex := c.GetStatus(entry), index/jammedEntryRate
		latency := int(status.Location.Round-firstRound) - roundIndex
		if roundIndex == 0 {
			latency -= heldRoundCount
		}
		latencies, collisionCount = append(latencies, latency), collisionCount+status.Collisions
	}
	slices.Sort(latencies)
	p99 := latencies[len(latencies)*99/100-1]
	t.Logf("%d entries, %d collisions, p99 %d rounds, maximum %d", len(entries), collisionCount, p99, slices.Max(latencies))
	if collisionCount == 0 {
		t.Error("the jammers caused no collision")
	}
	if p99 > maxP99RoundCount {
		return fmt.Errorf("%w: p99 is %d rounds, expected at most %d", errHighLatency, p99, maxP99RoundCount)
	}
	return nil
}

func TestTwoGroupsCannotGrantJammerStaleAllowance(t *testing.T) {
	t.Parallel()
	cluster, hosts := startJammedCluster(t, jammedCellCount, jammedCapacity)
	c := newCoalition(t, twoGroups, cluster)
	c.target = len(c.Members) - 1
	c.RunRounds(3)
	hosts[jammerCount-1].SetStrategy(func(author dishonest.Author) dishonest.Plan {
		if author.Allowance == ledger.DefaultWriteCount {
			t.Errorf("the allowance of round %d is not reduced", author.Round.Number)
		}
		author.Allowance = ledger.DefaultWriteCount
		return dishonest.SendGarbage(author)
	})
	submissions := c.RecordSubmissions()
	c.RunRounds(1)
	appendForgedItem(c, func(round uint64, group uint8) protocol.AuditItem {
		id := lockstep.SubmissionID{Round: round, Member: c.target}
		return c.computeItems(id, group, submissions[id])[0]
	})
	for range 3 {
		c.SubmitEntry(0)
		c.RunRounds(1)
		if header := c.ReadLatestBlock().Header; header.Round != c.GetRound() || int(header.ParticipantCount) != len(c.Members)-1 {
			t.Errorf("header is %+v, expected round %d with %d participants", header, c.GetRound(), len(c.Members)-1)
		}
	}
	c.CheckLedger()
	c.stopDeviating()
}
