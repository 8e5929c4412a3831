package api

import (
	"context"
	"errors"
	"net/http"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/member/private/writer"
	"meridian.example/meridian/ledger"
)

func (s *Service) getReceipt(w http.ResponseWriter, r *http.Request) error {
	id, err := parseID(r)
	if err != nil {
		return err
	}
	receipt, err := s.buildReceipt(id)
	if code := client.GetStatusCode(err); code == http.StatusNotFound || code == http.StatusGone {
		if err = s.waitForLedger(r.Context()); err == nil {
			receipt, err = s.buildReceipt(id)
		}
	}
	if err != nil {
		return err
	}
	return s.writeJSON(w, http.StatusOK, receipt)
}

// buildReceipt proves any entry of the retained ledger, whoever wrote it.
func (s *Service) buildReceipt(id ledger.Hash) (*ledger.Receipt, error) {
	// The status is read first, so that "saved but absent" can only mean pruned.
	status, err := s.findStatus(id)
	if err != nil {
		return nil, err
	}
	location, isFound, err := s.store.FindEntry(id)
	switch {
	case err != nil:
		return nil, err
	case isFound:
	case status.State == client.StateUnknown:
		return nil, newError(http.StatusNotFound, "entry %s is not in this node's ledger copy, which starts at height %d", id, s.store.FirstHeight())
	case status.State == client.StateSaved:
		return nil, newError(http.StatusGone, "entry %s is saved below height %d, the first that this node retains", id, s.store.FirstHeight())
	default:
		return nil, newError(http.StatusConflict, "entry %s is %s and not yet saved; GET /v1/entries/{id}?wait=30s blocks until it is", id, status.State)
	}
	block, err := s.readBlock(location.Height)
	if err != nil {
		return nil, err
	}
	tip := s.store.Tip()
	return ledger.NewReceipt(tip.LedgerID, s.store.GetTransitions(tip.Height), block, location.Index)
}

func (s *Service) proveAuthorship(w http.ResponseWriter, r *http.Request) error {
	id, err := parseID(r)
	if err != nil {
		return err
	}
	var request client.AuthorshipRequest
	if err := s.readJSON(w, r, &request); err != nil {
		return err
	}
	if size := len(request.Statement); size > client.MaxStatementSize {
		return newError(http.StatusRequestEntityTooLarge, "statement has %d bytes, limit is %d", size, client.MaxStatementSize)
	}
	// The key is selected first, so that the receipt's transitions include its rotation.
	configuration := s.store.Tip().Configuration
	index, memberKey, err := s.findOwnMember(configuration)
	if err != nil {
		return err
	}
	receipt, err := s.buildReceipt(id)
	if err != nil {
		return err
	}
	s.pause()
	oneTimeKey, err := s.writer.GetOneTimeKey(id)
	if errors.Is(err, writer.ErrNotFound) {
		return newError(http.StatusNotFound, "this node's outbox has no one-time key for entry %s", id)
	} else if err != nil {
		return err
	}
	receipt.AddAuthorship(oneTimeKey, memberKey, configuration.Members[index].Name, request.Statement)
	return s.writeJSON(w, http.StatusOK, receipt)
}

func (s *Service) listRecordReceipts(w http.ResponseWriter, r *http.Request) error {
	id, err := parseID(r)
	if err != nil {
		return err
	}
	status, err := s.findStatus(id)
	if status.State == client.StateUnknown {
		status.EntryIDs, err = s.findReceivedEntryIDs(r.Context(), id)
	}
	if err != nil {
		return err
	}
	if len(status.EntryIDs) == 0 {
		return newError(http.StatusNotFound, "record %s is neither in this node's outbox nor in its inbox", id)
	}
	receipts := make([]*ledger.Receipt, len(status.EntryIDs))
	for index, entryID := range status.EntryIDs {
		if receipts[index], err = s.buildReceipt(entryID); err != nil {
			return err
		}
	}
	return writeJSONList(s, w, http.StatusOK, "receipts", receipts)
}

func (s *Service) findReceivedEntryIDs(ctx context.Context, id ledger.Hash) ([]ledger.Hash, error) {
	if entryIDs, err := s.inbox.FindEntryIDs(id); err != nil || len(entryIDs) > 0 {
		return entryIDs, err
	}
	if err := s.waitForInbox(ctx); err != nil {
		return nil, err
	}
	return s.inbox.FindEntryIDs(id)
}

func (s *Service) getCheckpoint(w http.ResponseWriter, _ *http.Request) error {
	if s.store.Tip().Height == 0 {
		return newError(http.StatusNotFound, "this node has not verified a block yet")
	}
	checkpoint, err := s.store.GetCheckpoint()
	if err != nil {
		return err
	}
	return s.writeJSON(w, http.StatusOK, checkpoint)
}
