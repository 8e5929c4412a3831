package submission

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"

	"meridian.example/meridian/ledger"
)

// decoysPerAttempt is the number of scheduled decoys for each of a table's K attempts.
// A round needs 2K accepted ones, which is 40% of them.
const decoysPerAttempt = 5

// Supplier is a member that must send decoys in a round.
type Supplier struct {
	Member     uint32
	DecoyCount int
}

// schedule assigns a round's decoys to the active members. Each supplies baseCount,
// and a pseudorandom subset supplies one more.
type schedule struct {
	members   []ledger.Member
	baseCount int
	// extraBits has one bit for each member.
	extraBits []byte
}

func newSchedule(round Round) schedule {
	c := round.Configuration
	totalCount, activeCount := decoysPerAttempt*c.Parameters.GetAttemptCount(), c.CountActiveMembers()
	s := schedule{members: c.Members, baseCount: totalCount / activeCount, extraBits: make([]byte, (len(c.Members)+7)/8)}
	source := rand.NewChaCha8(ledger.ComputeHash("submission/schedule", round.LedgerID[:], binary.BigEndian.AppendUint64(nil, round.Number)))
	for remainingCount := totalCount % activeCount; remainingCount > 0; {
		index, _ := bits.Mul64(source.Uint64(), uint64(len(c.Members)))
		if bit := byte(1) << (index % 8); s.extraBits[index/8]&bit == 0 && (activeCount == len(c.Members) || c.Members[index].IsActive()) {
			s.extraBits[index/8] |= bit
			remainingCount--
		}
	}
	return s
}

func (s *schedule) countDecoys(member uint32) int {
	if int64(member) >= int64(len(s.members)) {
		return 0
	}
	decoyCount := s.baseCount + int(s.extraBits[member/8]>>(member%8)&1)
	if decoyCount == 0 || !s.members[member].IsActive() {
		return 0
	}
	return decoyCount
}

// CountDecoys returns the number of decoys that member must send in round. It depends
// only on the ledger, the round's number, the roster and the attempt count.
func CountDecoys(round Round, member uint32) int {
	s := newSchedule(round)
	return s.countDecoys(member)
}

// ListSuppliers returns the members for which CountDecoys is positive, in member order.
func ListSuppliers(round Round) (suppliers []Supplier) {
	s := newSchedule(round)
	for member := range uint32(len(s.members)) {
		if decoyCount := s.countDecoys(member); decoyCount > 0 {
			suppliers = append(suppliers, Supplier{Member: member, DecoyCount: decoyCount})
		}
	}
	return suppliers
}

// GetMaxDecoyCount returns the highest result of CountDecoys under c.
func GetMaxDecoyCount(c *ledger.Configuration) int {
	activeCount := c.CountActiveMembers()
	return (decoysPerAttempt*c.Parameters.GetAttemptCount() + activeCount - 1) / activeCount
}
