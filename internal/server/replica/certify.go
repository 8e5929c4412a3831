package replica

import (
	"fmt"

	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/admission"
	"meridian.example/meridian/internal/protocol/delivery"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/ledger"
)

// releaseShares sends this group's decryption shares for a decision that is on
// disk.
func (r *Replica) releaseShares(h *height) {
	configuration, group := r.tip.Configuration, r.identity.Self.Group
	decided, err := decodeProposal(r.tip, h.decision.Value.Data)
	if err == nil {
		h.attempts, err = newDecryption(r.tip, decided)
	}
	if err != nil {
		panic(fmt.Sprintf("a quorum of every group decided an invalid proposal at height %d: %v", r.tip.Height+1, err))
	}
	h.decided, r.output.Decision = decided, &decided.candidate
	r.Recorder.RecordStage(telemetry.StageOrder, configuration, decided.candidate.Round)

	key := r.FindGroupKey(configuration.Groups[group].EncryptionKey)
	if key == nil {
		return
	}
	h.ownShares, err = h.attempts.createShares(group, key)
	if err != nil {
		panic(fmt.Sprintf("create the decryption shares of height %d: %v", r.tip.Height+1, err))
	}
	r.sendCertification(h, &protocol.HeightMessage{Shares: h.ownShares})
}

func (r *Replica) sendCertification(h *height, message *protocol.HeightMessage) {
	h.nextResendTime = r.Host.Now() + resendInterval
	r.sendHeightMessage(h, message, false, r.tip.Configuration.ListReplicas())
}

func (r *Replica) resendCertification(h *height) {
	if h.attempts == nil || r.Host.Now() < h.nextResendTime {
		return
	}
	message := &protocol.HeightMessage{Shares: h.ownShares}
	if signature, ok := h.signatures[r.identity.Self]; ok {
		message.Signature = &signature
	}
	h.nextResendTime = r.Host.Now() + resendInterval
	r.sendHeightMessage(h, message, true, r.tip.Configuration.ListReplicas())
}

// collectShares verifies the shares that are still needed, and reports whether
// all three groups' shares are known.
func (r *Replica) collectShares(h *height) bool {
	for _, sender := range r.tip.Configuration.ListReplicas() {
		shares, ok := h.unverifiedShares[sender]
		if !ok || h.attempts.HasShares(int(sender.Group)) {
			continue
		}
		if err := h.attempts.AddShares(int(sender.Group), shares); err != nil {
			r.Recorder.RaiseAlarm(telemetry.AlarmInvalidMessage, sender.Group, fmt.Sprintf("replica %d at height %d: %v", sender.Index, r.tip.Height+1, err))
		} else {
			r.Recorder.RecordArrival(telemetry.StageOrder, sender.Group, r.tip.Configuration, h.decided.candidate.Round)
		}
	}
	clear(h.unverifiedShares)
	return h.attempts.HasShares(0) && h.attempts.HasShares(1) && h.attempts.HasShares(2)
}

// buildBlock decrypts the decided attempts. Every replica gets the same block.
func (r *Replica) buildBlock(h *height) (*ledger.Block, *protocol.EntryKeys) {
	block, candidate := &ledger.Block{Change: h.decided.Change}, &h.decided.candidate
	keys := &protocol.EntryKeys{Round: candidate.Round, Keys: make([]byte, len(candidate.Ciphertexts)*delivery.EntryKeySize)}
	var ids []ledger.Hash
	isIncluded := map[ledger.Hash]bool{}
	for index, plaintext := range h.attempts.decryptEntries() {
		entry := ledger.Entry{PublicKey: plaintext.PublicKey, Payload: plaintext.Payload}
		id := entry.ID()
		if _, isRecent := r.history.entryIDs[id]; !isRecent && !isIncluded[id] {
			block.Entries, ids, isIncluded[id] = append(block.Entries, entry), append(ids, id), true
			copy(keys.Keys[index*delivery.EntryKeySize:], append(plaintext.CipherKey[:], plaintext.PublicKey[:]...))
		}
	}
	block.Header = ledger.Header{
		Height:                r.tip.Height + 1,
		Round:                 candidate.Round,
		PreviousHash:          r.tip.Hash,
		EntriesRoot:           ledger.ComputeEntriesRoot(ids),
		EntryCount:            uint32(len(ids)),
		ParticipantCount:      candidate.ParticipantCount,
		Table:                 candidate.Table,
		Proposer:              h.decision.Value.Proposer,
		ConfigurationHash:     r.tip.Configuration.Hash(),
		NextConfigurationHash: h.decided.nextConfiguration.Hash(),
		ChangeHash:            block.Change.Hash(),
	}
	r.setAdmission(&block.Header, h.decided)
	return block, keys
}

// setAdmission fills in the fields of header that limit the load of later rounds.
func (r *Replica) setAdmission(header *ledger.Header, decided *decodedProposal) {
	parameters, schedule := r.tip.Configuration.Parameters, &r.history.schedule
	switch {
	case decided.version1 != nil:
		header.IsVersion1, header.Admission = true, decided.version1.ComputeAdmission(parameters, r.history.headers)
	case decided.version2 != nil:
		decided.version2.CompleteHeader(header, r.Storage.genesis.Configuration.Parameters, parameters, r.history.headers)
	default:
		schedule.NameRounds(header, decided.nextConfiguration.Parameters.RoundDuration, admission.ComputeMedian(decided.candidate.Requests[:]))
		header.SetRate(schedule.ComputeRate(parameters, header.Round, header.Table))
	}
}

// signBlock syncs the block to disk and then sends this replica's signature.
func (r *Replica) signBlock(h *height) {
	block := r.Storage.GetSignedBlock()
	if block == nil {
		var keys *protocol.EntryKeys
		block, keys = r.buildBlock(h)
		if !r.checkStorage(r.Storage.saveState(r.Storage.state.Consensus, block)) {
			return
		}
		r.sendToWorkers(&protocol.Message{EntryKeys: keys})
	}
	signature := ledger.Sign(r.identity.Key, block.Header.Hash())
	h.block, h.signatures[r.identity.Self] = block, signature
	r.sendCertification(h, &protocol.HeightMessage{Signature: &signature})
	r.Recorder.RecordStage(telemetry.StageDecrypt, r.tip.Configuration, block.Header.Round)
}

// collectSignatures commits the block once a majority of every group has signed it, and
// reports whether it did.
func (r *Replica) collectSignatures(h *height) bool {
	if len(h.unverifiedSignatures) == 0 {
		return false
	}
	configuration, hash := r.tip.Configuration, h.block.Header.Hash()
	for _, sender := range configuration.ListReplicas() {
		signature, ok := h.unverifiedSignatures[sender]
		if _, isKnown := h.signatures[sender]; !ok || isKnown {
			continue
		}
		if signer, _ := configuration.GetServer(sender); signer.PublicKey.Verify(hash, signature) {
			h.signatures[sender] = signature
		} else {
			r.Recorder.RaiseAlarm(telemetry.AlarmInvalidMessage, sender.Group, fmt.Sprintf("%s did not sign block %s at height %d", signer.Name, hash, h.block.Header.Height))
		}
	}
	clear(h.unverifiedSignatures)
	certificate, isComplete := ledger.NewCertificate(configuration, h.signatures)
	if !isComplete {
		return false
	}
	block := *h.block
	block.Certificate = certificate
	tip, err := r.tip.Extend(&block)
	if err != nil {
		panic(fmt.Sprintf("block %d was certified and does not verify: %v", block.Header.Height, err))
	}
	r.Recorder.RecordStage(telemetry.StageCertify, configuration, block.Header.Round)
	r.output.Block, r.output.Tip = &block, tip
	r.hasCertified = r.hasCertified || hasSameReplicas(configuration, tip.Configuration)
	return r.CommitBlock(&block, tip)
}
