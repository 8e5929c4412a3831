package writer

// A node uses a new entry secret from its restart on, while the ledger may name the previous key for
// days. A restored copy of the previous key file would take the entries of that time for another
// member's. The node therefore first saves a rotation marker: two entries in the form of tombstones,
// one under each secret. Neither depends on a submission.

import (
	"slices"

	"meridian.example/meridian/internal/member/mailbox"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/member/private/outbox"
	"meridian.example/meridian/ledger"
)

// markerVariantCount is the number of markers that each secret has. A node that cannot search all
// blocks for an earlier marker avoids variant 0, so that it does not save the same entries again.
const markerVariantCount = 33

// rotationMarker names one variant of the marker that records the retirement of an entry secret.
type rotationMarker struct{ secretIndex, variant int }

func (k *keySource) deriveMarkerEntry(label string, secretIndex, variant int) outbox.Entry {
	key := ledger.ComputeHash(label)
	if variant > 0 {
		key = ledger.ComputeHash(label, []byte{byte(variant)})
	}
	return k.deriveEntry(k.secrets[secretIndex], key, true)
}

func (k *keySource) deriveRetirement(marker rotationMarker) outbox.Entry {
	return k.deriveMarkerEntry("secret-retirement", marker.secretIndex, marker.variant)
}

// deriveSuccession returns the entry under the next secret, or the zero value if the key file has none.
func (k *keySource) deriveSuccession(marker rotationMarker) outbox.Entry {
	if marker.secretIndex+1 == len(k.secrets) {
		return outbox.Entry{}
	}
	return k.deriveMarkerEntry("secret-succession", marker.secretIndex+1, marker.variant)
}

// markerIDs holds the entry IDs of a marker.
type markerIDs struct {
	rotationMarker
	retirement, succession ledger.Hash
}

// deriveMarkerIDs covers every variant for each of k.secrets.
func (k *keySource) deriveMarkerIDs() (markers []markerIDs) {
	for secretIndex := range k.secrets {
		for variant := range markerVariantCount {
			marker := rotationMarker{secretIndex, variant}
			markers = append(markers, markerIDs{marker, k.deriveRetirement(marker).ID, k.deriveSuccession(marker).ID})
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

// savedMarker is a marker with at least one saved entry.
type savedMarker struct {
	rotationMarker
	// The height of an entry is 0 if it is not saved, or the key file lacks its secret.
	retirementHeight, successionHeight uint64
}

// markerState is what the blocks up to tipHash show of the rotation markers.
type markerState struct {
	tipHash ledger.Hash
	tipTime int64 // in Unix milliseconds
	saved   []savedMarker
	// In lostRanges, a node may have used a secret that the key file lacks.
	lostRanges []archive.Gap
}

// hasSuccession reports whether a saved marker leads from the secret at secretIndex to the next of the key file.
func (s *markerState) hasSuccession(secretIndex int) bool {
	return slices.ContainsFunc(s.saved, func(m savedMarker) bool {
		return m.secretIndex == secretIndex && m.retirementHeight > 0 && m.successionHeight > 0
	})
}

// readMarkers updates and returns c.markerState.
func (c *coverageMap) readMarkers() (_ *markerState, err error) {
	c.markerMutex.Lock()
	defer c.markerMutex.Unlock()
	tip, cached := c.store.Tip(), c.markerState.Load()
	if cached != nil && cached.tipHash == tip.Hash {
		return cached, nil
	}
	state := &markerState{tipHash: tip.Hash, tipTime: tip.GetTime().UnixMilli()}
	if cached != nil && c.isChildWithoutMarker(tip.Height, cached.tipHash) {
		state.saved = cached.saved
	} else if state.saved, err = c.findMarkers(); err != nil {
		return nil, err
	}
	for _, marker := range state.saved {
		if marker.retirementHeight == 0 || marker.successionHeight > 0 {
			continue
		}
		lost := archive.Gap{FirstHeight: marker.retirementHeight + 1, LastHeight: tip.Height, LastRound: tip.Round}
		if header := c.roster.findRetirementHeader(marker.secretIndex); header != nil {
			lost.LastHeight, lost.LastRound = header.Height, header.Round
		}
		if lost.FirstHeight <= lost.LastHeight { // The holder of a retired key file can save a later marker.
			state.lostRanges = append(state.lostRanges, lost)
		}
	}
	c.markerState.Store(state)
	return state, nil
}

// isChildWithoutMarker reports whether the block at height follows parentHash, and has no entry of c.markers.
func (c *coverageMap) isChildWithoutMarker(height uint64, parentHash ledger.Hash) bool {
	summary := c.viewSummary.Load()
	if summary == nil || summary.Header.Height != height {
		var err error
		if summary, err = c.store.ReadSummary(height); err != nil {
			return false
		}
	}
	return summary.Header.PreviousHash == parentHash && !slices.ContainsFunc(summary.EntryIDs, func(id ledger.Hash) bool { return c.isMarkerID[id] })
}

func (c *coverageMap) setMarkers(markers []markerIDs) {
	c.markers, c.isMarkerID = markers, map[ledger.Hash]bool{}
	for _, marker := range markers {
		c.isMarkerID[marker.retirement], c.isMarkerID[marker.succession] = true, true
	}
}

func (c *coverageMap) findMarkers() (saved []savedMarker, _ error) {
	for _, marker := range c.markers {
		retirement, isRetired, err := c.findSavedTombstone(marker.retirement)
		if err != nil {
			return nil, err
		}
		succession, hasSuccessor, err := c.findSavedTombstone(marker.succession)
		if err != nil {
			return nil, err
		}
		if isRetired || hasSuccessor {
			saved = append(saved, savedMarker{marker.rotationMarker, retirement.Height, succession.Height})
		}
	}
	return saved, nil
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
// after the marker counts as downtime unless the outbox is reported lost for it, or workers reported another node.
func (c *coverageMap) getLostSecretHorizon(gaps []outbox.Gap) (horizon int64) {
	state := c.markerState.Load()
	if state == nil {
		return 0
	}
	for _, lost := range state.lostRanges {
		lastHeight := min(lost.LastHeight, max(lost.FirstHeight-1, c.getReportedLossHeight(), c.duplicateHeight.Load()))
		for _, gap := range gaps {
			if gap.FirstHeight <= lastHeight && lost.FirstHeight <= getLastHeight(gap) {
				horizon = max(horizon, min(getLastTime(gap), c.roster.getTimeline().GetTime(lost.LastRound).UnixMilli()))
			}
		}
	}
	return horizon
}

// getSkippedMarkerHorizon returns the horizon of a reported loss of the outbox that includes skipped
// blocks. Those may hold a marker, after which the lost outbox used a secret that the key file lacks.
func (c *coverageMap) getSkippedMarkerHorizon() int64 {
	sent := c.sent.getArchive()
	if sent == nil {
		return 0
	}
	loss, skippedHeight := sent.GetGaps()[archive.GapOutbox], sent.GetProgress().SkippedHeight
	if loss.LastHeight == 0 || loss.FirstHeight > skippedHeight+1 || skippedHeight <= c.roster.getTrace().admissionHeight {
		return 0
	}
	coverage := c.getStored()
	horizon := coverage.PrunedHorizon // expireGaps has raised it to the end of an expired gap
	for _, gap := range coverage.Gaps {
		if gap.FirstHeight <= skippedHeight {
			horizon = max(horizon, getLastTime(gap))
		}
	}
	return min(horizon, c.roster.getTimeline().GetTime(loss.LastRound).UnixMilli())
}

// hasOtherNodeRotated reports whether this process has run beside another node, and has read a marker
// whose successor the key file lacks.
func (c *coverageMap) hasOtherNodeRotated() bool {
	state := c.markerState.Load()
	return state != nil && len(state.lostRanges) > 0 && c.duplicateHeight.Load() > 0
}

// mayLackNewestSecret reports whether a past can have isReversible.
func (c *coverageMap) mayLackNewestSecret() bool {
	return c.hasOtherNodeRotated() || c.getSkippedMarkerHorizon() > 0
}

// preserveMarkers is readMarkers, and makes its result outlast the dismissal of a loss and the pruning
// of the markers. It extends a gap to each, since the permanent index covers only gaps.
func (c *coverageMap) preserveMarkers() (*markerState, error) {
	state, err := c.readMarkers()
	if err != nil {
		return nil, err
	}
	horizon, hasRegainedSecret := c.getLostSecretHorizon(c.getStored().Gaps), c.hasRegainedSecret(state)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if hasRegainedSecret { // The part that expireGaps has added is at most PrunedHorizon.
		c.stored.KeyHorizon = min(c.stored.KeyHorizon, c.stored.PrunedHorizon)
	}
	c.stored.KeyHorizon = max(c.stored.KeyHorizon, horizon)
	for _, marker := range state.saved {
		c.extendGapTo(marker.retirementHeight)
		c.extendGapTo(marker.successionHeight)
	}
	return state, nil
}

// hasRegainedSecret reports whether the key file has the successor of every marker up to the stored
// KeyHorizon, and the archive has no block that it scanned without a key.
func (c *coverageMap) hasRegainedSecret(state *markerState) bool {
	sent := c.sent.getArchive()
	return len(state.saved) > 0 && len(state.lostRanges) == 0 && state.tipTime >= c.getStored().KeyHorizon &&
		sent != nil && sent.GetGaps()[archive.GapKeyless].LastHeight == 0 && c.store.FirstHeight() <= c.roster.getTrace().admissionHeight+1
}

// extendGapTo makes the last gap that begins at or below height include it. The caller holds c.mutex.
func (c *coverageMap) extendGapTo(height uint64) {
	for index, gap := range slices.Backward(c.stored.Gaps) {
		if gap.FirstHeight > height {
			continue
		}
		if height > max(getLastHeight(gap), c.stored.ReleasedHeight) {
			c.stored.Gaps = slices.Clone(c.stored.Gaps)
			c.stored.Gaps[index].LastHeight = height
		}
		return
	}
}

// listMissingMarkers returns the indexes of the secrets whose retirement neither a marker nor the configuration of view shows.
func (w *Writer) listMissingMarkers(view *mailbox.View) (missing []int, _ error) {
	c := w.coverage
	c.viewSummary.Store(view.FindSummary(w.store.Tip().Height))
	state, err := c.preserveMarkers()
	for _, key := range c.roster.keyring.SigningKeys {
		publicKey := ledger.GetPublicKey(key)
		if _, isMember := view.Tip.Configuration.FindMember(publicKey); !isMember {
			continue
		}
		for index := c.roster.findSecretIndex(publicKey); index < len(c.keys.secrets)-1; index++ {
			if err != nil || !state.hasSuccession(index) {
				missing = append(missing, index)
			}
		}
	}
	return missing, err
}

// queueMarker queues a marker for the secret at secretIndex, once the store would show that another process has saved it.
func (w *Writer) queueMarker(view *mailbox.View, secretIndex int) error {
	if view.Membership != mailbox.MembershipActive || !w.coverage.getScanState().isStoreComplete || w.hasQueuedMarker() || w.store.Tip().Height < view.Tip.Height {
		return nil
	}
	c := w.coverage
	state, err := c.readMarkers()
	if err != nil || state.hasSuccession(secretIndex) {
		return err
	}
	marker := c.selectMarker(state, secretIndex)
	defer w.refreshState()
	submission := outbox.Submission{Kind: outbox.KindMarker, Round: view.NextRound}
	return w.outbox.Append(0,
		&outbox.Request{Submission: submission, Entries: []outbox.Entry{c.keys.deriveSuccession(marker)}},
		&outbox.Request{Submission: submission, Entries: []outbox.Entry{c.keys.deriveRetirement(marker)}})
}

// selectMarker returns a variant that state lacks, unless it has all. If unreadable blocks may hold
// further ones, the variant depends on the height, which differs between the nodes that select one.
func (c *coverageMap) selectMarker(state *markerState, secretIndex int) rotationMarker {
	marker, coverage := rotationMarker{secretIndex: secretIndex}, c.getEffective()
	if c.getPermanentHorizon(&coverage) > 0 {
		marker.variant = 1 + int(c.store.Tip().Height%(markerVariantCount-1))
	}
	for range markerVariantCount {
		if !slices.ContainsFunc(state.saved, func(saved savedMarker) bool { return saved.rotationMarker == marker }) {
			break
		}
		marker.variant = 1 + marker.variant%(markerVariantCount-1)
	}
	return marker
}

// setMarkerMissing stops or resumes the attempts of all requests but rotation markers.
func (s *sender) setMarkerMissing(isMissing bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isMarkerMissing = isMissing
}

func (s *sender) hasQueuedMarker() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.queue.lanes[laneID{orderingKey: markerOrderingKey}]) > 0
}
