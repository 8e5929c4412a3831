package bench

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"meridian.example/meridian/ledger"
)

// Violations counts the wrong or missing answers of a run.
type Violations struct {
	// Lost entries were accepted by their author's node, and are neither in the ledger nor pending.
	Lost int `json:"lost"`
	// Queued entries were still pending when the run ended, at a node that lacked any block with them.
	// They are missing answers, not wrong ones.
	Queued int `json:"queued"`
	// Unchecked counts the members' tips and the saved entries above the longest ledger copy, and the
	// copies of records whose authors have no result.
	Unchecked int `json:"unchecked"`
	// Duplicated counts the copies of scheduled payloads beyond the first.
	Duplicated int `json:"duplicated"`
	// Misordered entries precede an earlier entry of the same author and ordering key, in the ledger or in an inbox.
	Misordered int `json:"misordered"`
	// Altered entries have their ID with another payload, or the reverse.
	Altered int `json:"altered"`
	// Misreported entries are in the ledger, but their author's node reported
	// another position or never reported them as saved.
	Misreported int `json:"misreported"`
	// Unsubmitted entries were scheduled but have no answer in any result.
	Unsubmitted int `json:"unsubmitted"`
	// DivergentTips counts members and ledger copies that are not on the longest copy, or above it differ from another member.
	DivergentTips int `json:"divergent_tips"`
	// LaggingMembers did not reach the final block. MissingMembers have no result.
	LaggingMembers int `json:"lagging_members"`
	MissingMembers int `json:"missing_members"`
	// Undelivered counts the recipients' inboxes that lack a correct copy of a sealed record.
	Undelivered int `json:"undelivered"`
	// Misdelivered records are in another inbox, or have another body, author, ID or height.
	Misdelivered int `json:"misdelivered"`
}

// Verdict is the outcome of checking a run against the ledger.
type Verdict struct {
	// Submitted entries were accepted by their author's node, and Rejected ones
	// were refused by a full outbox. Saved counts the submitted entries that the
	// ledger holds unaltered.
	Submitted int `json:"submitted"`
	Saved     int `json:"saved"`
	Rejected  int `json:"rejected"`
	// Delivered counts the correct copies of sealed records in their recipients' inboxes.
	Delivered int `json:"delivered"`
	Violations
	// ForeignEntries are in the ledger with a payload that was not scheduled.
	ForeignEntries int `json:"foreign_entries"`
	// OverlappingOrderedEntries were scheduled before their predecessor of the same
	// ordering key was saved. Only they could have been misordered.
	OverlappingOrderedEntries int `json:"overlapping_ordered_entries"`
}

// Err returns an error if there is any violation.
func (v Violations) Err() error {
	if v == (Violations{}) {
		return nil
	}
	if v == (Violations{Queued: v.Queued}) {
		return fmt.Errorf("no answer is wrong, but %d entries were still queued when drain-timeout expired", v.Queued)
	}
	if v == (Violations{Queued: v.Queued, Unchecked: v.Unchecked, LaggingMembers: v.LaggingMembers, Unsubmitted: v.Unsubmitted, MissingMembers: v.MissingMembers}) {
		return fmt.Errorf("no checked answer is wrong, but %d entries were still queued, %d members lagged, %d answers could not be checked, and %d members and %d entries have no result",
			v.Queued, v.LaggingMembers, v.Unchecked, v.MissingMembers, v.Unsubmitted)
	}
	return fmt.Errorf("the check against the ledger failed: %+v", v)
}

// validate checks what checkRun relies on, and sorts Submissions by schedule index.
func (r *result) validate(w *workload) error {
	for _, chain := range r.Ledgers {
		if chain.FinalHeight > uint64(len(chain.Blocks)) {
			return fmt.Errorf("final_height is %d in a ledger copy of %d blocks", chain.FinalHeight, len(chain.Blocks))
		}
	}
	return errors.Join(
		sortByIndex("member", r.Members, w.memberCount, func(m memberRecord) int { return m.Index }),
		sortByIndex("entry", r.Submissions, len(w.arrivals), func(s entryOutcome) int { return s.Index }),
	)
}

// sortByIndex sorts records and checks that their indices are distinct and below count.
func sortByIndex[T any](name string, records []T, count int, getIndex func(T) int) error {
	slices.SortFunc(records, func(a, b T) int { return cmp.Compare(getIndex(a), getIndex(b)) })
	previous := -1
	for _, record := range records {
		index := getIndex(record)
		if index <= previous || index >= count {
			return fmt.Errorf("%s %d is repeated in the results or is not one of the %d planned", name, index, count)
		}
		previous = index
	}
	return nil
}

// getLongestLedger returns an empty copy if the results of the first and the last member are missing.
func (r *result) getLongestLedger() ledgerCopy {
	if len(r.Ledgers) == 0 {
		return ledgerCopy{}
	}
	return slices.MaxFunc(r.Ledgers, func(a, b ledgerCopy) int { return len(a.Blocks) - len(b.Blocks) })
}

func (r *result) getMemberHeights() map[int]uint64 {
	heights := make(map[int]uint64)
	for _, member := range r.Members {
		heights[member.Index] = member.Height
	}
	return heights
}

// checkRun compares the schedule and the nodes' answers with the ledger. Payloads,
// authors and order come from the schedule, never from a node.
func checkRun(w *workload, r *result, roster []ledger.Member) (verdict Verdict, deliveries []delivery) {
	verdict.checkEntries(w, r)
	deliveries = verdict.checkRecords(w, r, roster)
	verdict.Unsubmitted = len(w.arrivals) - verdict.Submitted - verdict.Rejected
	verdict.checkTips(w, r)
	return verdict, deliveries
}

type occurrence struct {
	position
	id ledger.Hash
}

func (v *Verdict) checkEntries(w *workload, r *result) {
	chain := r.getLongestLedger()
	occurrences, savedIDs := v.findOccurrences(w, chain)
	type sequence struct{ author, orderingKey int }
	type predecessor struct {
		position    position
		savedOffset time.Duration
	}
	predecessors, memberHeights := make(map[sequence]predecessor), r.getMemberHeights()
	for _, record := range r.Submissions {
		if w.isSealed(record.Index) {
			continue
		}
		found, isFound := occurrences[record.Index]
		if record.IsRejected && !isFound {
			v.Rejected++
			continue
		}
		if record.ID == (ledger.Hash{}) && !isFound {
			continue
		}
		v.Submitted++
		entry := w.arrivals[record.Index]
		if record.isQueued() && (!savedIDs[record.ID] && !isFound || found.id == record.ID && found.Height > min(chain.FinalHeight, memberHeights[entry.author])) {
			v.Queued++
			continue
		}
		if !isFound && !savedIDs[record.ID] && isAboveChain(record, chain, memberHeights[entry.author]) {
			v.Unchecked++
			continue
		}
		if !isFound && !savedIDs[record.ID] {
			v.Lost++
			continue
		}
		if found.id != record.ID {
			v.Altered++
			continue
		}
		v.Saved++
		if found.position != record.Position {
			v.Misreported++
		}
		key := sequence{entry.author, entry.orderingKey}
		if entry.offset < predecessors[key].savedOffset {
			v.OverlappingOrderedEntries++
		}
		if found.isBefore(predecessors[key].position) {
			v.Misordered++
		} else {
			predecessors[key] = predecessor{found.position, record.SavedOffset}
		}
	}
}

// isAboveChain reports whether record is in a block that its author has, and chain lacks.
func isAboveChain(record entryOutcome, chain ledgerCopy, authorHeight uint64) bool {
	return uint64(len(chain.Blocks)) < record.Position.Height && record.Position.Height <= authorHeight
}

// findOccurrences returns the first occurrence of each scheduled payload by
// schedule index, and the set of all IDs in chain.
func (v *Verdict) findOccurrences(w *workload, chain ledgerCopy) (map[int]occurrence, map[ledger.Hash]bool) {
	scheduled := w.indexPayloads()
	occurrences, savedIDs := make(map[int]occurrence), make(map[ledger.Hash]bool)
	for blockIndex, block := range chain.Blocks {
		for entryIndex, entry := range block.Entries {
			savedIDs[entry.ID] = true
			index, isScheduled := scheduled[entry.PayloadHash]
			switch _, isRepeated := occurrences[index]; {
			case !isScheduled:
				v.ForeignEntries++
			case isRepeated:
				v.Duplicated++
			default:
				occurrences[index] = occurrence{position{uint64(blockIndex + 1), entryIndex}, entry.ID}
			}
		}
	}
	return occurrences, savedIDs
}

func (v *Verdict) checkTips(w *workload, r *result) {
	chain := r.getLongestLedger()
	isOnChain := func(height uint64, hash ledger.Hash) bool {
		return height == 0 || height <= uint64(len(chain.Blocks)) && chain.Blocks[height-1].Hash == hash
	}
	for _, other := range r.Ledgers {
		if count := len(other.Blocks); count > 0 && !isOnChain(uint64(count), other.Blocks[count-1].Hash) {
			v.DivergentTips++
		}
	}
	laterHashes := make(map[uint64]ledger.Hash)
	for _, member := range r.Members {
		switch other, isKnown := laterHashes[member.Height]; {
		case isOnChain(member.Height, member.Hash):
		case member.Height <= uint64(len(chain.Blocks)) || isKnown && other != member.Hash:
			v.DivergentTips++
		default:
			laterHashes[member.Height] = member.Hash
			v.Unchecked++
		}
		if member.Height < max(chain.FinalHeight, 1) || member.IsInboxLagging {
			v.LaggingMembers++
		}
	}
	v.MissingMembers = w.memberCount - len(r.Members)
}
