package ledger

import (
	"fmt"
	"slices"
	"sort"
)

// rosterChange reverses the effect of one transition on the roster.
type rosterChange struct {
	previousCount int
	// previousMembers holds the earlier value of each changed member, by index.
	previousMembers map[uint32]Member
}

func compareRosters(previous, next []Member) rosterChange {
	change := rosterChange{previousCount: len(previous), previousMembers: map[uint32]Member{}}
	for index, member := range previous {
		if member != next[index] {
			change.previousMembers[uint32(index)] = member
		}
	}
	return change
}

// ListTransitions returns the applied transitions up to and including height. The caller must not modify them.
func (h *History) ListTransitions(height uint64) []*Block {
	return slices.Clip(h.transitions[:sort.Search(len(h.transitions), func(index int) bool { return h.transitions[index].Header.Height > height })])
}

// CheckPosition returns the sequence of the configuration that must have certified header. It fails if header
// contradicts the transition that retired that configuration, as one that its keys have forged since then may.
func (h *History) CheckPosition(header *Header) (sequence int, _ error) {
	sequence = len(h.ListTransitions(max(header.Height, 1) - 1))
	var next *Header
	if sequence < len(h.transitions) {
		next = &h.transitions[sequence].Header
	}
	switch {
	case next != nil && next.Height == header.Height && next.Hash() == header.Hash():
	case header.HasChange() || next != nil && (next.Height == header.Height || header.Round >= next.Round):
		return 0, fmt.Errorf("block %d of round %d contradicts the chain's transitions", header.Height, header.Round)
	}
	return sequence, nil
}

// Rewind returns the history of the first transitionCount transitions. It checks no signature again, so it takes
// about as long as a copy of the roster. The result must not be extended.
func (h *History) Rewind(transitionCount int) *History {
	rewound := &History{tip: h.tip, replacedTips: h.replacedTips[:transitionCount], retiredKeys: h.retiredKeys}
	if transitionCount == len(h.transitions) {
		return rewound
	}
	members := slices.Clone(h.tip.Configuration.Members)
	retiredCounts := map[uint32]int{}
	for _, change := range slices.Backward(h.rosterChanges[transitionCount:]) {
		for index, member := range change.previousMembers {
			if member.PublicKey != members[index].PublicKey {
				retiredCounts[index]++
			}
			members[index] = member
		}
		members = members[:change.previousCount]
	}
	rewound.retiredKeys = make(map[uint32][]PublicKey, len(h.retiredKeys))
	for index, keys := range h.retiredKeys {
		rewound.retiredKeys[index] = keys[:len(keys)-retiredCounts[index]]
	}
	rewound.tip = h.replacedTips[transitionCount]
	rewound.tip.Configuration = rewound.tip.Configuration.copyForVerification(members)
	return rewound
}

// copyForVerification returns what the checks of a header and of a record need of c, with members as its roster.
func (c *Configuration) copyForVerification(members []Member) *Configuration {
	reduced := &Configuration{Sequence: c.Sequence, Parameters: c.Parameters, Groups: c.Groups, Members: members, trusted: c.trusted, successions: c.successions}
	reduced.hash.getValue(c.Hash)
	return reduced
}
