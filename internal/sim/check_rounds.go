package sim

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/crypto/dpf"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/combine"
	"meridian.example/meridian/internal/protocol/submission"
	"meridian.example/meridian/ledger"
)

// roundChecker sees all three shares of every submission and holds all group
// keys, so it knows what each member wrote and what each sum consists of.
type roundChecker struct {
	sim           *simulation
	rounds        map[uint64]*roundRecord
	accumulators  map[dpf.Geometry]*dpf.Accumulator
	announcedKeys map[announcedRound][]attempt.SessionKey
	// revealedKeys has the exchange in which a key's aggregator revealed its sum.
	revealedKeys map[attempt.PublicKey]*sumExchange
}

type announcedRound struct {
	sequence, round uint64
	group           uint8
}

type roundRecord struct {
	// startTime is when the first submission of the proposed candidate was sent.
	startTime time.Duration
	// participants are the submissions of that candidate.
	participants []*sentSubmission
	// submissions is keyed by audit digest.
	submissions map[[32]byte]*sentSubmission
	// bundles[g] holds, for each distinct bundle of group g, the submissions that it lists.
	bundles [ledger.GroupCount][][]*sentSubmission
	// exchanges has one element for each padding session that has led to a commitment.
	exchanges     []*sumExchange
	hellos        []hello
	setupContexts map[sessionID]ledger.Hash
	// decoys is the latest result of getDecoyShare.
	decoys decoyTables
}

// sumExchange is the commitments and sums of one padding session.
type sumExchange struct {
	transcript  ledger.Hash
	commitments [ledger.GroupCount]ledger.Hash
	sums        [ledger.GroupCount]*groupSum
}

// groupSum is a sum that has left its group, and what it consists of.
type groupSum struct {
	cells      []byte
	accepted   []*sentSubmission
	decoyCount int
}

func newRoundChecker(s *simulation) roundChecker {
	return roundChecker{
		sim: s, rounds: map[uint64]*roundRecord{}, accumulators: map[dpf.Geometry]*dpf.Accumulator{},
		announcedKeys: map[announcedRound][]attempt.SessionKey{}, revealedKeys: map[attempt.PublicKey]*sumExchange{},
	}
}

func (c *roundChecker) getRound(round uint64) *roundRecord {
	if c.rounds[round] == nil {
		c.rounds[round] = &roundRecord{submissions: map[[32]byte]*sentSubmission{}, setupContexts: map[sessionID]ledger.Hash{}}
	}
	return c.rounds[round]
}

func (c *roundChecker) getExchange(round uint64, transcript ledger.Hash) *sumExchange {
	record := c.getRound(round)
	if index := slices.IndexFunc(record.exchanges, func(e *sumExchange) bool { return e.transcript == transcript }); index >= 0 {
		return record.exchanges[index]
	}
	record.exchanges = append(record.exchanges, &sumExchange{transcript: transcript})
	return record.exchanges[len(record.exchanges)-1]
}

// buildTable returns what accumulate adds to an empty table of round.
func (c *roundChecker) buildTable(round submission.Round, accumulate func(*dpf.Accumulator)) []byte {
	cells := make([]byte, round.GetGeometry().TableSize())
	c.fillTable(cells, round, accumulate)
	return cells
}

func (c *roundChecker) fillTable(cells []byte, round submission.Round, accumulate func(*dpf.Accumulator)) {
	geometry := round.GetGeometry()
	if c.accumulators[geometry] == nil {
		c.accumulators[geometry] = dpf.NewAccumulator(geometry)
	}
	clear(cells)
	accumulate(c.accumulators[geometry])
	c.accumulators[geometry].Drain(cells)
}

func (c *roundChecker) recordBundle(group uint8, bundle *protocol.AuditBundle) {
	record := c.getRound(bundle.Round)
	var listed []*sentSubmission
	for _, list := range bundle.Lists {
		for index := range list.CountItems() {
			listed = append(listed, record.submissions[list.GetItem(index).Digest])
		}
	}
	if !slices.ContainsFunc(record.bundles[group], func(other []*sentSubmission) bool { return slices.Equal(other, listed) }) {
		c.sim.countEventIf(len(record.bundles[group]) > 0, "round/two aggregators in one group")
		record.bundles[group] = append(record.bundles[group], listed)
	}
}

// listAcceptedSets returns the nonempty sets of submissions that one bundle of each group have in common.
func (r *roundRecord) listAcceptedSets() (sets [][]*sentSubmission) {
	for _, first := range r.bundles[0] {
		for _, second := range r.bundles[1] {
			for _, third := range r.bundles[2] {
				common := slices.DeleteFunc(slices.Clone(first), func(sent *sentSubmission) bool {
					return sent == nil || !slices.Contains(second, sent) || !slices.Contains(third, sent)
				})
				// Only the submissions under one set of keys enter a table.
				for len(common) > 0 {
					keys := common[0].keys
					sets = append(sets, listOnePerMember(slices.DeleteFunc(slices.Clone(common), func(sent *sentSubmission) bool { return sent.keys != keys }))...)
					common = slices.DeleteFunc(common, func(sent *sentSubmission) bool { return sent.keys == keys })
				}
			}
		}
	}
	return sets
}

// listOnePerMember returns each subset of submissions that has one of every member's. Two nodes with one key send two.
func listOnePerMember(submissions []*sentSubmission) [][]*sentSubmission {
	for index, sent := range submissions {
		if earlier := slices.IndexFunc(submissions[:index], func(other *sentSubmission) bool { return sent != nil && other != nil && other.member == sent.member }); earlier >= 0 {
			removeAt := func(index int) []*sentSubmission { return slices.Delete(slices.Clone(submissions), index, index+1) }
			return append(listOnePerMember(removeAt(index)), listOnePerMember(removeAt(earlier))...)
		}
	}
	return [][]*sentSubmission{submissions}
}

// countUnmuted returns the size of the anonymity set of accepted.
func countUnmuted(accepted []*sentSubmission) (count int) {
	for _, sent := range accepted {
		if !sent.isMuted {
			count++
		}
	}
	return count
}

// listSummed returns the submissions of accepted that a sum may cover: all, or none if they are too few to hide an author.
func listSummed(accepted []*sentSubmission) []*sentSubmission {
	if rosterSize := accepted[0].round.Configuration.CountActiveMembers(); 2*len(accepted) > rosterSize && 2*countUnmuted(accepted) <= rosterSize {
		return nil
	}
	return accepted
}

// hasCountsOf reports whether the participant count and the muting of candidate are those of accepted.
func hasCountsOf(candidate *protocol.Candidate, accepted []*sentSubmission) bool {
	if listSummed(accepted) == nil {
		return candidate.Table == ledger.TableMuted && int(candidate.ParticipantCount) == len(accepted)
	}
	return candidate.Table != ledger.TableMuted && int(candidate.ParticipantCount) == countUnmuted(accepted)
}

// countFreeSlots returns the number of decoys that fill the table of accepted. It is negative after an overflow.
func countFreeSlots(accepted []*sentSubmission) int {
	count := accepted[0].round.Configuration.Parameters.GetAttemptCount()
	for _, sent := range listSummed(accepted) {
		count -= sent.attemptCount
	}
	return count
}

// checkSum checks a sum that leaves the group of sender.
func (c *roundChecker) checkSum(sender *machine, round uint64, setupContext ledger.Hash, message *combine.Message) {
	s, group, exchange := c.sim, sender.group, c.getExchange(round, message.Context)
	if exchange.sums[group] != nil && bytes.Equal(exchange.sums[group].cells, message.Body[saltSize:]) {
		return // This is the copy for the other peer.
	}
	if slices.Contains(exchange.commitments[:], ledger.Hash{}) || exchange.commitments[group] != computeSumCommitment(group, message) {
		s.reportViolation(PropertySum, "%s revealed its sum for round %d before all groups had committed, or another one than its own", sender.name, round)
	}
	sum := c.getRound(round).decomposeSum(group, setupContext, message.Body[saltSize:])
	if sum == nil {
		s.reportViolation(PropertyTable, "the sum of %s for round %d does not cover a whole accepted set", sender.name, round)
		return
	}
	if rosterSize := sum.accepted[0].round.Configuration.CountActiveMembers(); 2*len(sum.accepted) <= rosterSize {
		s.reportViolation(PropertySum, "the sum of %s for round %d covers %d of %d members", sender.name, round, len(sum.accepted), rosterSize)
	}
	if countFreeSlots(sum.accepted) < 0 {
		s.reportViolation(PropertyPadding, "%s revealed its sum for round %d, which has overflowed", sender.name, round)
	}
	if expected := countFreeSlots(sum.accepted); sum.decoyCount != max(0, expected) {
		s.reportViolation(PropertyPadding, "the sum of %s for round %d has %d decoys, expected %d", sender.name, round, sum.decoyCount, expected)
	}
	keys, isAnnounced := c.findKeys(sum.accepted[0].round, sum.accepted[0].keys)
	if !isAnnounced || c.revealedKeys[keys[group].PublicKey] != nil {
		s.reportViolation(PropertyDecryption, "%s revealed a sum for round %d under a key that is unknown, or has served another table", sender.name, round)
	}
	c.revealedKeys[keys[group].PublicKey] = exchange
	for _, sent := range sum.accepted {
		if sent.isSummed[group] {
			s.reportViolation(PropertySum, "the share of %s for round %d is in two sums of group %d", sent.getAuthor(), round, group)
		}
		sent.isSummed[group] = true
	}
	exchange.sums[group] = sum
	if slices.ContainsFunc(exchange.sums[:], func(other *groupSum) bool { return other != nil && !slices.Equal(other.accepted, sum.accepted) }) {
		s.reportViolation(PropertyTable, "the sums of one session of round %d cover different sets", round)
	}
}

// checkCandidate checks that a proposed candidate is the content of a whole table, or marks a real overflow.
func (c *roundChecker) checkCandidate(candidate *protocol.Candidate) {
	accepted := c.findCandidateSet(candidate)
	if accepted == nil {
		c.sim.reportViolation(PropertyTable, "the %s candidate of round %d, with %d participants and %d ciphertexts, matches no table",
			candidate.Table, candidate.Round, candidate.ParticipantCount, len(candidate.Ciphertexts))
		return
	}
	c.sim.countEvent("round/table " + candidate.Table.String())
	c.getRound(candidate.Round).participants = accepted
	c.getRound(candidate.Round).startTime = slices.MinFunc(accepted, func(a, b *sentSubmission) int { return cmp.Compare(a.sendTime, b.sendTime) }).sendTime
}

func (c *roundChecker) findCandidateSet(candidate *protocol.Candidate) []*sentSubmission {
	record := c.getRound(candidate.Round)
	if candidate.Table == ledger.TableOverflowed {
		for _, accepted := range record.listAcceptedSets() {
			if hasCountsOf(candidate, accepted) && countFreeSlots(accepted) < 0 && len(candidate.Ciphertexts) == 0 {
				return accepted
			}
		}
		return nil
	}
	for _, exchange := range record.exchanges {
		if slices.Contains(exchange.sums[:], nil) {
			continue
		}
		accepted := exchange.sums[0].accepted
		decoded := accepted[0].round.GetFormat().Decode(sumTables(exchange.sums[0].cells, exchange.sums[1].cells, exchange.sums[2].cells))
		hasSameKeys := accepted[0].keys == attempt.ComputeDigest(accepted[0].round.GetID(), attempt.ListPublicKeys(candidate.Keys))
		slices.SortFunc(decoded.Attempts, func(a, b attempt.Attempt) int { return bytes.Compare(a[:], b[:]) })
		if hasCountsOf(candidate, accepted) && hasSameKeys && slices.EqualFunc(decoded.Attempts, slices.SortedFunc(slices.Values(candidate.Ciphertexts), bytes.Compare),
			func(a attempt.Attempt, b []byte) bool { return bytes.Equal(a[:], b) }) {
			c.sim.countEventIf(decoded.UndecodedCellCount > 0, "round/collision")
			return accepted
		}
	}
	return nil
}
