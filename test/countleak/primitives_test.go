package countleak

import (
	"crypto/subtle"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"meridian.example/meridian/internal/crypto/count"
	"meridian.example/meridian/internal/crypto/dpf"
	"meridian.example/meridian/internal/crypto/table"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/member/private/hold"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/protocol/admission"
	"meridian.example/meridian/internal/protocol/padding"
	"meridian.example/meridian/internal/protocol/submission"
	"meridian.example/meridian/ledger"
)

// primitives caches results of the production code that is too slow to run in every
// simulated round. It is safe for concurrent use.
type primitives struct {
	parameters ledger.Parameters
	rosterSize int
	// selections[n] has the selection bits for n real attempts. The last one is an overflow.
	selections []selection
	// tableSampleCount is the number of distinct tables of one tableShape.
	tableSampleCount int
	getTable         func(tableShape) *peeledTable
	listSuppliers    func(round uint64) []submission.Supplier
	// decoyCount is the number of decoys that the suppliers of a round send.
	decoyCount int
	// decoyAuthors lists, for consecutive rounds, the author of each of the members' own decoys.
	decoyAuthors [][]uint16
}

func memoizeFunction[K comparable, V any](compute func(K) V) func(K) V {
	var results sync.Map
	return func(key K) V {
		result, isFound := results.Load(key)
		if !isFound {
			result, _ = results.LoadOrStore(key, compute(key))
		}
		return result.(V)
	}
}

func newPrimitives(parameters ledger.Parameters, rosterSize int) *primitives {
	genesis := ledgertest.New(ledgertest.Options{MemberCount: rosterSize, Parameters: parameters}).Genesis
	ledgerID := genesis.LedgerID()
	p := &primitives{
		parameters: parameters, rosterSize: rosterSize, tableSampleCount: min(16+*trialCount, 256),
		decoyAuthors: drawDecoyAuthors(rosterSize, 4000+1000**trialCount),
		getTable:     memoizeFunction(func(shape tableShape) *peeledTable { return peelTable(parameters, shape) }),
		listSuppliers: memoizeFunction(func(round uint64) []submission.Supplier {
			return submission.ListSuppliers(submission.Round{LedgerID: ledgerID, Configuration: genesis.Configuration, Number: round})
		}),
	}
	p.decoyCount = p.countSuppliedDecoys(1, rosterSize)
	var sums [ledger.GroupCount]count.Sum
	random := rand.NewChaCha8([32]byte{})
	for range parameters.GetAttemptCount() + 2 {
		p.selections = append(p.selections, p.runPaddingSessions(sums, random))
		proof, shares, err := count.Prove(nil, 1, 1, random)
		must.Succeed(err)
		for group := range sums {
			sums[group].Add(must.Get(count.NewClaim(count.Statement{Allowance: 1, Group: uint8(group)}, &proof, &shares[group])))
		}
	}
	return p
}

var getPrimitives = memoizeFunction(func(rosterSize int) *primitives {
	return newPrimitives(ledger.DefaultParameters().WithRosterSize(rosterSize), rosterSize)
})

// getThirdReleasePrimitives has the table that an upgraded ledger keeps until its operators change it.
var getThirdReleasePrimitives = sync.OnceValue(func() *primitives { return newTablePrimitives(3, 128, 8, 170) })

// runOnBothTables runs check in parallel subtests for the default table and the third release's.
func runOnBothTables(t *testing.T, check func(*testing.T, *primitives)) {
	t.Helper()
	for _, p := range []*primitives{getPrimitives(fullRosterSize), getThirdReleasePrimitives()} {
		t.Run(fmt.Sprint("capacity ", p.parameters.RoundCapacity), func(t *testing.T) {
			t.Parallel()
			check(t, p)
		})
	}
}

// removePadding returns a copy of p with a planted bug: no decoy is selected.
func (p primitives) removePadding() *primitives {
	p.selections, p.tableSampleCount = slices.Clone(p.selections), 1
	for index, original := range p.selections {
		p.selections[index] = selection{isOverflow: original.isOverflow, isSelected: make([]bool, len(original.isSelected))}
	}
	return &p
}

// countSuppliedDecoys returns the number of decoys that the last memberCount members supply.
func (p *primitives) countSuppliedDecoys(round uint64, memberCount int) (decoyCount int) {
	for _, supplier := range slices.Backward(p.listSuppliers(round)) {
		if int(supplier.Member) < p.rosterSize-memberCount {
			break
		}
		decoyCount += supplier.DecoyCount
	}
	return decoyCount
}

// selection is the combined result of the three groups' padding sessions.
type selection struct {
	isOverflow bool
	isSelected []bool // by position
	// The selected positions are a cyclic interval.
	firstPosition, selectedCount int
}

func (p *primitives) getSelection(realCount int) *selection {
	return &p.selections[min(realCount, len(p.selections)-1)]
}

// countAttempts returns the number of attempts in the opened table, which is 0 after an overflow.
func (p *primitives) countAttempts(realCount int) int {
	if s := p.getSelection(realCount); !s.isOverflow {
		return realCount + s.selectedCount
	}
	return 0
}

func (p *primitives) runPaddingSessions(sums [ledger.GroupCount]count.Sum, random *rand.ChaCha8) selection {
	var sessions [ledger.GroupCount]*padding.Session
	for group := range sessions {
		sessions[group] = must.Get(padding.NewSession(padding.Options{
			Group: uint8(group), AttemptCount: p.parameters.GetAttemptCount(), MaxTotal: p.rosterSize * count.MaxAllowance, Random: random,
		}))
		must.Succeed(sessions[group].SetAccepted([32]byte{}, sums[group], p.decoyCount))
	}
	var results [ledger.GroupCount]*padding.Result
	for slices.Contains(results[:], nil) {
		for group, session := range sessions {
			for _, outgoing := range session.TakeMessages() {
				must.Succeed(sessions[outgoing.Group].Handle(uint8(group), outgoing.Message))
			}
			results[group], _ = session.Result()
		}
	}
	s := selection{isOverflow: results[0].IsOverflow, isSelected: make([]bool, len(results[0].Decoys))}
	for position := range s.isSelected {
		if results[1].AddsOwnKey[position] != results[0].AddsNextKey[position] {
			s.isSelected[position] = true
			s.selectedCount++
			if position > 0 && !s.isSelected[position-1] {
				s.firstPosition = position
			}
		}
	}
	return s
}

// corruption is a group's change to its sum. It covers cellPercent of each projection, and
// forgedPercent of those cells get valid attempts instead of garbage.
type corruption struct{ cellPercent, forgedPercent int }

// jamKind selects what a jammer writes.
type jamKind int

const (
	jamGarbage jamKind = iota
	// jamValid writes valid attempts, which compete for the round's capacity.
	jamValid
	// jamDisjoint writes garbage into cells that no other jammer uses.
	jamDisjoint
	// jamPartial writes another valid attempt into each projection.
	jamPartial
)

// tableShape identifies a table with random slots, to which members add garbageCount values of jamKind.
type tableShape struct {
	attemptCount, garbageCount, sampleIndex int
	jamKind                                 jamKind
	corruption
}

type peeledTable struct {
	isSaved    []bool // by attempt
	entryCount int
	state      ledger.TableState
}

func peelTable(parameters ledger.Parameters, shape tableShape) *peeledTable {
	geometry, source := table.NewGeometry(parameters), rand.NewPCG(uint64(shape.sampleIndex), uint64(shape.attemptCount))
	context, cells := table.Context{Geometry: geometry}, make([]byte, geometry.TableSize())
	getCell := func(projection, index int) []byte {
		return cells[(projection*geometry.CellCount+index)*dpf.CellSize:][:dpf.CellSize]
	}
	for index := range shape.attemptCount + shape.garbageCount {
		slot := table.GenerateSlot(geometry, source)
		for projection := range selectIf(index >= shape.attemptCount && shape.jamKind == jamDisjoint, geometry.ProjectionCount) {
			slot[projection] = uint16(index % geometry.CellCount)
		}
		value := table.EncodeCell(context, slot, binary.BigEndian.AppendUint16(nil, uint16(index)))
		if index >= shape.attemptCount && shape.jamKind != jamValid {
			binary.BigEndian.PutUint64(value[dpf.CellSize/2:], source.Uint64())
		}
		for projection := range geometry.ProjectionCount {
			if index >= shape.attemptCount && shape.jamKind == jamPartial {
				slot = table.GenerateSlot(geometry, source)
				value = table.EncodeCell(context, slot, binary.BigEndian.AppendUint16(nil, uint16(index)))
			}
			cell := getCell(projection, int(slot[projection]))
			subtle.XORBytes(cell, cell, value[:])
		}
	}
	// The slot of a forged attempt names cell 0 of the other projections, which gets garbage.
	for index := range geometry.ProjectionCount * geometry.CellCount * shape.cellPercent / 100 {
		var slot dpf.Slot
		projection, cellIndex := index%geometry.ProjectionCount, index/geometry.ProjectionCount
		slot[projection] = uint16(cellIndex)
		cell, value := getCell(projection, cellIndex), table.EncodeCell(context, slot, binary.BigEndian.AppendUint16(nil, uint16(shape.attemptCount+index)))
		value[dpf.CellSize/2] = selectIf[byte](cellIndex == 0 || cellIndex%10*10 >= shape.forgedPercent, 1)
		subtle.XORBytes(cell, cell, value[:])
	}
	result := table.Decode(context, cells)
	attempts := result.Ciphertexts
	peeled := &peeledTable{
		isSaved: make([]bool, shape.attemptCount), state: admission.ClassifyTable(parameters, len(attempts), result.UndecodedCellCount),
		entryCount: min(len(attempts), admission.GetEntryLimit(parameters, len(attempts), result.UndecodedCellCount)),
	}
	for _, index := range rand.New(source).Perm(len(attempts))[:peeled.entryCount] {
		if attempt := int(binary.BigEndian.Uint16(attempts[index])); attempt < shape.attemptCount {
			peeled.isSaved[attempt] = true
		}
	}
	return peeled
}

// drawDecoyAuthors runs at most 300 decoy sources: their total does not depend on the roster size.
func drawDecoyAuthors(rosterSize, roundCount int) [][]uint16 {
	authors, sourceCount := make([][]uint16, roundCount), min(rosterSize, 300)
	for index := range sourceCount {
		source := hold.NewDecoySource(rand.New(rand.NewPCG(uint64(index), 0)))
		for round := range authors {
			for range source.DrawCount(sourceCount) {
				authors[round] = append(authors[round], uint16((rosterSize-sourceCount)/2+index))
			}
		}
	}
	return authors
}
