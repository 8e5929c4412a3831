package api

import (
	"cmp"
	"errors"
	"io"
	"net/http"
	"slices"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/writer"
	"meridian.example/meridian/ledger"
)

// proofHandler serves receipts, disclosures and checkpoints.
type proofHandler struct {
	freshReader
	keyring *config.Keyring
}

// serveProof answers with the result of prove for the ledger's ID of the path's record or
// entry, which must not be an unsaved submission.
func (h proofHandler) serveProof(r *request, prove func(id ledger.Hash) (answer, error)) error {
	id, trustedHeight := r.parseID(), r.parseTrustedHeight()
	return h.serveRead(r, h.newRecordSource(componentsAll), func() (answer, error) {
		// The status is read first, so that "saved but absent" can only mean pruned.
		status, err := h.findStatus(id)
		switch {
		case err != nil:
			return answer{}, err
		case client.State(status.State).IsPending():
			return answer{}, newError(http.StatusConflict, "%s is %s and not yet saved; GET /v1/entries/{id}?wait=30s blocks until it is", id, status.State)
		case status.State != writer.StateSaved && status.State != stateUnknown:
			return answer{}, newError(http.StatusConflict, "%s is %s, so it has no proof", id, status.State)
		}
		provedID := status.RecordID
		if slices.Contains(status.EntryIDs, id) {
			provedID = id
		}
		result, err := prove(provedID)
		if err != nil && convertError(err).StatusCode == http.StatusNotFound && status.State == writer.StateSaved {
			err = newError(http.StatusGone, "%s is saved at height %d, but this node no longer has its proof: %v", id, status.Location.Height, err)
		}
		if err == nil {
			result.value = omitTransitions(result.value, trustedHeight)
		}
		return result, err
	})
}

func (r *request) parseTrustedHeight() uint64 {
	return r.parseHeight("trusted_height", r.query.Get("trusted_height"))
}

// omitTransitions returns the response for a receipt or a list of them, and any other proof as it is.
func omitTransitions(proof any, trustedHeight uint64) any {
	switch receipts := proof.(type) {
	case *ledger.Receipt:
		receipts.OmitTransitions(trustedHeight)
	case []*ledger.Receipt:
		for _, receipt := range receipts {
			receipt.OmitTransitions(trustedHeight)
		}
		return newListStream("receipts", receipts)
	}
	return proof
}

func (h proofHandler) getReceipt(r *request) error {
	allowsLinkedEntries := r.parseBool("allow_linked_entries")
	err := h.serveProof(r, func(id ledger.Hash) (answer, error) {
		receipt, isFinal, err := h.buildReceipt(id)
		if err == nil && !allowsLinkedEntries && receipt.IsCommitmentOnly() && receipt.Record.EntryCount > 1 {
			err = newError(http.StatusConflict, "%s is in a pack of version 1, so its receipt links %d entries, which can identify their author; "+
				"to accept that, run 'meridian receipt' with --allow-linked-entries, or pass allow_linked_entries=true", id, receipt.Record.EntryCount)
		}
		return newReceiptAnswer(receipt, isFinal, err)
	})
	// The ID can be that of another member's entry in a later block.
	if err != nil && convertError(err).StatusCode == http.StatusNotFound && h.hasFinalBlock() && !r.parseBool("stale") {
		return newError(http.StatusServiceUnavailable, "%v and ends with this member's revocation at height %d; ask another member's node", err, h.store.Tip().Height)
	}
	return err
}

func newReceiptAnswer(receipt *ledger.Receipt, isFinal bool, err error) (answer, error) {
	if isFinal {
		return newFinalAnswer(receipt, err)
	}
	return answer{value: receipt}, err
}

// buildReceipt proves a whole record or a public entry of this member, or any entry of the retained blocks.
// The result is not final while the scans may still find that the entry begins a record.
func (h proofHandler) buildReceipt(id ledger.Hash) (_ *ledger.Receipt, isFinal bool, _ error) {
	receipt, err := h.mergeArchives(componentsAll).GetReceipt(id)
	if !errors.Is(err, archive.ErrNotFound) {
		return receipt, true, err
	}
	location, isFound, err := h.store.FindEntry(id)
	if outbox := h.node.Writer(); !isFound && err == nil && outbox != nil {
		if receipt, err := outbox.BuildStoredReceipt(id); !errors.Is(err, writer.ErrNotFound) {
			return receipt, true, err
		}
	}
	if !isFound {
		return nil, false, cmp.Or(err, newError(http.StatusNotFound, "entry %s is not in this node's ledger copy, which starts at height %d", id, h.store.FirstHeight()))
	}
	block, err := h.readBlock(location.Height)
	if err != nil {
		return nil, false, err
	}
	tip := h.store.Tip()
	receipt, err = ledger.NewReceipt(tip.LedgerID, h.store.GetTransitions(tip.Height), block, location.Index)
	return receipt, !looksRandom(block.Entries[location.Index].Payload), err
}

func (h proofHandler) listRecordReceipts(r *request) error {
	return h.serveProof(r, func(id ledger.Hash) (answer, error) {
		_, err := h.findArchivedRecord(id)
		if outbox := h.node.Writer(); err != nil && convertError(err).StatusCode == http.StatusNotFound && outbox != nil {
			if receipt, err := outbox.BuildStoredReceipt(id); !errors.Is(err, writer.ErrNotFound) {
				return newFinalAnswer([]*ledger.Receipt{receipt}, err)
			}
		}
		if err != nil {
			return answer{}, err
		}
		receipts, err := h.mergeArchives(componentsAll).ListEntryReceipts(id)
		return newFinalAnswer(receipts, err)
	})
}

func (h proofHandler) proveAuthorship(r *request) error {
	var body client.AuthorshipRequest
	if err := r.readJSON(&body); err != nil {
		return err
	}
	if size := len(body.Statement); size > client.MaxStatementSize {
		return newError(http.StatusRequestEntityTooLarge, "statement has %d bytes, limit is %d", size, client.MaxStatementSize)
	}
	return h.serveProof(r, func(id ledger.Hash) (answer, error) {
		return newReceiptAnswer(h.buildAuthorshipProof(id, body.Statement))
	})
}

func (h proofHandler) buildAuthorshipProof(id ledger.Hash, statement string) (_ *ledger.Receipt, isFinal bool, _ error) {
	// The configuration is read first, so that the receipt's transitions lead to it.
	configuration := h.store.Tip().Configuration
	receipt, isFinal, err := h.buildReceipt(id)
	// Whoever has seen a packed record's receipt can commit to its ID in an entry of their own.
	// The proof is therefore about the entry that the receipt shows, and not about that ID.
	if err == nil && receipt.Record != nil && receipt.Record.Pack != nil {
		receipt, isFinal, err = h.buildReceipt(receipt.Record.GetLastEntry().ID())
	}
	if err != nil {
		return nil, false, err
	}
	oneTimeKey, err := h.node.Writer().GetOneTimeKey(receipt.Entry)
	if errors.Is(err, writer.ErrNotFound) {
		oneTimeKey, err = h.node.Writer().RecoverOneTimeKey(id, receipt.Entry)
	}
	if errors.Is(err, writer.ErrNotFound) {
		return nil, false, newError(http.StatusNotFound, "this node's outbox has no one-time key for entry %s; after the loss of an outbox, repeating the request may recover it", id)
	} else if err != nil {
		return nil, false, err
	}
	for _, memberKey := range h.keyring.SigningKeys {
		// A revoked member stays in the roster, and is still the author of its earlier entries.
		if index := slices.IndexFunc(configuration.Members, func(member ledger.Member) bool { return member.PublicKey == ledger.GetPublicKey(memberKey) }); index >= 0 {
			receipt.AddAuthorship(oneTimeKey, memberKey, configuration.Members[index].Name, statement)
			return receipt, isFinal, nil
		}
	}
	return nil, false, newError(http.StatusConflict, "configuration %d has no member with one of this node's signing keys", configuration.Sequence)
}

func (h proofHandler) discloseRecord(r *request) error {
	return h.serveProof(r, func(id ledger.Hash) (answer, error) {
		archived, err := h.findArchivedRecord(id)
		disclosure := jsonStream(func(output io.Writer) error {
			return h.mergeArchives(componentsAll).WithTrustedHeight(r.parseTrustedHeight()).DiscloseRecord(output, id)
		})
		return answer{value: disclosure, validity: validUnlessForked, archivedHeight: archived.Cursor.Height}, err
	})
}

func (h proofHandler) getCheckpoint(r *request) error {
	return h.serveRead(r, h.newLedgerSource(), func() (answer, error) {
		if h.store.Tip().Height == 0 {
			return answer{}, newError(http.StatusNotFound, "this node has not verified a block yet")
		}
		checkpoint, err := h.store.GetCheckpoint()
		return answer{value: checkpoint}, err
	})
}
