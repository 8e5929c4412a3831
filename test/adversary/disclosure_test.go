package adversary

import (
	"bytes"
	"crypto/subtle"
	"slices"
	"testing"
	"time"

	"meridian.example/meridian/internal/codec"
	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/consensus"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/ledger"
	"meridian.example/meridian/test/internal/lockstep"
)

// disclosures is the secret material that has left the honest group.
type disclosures struct {
	*coalition
	// sums has the distinct sums by round, and decryptionShares the distinct shares by height.
	sums, decryptionShares map[uint64][][]byte
	// candidates has what the honest group endorsed, by round.
	candidates map[uint64][]byte
}

func appendDistinct(values [][]byte, value []byte) [][]byte {
	if slices.ContainsFunc(values, func(other []byte) bool { return bytes.Equal(value, other) }) {
		return values
	}
	return append(values, value)
}

func recordDisclosures(c *coalition) *disclosures {
	d := &disclosures{c, map[uint64][][]byte{}, map[uint64][][]byte{}, map[uint64][]byte{}}
	c.FilterSent(func(frame *lockstep.Frame) {
		switch {
		case frame.From.Server.Group != honestGroup:
		case frame.Endorsement != nil && frame.Endorsement.Candidate != nil:
			d.candidates[frame.Endorsement.Round] = frame.Endorsement.Candidate
		case getSum(frame) != nil:
			d.sums[frame.SessionStep.Round] = appendDistinct(d.sums[frame.SessionStep.Round], getSum(frame))
		case frame.Height != nil && frame.Height.Shares != nil:
			d.decryptionShares[frame.Height.Height] = appendDistinct(d.decryptionShares[frame.Height.Height], frame.Height.Shares)
		case (frame.WorkerTable != nil || frame.CountSum != nil) && frame.To.Server.Group != honestGroup:
			c.t.Errorf("server %s sent a table or a count sum to server %s", frame.From.Server, frame.To.Server)
		}
	})
	return d
}

func (d *disclosures) decodeCandidate(round uint64) (candidate protocol.Candidate) {
	d.Require(codec.Unmarshal(d.candidates[round], &candidate))
	return candidate
}

// checkInvariants checks that the honest group released at most one sum per round,
// and decryption shares only for the batches of the chain.
func (d *disclosures) checkInvariants() {
	d.t.Helper()
	height := d.ReadLatestBlock().Header.Height
	d.RunUntil(10, "the pending decision has a block", func() bool {
		return d.decryptionShares[height+1] == nil || d.ReadLatestBlock().Header.Height > height
	})
	if len(d.sums) == 0 || len(d.decryptionShares) == 0 {
		d.t.Errorf("recorded sums of %d rounds and decryption shares of %d heights, expected some", len(d.sums), len(d.decryptionShares))
	}
	for round, sums := range d.sums {
		if len(sums) > 1 {
			d.t.Errorf("the honest group released %d distinct sums for round %d", len(sums), round)
		}
	}
	for _, block := range d.CheckLedger() {
		for _, shares := range d.decryptionShares[block.Header.Height] {
			candidate := d.decodeCandidate(block.Header.Round)
			context := must.Get(attempt.NewContext(d.GetSubmissionRound(candidate.Round).GetID(), attempt.ListPublicKeys(candidate.Keys)))
			var attempts []attempt.Attempt
			for _, ciphertext := range candidate.Ciphertexts {
				attempts = append(attempts, attempt.Attempt(ciphertext))
			}
			if attempt.NewBatch(context, attempts).AddShares(honestGroup, shares) != nil {
				d.t.Errorf("the honest group released decryption shares that are not for the batch of block %d", block.Header.Height)
			}
		}
	}
}

// readAndCorruptRound runs one round in which two groups combine the true sums and
// send the honest group corrupted ones. It returns the ciphertexts that they read.
func (d *disclosures) readAndCorruptRound() (ciphertexts [][]byte) {
	round := d.GetRound() + 1
	cells := make([]byte, d.GetFormat(round).GetTableSize())
	d.rewriteSent(func(frame *lockstep.Frame) bool {
		sum := getSum(frame)
		if sum == nil || frame.SessionStep.Round != round || d.isDishonest(frame.To) {
			return false
		}
		subtle.XORBytes(cells, cells, sum)
		clear(sum)
		// The honest group must have revealed its sum before it sees this one.
		frame.IsDropped = true
		d.Schedule(d.GetTime().Add(time.Millisecond), frame.Send)
		return true
	})
	d.RunRounds(1)
	subtle.XORBytes(cells, cells, d.sums[round][0])
	if d.ReadLatestBlock().Header.Round == round {
		d.t.Fatalf("the corrupted round %d has a block", round)
	}
	for _, decoded := range d.GetFormat(round).Decode(cells).Attempts {
		ciphertexts = append(ciphertexts, decoded[:])
	}
	return ciphertexts
}

// requestDecryption proposes ciphertexts to the honest replicas, and claims that they
// are decided, with every signature that two groups can produce.
func (d *disclosures) requestDecryption(ciphertexts [][]byte) {
	candidate := d.decodeCandidate(d.GetRound() - 1)
	candidate.Round, candidate.Ciphertexts = d.GetRound(), ciphertexts
	proposal := protocol.Proposal{Candidate: codec.Marshal(&candidate)}
	for group := range uint8(ledger.GroupCount) {
		proposal.Signatures[group] = d.signDigest(ledger.ServerID{Group: group % honestGroup}, protocol.ComputeCandidateHash(d.LedgerID, d.Configuration, proposal.Candidate))
	}
	value := d.newValue(&proposal)
	decision := &consensus.Decision{Value: value.Value, Precommits: d.forgeCertificate(d.computeVoteDigest("precommit", value))}
	for _, replica := range d.Configuration.ListServers(honestGroup) {
		d.sendProposal(replica, value)
		d.sendConsensusMessage(d.servers[0], replica, &consensus.Message{Height: value.height, Decision: decision})
	}
}

func TestCorruptedSumAndExcludedSuspectRevealNoAttempt(t *testing.T) {
	t.Parallel()
	c := startCoalition(t, twoGroups)
	d := recordDisclosures(c)
	c.becomeProposer()
	var view []byte
	c.FilterReceived(func(frame *lockstep.Frame) {
		if c.isDishonest(frame.To) || c.isDishonest(frame.From) {
			view = append(append(view, frame.Body...), codec.Marshal(&frame.Message)...)
		}
	})
	suspectEntry, otherEntry := c.SubmitEntry(c.target), c.SubmitEntry(c.target+1)
	attempts := d.readAndCorruptRound()
	if len(attempts) != attemptCount {
		t.Fatalf("the coalition read %d ciphertexts, expected %d", len(attempts), attemptCount)
	}
	d.requestDecryption(attempts)
	omitTarget(c)
	c.RunRounds(4)

	blocks := c.Servers[c.servers[0]].Options.Storage.Blocks
	for height := range blocks.Tip().Height {
		view = append(view, must.Get(must.Get(blocks.ReadBlock(height+1)).MarshalBinary())...)
	}
	key, err := c.Members[c.target].Writer().GetStoredKey(suspectEntry.ID)
	c.Require(err)
	publicKey, secrets := ledger.GetPublicKey(key), secretIndex{}
	secrets.addSecret("unsaved entry", suspectEntry.Payload, publicKey[:], suspectEntry.ID[:])
	secrets.addSecret("saved entry", otherEntry.Payload)
	if found := secrets.findSecrets(slices.Concat(append(attempts, view)...)); !slices.Equal(found, []string{"saved entry"}) {
		t.Errorf("the coalition's view contains %q, expected only the saved entry", found)
	}
	c.stopDeviating()
	d.checkInvariants()

	for _, entry := range []lockstep.Entry{suspectEntry, otherEntry} {
		attempts = append(attempts, d.decodeCandidate(c.GetStatus(entry).Location.Round).Ciphertexts...)
	}
	// No two attempts have 8 consecutive bytes in common.
	isSeen := map[[8]byte]bool{}
	for index, ciphertext := range attempts {
		for offset := 0; offset+8 <= len(ciphertext); offset++ {
			if isSeen[[8]byte(ciphertext[offset:])] {
				t.Fatalf("attempt %d repeats bytes of an earlier attempt at offset %d", index, offset)
			}
			isSeen[[8]byte(ciphertext[offset:])] = true
		}
	}
}

// Two groups that withhold their decryption shares can read a decided batch alone.
// That is safe only if the batch is then saved, whatever happens in between.
func TestDecidedBatchIsSavedAfterWithheldDecryptionShares(t *testing.T) {
	t.Parallel()
	c := startCoalition(t, twoGroups)
	d := recordDisclosures(c)
	c.dropSent(func(frame *lockstep.Frame) bool {
		return frame.Height != nil && frame.Height.Shares != nil && !c.isDishonest(frame.To)
	})
	entry, round, height := c.SubmitEntry(c.target), c.GetRound()+1, c.ReadLatestBlock().Header.Height+1
	c.RunRounds(8)
	if len(d.decryptionShares) != 1 || c.ReadLatestBlock().Header.Height >= height {
		t.Fatalf("decryption shares of %d heights left the honest group, expected 1 and no block at height %d", len(d.decryptionShares), height)
	}
	c.stopDeviating()
	d.checkInvariants()
	if status := c.GetStatus(entry); status.Location.Round != round || status.Attempts != 1 {
		t.Errorf("status is %+v, expected one attempt, saved in round %d", status, round)
	}
}

// removeMembers rewrites a bundle of sender without the selected members.
func (c *coalition) removeMembers(bundle *protocol.AuditBundle, sender ledger.ServerID, isRemoved func(member int) bool) *protocol.AuditBundle {
	forged := &protocol.AuditBundle{Round: bundle.Round, Key: bundle.Key, Lists: slices.Clone(bundle.Lists)}
	for index := range forged.Lists {
		list := &forged.Lists[index]
		c.forgeList(list, sender, slices.DeleteFunc(listItems(list), func(item protocol.AuditItem) bool { return isRemoved(int(item.Member)) }))
	}
	return forged
}

// The difference of sums with and without the target would be the target's write.
func TestHonestGroupReleasesOneSumPerRound(t *testing.T) {
	t.Parallel()
	c := startCoalition(t, twoGroups)
	d := recordDisclosures(c)
	// The coalition learns the signatures of the honest lists as soon as they exist.
	listSignatures := map[ledger.ServerID]ledger.Signature{}
	c.FilterSent(func(frame *lockstep.Frame) {
		if frame.AuditList != nil && frame.From.Server.Group == honestGroup {
			listSignatures[frame.From.Server] = frame.AuditList.Signature
		}
		if frame.AuditBundle != nil && frame.From.Server.Group == honestGroup {
			for _, list := range frame.AuditBundle.Lists {
				listSignatures[ledger.ServerID{Group: honestGroup, Index: list.Worker}] = list.Signature
			}
		}
	})
	// Every dishonest replica asks every honest one again, at once and later in the round.
	c.rewriteSent(func(frame *lockstep.Frame) bool {
		bundle := frame.AuditBundle
		if bundle == nil || c.isDishonest(frame.To) {
			return false
		}
		for _, percent := range []int{0, 80} {
			c.Schedule(c.GetInstant(bundle.Round, percent), func() {
				for _, sender := range c.Configuration.ListServers(frame.From.Server.Group) {
					forged := c.removeMembers(bundle, sender, func(member int) bool { return member == c.target })
					for _, replica := range c.Configuration.ListServers(honestGroup) {
						verdict := &protocol.Verdict{Round: bundle.Round, ListSignature: listSignatures[replica], Outcomes: []byte{byte(protocol.OutcomeAccepted), 1, 1}}
						c.SendMessage(sender, replica, protocol.Message{AuditBundle: forged})
						c.SendMessage(sender, replica, protocol.Message{Verdict: verdict})
					}
				}
			})
		}
		return true
	})
	c.SubmitEntry(c.target)
	c.RunRounds(2)

	// The network also cuts the honest aggregator off after its sum has left, so that
	// its group elects a second one while the round is still open.
	round, senders := c.GetRound()+1, map[ledger.ServerID]bool{}
	c.FilterSent(func(frame *lockstep.Frame) {
		if frame.From.Server == honestAggregator && frame.Heartbeat != nil {
			c.withdrawReadiness(frame, round)
		}
		if getSum(frame) != nil && frame.From.Server.Group == honestGroup {
			senders[frame.From.Server] = true
		}
	})
	c.Schedule(c.GetInstant(round, 75), func() {
		if !c.Servers[ledger.ServerID{Group: honestGroup, Index: 1}].GetStatus().IsAggregator || len(d.sums[round]) == 0 {
			t.Errorf("round %d lacks the first aggregator's sum or a second aggregator", round)
		}
	})
	c.SubmitEntry(c.target)
	c.RunRounds(3)
	c.stopDeviating()
	if d.checkInvariants(); len(senders) != 2 {
		t.Errorf("honest servers %v sent sums, expected two", senders)
	}
}

func TestHonestGroupReleasesNoSumOfTooFewMembers(t *testing.T) {
	t.Parallel()
	c := startCoalition(t, twoGroups)
	d, keptCount := recordDisclosures(c), 0
	rejectMembers(c, func(member int) bool { return member >= keptCount })
	minimum := c.Configuration.MinParticipants()
	for _, keptCount = range []int{minimum, minimum - 1, 1} {
		c.SubmitEntry(c.target)
		c.RunRounds(1)
		if isReleased := len(d.sums[c.GetRound()]) > 0; isReleased != (keptCount >= minimum) || !c.hasServerAlarm(telemetry.AlarmExclusion) {
			t.Errorf("with %d of %d members isReleased is %t, expected an alarm and a sum only from %d members", keptCount, memberCount, isReleased, minimum)
		}
	}
	c.stopDeviating()
	d.checkInvariants()
}
