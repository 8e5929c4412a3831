package server

import (
	"bytes"
	"fmt"
	"maps"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/witness"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/ledger"
)

const (
	// restoreDelay is how long no live replica must have a certified block before the server
	// asks members for it.
	restoreDelay = time.Second
	// queryRounds is the time between two queries of one member, which answers within two rounds.
	queryRounds = 3
	// maxQueryCount is the number of members that upload to one server at a time.
	maxQueryCount = 32
)

// restoration is the state of fetching from members the blocks that all live replicas have lost.
type restoration struct {
	// missingHeight is 0, or the first block that was missing when the wait for nextQueryTime began.
	missingHeight uint64
	nextQueryTime time.Duration
	// wasActive stays true. takesUploads is false if the server only confirms that blocks are missing.
	isActive, wasActive, takesUploads bool
	// earlyBlocks are certified blocks that await their predecessors, by height.
	earlyBlocks map[uint64]*ledger.Block
	random      *rand.Rand
}

func newRestoration(seed uint64) restoration {
	return restoration{earlyBlocks: map[uint64]*ledger.Block{}, random: rand.New(rand.NewPCG(seed, 0))}
}

// countUploadBlocks returns the least number of blocks in a full upload.
func countUploadBlocks(configuration *ledger.Configuration) uint64 {
	return uint64(max(1, witness.UploadSize/ledger.MaxBlockSize(configuration.Parameters.RoundCapacity)))
}

// updateRestoration runs once per heartbeat. The server takes uploads only with a live quorum
// in its own group. That shows that the group's keys are not retired, so that they sign no forged upload.
func (s *Server) updateRestoration(now time.Duration) {
	if s.identity == nil {
		s.checkUnnamedReplica(now)
		return
	}
	r := &s.restoration
	firstHeight, lastHeight := s.detector.GetHighestHeight()+1, s.getCertifiedHeight()
	if s.replica != nil {
		firstHeight = max(firstHeight, s.tip.Height+1)
	}
	if firstHeight > lastHeight || s.evidence.fork != nil {
		if r.missingHeight != 0 {
			s.recorder.ClearAlarm(telemetry.AlarmMissingBlocks)
			clear(r.earlyBlocks)
		}
		r.missingHeight, r.isActive = 0, false
		return
	}
	if !r.isActive && r.missingHeight != firstHeight {
		r.missingHeight, r.nextQueryTime = firstHeight, now+restoreDelay
	}
	// One group may lack a quorum, since the lost blocks may have moved its replicas.
	groupsWithoutQuorum := s.detector.GetGroupsWithoutQuorum()
	r.takesUploads = groupsWithoutQuorum&(1<<s.identity.Self.Group) == 0
	if bits.OnesCount8(groupsWithoutQuorum) > 1 || s.replica == nil && !r.takesUploads {
		r.isActive = false
		if now >= r.nextQueryTime+witnessRounds*time.Second {
			s.recorder.RaiseAlarm(telemetry.AlarmMissingBlocks, telemetry.UnknownGroup, fmt.Sprintf(
				"blocks %d to %d are certified, and no reachable replica has them: check the servers' links, or run `meridian store import` if all replicas were restored", firstHeight, lastHeight))
		}
		return
	}
	if now < r.nextQueryTime {
		return
	}
	r.isActive, r.wasActive, r.nextQueryTime = true, true, now+queryRounds*s.tip.Configuration.Parameters.RoundDuration
	s.recorder.RaiseAlarm(telemetry.AlarmMissingBlocks, telemetry.UnknownGroup, fmt.Sprintf(
		"blocks %d to %d are certified, and no reachable replica has them: rounds pause until members upload them, a replica with them returns, or an operator runs `meridian store import`", firstHeight, lastHeight))
	s.queryMembers(firstHeight, lastHeight)
}

// checkUnnamedReplica raises the alarm for a replica that was rolled back to before the change that
// names its key. It has no quorum, so it cannot rule out uploads that retired keys have forged.
func (s *Server) checkUnnamedReplica(now time.Duration) {
	if lastHeight := s.getCertifiedHeight(); lastHeight > s.tip.Height && now-s.supervision.stallTime >= witnessRounds*time.Second {
		s.recorder.RaiseAlarm(telemetry.AlarmMissingBlocks, telemetry.UnknownGroup, fmt.Sprintf(
			"blocks %d to %d are certified, no reachable replica has them, and configuration %d names none of this server's keys: stop it, and run `meridian store import` with a backup of any node that has them",
			s.tip.Height+1, lastHeight, s.tip.Configuration.Sequence))
	}
}

// queryMembers tells all members that blocks are missing, and divides the first of them
// among random members that may have them. A member that fails thus costs only one query.
func (s *Server) queryMembers(firstHeight, lastHeight uint64) {
	members := s.inbound.list((*inbound).isMember)
	s.restoration.random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	blockCount := countUploadBlocks(s.tip.Configuration)
	rangeCount, queryCount := (lastHeight-firstHeight)/blockCount+1, uint64(0)
	for _, in := range members {
		var query witness.Query
		// The members of a stand-alone worker send it no proof of a height that it has reported.
		if height := firstHeight + queryCount%rangeCount*blockCount; s.restoration.takesUploads && queryCount < maxQueryCount &&
			max(in.claimedHeight.Load(), s.tip.Height) >= height {
			query.FromHeight = height
			in.uploadCredit.Store(min(in.uploadCredit.Load()+1, 2))
			queryCount++
		}
		in.connection.Send(witness.NewFrame(witness.KindQuery, &query))
	}
}

// handleUpload takes blocks from a member, or from a stand-alone worker that forwards them.
func (in *inbound) handleUpload(body []byte) error {
	s := in.server
	if in.isMember() {
		in.uploadCredit.Add(-1)
	}
	if !s.GetStatus().IsRestoring {
		return nil
	}
	if s.options.Storage == nil {
		return s.runLocked(func() error {
			s.forwardUpload(bytes.Clone(body))
			return nil
		})
	}
	var upload protocol.BlockResponse
	err := codec.Unmarshal(body, &upload)
	if err == nil {
		err = upload.ForEachBlock(s.restoreBlock)
	}
	if err != nil && !in.isMember() {
		s.recorder.Logger.Warn("a member's upload is invalid", "error", err)
		return nil
	}
	return err
}

// forwardUpload sends body to the group's first live replica, so that one replica gets all ranges.
func (s *Server) forwardUpload(body []byte) {
	if index := slices.IndexFunc(s.links, func(l *link) bool { return s.detector.IsLive(l.id) }); index >= 0 {
		s.links[index].sendFrames(node.Frame{Kind: witness.KindUpload, Body: body})
	}
}

// restoreBlock verifies an uploaded block without the mutex, and applies it once its
// predecessors are. It ignores the blocks of later configurations, which are queried again.
func (s *Server) restoreBlock(block *ledger.Block) error {
	tip, header := s.GetStatus().Tip, witness.NewCertifiedHeader(block)
	height, maxHeight := block.Header.Height, tip.Height+2*maxQueryCount*countUploadBlocks(tip.Configuration)
	if height <= tip.Height || height > maxHeight || block.Header.ConfigurationHash != tip.Configuration.Hash() {
		return nil
	}
	if err := header.Verify(tip.Configuration); err != nil {
		return err
	}
	if err := block.VerifyBody(); err != nil {
		return err
	}
	return s.runLocked(func() error {
		earlyBlocks := s.restoration.earlyBlocks
		if s.restoration.isActive && s.restoration.takesUploads {
			earlyBlocks[height] = block
		}
		maps.DeleteFunc(earlyBlocks, func(height uint64, _ *ledger.Block) bool { return height <= s.tip.Height })
		for next := earlyBlocks[s.tip.Height+1]; next != nil; next = earlyBlocks[s.tip.Height+1] {
			delete(earlyBlocks, next.Header.Height)
			if err := s.addBlock(next); err != nil {
				// The block is certified, so this is a fork and no fault of the uploader.
				s.recorder.Logger.Error("an uploaded block does not extend the chain", "error", err)
			}
		}
		return nil
	})
}
