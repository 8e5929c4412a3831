package writer

import (
	"cmp"
	"math/bits"

	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/internal/member/private/release"
	"meridian.example/meridian/ledger"
)

// stage is the state of a pending request in this process. docs/outbox.md has the diagram, and
// queue.setStage is the only function that changes it.
type stage uint8

const (
	// stageRecovering: no block up to the cursor saves or cancels it, and the recovery reads the later ones.
	stageRecovering stage = iota
	// stageUnchecked: another process may have saved or cancelled it, and the decider must look it up.
	stageUnchecked
	// stageMissingKey: only an entry secret that the key file lacks can tell its past.
	stageMissingKey
	// stageStopping: its past is known, and the decider must apply a cancellation or a revocation.
	stageStopping
	// stageReady: the planner packs it, and only packs of ready requests are sent.
	stageReady
	// stageFinished: the outbox has its outcome.
	stageFinished
	stageCount
)

// priority orders the requests that do not wait for each other; the lowest goes first.
type priority uint8

const (
	prioritySingle priority = iota
	priorityTombstone
	priorityBatch
	priorityTransfer
	priorityLongTransfer
	priorityCount
)

// recipientMask has bit i set for request.recipients[i]. A request without recipients has one bit.
type recipientMask = uint8

// request is the memory of a pending outbox.Request.
type request struct {
	number, sequence uint64
	// position is its time of submission, or that of another single request after an exchange.
	position release.Position
	// uncheckedTime is outbox.Pending.UncheckedTime.
	uncheckedTime int64
	// orderingKey, unless 0, names the lane in which the request stays until it is finished.
	orderingKey uint64
	recipients  []string
	// entryID is zero for a record.
	entryID ledger.Hash
	// packs holds the unfinished packs with a copy of the request.
	packs []*pack
	// transfer is nil unless the request belongs to a document.
	transfer *transfer
	// These are those of outbox.Pending.
	bodySize, compressedSize int32

	kind     outbox.Kind
	priority priority
	stage    stage
	// savedMask has the recipients of its saved packs, and packedMask also those of packs.
	savedMask, packedMask recipientMask
	// isInRuns means that the request is in the lane of each recipient outside packedMask.
	isInRuns bool
	// isEligible means that queue.eligible lists it.
	isEligible bool
	// isListHead means that it is among the first entries of the lists that were submitted for its round.
	isListHead bool
	// hasForeignCopy means that the archive has a copy for some recipients, which savedMask may lack.
	hasForeignCopy bool
	// These copy the fields of the outbox.
	isCancelRequested, isPartlySaved, hasAttempts bool
}

func (r *request) getFullMask() recipientMask { return 1<<max(len(r.recipients), 1) - 1 }

func (r *request) getUnpackedMask() recipientMask { return r.getFullMask() &^ r.packedMask }

// selectRecipients returns the names in mask.
func (r *request) selectRecipients(mask recipientMask) (names []string) {
	if mask == r.getFullMask() {
		return r.recipients
	}
	for index, name := range r.recipients {
		if mask>>index&1 == 1 {
			names = append(names, name)
		}
	}
	return names
}

// computeMask returns the mask of the recipients for which isSelected holds.
func (r *request) computeMask(isSelected func(name string) bool) (mask recipientMask) {
	for index, name := range r.recipients {
		if isSelected(name) {
			mask |= 1 << index
		}
	}
	return mask
}

// estimateEntryCount anticipates what only sealing tells.
func (r *request) estimateEntryCount() int {
	return 1 + max(int(r.bodySize)-1, 0)/ledger.MaxPayloadSize
}

// isCancelling reports whether a cancellation is stored and has not come too late.
func (r *request) isCancelling() bool { return r.isCancelRequested && !r.isPartlySaved }

func (r *request) hasAttemptInFlight() bool {
	for _, p := range r.packs {
		if p.inFlightCount > 0 {
			return true
		}
	}
	return false
}

// compareSequences is the order of submission. Tombstones and markers have no sequence.
func compareSequences(a, b *request) int {
	return cmp.Or(cmp.Compare(a.sequence, b.sequence), cmp.Compare(a.number, b.number))
}

// deferralPerRecipient is the number of sequences by which each served recipient defers the other copies
// of a split record. The shared stream of a list thus goes first, and each smaller stream then has all
// its records. It exceeds the default size of the outbox.
const deferralPerRecipient = 1 << 14

// compareUrgency is the order in which the planner tries the eligible requests of one priority.
func compareUrgency(a, b *request) int {
	getRank := func(r *request) uint64 {
		if r.transfer != nil { // A small document does not wait for a large one.
			return uint64(r.transfer.Size)
		} else if r.priority != priorityBatch {
			return r.sequence
		}
		return r.sequence + deferralPerRecipient*uint64(bits.OnesCount8(r.packedMask))
	}
	return cmp.Or(cmp.Compare(getRank(a), getRank(b)), cmp.Compare(a.number, b.number))
}
