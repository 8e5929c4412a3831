package adversary

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/crypto/cell"
	"meridian.example/meridian/internal/member/private/writer"
	"meridian.example/meridian/internal/member/public"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/consensus"
	"meridian.example/meridian/ledger"
	"meridian.example/meridian/test/internal/lockstep"
)

// proposedValue is a proposal of the first dishonest server for view 0 of height.
type proposedValue struct {
	consensus.Value
	height uint64
	hash   ledger.Hash
}

// becomeProposer makes the first dishonest server the proposer, by invalidating the
// proposals of all others for one round.
func (c *coalition) becomeProposer() {
	round := c.GetRound() + 1
	c.FilterSent(func(frame *lockstep.Frame) {
		if h := frame.Height; c.GetRound() == round && frame.From.Server != c.servers[0] && h != nil && h.Consensus != nil && (h.Consensus.Proposal != nil || h.Reference != nil) {
			h.Consensus.Proposal, h.Reference = &consensus.Value{Proposer: frame.From.Server}, nil
		}
	})
	c.RunRounds(1)
}

func (c *coalition) newValue(proposal *protocol.Proposal) proposedValue {
	header, data := c.ReadLatestBlock().Header, codec.Marshal(proposal)
	if header.Proposer != c.servers[0] {
		c.t.Fatalf("the proposer is %s, expected %s", header.Proposer, c.servers[0])
	}
	hash := ledger.ComputeHash("consensus/value", []byte{header.Proposer.Group, header.Proposer.Index}, data)
	return proposedValue{consensus.Value{Proposer: header.Proposer, Data: data}, header.Height + 1, hash}
}

func (c *coalition) computeVoteDigest(kind string, value proposedValue) ledger.Hash {
	configurationHash := c.Configuration.Hash()
	position := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, value.height), 0)
	return ledger.ComputeHash("consensus/"+kind, c.LedgerID[:], configurationHash[:], position, value.hash[:])
}

func (c *coalition) sendConsensusMessage(from, to ledger.ServerID, message *consensus.Message) {
	c.SendMessage(from, to, protocol.Message{Height: &protocol.HeightMessage{Height: message.Height, Consensus: message}})
}

// sendProposal sends replica value with the prevotes and precommits of all dishonest servers.
func (c *coalition) sendProposal(replica ledger.ServerID, value proposedValue) {
	for _, sender := range c.servers {
		signVote := func(kind string) *consensus.Vote {
			return &consensus.Vote{ValueHash: value.hash, Signature: c.signDigest(sender, c.computeVoteDigest(kind, value))}
		}
		c.sendConsensusMessage(sender, replica, &consensus.Message{
			Height: value.height, HasValue: true, Proposal: &value.Value, Prevote: signVote("prevote"), Precommit: signVote("precommit"),
		})
	}
}

func TestEquivocatingProposerCannotForkChain(t *testing.T) {
	runRoles(t, func(t *testing.T, c *coalition) {
		d := recordDisclosures(c)
		c.becomeProposer()
		// Withholding endorsements and votes for two rounds yields two valid proposals for one height.
		firstRound := c.GetRound() + 1
		var proposals [2]protocol.Proposal
		honestPrevotes, honestPrecommits := map[ledger.Hash]bool{}, map[ledger.Hash]bool{}
		c.FilterSent(func(frame *lockstep.Frame) {
			if e := frame.Endorsement; e != nil && e.Round-firstRound < 2 && e.Candidate != nil {
				proposals[e.Round-firstRound].Candidate, proposals[e.Round-firstRound].Signatures[frame.From.Server.Group] = e.Candidate, e.Signature
			}
			if frame.Height != nil && frame.Height.Consensus != nil && frame.Height.Consensus.View == 0 && !c.isDishonest(frame.From) {
				if vote := frame.Height.Consensus.Prevote; vote != nil && !c.isStopped {
					honestPrevotes[vote.ValueHash] = true
				}
				if vote := frame.Height.Consensus.Precommit; vote != nil && !c.isStopped {
					honestPrecommits[vote.ValueHash] = true
				}
			}
		})
		c.dropSent(func(frame *lockstep.Frame) bool {
			return (frame.Endorsement != nil || frame.Height != nil) && !c.isDishonest(frame.To)
		})
		for author := range proposals {
			c.SubmitEntry(author)
			c.RunRounds(1)
		}
		// Replica 2 of each group gets the second proposal first, and the others get it second.
		values := [2]proposedValue{c.newValue(&proposals[0]), c.newValue(&proposals[1])}
		for _, replica := range c.ListServers() {
			if !slices.Contains(c.servers, replica) {
				c.sendProposal(replica, values[replica.Index/2])
				c.sendProposal(replica, values[1-replica.Index/2])
			}
		}
		c.Schedule(c.GetTime().Add(time.Millisecond), c.stopDeviating)
		c.RunRounds(2)
		if !honestPrevotes[values[0].hash] || !honestPrevotes[values[1].hash] || !honestPrecommits[values[0].hash] || honestPrecommits[values[1].hash] {
			t.Errorf("honest replicas prevoted %v and precommitted %v, expected prevotes for both proposals and precommits for %s only", honestPrevotes, honestPrecommits, values[0].hash)
		}
		d.checkInvariants()
	}, oneAggregator, twoGroups)
}

// injectCiphertexts runs one round in which server 0/1 adds ciphertexts to its table.
func (c *coalition) injectCiphertexts(ciphertexts ...[]byte) {
	round := c.GetRound() + 1
	format := c.GetFormat(round)
	c.rewriteSent(func(frame *lockstep.Frame) bool {
		if frame.WorkerTable == nil || frame.WorkerTable.Round != round || frame.From.Server != oneWorker.servers[0] {
			return false
		}
		for _, ciphertext := range ciphertexts {
			digest := sha256.Sum256(ciphertext)
			addValue(format, frame.WorkerTable.Cells, format.Encode((*attempt.Attempt)(ciphertext), cell.Slot(binary.LittleEndian.Uint64(digest[:]))))
		}
		return true
	})
	c.RunRounds(1)
}

func TestReplayedCiphertextsAndEntriesAreDropped(t *testing.T) {
	runRoles(t, func(t *testing.T, c *coalition) {
		d := recordDisclosures(c)
		c.SubmitEntry(c.target)
		c.RunRounds(1)
		saved, savedCiphertext := c.ReadLatestBlock().Entries[0], d.decodeCandidate(c.GetRound()).Ciphertexts[0]
		_, ownKey, err := ed25519.GenerateKey(c.Random)
		c.Require(err)
		encryptEntry := func(key ed25519.PrivateKey) []byte {
			encrypted := must.Get(attempt.NewEncrypter(c.GetAttemptContext(c.GetRound()+1)).Encrypt(key, saved.Payload, c.Random))
			return encrypted[:]
		}
		checkRound := func(description string, expectedBatchSize, expectedEntryCount int, ciphertexts ...[]byte) {
			c.SubmitEntry(c.target)
			c.injectCiphertexts(ciphertexts...)
			batchSize, block := len(d.decodeCandidate(c.GetRound()).Ciphertexts)-attemptCount, c.ReadLatestBlock()
			if slices.ContainsFunc(block.Entries, func(entry ledger.Entry) bool { return entry.PublicKey == saved.PublicKey }) {
				t.Errorf("%s: the block has the key of the saved entry", description)
			}
			if entryCount := len(block.Entries) - attemptCount; block.Header.Round != c.GetRound() || batchSize != expectedBatchSize || entryCount != expectedEntryCount {
				t.Errorf("%s: %d injected ciphertexts were ordered and %d saved, expected %d and %d", description, batchSize, entryCount, expectedBatchSize, expectedEntryCount)
			}
		}
		// Every attempt is valid, so the first two become entries with keys that nobody knows.
		checkRound("ciphertext of an earlier round", 1, 1, savedCiphertext)
		checkRound("saved entry without its private key", 1, 1, encryptEntry(slices.Concat(make([]byte, ed25519.SeedSize), saved.PublicKey[:])))
		checkRound("own entry twice in one round", 2, 1, encryptEntry(ownKey), encryptEntry(ownKey))
		checkRound("own entry again in a later round", 1, 0, encryptEntry(ownKey))
		c.stopDeviating()
		d.checkInvariants()
	}, oneWorker, twoGroups)
}

// A second attempt of a saved entry would identify its author as the restarted member.
func TestFalsePastCannotMakeRestoredMemberResendSavedEntry(t *testing.T) {
	runRoles(t, func(t *testing.T, c *coalition) {
		target, entry := c.Members[c.target], c.SubmitEntry(c.target)
		backup := target.Directory.Clone()
		withholdFrames(true)(c)
		const rewindRoundCount = 4
		c.RunRounds(rewindRoundCount)
		target.Stop()
		target.Directory = backup

		falsifyTargetTime(-(rewindRoundCount + 2) * c.Configuration.Parameters.RoundDuration)(c)
		// The network also blocks catch-up, so only the start-up barrier protects the member.
		c.FilterSent(func(frame *lockstep.Frame) {
			frame.IsDropped = !c.isStopped && frame.Kind == protocol.KindBlockResponse
		})
		submissions := c.RecordSubmissions()
		if c.StartMember(c.target); c.GetStatus(entry).State != writer.StateQueued {
			t.Fatalf("the restored status is %+v, expected queued", c.GetStatus(entry))
		}
		c.RunRounds(8)
		c.stopDeviating()
		c.CheckLedger()
		submissionCount := 0
		for id, parts := range submissions {
			if id.Member == c.target && parts.Late[0] != nil {
				submissionCount++
				if slices.Max(c.ExpandWrite(id, parts)) != 0 {
					t.Errorf("the restored member wrote in round %d", id.Round)
				}
			}
		}
		if submissionCount == 0 || !c.Members[c.target].HasAlarm(public.AlarmClock) {
			t.Errorf("the restored member sent %d submissions and has alarms %v, expected some and a clock alarm", submissionCount, c.Members[c.target].GetHealth().Alarms)
		}
	}, oneWorker, twoGroups)
}

func TestFalseFutureCannotBlockRestartedMemberUndetected(t *testing.T) {
	runRoles(t, func(t *testing.T, c *coalition) {
		falsifyTargetTime(time.Hour)(c)
		c.Members[c.target].Stop()
		c.StartMember(c.target)
		target, entry := c.Members[c.target], c.SubmitEntry(c.target)
		c.RunRounds(maxExcludedRoundCount)
		if isSaved := c.GetStatus(entry).State == writer.StateSaved; !target.HasAlarm(public.AlarmClock) || len(c.servers) == 1 && !isSaved {
			t.Errorf("isSaved is %t and the alarms are %v, expected a clock alarm, and a saved entry unless two groups deviate", isSaved, target.GetHealth().Alarms)
		}
		c.stopDeviating()
		// A member that two groups have moved an hour ahead cannot submit for earlier rounds.
		const alarmExpiryRoundCount = 65
		for count := 0; count < alarmExpiryRoundCount && c.GetStatus(entry).State != writer.StateSaved; count++ {
			if c.RunRounds(1); len(target.GetHealth().Alarms) == 0 {
				t.Fatalf("after %d more rounds the entry is unsaved and all alarms have expired", count)
			}
		}
	}, oneWorker, twoGroups)
}
