package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"
)

// History is the verified sequence of a chain's configurations. It keeps only the latest
// roster, and the keys that members had before. It is not safe for concurrent use.
type History struct {
	// tip is the position after the latest transition, and replacedTips are the earlier such
	// positions, whose configurations have no members.
	tip          Tip
	replacedTips []Tip
	// transitions[i] follows replacedTips[i], and rosterChanges[i] reverses it.
	transitions   []*Block
	rosterChanges []rosterChange
	// retiredKeys holds the former signing keys of each member index.
	retiredKeys map[uint32][]PublicKey
	// verifiedHeaders are those of the latest successful VerifyInclusion under tip.
	verifiedHeaders []CertifiedHeader
}

// NewHistory returns the history of a chain without transitions.
func NewHistory(genesis *Genesis) *History {
	return &History{tip: genesis.Tip(), retiredKeys: map[uint32][]PublicKey{}}
}

// GetConfiguration returns the configuration after the latest transition.
func (h *History) GetConfiguration() *Configuration { return h.tip.Configuration }

// ApplyTransitions verifies and appends the next transitions, as [Tip.ApplyTransition] does.
func (h *History) ApplyTransitions(blocks ...*Block) error {
	for _, block := range blocks {
		next, err := h.tip.ApplyTransition(block)
		if err != nil {
			return err
		}
		replaced, change := h.tip, compareRosters(h.tip.Configuration.Members, next.Configuration.Members)
		for index, member := range change.previousMembers {
			if member.PublicKey != next.Configuration.Members[index].PublicKey {
				h.retiredKeys[index] = append(h.retiredKeys[index], member.PublicKey)
			}
		}
		replaced.Configuration = replaced.Configuration.copyForVerification(nil)
		h.transitions, h.rosterChanges = append(h.transitions, block), append(h.rosterChanges, change)
		h.tip, h.replacedTips, h.verifiedHeaders = next, append(h.replacedTips, replaced), nil
	}
	return nil
}

// FindSigner reports whether isSignedBy accepts a present or former key of member index.
// isKeyRetired is set for a former key and for a revoked member.
func (h *History) FindSigner(index uint32, isSignedBy func(PublicKey) bool) (name string, isKeyRetired, isFound bool) {
	members := h.tip.Configuration.Members
	if uint64(index) >= uint64(len(members)) {
		return "", false, false
	}
	if isSignedBy(members[index].PublicKey) {
		return members[index].Name, members[index].Revoked, true
	}
	return members[index].Name, true, slices.ContainsFunc(h.retiredKeys[index], isSignedBy)
}

// VerifyInclusion checks every field of inclusion, which has at least one entry if the
// result is nil. The history must have every transition below its last header.
func (h *History) VerifyInclusion(inclusion *Inclusion) error {
	entries := slices.SortedFunc(slices.Values(inclusion.Entries), IncludedEntry.ComparePosition)
	if len(entries) == 0 {
		return errors.New("no entry is listed")
	}
	for _, certified := range inclusion.Headers {
		header, count := &certified.Header, 0
		for ; count < len(entries) && entries[count].Height == header.Height; count++ {
			entry := entries[count]
			if count > 0 && entries[count-1].Index == entry.Index {
				return fmt.Errorf("entry %d of block %d is listed twice", entry.Index, entry.Height)
			}
			if verifyInclusion(header, entry.ID(), entry.Index, entry.Proof) != nil {
				return fmt.Errorf("proof does not show entry %s at index %d of block %d", entry.ID(), entry.Index, entry.Height)
			}
		}
		if count == 0 {
			return fmt.Errorf("header of block %d is not that of the next listed entry in ledger order", header.Height)
		}
		if err := h.verifyHeader(certified); err != nil {
			return err
		}
		entries = entries[count:]
	}
	if len(entries) > 0 {
		return fmt.Errorf("header of block %d is missing", entries[0].Height)
	}
	h.verifiedHeaders = h.verifiedHeaders[:0]
	for _, certified := range inclusion.Headers {
		h.verifiedHeaders = append(h.verifiedHeaders, CertifiedHeader{certified.Header, slices.Clone(certified.Certificate)})
	}
	return nil
}

func (h *History) verifyHeader(certified CertifiedHeader) error {
	if slices.ContainsFunc(h.verifiedHeaders, func(verified CertifiedHeader) bool {
		return verified.Header == certified.Header && slices.Equal(verified.Certificate, certified.Certificate)
	}) {
		return nil
	}
	tips, header := append(slices.Clip(h.replacedTips), h.tip), &certified.Header
	next := cmp.Or(sort.Search(len(tips), func(index int) bool { return tips[index].Height >= header.Height }), 1)
	if next < len(tips) && tips[next].Height == header.Height && tips[next].Hash != header.Hash() {
		return fmt.Errorf("block %d has hash %s, but the transition of that height has %s", header.Height, header.Hash(), tips[next].Hash)
	}
	return tips[next-1].verifyDescendant(header, certified.Certificate)
}
