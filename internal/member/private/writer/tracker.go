package writer

import (
	"crypto/ed25519"
	"errors"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/ledger"
)

// tracker answers what became of a submission, for every endpoint and for the other parts of
// the writer. It combines the outbox, the sender's queue and, for what an old or empty outbox
// lacks, the ledger and the archive (repetition.go).
type tracker struct {
	outbox   *outbox.Outbox
	store    *store.Store
	sent     *sentArchive
	keys     *keySource
	roster   *roster
	coverage *coverageMap
	migrated *migratedReader
	sender   *sender
	branch   *branchGuard
	// getCurrentTip is Options.GetCurrentTip.
	getCurrentTip func() (ledger.Tip, error)
}

// GetStatus returns the status of the submission that has id as its ID or record ID or,
// unless it is packed, as an entry ID; or ErrNotFound. It also finds a record that was saved
// before the outbox was lost, and never waits for an fsync.
func (t *tracker) GetStatus(id ledger.Hash) (Status, error) {
	stored, err := t.findRequest(id)
	if errors.Is(err, ErrNotFound) {
		archived, err := t.findArchivedItem(id)
		return archived.Status, err
	}
	if err != nil {
		return Status{}, err
	}
	return t.buildStatus(stored), nil
}

func (t *tracker) findRequest(id ledger.Hash) (*outbox.Request, error) {
	t.sender.locateLoadedRequests()
	stored, err := t.outbox.FindRequest(id)
	if err != nil || stored.HasID(id) {
		return stored, err
	}
	if isPacked := stored.Kind == outbox.KindSealed && len(stored.Entries) > 0 && stored.Entries[0].ID != stored.RecordID; isPacked || id == stored.IdempotencyKey {
		return nil, ErrNotFound
	}
	return stored, nil
}

func (t *tracker) findArchivedItem(id ledger.Hash) (Item, error) {
	record, err := t.sent.findRecord(id)
	if errors.Is(err, archive.ErrNotFound) {
		return Item{}, ErrNotFound
	}
	if err != nil {
		return Item{}, err
	}
	item := Item{Status: Status{ID: id}, Body: record.Body}
	item.markArchived(&record)
	return item, nil
}

func (t *tracker) buildStatus(stored *outbox.Request) Status {
	stored, isCancelling, _ := t.resolveRequest(stored) // a damaged source has its own alarm, and the request waits for its repair
	status := Status{
		ID: stored.ID, RecordID: stored.RecordID, EntryIDs: stored.ListEntryIDs(),
		State:    computeState(&stored.Progress, t.store.Tip().Height),
		Attempts: int(stored.Progress.Attempts), Collisions: int(stored.Progress.Collisions),
		IsPublic: stored.Kind == outbox.KindPublic, Recipients: stored.Recipients, Fields: stored.Fields, SubmittedAt: toTime(stored.SubmittedAt), Time: toTime(stored.GetTime()),
	}
	if status.State == StateSaved && t.branch.mayBeDiscarded(stored) {
		status.State = StateSubmitted
	}
	switch status.State {
	case StateCancelled:
		status.EntryIDs = nil
	case StateFailed, StateUnverifiable:
		status.Reason, status.Detail = Reason(stored.Failure.Reason), stored.Failure.Detail
	case StateSaved:
		last := stored.Progress.Location
		status.Location = store.Location{Height: last.Height, Round: last.Round, Index: last.Index}
		if record, isArchived, _ := t.findArchivedRecord(stored); isArchived { // a damaged archive has its own alarm
			status.markArchived(&record)
		} else {
			status.EntryIDs = t.sender.listEntryIDs(stored)
		}
	default:
		status.Reason = ReasonStoring
		if isCancelling {
			status.Reason = ReasonCancelling
		} else if stored.Progress.Outcome == outbox.OutcomePending {
			status.Reason = t.sender.getWaitingReason(stored.Number)
			t.sender.addTransferProgress(&status, stored)
		}
		status.Detail = waitingDetails[status.Reason]
	}
	return status
}

// GetItem is GetStatus with the body.
func (t *tracker) GetItem(id ledger.Hash) (Item, error) {
	stored, err := t.findRequest(id)
	if errors.Is(err, ErrNotFound) {
		return t.findArchivedItem(id)
	}
	if err != nil {
		return Item{}, err
	}
	return t.buildItem(stored, t.buildStatus(stored))
}

func (t *tracker) buildItem(stored *outbox.Request, status Status) (item Item, err error) {
	item = Item{Status: status, Body: stored.Body}
	switch entries := stored.Entries; {
	case item.Body != nil:
	case len(entries) > 0 && entries[0].Payload != nil:
		item.Body, err = t.migrated.readBody(stored)
	case stored.Progress.Outcome != outbox.OutcomeCertified:
	default:
		record, err := t.sent.findRecord(stored.RecordID)
		if err != nil && !errors.Is(err, archive.ErrNotFound) {
			return Item{}, err
		}
		item.Body, item.IsPublic = record.Body, item.IsPublic || record.IsPublic
	}
	return item, err
}

// GetOneTimeKey returns the private key of an entry of this member, or ErrNotFound.
func (t *tracker) GetOneTimeKey(saved ledger.Entry) (ed25519.PrivateKey, error) {
	if seed, isOwn := seal.RecoverKeySeed(t.keys.ledgerID, t.keys.secrets, saved); isOwn {
		return ed25519.NewKeyFromSeed(seed[:]), nil
	}
	return t.GetStoredKey(saved.ID())
}

// GetStoredKey returns the private key of an entry whose seed the outbox has, or ErrNotFound.
func (t *tracker) GetStoredKey(entryID ledger.Hash) (ed25519.PrivateKey, error) {
	stored, err := t.outbox.FindRequest(entryID)
	if err != nil {
		return nil, err
	}
	seed := findKeySeed(stored, entryID)
	if seed == [32]byte{} && stored.Kind == outbox.KindPublic { // entryID may be an alternate ID
		for _, candidate := range t.keys.listPublicSeeds(&stored.Submission) {
			if newEntry(candidate, stored.Body).ID == entryID {
				seed = candidate
			}
		}
	}
	if seed == [32]byte{} {
		return nil, ErrNotFound
	}
	return ed25519.NewKeyFromSeed(seed[:]), nil
}

// findKeySeed returns zeros unless stored has the seed of the entry.
func findKeySeed(stored *outbox.Request, entryID ledger.Hash) [32]byte {
	for _, entry := range stored.Entries {
		if entry.ID == entryID {
			return entry.KeySeed
		}
	}
	return [32]byte{}
}
