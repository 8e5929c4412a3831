package api

import (
	"cmp"
	"errors"
	"io"
	"net/http"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/writer"
	"meridian.example/meridian/ledger"
)

// serveProof answers with the result of prove for the ledger's ID of the path's record or
// entry, which must not be an unsaved submission.
func (s *Service) serveProof(r *request, prove func(id ledger.Hash) (answer, error)) error {
	id := r.parseID()
	return s.serveRead(r, s.newRecordSource(componentsAll), func() (answer, error) {
		// The status is read first, so that "saved but absent" can only mean pruned.
		status, err := s.findStatus(id)
		switch {
		case err != nil:
			return answer{}, err
		case client.State(status.State).IsPending():
			return answer{}, newError(http.StatusConflict, "%s is %s and not yet saved; GET /v1/entries/{id}?wait=30s blocks until it is", id, status.State)
		case status.State != writer.StateSaved && status.State != stateUnknown:
			return answer{}, newError(http.StatusConflict, "%s is %s, so it has no proof", id, status.State)
		}
		result, err := prove(status.RecordID)
		if err != nil && convertError(err).StatusCode == http.StatusNotFound && status.State == writer.StateSaved {
			err = newError(http.StatusGone, "%s is saved at height %d, but this node no longer has its proof: %v", id, status.Location.Height, err)
		}
		return result, err
	})
}

func (s *Service) getReceipt(r *request) error {
	return s.serveProof(r, func(id ledger.Hash) (answer, error) {
		receipt, isFinal, err := s.buildReceipt(id)
		if isFinal {
			return newFinalAnswer(receipt, err)
		}
		return answer{value: receipt}, err
	})
}

// buildReceipt proves a whole record of this member, or any entry of the retained blocks.
// The result is not final while the scans may still find that the entry begins a record.
func (s *Service) buildReceipt(id ledger.Hash) (_ *ledger.Receipt, isFinal bool, _ error) {
	receipt, err := s.mergeArchives(componentsAll).GetReceipt(id)
	if !errors.Is(err, archive.ErrNotFound) {
		return receipt, true, err
	}
	location, isFound, err := s.store.FindEntry(id)
	if !isFound {
		return nil, false, cmp.Or(err, newError(http.StatusNotFound, "entry %s is not in this node's ledger copy, which starts at height %d", id, s.store.FirstHeight()))
	}
	block, err := s.readBlock(location.Height)
	if err != nil {
		return nil, false, err
	}
	tip := s.store.Tip()
	receipt, err = ledger.NewReceipt(tip.LedgerID, s.store.GetTransitions(tip.Height), block, location.Index)
	return receipt, !looksRandom(block.Entries[location.Index].Payload), err
}

func (s *Service) listRecordReceipts(r *request) error {
	return s.serveProof(r, func(id ledger.Hash) (answer, error) {
		if _, err := s.findArchivedRecord(id); err != nil {
			return answer{}, err
		}
		receipts, err := s.mergeArchives(componentsAll).ListEntryReceipts(id)
		return newFinalAnswer(newListStream("receipts", receipts), err)
	})
}

func (s *Service) proveAuthorship(r *request) error {
	var body client.AuthorshipRequest
	if err := r.readJSON(&body); err != nil {
		return err
	}
	if size := len(body.Statement); size > client.MaxStatementSize {
		return newError(http.StatusRequestEntityTooLarge, "statement has %d bytes, limit is %d", size, client.MaxStatementSize)
	}
	return s.serveProof(r, func(id ledger.Hash) (answer, error) {
		receipt, err := s.buildAuthorshipProof(id, body.Statement)
		return answer{value: receipt}, err
	})
}

func (s *Service) buildAuthorshipProof(id ledger.Hash, statement string) (*ledger.Receipt, error) {
	// The configuration is read first, so that the receipt's transitions lead to it.
	configuration := s.store.Tip().Configuration
	receipt, _, err := s.buildReceipt(id)
	if err != nil {
		return nil, err
	}
	if receipt.Record != nil && receipt.Record.Pack != nil {
		return nil, newError(http.StatusConflict, "record %s is packed with others, so only its disclosure proves the author", id)
	}
	oneTimeKey, err := s.node.Writer().GetOneTimeKey(receipt.ID())
	if errors.Is(err, writer.ErrNotFound) {
		return nil, newError(http.StatusNotFound, "this node's outbox has no one-time key for entry %s", id)
	} else if err != nil {
		return nil, err
	}
	for _, memberKey := range s.options.Keyring.SigningKeys {
		if index, isMember := configuration.FindMember(ledger.GetPublicKey(memberKey)); isMember {
			receipt.AddAuthorship(oneTimeKey, memberKey, configuration.Members[index].Name, statement)
			return receipt, nil
		}
	}
	return nil, newError(http.StatusConflict, "configuration %d has no member with one of this node's signing keys", configuration.Sequence)
}

func (s *Service) discloseRecord(r *request) error {
	return s.serveProof(r, func(id ledger.Hash) (answer, error) {
		_, err := s.findArchivedRecord(id)
		return newFinalAnswer(jsonStream(func(output io.Writer) error { return s.mergeArchives(componentsAll).DiscloseRecord(output, id) }), err)
	})
}

func (s *Service) discloseRecords(r *request) error {
	filter := r.parseFilter("counterparty")
	if r.parseErr == nil && filter == (client.RecordFilter{}) {
		return newError(http.StatusBadRequest, "no filter is set, which would disclose every record: pass query, counterparty, direction, since or until")
	}
	search := s.newRecordSearch(filter)
	return s.serveRead(r, s.newRecordSource(search.components), func() (answer, error) {
		return answer{value: jsonStream(func(output io.Writer) error {
			err := search.getReader().WriteDisclosure(output, search.listRecords(r.Context()))
			if errors.Is(err, archive.ErrNotFound) {
				return newError(http.StatusNotFound, "no sealed record matches the filter")
			}
			return err
		})}, nil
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
