package writer

// A node uses a new entry secret from its restart on, while the ledger may name the previous key for
// days. A restored copy of the previous key file would take the entries of that time for another
// member's. The node therefore first saves a rotation marker: two entries in the form of tombstones,
// one under each secret. Neither depends on a submission.

import (
	"math"
	"slices"

	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/ledger"
)

// rotationMarker records that an entry secret has a successor.
type rotationMarker struct {
	// retirement derives from the secret. succession derives from its successor, and is zero if the
	// key file has none.
	retirement, succession outbox.Entry
}

// deriveRotationMarkers returns the marker of each of k.secrets.
func (k *keySource) deriveRotationMarkers() []rotationMarker {
	retirements, successions := k.deriveTombstones(ledger.ComputeHash("secret-retirement")), k.deriveTombstones(ledger.ComputeHash("secret-succession"))
	markers := make([]rotationMarker, len(k.secrets))
	for index := range markers {
		markers[index].retirement = retirements[2*index+1]
		if index > 0 {
			markers[index-1].succession = successions[2*index+1]
		}
	}
	return markers
}

// findSecretIndex returns the index in keySource.secrets of the secret that was generated with
// publicKey, or -1. Rotations of the first release kept the first secret.
func (r *roster) findSecretIndex(publicKey ledger.PublicKey) int {
	for index, key := range r.keyring.SigningKeys {
		if ledger.GetPublicKey(key) == publicKey {
			return max(len(r.keyring.RetiredEntrySecrets)+index+1-len(r.keyring.SigningKeys), 0)
		}
	}
	return -1
}

// findRetirementHeader returns the header of the first change to a key of the key file that is newer
// than the secret at secretIndex, or nil.
func (r *roster) findRetirementHeader(secretIndex int) (found *ledger.Header) {
	if secretIndex == len(r.keyring.RetiredEntrySecrets) {
		return nil
	}
	r.visitMemberKeys(func(member *ledger.Member, header *ledger.Header, _ bool) {
		if found == nil && r.findSecretIndex(member.PublicKey) > secretIndex {
			found = header
		}
	})
	return found
}

// markerState is what the blocks up to tipHash show of the rotation markers.
type markerState struct {
	tipHash ledger.Hash
	// heights has the height of each secret's retirement entry, or 0.
	heights []uint64
	// entryHeights has the heights of all saved entries of the markers.
	entryHeights []uint64
	// In lostRanges, a node may have used a secret that the key file lacks.
	lostRanges []archive.Gap
}

// readMarkers updates and returns c.markerState.
func (c *coverageMap) readMarkers() (*markerState, error) {
	c.markerMutex.Lock()
	defer c.markerMutex.Unlock()
	tip := c.store.Tip()
	if cached := c.markerState.Load(); cached != nil && cached.tipHash == tip.Hash {
		return cached, nil
	}
	state := &markerState{tipHash: tip.Hash, heights: make([]uint64, len(c.markers))}
	for index, marker := range c.markers {
		location, isRetired, err := c.findSavedTombstone(marker.retirement.ID)
		if err != nil {
			return nil, err
		}
		succession, hasSuccessor, err := c.findSavedTombstone(marker.succession.ID)
		if err != nil {
			return nil, err
		}
		state.heights[index], state.entryHeights = location.Height, append(state.entryHeights, location.Height, succession.Height)
		if !isRetired || hasSuccessor {
			continue
		}
		lost := archive.Gap{FirstHeight: location.Height + 1, LastHeight: tip.Height, LastRound: tip.Round}
		if header := c.roster.findRetirementHeader(index); header != nil {
			lost.LastHeight, lost.LastRound = header.Height, header.Round
		}
		if lost.FirstHeight <= lost.LastHeight { // The holder of a retired key file can save a later marker.
			state.lostRanges = append(state.lostRanges, lost)
		}
	}
	c.markerState.Store(state)
	return state, nil
}

// ListLostSecretRanges returns the stored blocks in which a node of this member may have used an
// entry secret that the key file lacks, although the ledger named no such key.
func (w *Writer) ListLostSecretRanges() ([]archive.Gap, error) {
	state, err := w.coverage.readMarkers()
	if err != nil {
		return nil, err
	}
	return state.lostRanges, nil
}

// getLostSecretHorizon returns the horizon of the gaps in the lostRanges of the last readMarkers. A gap
// after the marker counts as downtime unless the outbox is reported lost for it.
func (c *coverageMap) getLostSecretHorizon(gaps []outbox.Gap) (horizon int64) {
	state := c.markerState.Load()
	if state == nil {
		return 0
	}
	for _, lost := range state.lostRanges {
		lastHeight := min(lost.LastHeight, max(lost.FirstHeight-1, c.getReportedLossHeight()))
		for _, gap := range gaps {
			if gap.FirstHeight <= lastHeight && lost.FirstHeight <= getLastHeight(gap) {
				horizon = max(horizon, min(getLastTime(gap), c.roster.getTimeline().GetTime(lost.LastRound).UnixMilli()))
			}
		}
	}
	return horizon
}

// preserveMarkers is readMarkers, and makes its result outlast the dismissal of a loss and the pruning
// of the markers. It extends a gap to each, since the permanent index covers only gaps.
func (c *coverageMap) preserveMarkers() (*markerState, error) {
	state, err := c.readMarkers()
	if err != nil {
		return nil, err
	}
	horizon := c.getLostSecretHorizon(c.getStored().Gaps)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.stored.KeyHorizon = max(c.stored.KeyHorizon, horizon)
	for _, height := range state.entryHeights {
		for index, gap := range slices.Backward(c.stored.Gaps) {
			if gap.FirstHeight > height {
				continue
			}
			if height > max(getLastHeight(gap), c.stored.ReleasedHeight) {
				c.stored.Gaps = slices.Clone(c.stored.Gaps)
				c.stored.Gaps[index].LastHeight = height
			}
			break
		}
	}
	return state, nil
}

// listMissingMarkers returns the unsaved markers of the rotations that the configuration of view lacks.
func (w *Writer) listMissingMarkers(view *mailbox.View) (missing []rotationMarker, _ error) {
	c := w.coverage
	state, err := c.preserveMarkers()
	for _, key := range c.roster.keyring.SigningKeys {
		publicKey := ledger.GetPublicKey(key)
		if _, isMember := view.Tip.Configuration.FindMember(publicKey); !isMember {
			continue
		}
		for index := c.roster.findSecretIndex(publicKey); index < len(c.markers)-1; index++ {
			if err != nil || state.heights[index] == 0 {
				missing = append(missing, c.markers[index])
			}
		}
	}
	return missing, err
}

// queueMarker queues marker once the store would show that another process has saved it.
func (w *Writer) queueMarker(view *mailbox.View, marker rotationMarker) error {
	if view.Membership != mailbox.MembershipActive || !w.coverage.getScanState().isStoreComplete || w.hasQueuedMarker() || w.store.Tip().Height < view.Tip.Height {
		return nil
	}
	if _, isSaved, err := w.coverage.findSavedTombstone(marker.retirement.ID); isSaved || err != nil {
		return err
	}
	defer w.refreshState()
	return w.outbox.Append([]*outbox.Request{{
		Kind: outbox.KindTombstone, Entries: []outbox.Entry{marker.retirement, marker.succession}, Round: view.NextRound,
		Checks: outbox.Checks{IsUnique: true, NextSequence: math.MaxUint64},
	}})
}

// setMarkerMissing stops or resumes the attempts of all requests but rotation markers.
func (s *sender) setMarkerMissing(isMissing bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.queue.isMarkerMissing = isMissing
}

func (s *sender) hasQueuedMarker() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.queue.lists[markerOrderingKey]) > 0
}
