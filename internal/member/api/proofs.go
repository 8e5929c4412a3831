package api

import (
	"errors"
	"net/http"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/member/private/writer"
	"meridian.example/meridian/ledger"
)

func (s *Service) getReceipt(r *request) error {
	id := r.parseID()
	return s.serveRead(r, s.newLedgerSource(), func() (answer, error) {
		receipt, err := s.buildReceipt(id)
		return answer{value: receipt, certainty: always}, err
	})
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

func (s *Service) proveAuthorship(r *request) error {
	id := r.parseID()
	var body client.AuthorshipRequest
	if err := r.readJSON(&body); err != nil {
		return err
	}
	if size := len(body.Statement); size > client.MaxStatementSize {
		return newError(http.StatusRequestEntityTooLarge, "statement has %d bytes, limit is %d", size, client.MaxStatementSize)
	}
	return s.serveRead(r, s.newLedgerSource(), func() (answer, error) {
		receipt, err := s.buildAuthorshipProof(id, body.Statement)
		return answer{value: receipt}, err
	})
}

func (s *Service) buildAuthorshipProof(id ledger.Hash, statement string) (*ledger.Receipt, error) {
	// The key is selected first, so that the receipt's transitions include its rotation.
	configuration := s.store.Tip().Configuration
	index, memberKey, err := s.findOwnMember(configuration)
	if err != nil {
		return nil, err
	}
	receipt, err := s.buildReceipt(id)
	if err != nil {
		return nil, err
	}
	oneTimeKey, err := s.writer.GetOneTimeKey(id)
	if errors.Is(err, writer.ErrNotFound) {
		return nil, newError(http.StatusNotFound, "this node's outbox has no one-time key for entry %s", id)
	} else if err != nil {
		return nil, err
	}
	receipt.AddAuthorship(oneTimeKey, memberKey, configuration.Members[index].Name, statement)
	return receipt, nil
}

func (s *Service) listRecordReceipts(r *request) error {
	id := r.parseID()
	return s.serveRead(r, s.newInboxSource(), func() (answer, error) {
		status, err := s.findStatus(id)
		if status.State == client.StateUnknown {
			status.EntryIDs, err = s.inbox.FindEntryIDs(id)
		}
		if err != nil {
			return answer{}, err
		}
		if len(status.EntryIDs) == 0 {
			return answer{}, newError(http.StatusNotFound, "record %s is neither in this node's outbox nor in its inbox", id)
		}
		receipts := make([]*ledger.Receipt, len(status.EntryIDs))
		for index, entryID := range status.EntryIDs {
			if receipts[index], err = s.buildReceipt(entryID); err != nil {
				return answer{}, err
			}
		}
		return answer{value: longList[*ledger.Receipt]{"receipts", receipts}, certainty: always}, nil
	})
}

func (s *Service) getCheckpoint(r *request) error {
	return s.serveRead(r, s.newLedgerSource(), func() (answer, error) {
		if s.store.Tip().Height == 0 {
			return answer{}, newError(http.StatusNotFound, "this node has not verified a block yet")
		}
		checkpoint, err := s.store.GetCheckpoint()
		return answer{value: checkpoint}, err
	})
}
