package public

import (
	"errors"
	"slices"
	"sync"
	"testing"

	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/member/membertest"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// requireShares runs two rounds, in which the node must send either only shares or only probes.
func (s *fixture) requireShares(expected bool) {
	s.t.Helper()
	s.requireShareCounts(expected)
	if expected && slices.ContainsFunc(s.Headers, func(h protocol.SubmissionHeader) bool { return h.ConfigurationSequence == protocol.ProbeSequence }) {
		s.t.Fatalf("the submissions are %+v, expected no probe", s.Headers)
	}
}

// requireShareCounts runs two rounds, each of which must have one share per group, or none. It permits probes.
func (s *fixture) requireShareCounts(expected bool) {
	s.t.Helper()
	s.Headers = nil
	s.runRounds(2)
	shareCounts, expectedCount := map[uint64]int{}, 0
	if expected {
		expectedCount = len(s.Groups)
	}
	for _, header := range s.Headers {
		if header.ConfigurationSequence != protocol.ProbeSequence {
			shareCounts[header.Round]++
		}
	}
	if len(s.Headers) == 0 || slices.ContainsFunc(s.Headers, func(h protocol.SubmissionHeader) bool {
		return shareCounts[h.Round] != expectedCount
	}) {
		s.t.Fatalf("the submissions are %+v, expected shares = %t", s.Headers, expected)
	}
	view := s.getView()
	testutil.RequireEqual(s.t, "AllowsAttempts", view.AllowsAttempts(), expected)
	testutil.RequireEqual(s.t, "IsWritable", s.GetHealth().IsWritable, expected)
}

func TestReadersTakeNoLockOfThePublicHalf(t *testing.T) {
	s := newCurrentFixture(t)
	for _, mutex := range []*sync.Mutex{&s.links.mutex, &s.links.receiver.mutex, &s.chain.mutex, &s.viewMutex, &s.ledgerMutex} {
		mutex.Lock()
	}
	s.requireCaughtUp(true)
	s.requireNoAlarm()
	s.GetPauseDuration()
	testutil.RequireEqual(t, "height of the view", s.getView().Tip.Height, s.Ledger.Tip.Height)
}

func TestConnectionFailuresShowTheirCause(t *testing.T) {
	s := newFixture(t)
	s.Groups[0].DialErr, s.Groups[2].IsSilent = errors.New("connection refused"), true
	s.runRounds(8)
	for group, expected := range map[int]string{0: "connection refused", 2: "no answer to the connection attempt"} {
		s.requireAlarm(AlarmDisconnected, expected)
		testutil.RequireErrorContains(t, errors.New(s.GetHealth().Groups[group].Failure), expected)
		testutil.RequireErrorContains(t, s.CheckCaughtUp(ReadBarrier{}), expected)
	}
	clear(s.Groups[:])
	s.runRounds(8)
	testutil.RequireEqual(t, "the alarm remains", s.hasAlarm(AlarmDisconnected), false)
}

func TestUnadmittedNodeShowsWhyItGetsNoConfiguration(t *testing.T) {
	s, refusal := newFixture(t), membertest.Group{DialErr: errors.New("no route to host")}
	s.Groups = [...]membertest.Group{refusal, refusal, refusal}
	s.startNode(s.Ledger.DeriveSigningKey("unknown"))
	s.runRounds(6)
	s.requireAlarm(AlarmNotInRoster, "no route to host")
}

func TestSecondNodeWithTheSameKeyStandsDown(t *testing.T) {
	testutil.SkipIfShort(t)
	s := newCurrentFixture(t)
	testutil.RequireEqual(t, "sequence of the first submission", s.Headers[0].ConfigurationSequence, protocol.ProbeSequence)
	reportDuplicate := func(report *protocol.Report) { report.IsDuplicate = true }
	s.Groups[1].EditReport = reportDuplicate
	s.runRounds(3)
	s.requireShareCounts(true)
	testutil.RequireEqual(t, "shares and standby probes of two rounds", len(s.Headers), 2*len(s.Groups)*protocol.ConnectionsPerGroup)
	s.requireAlarm(AlarmDuplicateKey, "only group "+s.GetHealth().Groups[1].Name)

	s.Groups[2].EditReport = reportDuplicate
	s.runRounds(2)
	s.requireShares(false)
	s.requireAlarm(AlarmDuplicateKey, "was running first")
	s.requireCaughtUp(true)
	testutil.RequireEqual(t, "number of alarms", len(s.ListAlarms()), 1)

	clear(s.Groups[:])
	s.runRounds(3)
	s.requireShares(false)
	s.runRounds(standDownRounds)
	s.requireShares(true)
	s.requireNoAlarm()
}

func TestNodeKnowsThatItsKeyIsRetired(t *testing.T) {
	for expected, alarm := range map[mailbox.Membership]Alarm{
		mailbox.MembershipRevoked: {AlarmRevoked, "revoked member member-0"}, mailbox.MembershipKeyReplaced: {AlarmNotInRoster, "has been replaced"},
	} {
		s, change := newCurrentFixture(t), &ledger.Change{Revoke: []string{"member-0"}}
		if expected == mailbox.MembershipKeyReplaced {
			change = &ledger.Change{Rotate: []ledger.Member{s.newMember("member-0")}}
		}
		s.Ledger.AppendChange(change)
		for range 2 {
			s.runRounds(4)
			s.requireAlarm(alarm.Kind, alarm.Message)
			testutil.RequireEqual(t, "Membership", s.getView().Membership, expected)
			s.startNode(s.options.Keys[0])
		}
		testutil.RequireErrorContains(t, s.CheckCaughtUp(ReadBarrier{}), alarm.Message)
	}
}

// newMember returns a member whose signing key has the label "new".
func (s *fixture) newMember(name string) ledger.Member {
	return ledger.Member{Name: name, PublicKey: ledger.GetPublicKey(s.Ledger.DeriveSigningKey("new")), SealKey: ledger.PublicKey{9}}
}

func TestPendingMemberSendsProbesUntilItsActivation(t *testing.T) {
	s := newFixture(t)
	admitted, index := s.newMember("new"), uint32(len(s.Ledger.Members))
	admitted.Pending = true
	s.Ledger.AppendChange(&ledger.Change{Admit: []ledger.Member{admitted}})
	s.skipRounds(10)
	s.startNode(s.Ledger.DeriveSigningKey("new"))
	s.runRounds(8)
	s.requireShares(false)
	s.requireCaughtUp(true)
	s.requireNoAlarm()
	testutil.RequireEqual(t, "Membership", s.GetHealth().Membership, mailbox.MembershipPending)
	s.Ledger.AppendChange(&ledger.Change{Activate: []uint32{index}})
	s.runRounds(3)
	s.requireShares(true)
}

func TestPersistentFaultsInHeadersRaiseAlarms(t *testing.T) {
	for _, fault := range tableFaults {
		s := newFixture(t)
		for tableCount := range alarmTableCount + 64 {
			block := membertest.BuildBlock(s.Ledger.Tip, s.Ledger.Tip.Round+1, nil)
			block.Header.Height += uint64(tableCount)
			if tableCount < alarmTableCount {
				block.Header.Table, block.Header.Gap = fault.state, 1
			}
			s.chain.state.Store(s.chain.getState().extend(s.Ledger.Tip, &block.Header))
			s.links.maintain(s.chain.getState())
			testutil.RequireEqual(t, fault.kind, s.hasAlarm(fault.kind), tableCount >= alarmTableCount-1 && tableCount < 64)
			testutil.RequireEqual(t, AlarmStride, s.hasAlarm(AlarmStride), tableCount >= 3 && tableCount < alarmTableCount)
		}
	}
}
