package server

import (
	"fmt"
	"time"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/server/liveness"
	"meridian.example/meridian/internal/server/replica"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/ledger"
)

const (
	// probeInterval is the time between two catch-up requests of a server that is
	// not ready, whose configuration may be outdated.
	probeInterval = time.Second
	// scanBlocksPerRound is the pace of the scan for damaged blocks.
	scanBlocksPerRound = 32
	// quorumGracePeriod is how long a server stays ready without a live quorum. A
	// brief stall of one replica then delays a block instead of voiding the round.
	quorumGracePeriod = 750 * time.Millisecond
	// pausedStartDelay is how long a new process waits for all quorums before it serves members in a pause.
	pausedStartDelay = 3 * time.Second
	// maxClockSkew is the difference between wall time and ledger time that raises an alarm.
	maxClockSkew = 250 * time.Millisecond
)

// supervision is the state of the server's periodic checks.
type supervision struct {
	nextHeartbeatTime, nextProbeTime, readyUntil time.Duration
	// startTime is the monotonic time at which the server was created.
	startTime time.Duration
	// peerHeight is the highest height that a peer had one heartbeat ago. The
	// delay lets a replica finish a height by itself before it asks for the block.
	peerHeight   uint64
	isQuorumLost bool
	// pausedGroups has the groups without a quorum, and the own one if the server is far behind.
	pausedGroups uint8
	// overdueRound is the latest round whose report deadline has been handled.
	overdueRound uint64
	// endedRound is the latest used round whose time has ended.
	endedRound uint64
	// hasEndedLastRound is true from the first report deadline after BeginStop that leaves the server no round to aggregate.
	hasEndedLastRound bool
	// diagnoses are the unexpired overdue rounds without a block, in order.
	diagnoses []diagnosis
	// stallTime is since when the server has taken part in rounds, with a quorum, at its current tip.
	stallTime time.Duration
	// servingTime is since when the server has served members under its configuration, with a quorum in its own group and without suspension.
	servingTime time.Duration
	// closingHash is that of the latest closing candidate that the server has endorsed.
	closingHash ledger.Hash
	// smallRoundCount is the number of consecutive verdicts with too few participants.
	smallRoundCount int
}

// supervise runs the checks that are due once per heartbeat and once per round.
func (s *Server) supervise() error {
	now := s.options.Host.Now()
	if s.isStopping.Load() {
		s.elector.BeginStop()
	}
	if now >= s.supervision.nextHeartbeatTime {
		s.supervision.nextHeartbeatTime = now + liveness.HeartbeatInterval
		s.fetcher.Poll(s.tip.Configuration, s.buildBlockRequest(now))
		s.maintainGuests(now)
		s.closeObsoleteLinks(now)
		s.updateRestoration(now)
		if s.identity != nil {
			s.inspectLinks()
			s.updateReadiness()
			s.maintainLinks(now)
			s.supervision.peerHeight = s.detector.GetHighestHeight()
		}
		if s.evidence.fork != nil {
			s.recorder.RaiseAlarm(telemetry.AlarmFork, telemetry.UnknownGroup, s.evidence.fork.String())
		}
		s.publishStatus()
	}
	if s.isServing && !s.isSuspended() {
		s.worker.ConfirmHeight(s.tip.Height, s.detector.GetConfirmationTime(s.tip.Height))
	}
	s.closeVoidRound()
	if round := protocol.GetOverdueRound(s.tip.Configuration, s.clock.Now()); round != s.supervision.overdueRound && s.isServing {
		s.supervision.overdueRound = round
		return s.endRound(round)
	}
	return nil
}

func (s *Server) buildBlockRequest(now time.Duration) *protocol.BlockRequest {
	// Peers ignore a server that has missed the rotation of its own key.
	mayBeOutdated := !s.isReady || s.supervision.isQuorumLost
	isProbe := mayBeOutdated && now >= s.supervision.nextProbeTime
	if isProbe {
		s.supervision.nextProbeTime = now + probeInterval
	}
	var repairRequest *protocol.BlockRequest
	if s.repairer != nil {
		repairRequest = s.repairer.GetRequest()
	}
	isRetry := mayBeOutdated && repairRequest == nil && s.fetcher.NeedsRetry(s.tip.Configuration)
	if isProbe || isRetry || max(s.supervision.peerHeight, s.fetcher.GetSourceHeight()) > s.tip.Height {
		if s.maySkipHistory() {
			return &protocol.BlockRequest{FromHeight: 1, AllowsCheckpoint: true, MaxCount: replica.CheckpointDepth}
		}
		return &protocol.BlockRequest{FromHeight: s.tip.Height + 1, AllowsCheckpoint: s.replica == nil}
	}
	return repairRequest
}

func (s *Server) updateReadiness() {
	s.detector.SetLinkOverload(s.worker.IsLinkOverloaded())
	s.detector.SetOverload(s.worker.HasBacklog(), s.isSaturated())
	_, isQuorumLost := s.detector.FindGroupWithoutQuorum()
	if !isQuorumLost {
		s.detector.SynchronizeClock(s.getClockFloor())
	}
	if s.supervision.isQuorumLost && !isQuorumLost {
		s.fetcher.ResetBackoff()
	}
	s.supervision.isQuorumLost = isQuorumLost
	now := s.options.Host.Now()
	if !isQuorumLost {
		s.supervision.readyUntil = now + quorumGracePeriod
	}
	wasReady := s.isReady
	isInRounds := now < s.supervision.readyUntil && (s.hasJoinedRounds || s.canJoinRounds()) && !s.supervision.hasEndedLastRound
	if !isInRounds || isQuorumLost {
		s.supervision.stallTime = now
	}
	isNearTip := s.evidence.fork == nil && !s.restoration.isActive && s.getKnownHeight() <= s.tip.Height+maxReadyLag
	isCurrent := s.checkWitnesses() && isNearTip
	s.supervision.pausedGroups = s.detector.GetGroupsWithoutQuorum()
	if isCurrentInPause := s.checkWitnessesInPause(now) && isNearTip; !isCurrent && !isCurrentInPause {
		s.supervision.pausedGroups |= 1 << s.identity.Self.Group
	}
	// maxReadyLag and quorumGracePeriod only keep a server ready.
	hasCaughtUp := wasReady || !s.isSuspended() && s.getKnownHeight() <= s.tip.Height+1
	s.isReady = isInRounds && (wasReady || !isQuorumLost) && isCurrent && hasCaughtUp && (s.replica == nil || s.replica.HasIntactState())
	if s.lacksGroupKey() {
		s.isReady = false
		if isInRounds && hasCaughtUp {
			s.recorder.RaiseAlarm(telemetry.AlarmMissingKey, s.identity.Self.Group, errMissingGroupKey.Error())
		}
	}
	if s.isReady != wasReady {
		s.recorder.Logger.Info("readiness changed", "ready", s.isReady, "height", s.tip.Height)
	}
	if s.replica != nil && isQuorumLost && !isInRounds {
		// Rounds that were combined after the quorum was lost belong to the pause.
		s.replica.DropCandidates()
		if s.detector.IsReady(s.identity.Self) {
			s.aggregator.DropLists()
		}
	}
	s.hasJoinedRounds = s.hasJoinedRounds || isInRounds
	if !s.isServing && (isInRounds || s.canServeInPause(now)) {
		s.isServing = true
		s.supervision.overdueRound = protocol.GetOverdueRound(s.tip.Configuration, s.clock.Now())
		s.worker.Configure(s.identity, s.tip.Height)
	}
	s.updateStatus(isInRounds)
}

// updateStatus sets what the server's next heartbeats and reports say.
func (s *Server) updateStatus(isInRounds bool) {
	status := protocol.ServerStatus{
		Height: s.tip.Height, IsReady: isInRounds, HasHeardWitnesses: s.evidence.hasHeardWitnesses, ListedCount: s.worker.CountListedMembers(),
		Lag: s.measureLag(), ListDelay: s.worker.GetListDelay(),
	}
	if s.replica != nil {
		status.DecidedHeight, status.SignedHeight, status.GroupsWithoutQuorum = liveness.UnknownHeight, liveness.UnknownHeight, s.detector.GetGroupsWithoutQuorum()
		if s.options.Storage.IsInitialized() {
			status.SignedHeight = s.replica.GetSignedHeight()
		}
		if s.replica.IsRecovered() && s.evidence.fork == nil {
			status.DecidedHeight = max(s.replica.GetDecidedHeight(), s.getCertifiedHeight())
		}
	}
	s.detector.SetStatus(status)
	if s.replica != nil {
		s.elector.CastVotes()
	}
	ejected := s.detector.GetEjectedServers()
	s.logEjections(ejected)
	if s.supervision.isQuorumLost {
		// A server that is cut off cannot hear its ejection.
		ejected.Add(s.identity.Self)
	}
	s.worker.SetEjectedServers(ejected)
	s.worker.SetLiveCount(s.detector.CountAvailableServers())
}

// updateReportedState precedes the worker's reports of height. Members take a report as a
// statement that no later block is certified, unless it names the worker's own group or a signed block.
func (s *Server) updateReportedState(height uint64) {
	if !s.isServing {
		return
	}
	groups := s.supervision.pausedGroups
	if s.getCertifiedHeight() > height || s.detector.MayBeCertified(height+2) {
		groups |= 1 << s.identity.Self.Group
	}
	s.worker.SetLedgerState(groups, s.replica != nil && s.replica.GetSignedHeight() > height || s.detector.MayBeCertified(height+1))
}

// canServeInPause reports whether a server that has not taken part in rounds may welcome members
// during another group's pause. They need its reports for their reads, and it needs their proofs.
func (s *Server) canServeInPause(now time.Duration) bool {
	return s.tip.Height > 0 && now-s.supervision.startTime >= pausedStartDelay && s.detector.GetGroupsWithoutQuorum() != 0 &&
		s.detector.IsClockAgreedInPause() && !s.clock.Now().Before(s.getClockFloor())
}

// checkWitnessesInPause reports whether members have had the time to present their tips although another
// group lacks a quorum. That permits only reports, and none after a restore, whose witnesses may have other keys.
func (s *Server) checkWitnessesInPause(now time.Duration) bool {
	if !s.isServing || s.isSuspended() || s.detector.GetGroupsWithoutQuorum()&(1<<s.identity.Self.Group) != 0 {
		s.supervision.servingTime = now
	}
	return !s.acceptsGuests.Load() && s.hasWitnessDelayPassed(s.supervision.servingTime)
}

// canJoinRounds reports whether the server may first take part in rounds. Collecting and
// combining shares need no consensus state. While the ledger is paused, a replica that has
// all blocks therefore starts during recovery, and a candidate exists when that ends.
func (s *Server) canJoinRounds() bool {
	return s.detector.IsClockAgreed() && (s.replica == nil || s.replica.IsRecovered() ||
		!s.detector.HasOrderingQuorum() && s.detector.GetHighestHeight() <= s.tip.Height)
}

// getClockFloor returns the start of the tip's round. Before that time no candidate
// could be ordered.
func (s *Server) getClockFloor() time.Time {
	configuration := s.tip.Configuration
	if s.tip.Round >= configuration.StartRound {
		return configuration.RoundStart(s.tip.Round)
	}
	if s.tip.Height == 0 || s.options.Storage == nil {
		return time.Unix(0, 0)
	}
	// The tip has changed the round duration, so its own round had the previous one.
	duration := s.options.Genesis.Configuration.Parameters.RoundDuration
	for _, block := range s.options.Storage.Blocks.GetTransitions(s.tip.Height - 1) {
		if parameters := block.Change.Parameters; parameters != nil {
			duration = parameters.RoundDuration
		}
	}
	return configuration.StartTime.Add(-duration)
}

// endRound runs at the report deadline of round, when the server is least busy.
func (s *Server) endRound(round uint64) error {
	group := s.identity.Self.Group
	if offset := s.clock.GetWallOffset(); offset.Abs() > maxClockSkew {
		s.recorder.RaiseAlarm(telemetry.AlarmClockSkew, group, fmt.Sprintf("ledger time minus this machine's clock is %v: check its time synchronization", offset.Round(time.Millisecond)))
	}
	if s.elector.CanStopBefore(round + 1) {
		s.supervision.hasEndedLastRound, s.supervision.nextHeartbeatTime = true, 0
	}
	s.inbound.closeUnauthorized(s.tip.Configuration)
	s.sendEvidence()
	if s.replica == nil {
		return nil
	}
	s.responder.SetSpareRate(s.worker.GetSpareRate())
	s.endorseChange(round)
	// A used round has until just before the next one.
	if usedRound := s.worker.GetSchedule().FindPreviousRound(round + 1); s.worker.IsRoundUsed(round+1) && usedRound != s.supervision.endedRound {
		s.supervision.endedRound = usedRound
		s.recordVoidRounds(usedRound)
		if s.elector.EndRound(usedRound, s.lacksMembers()); s.elector.HasNewDistrust() {
			// The nomination takes a second heartbeat, which must precede the members' next key deadline.
			s.supervision.nextHeartbeatTime = 0
		}
	}
	damagedCount, err := s.repairer.ScanBlocks(scanBlocksPerRound)
	if damagedCount > 0 {
		s.recorder.RaiseAlarm(telemetry.AlarmDamagedStore, group, fmt.Sprintf("%d stored blocks are damaged and are being fetched again: check the disk", damagedCount))
	}
	return err
}

// checkCandidate judges this group's aggregator by a decided candidate.
func (s *Server) checkCandidate(candidate *protocol.Candidate) {
	s.evidence.hasHeardWitnesses = s.evidence.hasHeardWitnesses || candidate.Round > protocol.GetExpiredRound(s.tip.Configuration, s.clock.Now())
	if candidate.Table == ledger.TableAbsent {
		return
	}
	group := s.identity.Self.Group
	for _, id := range s.elector.CheckCandidate(candidate) {
		names := protocol.ListServerNames(s.tip.Configuration, ledger.ServerID{Group: group, Index: candidate.Aggregators[group]}, id)
		s.recorder.RaiseAlarm(telemetry.AlarmOmittedWorker, group, fmt.Sprintf(
			"%s aggregated round %d without the ready worker %s, and is demoted", names[0], candidate.Round, names[1]))
	}
}
