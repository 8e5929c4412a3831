package sim

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"meridian.example/meridian/internal/crypto/dpf"
	"meridian.example/meridian/internal/crypto/table"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/submission"
	"meridian.example/meridian/ledger"
)

// roundChecker sees all three shares of every submission and holds all group
// keys, so it knows what each member wrote and what each sum consists of.
type roundChecker struct {
	sim          *simulation
	rounds       map[uint64]*roundRecord
	accumulators map[dpf.Geometry]*dpf.Accumulator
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
	exchanges []*sumExchange
}

// sumExchange is the commitments and sums of one padding session.
type sumExchange struct {
	transcript  ledger.Hash
	commitments [ledger.GroupCount]ledger.Hash
	sums        [ledger.GroupCount]*groupSum
}

// groupSum is a sum that has left its group, and what it consists of.
type groupSum struct {
	cells    []byte
	accepted []*sentSubmission
	// keyBits has, for each decoy of accepted, whether the sum holds the group's own key and the next one.
	keyBits [][2]int
}

func newRoundChecker(s *simulation) roundChecker {
	return roundChecker{sim: s, rounds: map[uint64]*roundRecord{}, accumulators: map[dpf.Geometry]*dpf.Accumulator{}}
}

func (c *roundChecker) getRound(round uint64) *roundRecord {
	if c.rounds[round] == nil {
		c.rounds[round] = &roundRecord{submissions: map[[32]byte]*sentSubmission{}}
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
					return !slices.Contains(second, sent) || !slices.Contains(third, sent)
				})
				if len(common) > 0 {
					sets = append(sets, listOnePerMember(common)...)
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

// countFreeSlots returns the number of decoys that fill the table of accepted. It is negative after an overflow.
func countFreeSlots(accepted []*sentSubmission) int {
	count := accepted[0].round.Configuration.Parameters.GetAttemptCount()
	for _, sent := range accepted {
		count -= sent.attemptCount
	}
	return count
}

// checkSum checks a sum that leaves the group of sender.
func (c *roundChecker) checkSum(sender *machine, message *protocol.GroupSum) {
	s, group, exchange := c.sim, sender.group, c.getExchange(message.Round, message.Transcript)
	if slices.Contains(exchange.commitments[:], ledger.Hash{}) || exchange.commitments[group] != message.ComputeCommitment(group).Hash {
		s.reportViolation(PropertySum, "%s revealed its sum for round %d before all groups had committed, or another one than its own", sender.name, message.Round)
	}
	sum := c.decomposeSum(group, message)
	if sum == nil {
		s.reportViolation(PropertyTable, "the sum of %s for round %d does not cover a whole accepted set", sender.name, message.Round)
		return
	}
	if rosterSize := sum.accepted[0].round.Configuration.CountActiveMembers(); 2*len(sum.accepted) <= rosterSize {
		s.reportViolation(PropertySum, "the sum of %s for round %d covers %d of %d members", sender.name, message.Round, len(sum.accepted), rosterSize)
	}
	if countFreeSlots(sum.accepted) < 0 {
		s.reportViolation(PropertyPadding, "%s revealed its sum for round %d, which has overflowed", sender.name, message.Round)
	}
	for _, sent := range sum.accepted {
		if sent.isSummed[group] {
			s.reportViolation(PropertySum, "the share of %s for round %d is in two sums of group %d", sent.getAuthor(), message.Round, group)
		}
		sent.isSummed[group] = true
	}
	exchange.sums[group] = sum
	if !slices.Contains(exchange.sums[:], nil) {
		c.checkDecoys(message.Round, exchange.sums)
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
			if len(accepted) == int(candidate.ParticipantCount) && countFreeSlots(accepted) < 0 && len(candidate.Ciphertexts) == 0 {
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
		decoded := table.Decode(accepted[0].round.GetTableContext(), sumTables(exchange.sums[0].cells, exchange.sums[1].cells, exchange.sums[2].cells))
		slices.SortFunc(decoded.Ciphertexts, bytes.Compare)
		if int(candidate.ParticipantCount) == len(accepted) && slices.EqualFunc(decoded.Ciphertexts, slices.SortedFunc(slices.Values(candidate.Ciphertexts), bytes.Compare), bytes.Equal) {
			c.sim.countEventIf(decoded.UndecodedCellCount > 0, "round/collision")
			return accepted
		}
	}
	return nil
}
