package writer

import (
	"crypto/ed25519"
	"errors"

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
	item, err := t.findItem(id)
	if errors.Is(err, ErrNotFound) {
		archived, err := t.findArchivedItem(id)
		return archived.Status, err
	}
	if err != nil {
		return Status{}, err
	}
	return t.buildStatus(&item), nil
}

func (t *tracker) findItem(id ledger.Hash) (outbox.Item, error) {
	t.sender.locateLoadedRequests()
	item, err := t.outbox.FindItem(id)
	if err == nil && !item.HasID(id) && (item.Request.Kind == outbox.KindPack || id == item.IdempotencyKey) {
		return outbox.Item{}, ErrNotFound
	}
	return item, err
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

func (t *tracker) buildStatus(item *outbox.Item) Status {
	item, isCancelling, _ := t.resolveItem(item) // a damaged source has its own alarm, and the item waits for its repair
	stored := item.Request
	status := Status{
		ID: item.ID, RecordID: item.RecordID, EntryIDs: stored.ListEntryIDs(),
		State:    computeState(item.GetOutcome(), &stored.Progress, t.store.Tip().Height),
		Attempts: int(stored.Progress.Attempts), Collisions: int(stored.Progress.Collisions),
		IsPublic: stored.Kind == outbox.KindPublic, Recipients: stored.Recipients, SubmittedAt: toTime(item.GetSubmissionTime()), Time: toTime(item.GetTime()),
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
		last := stored.Progress.GetLastLocation()
		status.Location = store.Location{Height: last.Height, Round: last.Round, Index: last.Index}
		if record, isArchived, _ := t.findArchivedRecord(item); isArchived { // a damaged archive has its own alarm
			status.markArchived(&record)
		}
	default:
		status.Reason = ReasonStoring
		if isCancelling {
			status.Reason = ReasonCancelling
		} else if item.GetOutcome() == outbox.OutcomePending {
			status.Reason = t.sender.getWaitingReason(stored.Number)
		}
		status.Detail = waitingDetails[status.Reason]
	}
	return status
}

// GetItem is GetStatus with the body.
func (t *tracker) GetItem(id ledger.Hash) (Item, error) {
	stored, err := t.findItem(id)
	if errors.Is(err, ErrNotFound) {
		return t.findArchivedItem(id)
	}
	if err != nil {
		return Item{}, err
	}
	return t.buildItem(&stored, t.buildStatus(&stored))
}

func (t *tracker) buildItem(stored *outbox.Item, status Status) (item Item, err error) {
	item = Item{Status: status, Body: stored.Body}
	switch entries := stored.Request.Entries; {
	case item.Body != nil || len(entries) == 0:
	case entries[0].Payload != nil:
		item.Body, err = t.migrated.readBody(stored.Request)
	default:
		record, err := t.sent.findRecord(stored.RecordID)
		if err != nil && !errors.Is(err, archive.ErrNotFound) {
			return Item{}, err
		}
		item.Body, item.IsPublic = record.Body, item.IsPublic || record.IsPublic
	}
	return item, err
}

// GetOneTimeKey returns the private key of an entry, or ErrNotFound.
func (t *tracker) GetOneTimeKey(entryID ledger.Hash) (ed25519.PrivateKey, error) {
	item, err := t.outbox.FindItem(entryID)
	if err != nil {
		return nil, err
	}
	seed := findKeySeed(item.Request, entryID)
	if seed == [32]byte{} && item.Request.Kind == outbox.KindPublic { // entryID may be an alternate ID
		for _, candidate := range t.keys.listPublicSeeds(&item.StoredSubmission) {
			if newEntry(candidate, item.Body).ID == entryID {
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
