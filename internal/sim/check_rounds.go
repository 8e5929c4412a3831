package sim

import (
	"bytes"
	"cmp"
	"crypto/subtle"
	"slices"
	"time"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/crypto/dpf"
	"meridian.example/meridian/internal/crypto/envelope"
	"meridian.example/meridian/internal/crypto/table"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

// roundChecker sees all three shares of every submission and holds all group
// keys, so it knows what each member wrote and what each sum consists of.
type roundChecker struct {
	sim          *simulation
	rounds       map[uint64]*roundRecord
	accumulators map[dpf.Geometry]*dpf.Accumulator
	// entryIDs maps the ciphertext of every attempt to the ID of its entry.
	entryIDs map[string]ledger.Hash
}

type roundRecord struct {
	// startTime is when the first submission of the proposed candidate was sent.
	startTime time.Duration
	// submissions is keyed by audit digest.
	submissions map[[32]byte]*submission
	// bundles[g] holds, for each bundle of group g, the submissions that it lists.
	bundles [ledger.GroupCount][][]*submission
	// summedSets holds the accepted sets whose sums have left all three groups.
	summedSets [][]*submission
}

type submission struct {
	author        string
	sendTime      time.Duration
	configuration *ledger.Configuration
	// expansions[g] is the table of the share for group g, or nil if none was sent.
	expansions [ledger.GroupCount][]byte
	isSummed   [ledger.GroupCount]bool
}

func newRoundChecker(s *simulation) roundChecker {
	return roundChecker{sim: s, rounds: map[uint64]*roundRecord{}, accumulators: map[dpf.Geometry]*dpf.Accumulator{}, entryIDs: map[string]ledger.Hash{}}
}

func (c *roundChecker) getRound(round uint64) *roundRecord {
	if c.rounds[round] == nil {
		c.rounds[round] = &roundRecord{submissions: map[[32]byte]*submission{}}
	}
	return c.rounds[round]
}

// checkSubmission checks a submission frame that p sends to a worker of group.
func (c *roundChecker) checkSubmission(p *process, group uint8, frame []byte) {
	s, name := c.sim, p.machine.name
	header, share, err := protocol.DecodeHeader[protocol.SubmissionHeader](frame)
	must.Succeed(err)
	if header.ConfigurationSequence == protocol.ProbeSequence {
		s.checkProbe(p, header.Round, share)
		return
	}
	configuration := s.chain.configurations[header.ConfigurationSequence]
	s.checkRoundOrder(p, group, configuration, header.Round)

	geometry := table.NewGeometry(configuration.Parameters)
	if c.accumulators[geometry] == nil {
		c.accumulators[geometry] = dpf.NewAccumulator(geometry)
	}
	index, _ := configuration.FindMemberByName(name)
	context := dpf.Context{LedgerID: s.chain.getTip().LedgerID, ConfigurationHash: configuration.Hash(), Round: header.Round, Member: index}
	audited := &dpf.Submission{Context: context, Share: share, Allowance: geometry.PointCount}
	if c.accumulators[geometry].Add([]*dpf.Submission{audited}); audited.Err != nil || len(share) != geometry.ShareSize() {
		s.reportViolation(PropertyTraffic, "%s sent an invalid share of %d bytes for round %d: %v", name, len(share), header.Round, audited.Err)
		return
	}
	submissions := c.getRound(header.Round).submissions
	if submissions[audited.Digest] == nil {
		submissions[audited.Digest] = &submission{author: name, sendTime: s.now, configuration: configuration}
	}
	sent := submissions[audited.Digest]
	sent.expansions[group] = make([]byte, geometry.TableSize())
	c.accumulators[geometry].Drain(sent.expansions[group])
	if !slices.ContainsFunc(sent.expansions[:], func(cells []byte) bool { return cells == nil }) {
		for _, ciphertext := range c.decodeTable(header.Round, []*submission{sent}).Ciphertexts {
			c.checkAttempt(p, configuration, header.Round, ciphertext)
		}
	}
}

// sumShares returns the XOR of the shares that groups got of submissions, which
// must not be empty.
func sumShares(submissions []*submission, groups ...uint8) []byte {
	sum := make([]byte, len(submissions[0].expansions[groups[0]]))
	for _, sent := range submissions {
		for _, group := range groups {
			subtle.XORBytes(sum, sum, sent.expansions[group])
		}
	}
	return sum
}

func (c *roundChecker) decodeTable(round uint64, submissions []*submission) table.Result {
	geometry := table.NewGeometry(submissions[0].configuration.Parameters)
	return table.Decode(table.Context{Geometry: geometry, LedgerID: c.sim.chain.getTip().LedgerID, Round: round}, sumShares(submissions, 0, 1, 2))
}

func (c *roundChecker) checkAttempt(p *process, configuration *ledger.Configuration, round uint64, ciphertext []byte) {
	s, tip := c.sim, c.sim.chain.getTip()
	batch := must.Get(envelope.NewBatch(envelope.Context{LedgerID: tip.LedgerID, Round: round, Key: configuration.JointKey()}, [][]byte{ciphertext}))
	for group, keys := range s.operator.groupKeys {
		keyring := config.Keyring{GroupKeys: keys}
		must.Get(batch.CreateShares(group, keyring.FindGroupKey(configuration.Groups[group].EncryptionKey)))
	}
	plaintext := batch.Decrypt()[0]
	r := s.chain.requests[ledger.Entry{PublicKey: plaintext.PublicKey, Payload: plaintext.Payload}.ID()]
	switch {
	case r == nil:
		s.reportViolation(PropertyEntries, "round %d has an attempt that no client submitted", round)
		return
	case r.location.Height != 0:
		s.reportViolation(PropertyRetry, "request %s was sent for round %d after it was saved at %+v", r.name, round, r.location)
	case round > tip.Round+protocol.GetAttemptWindow(configuration.Parameters.RoundDuration):
		s.reportViolation(PropertyRetry, "request %s was sent for round %d, beyond the attempt window of the chain's round %d", r.name, round, tip.Round)
	case p.startTip.Height > 0 && tip.Round < p.startTip.Round+protocol.GetAttemptWindow(p.startTip.Configuration.Parameters.RoundDuration):
		s.reportViolation(PropertyRetry, "request %s was sent at the chain's round %d, within the attempt window of round %d, at which its process started", r.name, tip.Round, p.startTip.Round)
	case r.attemptRound > tip.Round:
		// This holds across configurations too: a ciphertext names only its round and the joint key.
		s.reportViolation(PropertyRetry, "request %s was sent for round %d while its attempt of round %d is above the chain's round %d", r.name, round, r.attemptRound, tip.Round)
	}
	s.logf("attempt of %s for round %d", r.name, round)
	s.countEventIf(r.attemptRound != 0, "round/retry")
	r.attemptRound, p.attemptRound = round, round
	c.entryIDs[string(ciphertext)] = r.id
}

func (c *roundChecker) recordBundle(group uint8, bundle *protocol.AuditBundle) {
	record := c.getRound(bundle.Round)
	var listed []*submission
	for _, list := range bundle.Lists {
		for index := range list.CountItems() {
			listed = append(listed, record.submissions[list.GetItem(index).Digest])
		}
	}
	c.sim.countEventIf(len(record.bundles[group]) > 0, "round/two aggregators in one group")
	record.bundles[group] = append(record.bundles[group], listed)
}

// findSummands returns the submissions that one bundle of each group have in
// common and whose shares for group add up to cells, or nil.
func (r *roundRecord) findSummands(group uint8, cells []byte) []*submission {
	for _, first := range r.bundles[0] {
		for _, second := range r.bundles[1] {
			for _, third := range r.bundles[2] {
				common := slices.DeleteFunc(slices.Clone(first), func(sent *submission) bool { return !slices.Contains(second, sent) || !slices.Contains(third, sent) })
				if len(common) > 0 && bytes.Equal(sumShares(common, group), cells) {
					return common
				}
			}
		}
	}
	return nil
}

// checkSum checks a sum that leaves the group of sender.
func (c *roundChecker) checkSum(sender *machine, sum *protocol.Table) {
	s, record := c.sim, c.getRound(sum.Round)
	summands := record.findSummands(sender.group, sum.Cells)
	if summands == nil {
		s.reportViolation(PropertyTable, "the sum of %s for round %d does not cover a whole accepted set", sender.name, sum.Round)
		return
	}
	if rosterSize := summands[0].configuration.CountActiveMembers(); 2*len(summands) <= rosterSize {
		s.reportViolation(PropertySum, "the sum of %s for round %d covers %d of %d members", sender.name, sum.Round, len(summands), rosterSize)
	}
	for _, sent := range summands {
		if sent.isSummed[sender.group] {
			s.reportViolation(PropertySum, "the share of %s for round %d is in two sums of group %d", sent.author, sum.Round, sender.group)
		}
		sent.isSummed[sender.group] = true
	}
	if !slices.ContainsFunc(summands, func(sent *submission) bool { return slices.Contains(sent.isSummed[:], false) }) {
		record.summedSets = append(record.summedSets, summands)
	}
}

// checkCandidate checks that a proposed candidate is the content of a whole table.
func (c *roundChecker) checkCandidate(configuration *ledger.Configuration, candidate *protocol.Candidate) {
	capacity := configuration.Parameters.RoundCapacity
	for _, accepted := range c.getRound(candidate.Round).summedSets {
		decoded := c.decodeTable(candidate.Round, accepted)
		includedCount := 0
		for _, ciphertext := range decoded.Ciphertexts {
			if slices.ContainsFunc(candidate.Ciphertexts, func(other []byte) bool { return bytes.Equal(other, ciphertext) }) {
				includedCount++
			}
		}
		if int(candidate.ParticipantCount) == len(accepted) && includedCount == len(candidate.Ciphertexts) && includedCount == min(len(decoded.Ciphertexts), capacity) {
			c.getRound(candidate.Round).startTime = slices.MinFunc(accepted, func(a, b *submission) int { return cmp.Compare(a.sendTime, b.sendTime) }).sendTime
			c.sim.countEventIf(decoded.UndecodedCellCount > 0, "round/collision")
			c.sim.countEventIf(len(decoded.Ciphertexts) > capacity, "round/batch above capacity")
			return
		}
	}
	c.sim.reportViolation(PropertyTable, "the candidate of round %d, with %d participants and %d ciphertexts, matches no table", candidate.Round, candidate.ParticipantCount, len(candidate.Ciphertexts))
}
