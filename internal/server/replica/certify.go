package replica

import (
	"fmt"

	"meridian.example/meridian/internal/crypto/envelope"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/consensus"
	"meridian.example/meridian/internal/server/telemetry"
	"meridian.example/meridian/ledger"
)

// releaseShares sends this group's decryption shares for a decision that is on
// disk. It is the only use of the group's secret key.
func (r *Replica) releaseShares(h *height, decision *consensus.Decision) {
	configuration, group := r.tip.Configuration, r.identity.Self.Group
	decided, err := verifyProposal(r.tip, decision.Value.Data)
	if err == nil {
		encryption := envelope.Context{LedgerID: r.tip.LedgerID, Round: decided.candidate.Round, Key: configuration.JointKey()}
		h.batch, err = envelope.NewBatch(encryption, decided.candidate.Ciphertexts)
	}
	if err != nil {
		panic(fmt.Sprintf("a quorum of every group decided an invalid proposal at height %d: %v", r.tip.Height+1, err))
	}
	h.decided, h.proposer = decided, decision.Value.Proposer
	r.Recorder.RecordStage(telemetry.StageOrder, configuration, decided.candidate.Round)
	r.OnDecision(&decided.candidate)

	key := r.FindGroupKey(configuration.Groups[group].EncryptionKey)
	if key == nil {
		r.Recorder.RaiseAlarm(telemetry.AlarmMissingKey, group, "key_files lacks the group's current encryption key: add it and restart this replica")
		return
	}
	if h.ownShares, err = h.batch.CreateShares(int(group), key); err != nil {
		panic(fmt.Sprintf("create the decryption shares of height %d: %v", r.tip.Height+1, err))
	}
	r.sendCertification(h, &protocol.HeightMessage{Shares: h.ownShares})
}

func (r *Replica) sendCertification(h *height, message *protocol.HeightMessage) {
	message.Height, h.nextResendTime = r.tip.Height+1, r.Host.Now()+resendInterval
	r.broadcast(&protocol.Message{Height: message})
}

func (r *Replica) resendCertification(h *height) {
	if h.batch == nil || r.Host.Now() < h.nextResendTime {
		return
	}
	message := &protocol.HeightMessage{Shares: h.ownShares}
	if signature, ok := h.signatures[r.identity.Self]; ok {
		message.Signature = &signature
	}
	r.sendCertification(h, message)
}

// collectShares verifies the shares that are still needed, and reports whether
// all three groups' shares are known.
func (r *Replica) collectShares(h *height) bool {
	for _, sender := range r.tip.Configuration.ListReplicas() {
		shares, ok := h.unverifiedShares[sender]
		if !ok || h.batch.HasShares(int(sender.Group)) {
			continue
		}
		if err := h.batch.AddShares(int(sender.Group), shares); err != nil {
			r.Recorder.RaiseAlarm(telemetry.AlarmInvalidMessage, sender.Group, fmt.Sprintf("replica %d at height %d: %v", sender.Index, r.tip.Height+1, err))
		}
	}
	clear(h.unverifiedShares)
	return h.batch.HasShares(0) && h.batch.HasShares(1) && h.batch.HasShares(2)
}

// buildBlock decrypts the decided batch. Every replica gets the same block.
func (r *Replica) buildBlock(h *height) (*ledger.Block, *protocol.BatchKeys) {
	block, candidate := &ledger.Block{Change: h.decided.change}, &h.decided.candidate
	keys := &protocol.BatchKeys{Round: candidate.Round, Keys: make([]byte, len(candidate.Ciphertexts)*envelope.CipherKeySize)}
	var ids []ledger.Hash
	isIncluded := map[ledger.Hash]bool{}
	for _, plaintext := range h.batch.Decrypt() {
		entry := ledger.Entry{PublicKey: plaintext.PublicKey, Payload: plaintext.Payload}
		id := entry.ID()
		if _, isRecent := r.history.entryIDs[id]; !isRecent && !isIncluded[id] {
			block.Entries, ids, isIncluded[id] = append(block.Entries, entry), append(ids, id), true
			copy(keys.Keys[plaintext.Index*envelope.CipherKeySize:], plaintext.CipherKey[:])
		}
	}
	block.Header = ledger.Header{
		Height:                r.tip.Height + 1,
		Round:                 candidate.Round,
		PreviousHash:          r.tip.Hash,
		EntriesRoot:           ledger.ComputeEntriesRoot(ids),
		EntryCount:            uint32(len(ids)),
		ParticipantCount:      candidate.ParticipantCount,
		Admission:             r.history.schedule.ComputeNext(r.tip.Configuration.Parameters, candidate.Round, candidate.Load),
		Proposer:              h.proposer,
		ConfigurationHash:     r.tip.Configuration.Hash(),
		NextConfigurationHash: h.decided.nextConfiguration.Hash(),
		ChangeHash:            block.Change.Hash(),
	}
	return block, keys
}

// signBlock syncs the block to disk and then sends this replica's signature.
func (r *Replica) signBlock(h *height) {
	block := r.findSavedBlock()
	if block == nil {
		var keys *protocol.BatchKeys
		block, keys = r.buildBlock(h)
		if !r.checkStorage(r.Storage.saveState(r.Storage.state.Consensus, block)) {
			return
		}
		r.SendToWorkers(&protocol.Message{BatchKeys: keys})
	}
	signature := ledger.Sign(r.identity.Key, block.Header.Hash())
	h.block, h.signatures[r.identity.Self] = block, signature
	r.sendCertification(h, &protocol.HeightMessage{Signature: &signature})
	r.Recorder.RecordStage(telemetry.StageDecrypt, r.tip.Configuration, block.Header.Round)
}

// collectSignatures commits the block once a majority of every group has signed it.
func (r *Replica) collectSignatures(h *height) {
	if len(h.unverifiedSignatures) == 0 {
		return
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
		return
	}
	block := *h.block
	block.Certificate = certificate
	tip, err := r.tip.Extend(&block)
	if err != nil {
		panic(fmt.Sprintf("block %d was certified and does not verify: %v", block.Header.Height, err))
	}
	r.Recorder.RecordStage(telemetry.StageCertify, configuration, block.Header.Round)
	r.CommitBlock(&block, tip)
}
