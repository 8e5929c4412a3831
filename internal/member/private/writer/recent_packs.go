package writer

import (
	"slices"

	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/ledger"
)

// maxRecentPackCount covers the blocks by which the archive normally trails the sender.
const maxRecentPackCount = 256

// recentPacks lists the entries of the latest packs of several entries. The outbox stores only the last
// entry of a record, and the archive has the others once it has scanned their block.
type recentPacks []recentPack

type recentPack struct {
	lastEntryID ledger.Hash
	entryIDs    []ledger.Hash
}

func (r *recentPacks) addPack(lastEntryID ledger.Hash, entryCount int, getEntryID func(index int) ledger.Hash) {
	if entryCount == 1 {
		return
	}
	added := recentPack{lastEntryID, make([]ledger.Hash, entryCount)}
	for index := range added.entryIDs {
		added.entryIDs[index] = getEntryID(index)
	}
	*r = append((*r)[max(0, len(*r)+1-maxRecentPackCount):], added)
}

// listEntryIDs returns Status.EntryIDs of a certified request, as far as the outbox and the sender know them.
func (s *sender) listEntryIDs(stored *outbox.Request) []ledger.Hash {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, recent := range slices.Backward(s.recentPacks) {
		if recent.lastEntryID == stored.Progress.EntryID {
			return recent.entryIDs
		}
	}
	return stored.ListEntryIDs()
}
