package sim

import (
	"encoding/binary"
	"math"
	"slices"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/consensus"
	"meridian.example/meridian/internal/protocol/submission"
	"meridian.example/meridian/ledger"
)

// voteChecker remembers what every replica has signed, across restarts and lost
// disks, and derives the decisions from it.
type voteChecker struct {
	sim        *simulation
	signatures map[voteKey]consensus.Vote
	// endorsedCandidates holds the encoded candidates by their hash.
	endorsedCandidates map[ledger.Hash][]byte
	// candidates holds the proposed candidates by value hash.
	candidates map[ledger.Hash]*protocol.Candidate
	decisions  map[uint64]*decision
	// highestHeight is that of any vote.
	highestHeight uint64
}

// voteKey identifies something that a replica may sign only once.
type voteKey struct {
	Kind    string
	Height  uint64
	View    uint32
	Replica ledger.ServerID
}

// decision is a value for which a quorum has sent precommits in one view.
type decision struct {
	valueHash ledger.Hash
	candidate *protocol.Candidate
	batch     *attempt.Batch
}

// position orders the consensus states of a replica.
type position struct {
	Height uint64
	// LockRank is 0 without a lock, the lock's view plus 1, or decidedRank.
	LockRank uint64
}

const decidedRank = math.MaxUint64

func (p position) isBefore(other position) bool {
	return p.Height < other.Height || p.Height == other.Height && p.LockRank < other.LockRank
}

// recordSynced notes that m has sent a message that requires state on its disk.
func (m *machine) recordSynced(state position) {
	if m.restoreHeight == 0 && m.synced.isBefore(state) {
		m.synced = state
	}
}

// checkRecoveryReply checks that the disk of p has what earlier messages implied.
func (c *voteChecker) checkRecoveryReply(p *process, reply *consensus.RecoveryReply) {
	m, reported := p.machine, position{Height: p.getTip().Height + 1}
	if reply.State.Decision != nil {
		reported.LockRank = decidedRank
	} else if reply.State.Lock != nil {
		reported.LockRank = uint64(reply.State.Lock.View) + 1
	}
	if reported.isBefore(m.synced) {
		c.sim.reportViolation(PropertyDurability, "%s has the state %+v, expected at least %+v", m.name, reported, m.synced)
	}
	m.hasLostVotes = m.hasLostVotes && (!reply.IsInitialized || reply.State.HasLostDisk)
	c.checkSentDecision(m, reply.State.Height, reply.State.Decision)
}

// checkSentDecision verifies the precommits of a decision that sender sends, which may
// be nil, and records them as votes. A replica that completes a quorum with its own
// precommit and fails while it saves the decision sends that precommit only in this form.
func (c *voteChecker) checkSentDecision(sender *machine, height uint64, sent *consensus.Decision) {
	if sent == nil {
		return
	}
	// The hashes follow docs/consensus.md, so that a bug in package consensus cannot affect them.
	tip, proposer := c.sim.chain.tips[height-1], sent.Value.Proposer
	configurationHash := tip.Configuration.Hash()
	valueHash := ledger.ComputeHash("consensus/value", []byte{proposer.Group, proposer.Index}, sent.Value.Data)
	heightAndView := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, height), sent.View)
	digest := ledger.ComputeHash("consensus/precommit", tip.LedgerID[:], configurationHash[:], heightAndView, valueHash[:])
	if err := sent.Precommits.Verify(tip.Configuration, digest); err != nil {
		c.sim.reportViolation(PropertyDecryption, "%s sent a decision of height %d without a precommit quorum: %v", sender.name, height, err)
		return
	}
	sender.recordSynced(position{height, decidedRank})
	for _, item := range sent.Precommits {
		if key := (voteKey{"precommit", height, sent.View, item.Replica}); c.recordVote(key, &consensus.Vote{ValueHash: valueHash, Signature: item.Signature}) {
			c.sim.countEvent("consensus/precommit first sent in a decision")
			c.checkDecision(key, valueHash)
		}
	}
}

func newVoteChecker(s *simulation) voteChecker {
	return voteChecker{
		sim: s, signatures: map[voteKey]consensus.Vote{}, endorsedCandidates: map[ledger.Hash][]byte{},
		candidates: map[ledger.Hash]*protocol.Candidate{}, decisions: map[uint64]*decision{},
	}
}

func (c *voteChecker) checkMessage(p *process, message *protocol.HeightMessage) {
	s, height := c.sim, message.Height
	c.highestHeight = max(c.highestHeight, height)
	// The sender may have stored the previous block in this step.
	p.inspect(func() { s.chain.checkProcess(p) })
	sender := protocol.FindIdentity(s.chain.tips[height-1], p.keyring.SigningKeys).Self
	if m := message.Consensus; m != nil {
		s.countEventIf(m.Lock != nil, "consensus/lock sent")
		s.countEventIf(m.Decision != nil, "consensus/decision sent")
		s.countEventIf(m.HasLostDisk, "consensus/lost disk reported")
		if m.HasLostDisk && p.server.GetStatus().IsReady {
			// permitDataLoss and operators rely on readiness.
			s.reportViolation(PropertyDurability, "%s is ready and reports a lost disk at height %d", p.machine.name, height)
		}
		p.machine.hasLostVotes = p.machine.hasLostVotes && m.HasLostDisk && m.Prevote == nil && m.Precommit == nil
		if m.Prevote != nil {
			c.recordProposal(m, message.Reference)
		}
		c.recordVote(voteKey{"prevote", height, m.View, sender}, m.Prevote)
		if key := (voteKey{"precommit", height, m.View, sender}); c.recordVote(key, m.Precommit) {
			p.machine.recordSynced(position{height, uint64(m.View) + 1})
			c.checkDecision(key, m.Precommit.ValueHash)
		}
		c.checkSentDecision(p.machine, height, m.Decision)
	}
	if message.Signature != nil {
		c.recordVote(voteKey{"block", height, 0, sender}, &consensus.Vote{Signature: *message.Signature})
	}
	if message.Shares == nil {
		return
	}
	p.machine.recordSynced(position{height, decidedRank})
	c.checkShareRelease(p, height)
	if decided := c.decisions[height]; decided == nil {
		s.reportViolation(PropertyDecryption, "%s sent decryption shares for the undecided height %d", p.machine.name, height)
	} else if err := decided.batch.AddShares(int(sender.Group), message.Shares); err != nil {
		s.reportViolation(PropertyDecryption, "the decryption shares of %s are not for the attempts of height %d: %v", p.machine.name, height, err)
	}
}

// recordEndorsement keeps the candidate to which a proposal may refer.
func (c *voteChecker) recordEndorsement(endorsement *protocol.Endorsement) {
	if endorsement.Candidate != nil {
		c.endorsedCandidates[endorsement.Hash] = endorsement.Candidate
	}
}

func (c *voteChecker) recordProposal(m *consensus.Message, reference *protocol.ProposalReference) {
	var proposal protocol.Proposal
	switch {
	case c.candidates[m.Prevote.ValueHash] != nil || m.Proposal == nil && reference == nil:
		return
	case reference != nil:
		proposal = protocol.Proposal{Candidate: c.endorsedCandidates[reference.CandidateHash], Change: reference.Change}
	default:
		must.Succeed(codec.Unmarshal(m.Proposal.Data, &proposal))
	}
	candidate := new(protocol.Candidate)
	must.Succeed(codec.Unmarshal(proposal.Candidate, candidate))
	c.candidates[m.Prevote.ValueHash] = candidate
	if candidate.Table == ledger.TableAbsent {
		if len(candidate.Ciphertexts) > 0 || candidate.ParticipantCount > 0 {
			c.sim.reportViolation(PropertyTable, "the candidate of round %d has no table, and has ciphertexts or participants", candidate.Round)
		}
		c.sim.countEventIf(proposal.Change != nil, "round/change without a table")
		return
	}
	c.sim.rounds.checkCandidate(candidate)
}

// recordVote reports whether vote, which may be nil, is the first one for key.
func (c *voteChecker) recordVote(key voteKey, vote *consensus.Vote) bool {
	if vote == nil {
		return false
	}
	earlier, isKnown := c.signatures[key]
	if isKnown && earlier != *vote {
		c.sim.reportViolation(PropertySingleVote, "two different signatures exist for %+v", key)
	}
	c.signatures[key] = *vote
	return !isKnown
}

func (c *voteChecker) checkDecision(key voteKey, valueHash ledger.Hash) {
	s := c.sim
	tip := s.chain.tips[key.Height-1]
	if !tip.Configuration.HasQuorum(func(id ledger.ServerID) bool {
		key.Replica = id
		return c.signatures[key].ValueHash == valueHash
	}) {
		return
	}
	if earlier := c.decisions[key.Height]; earlier != nil {
		if earlier.valueHash != valueHash {
			s.reportViolation(PropertyAgreement, "height %d has the decisions %s and %s", key.Height, earlier.valueHash, valueHash)
		}
		return
	}
	s.countEventIf(key.View > 0, "consensus/decision after a view change")
	candidate := c.candidates[valueHash]
	c.decisions[key.Height] = &decision{valueHash, candidate, newBatch(getSubmissionRound(tip, candidate), candidate.Keys, listAttempts(candidate))}
}

func getSubmissionRound(tip ledger.Tip, candidate *protocol.Candidate) submission.Round {
	return submission.Round{LedgerID: tip.LedgerID, Configuration: tip.Configuration, Number: candidate.Round}
}

func listAttempts(candidate *protocol.Candidate) (attempts []attempt.Attempt) {
	for _, ciphertext := range candidate.Ciphertexts {
		attempts = append(attempts, attempt.Attempt(ciphertext))
	}
	return attempts
}

// checkBlock checks that a certified block has exactly the entries of the decided attempts.
func (c *voteChecker) checkBlock(block *ledger.Block) {
	decided := c.decisions[block.Header.Height]
	if decided == nil || decided.candidate.Round != block.Header.Round {
		c.sim.reportViolation(PropertyAgreement, "block %d has round %d, which was not decided", block.Header.Height, block.Header.Round)
		return
	}
	expected := c.sim.decryptAttempts(getSubmissionRound(c.sim.chain.tips[block.Header.Height-1], decided.candidate), decided.candidate.Keys, listAttempts(decided.candidate))
	if !slices.EqualFunc(expected, block.Entries, func(a, b ledger.Entry) bool { return a.ID() == b.ID() }) {
		c.sim.reportViolation(PropertyTable, "the %d entries of block %d differ from its %d attempts", len(block.Entries), block.Header.Height, len(decided.candidate.Ciphertexts))
	}
}
