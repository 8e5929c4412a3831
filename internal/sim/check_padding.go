package sim

import (
	"bytes"
	"math/bits"
	"slices"

	"github.com/zeebo/blake3"

	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/crypto/decoy"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/combine"
	"meridian.example/meridian/internal/protocol/submission"
	"meridian.example/meridian/ledger"
)

// saltSize is that of a nonce, a half of a pair's seed, and the salt of a sum.
const saltSize = 32

// hello is the first message of one aggregator's session to another.
type hello struct {
	sender, recipient uint8
	context           ledger.Hash
	body              []byte
}

// sessionID names a session within a round.
type sessionID struct {
	process   *process
	committee protocol.Committee
}

// decoyTables are the three groups' shares of decoyCount decoys of the session with context.
type decoyTables struct {
	context    ledger.Hash
	decoyCount int
	shares     [ledger.GroupCount][]byte
}

// checkSessionStep follows a message that p sends to the aggregator of group recipient.
func (c *roundChecker) checkSessionStep(p *process, recipient uint8, step *protocol.SessionStep) {
	record, message, id := c.getRound(step.Round), &step.Message, sessionID{p, step.Committee}
	switch message.Step {
	case combine.StepHello:
		record.hellos = append(record.hellos, hello{p.machine.group, recipient, message.Context, message.Body})
	case combine.StepSetup:
		record.setupContexts[id] = message.Context
	case combine.StepCommitment:
		c.getExchange(step.Round, message.Context).commitments[p.machine.group] = ledger.Hash(message.Body)
	case combine.StepSum:
		c.checkSum(p.machine, step.Round, record.setupContexts[id], message)
	}
}

func computeSumCommitment(group uint8, sum *combine.Message) (commitment ledger.Hash) {
	blake3.DeriveKey("meridian/v1/combine/commitment", slices.Concat(sum.Context[:], []byte{group}, sum.Body), commitment[:])
	return commitment
}

// findPairSeeds returns the seed of each group and its previous one, in the session with setupContext.
func (r *roundRecord) findPairSeeds(setupContext ledger.Hash) (seeds [ledger.GroupCount][32]byte) {
	for _, a := range r.hellos {
		for _, b := range r.hellos {
			for _, c := range r.hellos {
				if a.sender != 0 || b.sender != 1 || c.sender != 2 ||
					ledger.ComputeHash("combine/setup", a.context[:], a.body[:saltSize], b.body[:saltSize], c.body[:saltSize]) != setupContext {
					continue
				}
				findHalf := func(sender, recipient uint8) []byte {
					return r.hellos[slices.IndexFunc(r.hellos, func(h hello) bool {
						return h.recipient == recipient && bytes.HasPrefix(h.body, [...]hello{a, b, c}[sender].body[:saltSize])
					})].body[saltSize:]
				}
				for group, pair := range [...][2]uint8{{0, 2}, {0, 1}, {1, 2}} {
					seeds[group] = ledger.ComputeHash("combine/pair-seed", setupContext[:], findHalf(pair[0], pair[1]), findHalf(pair[1], pair[0]))
				}
				return seeds
			}
		}
	}
	return seeds
}

// getDecoyShare returns what group adds to its table for decoyCount decoys. It repeats the preparation from
// the seeds, and reads no message of the selection, so it shares no mistake with that.
func (r *roundRecord) getDecoyShare(round submission.Round, setupContext ledger.Hash, decoyCount int, group uint8) []byte {
	if r.decoys.context == setupContext && r.decoys.decoyCount == decoyCount {
		return r.decoys.shares[group]
	}
	format, attemptCount, seeds := round.GetFormat(), round.Configuration.Parameters.GetAttemptCount(), r.findPairSeeds(setupContext)
	plan := must.Get(decoy.NewPlan(format.Geometry, attemptCount))
	var parties [ledger.GroupCount]*decoy.Party
	var messages [ledger.GroupCount]decoy.Messages
	var decoys [ledger.GroupCount]*decoy.Decoys
	for index := range parties {
		parties[index], messages[index] = decoy.NewParty(plan, format, index, [...][32]byte{seeds[index], seeds[(index+1)%ledger.GroupCount]})
	}
	for range plan.GetStepCount() {
		sent := messages
		for index, party := range parties {
			var err error
			messages[index], decoys[index], err = party.Advance(decoy.Messages{sent[(index+2)%ledger.GroupCount][decoy.Next], sent[(index+1)%ledger.GroupCount][decoy.Previous]})
			must.Succeed(err)
		}
	}
	masked, selected := make([]byte, bits.Len(uint(attemptCount))), decoyCount
	if lastBit := 1 << (len(masked) - 1); decoyCount >= lastBit {
		selected = lastBit + decoyCount - (attemptCount - lastBit + 1)
	}
	for bundle := range masked {
		masked[bundle] = byte(selected >> bundle & 1)
		for _, share := range decoys {
			masked[bundle] ^= share.GetSecretBits(decoy.Next)[bundle]
		}
	}
	r.decoys = decoyTables{context: setupContext, decoyCount: decoyCount}
	for index, share := range decoys {
		r.decoys.shares[index] = make([]byte, format.GetTableSize())
		must.Succeed(share.AddTo(r.decoys.shares[index], masked))
	}
	return r.decoys.shares[group]
}

// decomposeSum finds the accepted set and the number of decoys that add up to the sum of group, or
// returns nil. It tries a wrong number only if no set matches with the right one.
func (r *roundRecord) decomposeSum(group uint8, setupContext ledger.Hash, cells []byte) *groupSum {
	for _, triesAllCounts := range []bool{false, true} {
		for _, accepted := range r.listAcceptedSets() {
			round, tables := accepted[0].round, [][]byte{cells}
			if len(cells) != round.GetGeometry().TableSize() {
				continue
			}
			for _, sent := range listSummed(accepted) {
				tables = append(tables, sent.writes[group])
			}
			remainder := sumTables(tables...)
			for decoyCount := range round.Configuration.Parameters.GetAttemptCount() + 1 {
				if (triesAllCounts || decoyCount == max(0, countFreeSlots(accepted))) && bytes.Equal(remainder, r.getDecoyShare(round, setupContext, decoyCount, group)) {
					return &groupSum{cells: cells, accepted: accepted, decoyCount: decoyCount}
				}
			}
		}
	}
	return nil
}

// recordKeys notes the session keys that a replica of group has announced.
func (c *roundChecker) recordKeys(group uint8, announcement *protocol.KeyAnnouncement) {
	for index, key := range announcement.Keys {
		id := announcedRound{announcement.ConfigurationSequence, announcement.FirstRound + uint64(index), group}
		if !slices.Contains(c.announcedKeys[id], key) {
			c.announcedKeys[id] = append(c.announcedKeys[id], key)
		}
	}
}

// findKeys returns the announced session keys that a submission for round names with digest.
func (c *roundChecker) findKeys(round submission.Round, digest attempt.Digest) (keys [ledger.GroupCount]attempt.SessionKey, isFound bool) {
	listKeys := func(group uint8) []attempt.SessionKey {
		return c.announcedKeys[announcedRound{round.Configuration.Sequence, round.Number, group}]
	}
	for _, keys[0] = range listKeys(0) {
		for _, keys[1] = range listKeys(1) {
			for _, keys[2] = range listKeys(2) {
				if attempt.ComputeDigest(round.GetID(), attempt.ListPublicKeys(keys)) == digest {
					return keys, true
				}
			}
		}
	}
	return keys, false
}
