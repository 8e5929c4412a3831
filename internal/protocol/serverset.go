package protocol

import "meridian.example/meridian/ledger"

// ServerSet is a bitmap of servers, by group and index. The zero value is empty.
type ServerSet [ledger.GroupCount][32]byte

// Add inserts id.
func (s *ServerSet) Add(id ledger.ServerID) { s[id.Group][id.Index/8] |= 1 << (id.Index % 8) }

// Contains reports whether the set has id.
func (s *ServerSet) Contains(id ledger.ServerID) bool {
	return s[id.Group][id.Index/8]>>(id.Index%8)&1 != 0
}

// ContainsAll reports whether the set has every server of other.
func (s *ServerSet) ContainsAll(other *ServerSet) bool {
	for group := range s {
		for index, bits := range other[group] {
			if bits&^s[group][index] != 0 {
				return false
			}
		}
	}
	return true
}
