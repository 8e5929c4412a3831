package sim

import (
	"bytes"
	"crypto/subtle"
	"errors"
	"slices"
	"time"
	"unicode/utf8"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/crypto/count"
	"meridian.example/meridian/internal/crypto/dpf"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/node"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/submission"
	"meridian.example/meridian/ledger"
)

// sentSubmission is the parts that one process has sent for one round.
type sentSubmission struct {
	round  submission.Round
	member uint32
	// sendTime is that of the late parts.
	sendTime time.Duration
	// earlyParts[g] and shares[g] are nil if group g got no early part.
	earlyParts [ledger.GroupCount][]byte
	shares     [ledger.GroupCount]*dpf.Share
	// writes[g] is the table of the write's share, or nil if group g got no late part.
	writes      [ledger.GroupCount][]byte
	countShares [ledger.GroupCount]count.Sum
	keys        attempt.Digest
	isMuted     bool
	// attemptCount is set once all groups have their late parts.
	attemptCount int
	isSummed     [ledger.GroupCount]bool
}

func (s *sentSubmission) getAuthor() string { return s.round.Configuration.Members[s.member].Name }

// checkPart checks an early or late part that p sends to a worker of group.
func (c *roundChecker) checkPart(p *process, group uint8, kind node.Kind, frame []byte) {
	s := c.sim
	header, part, err := protocol.DecodeHeader[protocol.SubmissionHeader](frame)
	must.Succeed(err)
	if kind == protocol.KindLatePart && len(part) == 0 {
		s.checkStripeRequest(p, header)
		return
	}
	if kind == protocol.KindLatePart {
		p.latePartRound, p.requestedStripes = header.Round, 0
	}
	if header.ConfigurationSequence == protocol.ProbeSequence {
		s.checkProbe(p, kind, header.Round, part)
		return
	}
	round := submission.Round{LedgerID: s.chain.getTip().LedgerID, Configuration: s.chain.configurations[header.ConfigurationSequence], Number: header.Round}
	if kind == protocol.KindEarlyPart {
		err = c.addEarlyPart(p, group, round, part)
	} else {
		s.checkRoundOrder(p, group, round.Configuration, header.Round)
		if err = c.addLatePart(p, group, round, part); err == nil {
			p.submission.isMuted = header.IsMuted
		}
	}
	if err != nil {
		s.reportViolation(PropertyTraffic, "%s sent group %d an invalid part of %d bytes for round %d: %v", p.machine.name, group, len(part), header.Round, err)
	}
}

// selectSubmission follows a member that defers the early parts of one round, because a header has named an earlier one.
func (p *process) selectSubmission(round uint64) {
	if p.deferredSubmission != nil && p.deferredSubmission.round.Number == round && (p.submission == nil || p.submission.round.Number != round) ||
		p.submission != nil && p.submission.round.Number > round && p.submission.sendTime == 0 {
		p.submission, p.deferredSubmission = p.deferredSubmission, p.submission
	}
}

func (c *roundChecker) addEarlyPart(p *process, group uint8, round submission.Round, part []byte) (err error) {
	p.selectSubmission(round.Number)
	sent := p.submission
	if sent != nil && bytes.Equal(sent.earlyParts[group], part) {
		c.sim.countEvent("round/early part sent again")
		return nil
	}
	if sent == nil || sent.round != round || sent.sendTime != 0 && sent.sendTime != c.sim.now {
		sent = &sentSubmission{round: round}
		sent.member, _ = round.Configuration.FindMemberByName(p.machine.getMemberName())
	}
	p.submission, sent.earlyParts[group] = sent, part
	sent.shares[group], err = dpf.ParseShare(dpf.Statement{
		Geometry: round.GetGeometry(), Context: round.GetShareContext(sent.member), Group: int(group),
		Allowance: round.Configuration.Parameters.WriteCount,
	}, part)
	return err
}

func (c *roundChecker) addLatePart(p *process, group uint8, round submission.Round, part []byte) error {
	p.selectSubmission(round.Number)
	sent := p.submission
	if sent == nil || sent.round != round || sent.shares[group] == nil || sent.writes[group] != nil || len(part) != submission.GetLateSize(round.Configuration.Parameters) {
		return errors.New("the late part has the wrong size, or is not the first one of an early part")
	}
	share, proofOffset := sent.shares[group], len(part)-count.ProofSize-count.ShareSize
	sent.keys = attempt.Digest(part[proofOffset-len(sent.keys):])
	digest, err := share.AttachLate(part[:proofOffset-len(sent.keys)])
	if err != nil {
		return err
	}
	proof := (*count.Proof)(part[proofOffset:])
	claim, err := count.NewClaim(count.Statement{Context: digest[:], Allowance: share.GetPointCount(), Group: group}, proof, (*count.Share)(part[proofOffset+count.ProofSize:]))
	if err != nil {
		return err
	}
	sent.countShares[group].Add(claim)
	sent.sendTime, sent.writes[group] = c.sim.now, c.buildTable(round, func(accumulator *dpf.Accumulator) {
		accumulator.RemoveEarly(share) // This is AddEarly without the audit.
		accumulator.AddLate([]*dpf.Share{share})
	})
	c.getRound(round.Number).submissions[ledger.ComputeHash("submission/digest", digest[:], sent.keys[:], proof[:])] = sent
	if !slices.ContainsFunc(sent.writes[:], func(cells []byte) bool { return cells == nil }) {
		return c.checkWrite(p, sent)
	}
	return nil
}

// checkWrite checks the attempts and the count of a submission that all groups got.
func (c *roundChecker) checkWrite(p *process, sent *sentSubmission) (err error) {
	decoded := sent.round.GetFormat().Decode(sumTables(sent.writes[:]...))
	sent.attemptCount, err = count.Reconstruct(sent.countShares)
	// Attempts that stay undecoded have collided with each other, and cannot be saved.
	if hiddenCount := sent.attemptCount - len(decoded.Attempts); hiddenCount < 0 || (hiddenCount > 0) != (decoded.UndecodedCellCount > 0) {
		c.sim.reportViolation(PropertyPadding, "%s claims %d attempts in round %d, and wrote %d", p.machine.name, sent.attemptCount, sent.round.Number, len(decoded.Attempts))
	}
	if len(decoded.Attempts) == 0 {
		return err
	}
	keys, isAnnounced := c.findKeys(sent.round, sent.keys)
	if !isAnnounced {
		c.sim.reportViolation(PropertyDecryption, "%s encrypted for round %d under keys that no replica has announced", p.machine.name, sent.round.Number)
		return err
	}
	for _, entry := range c.sim.decryptAttempts(sent.round, keys, decoded.Attempts) {
		c.checkAttempt(p, sent.round.Number, entry)
	}
	return err
}

func sumTables(tables ...[]byte) []byte {
	sum := make([]byte, len(tables[0]))
	for _, cells := range tables {
		subtle.XORBytes(sum, sum, cells)
	}
	return sum
}

func newBatch(round submission.Round, keys [ledger.GroupCount]attempt.SessionKey, attempts []attempt.Attempt) *attempt.Batch {
	return attempt.NewBatch(must.Get(attempt.NewContext(round.GetID(), attempt.ListPublicKeys(keys))), attempts)
}

// decryptAttempts returns the entries of attempts, with the secrets of all groups.
func (s *simulation) decryptAttempts(round submission.Round, keys [ledger.GroupCount]attempt.SessionKey, attempts []attempt.Attempt) (entries []ledger.Entry) {
	if len(attempts) == 0 {
		return nil
	}
	batch := newBatch(round, keys, attempts)
	for group, groupKeys := range s.operator.groupKeys {
		keyring := config.Keyring{GroupKeys: groupKeys}
		must.Get(batch.CreateShares(group, must.Get(keyring.FindGroupKey(round.Configuration.Groups[group].EncryptionKey).MarshalBinary()), keys[group].Nonce))
	}
	for _, plaintext := range batch.Decrypt() {
		entries = append(entries, ledger.Entry{PublicKey: plaintext.PublicKey, Payload: plaintext.Payload})
	}
	return entries
}

// isDecoy reports whether entry has the size of a decoy, and not the text of a request.
func isDecoy(entry ledger.Entry) bool {
	return len(entry.Payload) == ledger.MaxPayloadSize && !utf8.Valid(entry.Payload)
}

func (c *roundChecker) checkAttempt(p *process, round uint64, entry ledger.Entry) {
	s, tip := c.sim, c.sim.chain.getTip()
	r := s.chain.findRequest(entry)
	if r == nil && isDecoy(entry) {
		s.countEvent("round/decoy of a member")
		r = s.chain.getOpaqueRequest(entry)
	}
	switch {
	case r == nil:
		s.reportViolation(PropertyEntries, "round %d has an attempt that no client submitted", round)
		return
	case r.location.Height != 0:
		s.reportViolation(PropertyRetry, "request %s was sent for round %d after it was saved at %+v", r.name, round, r.location)
	case round > s.chain.windowEnds[tip.Height]:
		s.reportViolation(PropertyRetry, "request %s was sent for round %d, beyond the attempt window of the chain's round %d", r.name, round, tip.Round)
	case p.startTip.Height > 0 && tip.Round < s.chain.windowEnds[p.startTip.Height]:
		s.reportViolation(PropertyRetry, "request %s was sent at the chain's round %d, within the attempt window of round %d, at which its process started", r.name, tip.Round, p.startTip.Round)
	case r.attemptRound > tip.Round:
		s.reportViolation(PropertyRetry, "request %s was sent for round %d while its attempt of round %d is above the chain's round %d", r.name, round, r.attemptRound, tip.Round)
	}
	s.logf("attempt of %s for round %d", r.name, round)
	s.countEventIf(r.attemptRound != 0, "round/retry")
	r.attemptRound, p.attemptRound = round, round
}
