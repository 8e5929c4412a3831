package ledger

import (
	"slices"
	"strings"
)

// Member is an organization on the roster. Its index never changes.
type Member struct {
	Name string `json:"name"`
	// PublicKey (Ed25519) authenticates the member's connections and records.
	PublicKey PublicKey `json:"public_key"`
	// SealKey (X25519) is the key that records for the member are encrypted to.
	SealKey PublicKey `json:"seal_key"`
	Revoked bool      `json:"revoked,omitempty"`
	// A Pending member may connect, follow the chain and receive records. It does not
	// take part in rounds, or count toward their minimum, until a change activates it.
	Pending bool `json:"pending,omitempty"`
}

// IsActive reports whether the member takes part in rounds.
func (m Member) IsActive() bool { return !m.Revoked && !m.Pending }

// FindMember returns the index of the member that has key, unless it is revoked.
// The member may be pending.
func (c *Configuration) FindMember(key PublicKey) (uint32, bool) {
	return searchRoster(c, &c.keyOrder, key, func(index uint32) PublicKey { return c.Members[index].PublicKey }, compareKeys)
}

// FindMemberByName returns the index of the named member, unless it is revoked.
// The member may be pending.
func (c *Configuration) FindMemberByName(name string) (uint32, bool) {
	return searchRoster(c, &c.nameOrder, name, func(index uint32) string { return c.Members[index].Name }, strings.Compare)
}

// searchRoster finds the unrevoked member whose field equals target. cache holds
// the indices of the unrevoked members, sorted by that field.
func searchRoster[T any](c *Configuration, cache *lazy[[]uint32], target T, getField func(uint32) T, compare func(T, T) int) (uint32, bool) {
	order := cache.getValue(func() []uint32 {
		indices := c.listUnrevokedMembers()
		slices.SortFunc(indices, func(a, b uint32) int { return compare(getField(a), getField(b)) })
		return indices
	})
	position, isFound := slices.BinarySearchFunc(order, target, func(index uint32, target T) int {
		return compare(getField(index), target)
	})
	if !isFound {
		return 0, false
	}
	return order[position], true
}

func (c *Configuration) listUnrevokedMembers() []uint32 {
	return c.selectMembers(func(m Member) bool { return !m.Revoked })
}

func (c *Configuration) selectMembers(isSelected func(Member) bool) []uint32 {
	indices := make([]uint32, 0, len(c.Members))
	for index := range c.Members {
		if isSelected(c.Members[index]) {
			indices = append(indices, uint32(index))
		}
	}
	return slices.Clip(indices)
}

// ListActiveMembers returns the indices of the active members in ascending order.
// All callers share the result and must not modify it.
func (c *Configuration) ListActiveMembers() []uint32 {
	return c.activeIndices.getValue(func() []uint32 { return c.selectMembers(Member.IsActive) })
}

// CountActiveMembers returns the number of members that are neither revoked nor pending.
func (c *Configuration) CountActiveMembers() int { return len(c.ListActiveMembers()) }

// MinParticipants returns the smallest permitted anonymity set: more than half
// of the active members.
func (c *Configuration) MinParticipants() int { return c.CountActiveMembers()/2 + 1 }

// memberOverhead is the encoded size of a member without its name.
const memberOverhead = countSize + 2*len(PublicKey{}) + 1

// Bits of the last byte of an encoded member.
const (
	revokedFlag = 1 << iota
	pendingFlag
)

func appendMember(buffer []byte, m Member) []byte {
	buffer = append(appendString(buffer, m.Name), m.PublicKey[:]...)
	var flags uint8
	if m.Revoked {
		flags |= revokedFlag
	}
	if m.Pending {
		flags |= pendingFlag
	}
	return append(append(buffer, m.SealKey[:]...), flags)
}

func (d *decoder) readMember() Member {
	m := Member{Name: d.readName()}
	d.readArray(m.PublicKey[:])
	d.readArray(m.SealKey[:])
	flags := d.readUint8()
	if flags > revokedFlag|pendingFlag {
		d.setError("member flags are %d, expected at most %d", flags, revokedFlag|pendingFlag)
	}
	m.Revoked, m.Pending = flags&revokedFlag != 0, flags&pendingFlag != 0
	return m
}
