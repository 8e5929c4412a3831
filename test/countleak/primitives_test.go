package countleak

import (
	"crypto/subtle"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/crypto/cell"
	"meridian.example/meridian/internal/member/private/release"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/protocol/admission"
	"meridian.example/meridian/internal/protocol/sizing"
	"meridian.example/meridian/internal/protocol/submission"
	"meridian.example/meridian/ledger"
)

// primitives caches results of the production code that is too slow to run in every
// simulated round. It is safe for concurrent use.
type primitives struct {
	parameters    ledger.Parameters
	rosterSize    int
	configuration *ledger.Configuration
	// lacksPadding is a planted bug.
	lacksPadding bool
	// tableSampleCount is the number of distinct tables of one tableShape.
	tableSampleCount int
	getTable         func(tableShape) *peeledTable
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
	return &primitives{
		parameters: parameters, rosterSize: rosterSize, tableSampleCount: min(16+*trialCount, 256),
		configuration: &ledger.Configuration{Parameters: parameters, Members: make([]ledger.Member, rosterSize)},
		decoyAuthors:  getDecoyAuthors(rosterSize),
		getTable:      memoizeFunction(func(shape tableShape) *peeledTable { return peelTable(parameters, shape) }),
	}
}

var getPrimitives = memoizeFunction(func(rosterSize int) *primitives {
	return newPrimitives(sizing.WithDefaultTable(ledger.DefaultParameters(), rosterSize), rosterSize)
})

// getDerivedPrimitives has the round and the table that operators get for a peak and a busiest member, per second.
func getDerivedPrimitives(rosterSize int, peakRate, memberRate float64) *primitives {
	return newPrimitives(must.Get(sizing.Derive(sizing.Load{PeakRate: peakRate, MemberRate: memberRate}, ledger.DefaultParameters())), rosterSize)
}

var getWorldPrimitives = sync.OnceValue(func() *primitives { return getDerivedPrimitives(worldRosterSize, worldPeakRate, worldBusiestRate) })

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
	p.lacksPadding, p.tableSampleCount = true, 1
	return &p
}

// isOverflow and countAttempts model the aggregators' session. TestModelMatchesRealProtocol compares them with it.
func (p *primitives) isOverflow(realCount int) bool {
	return realCount > p.parameters.GetAttemptCount()
}

// countAttempts returns the number of attempts in the opened table, which is 0 after an overflow.
func (p *primitives) countAttempts(realCount int) int {
	switch {
	case p.isOverflow(realCount):
		return 0
	case p.lacksPadding:
		return realCount
	}
	return p.parameters.GetAttemptCount()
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
	format := must.Get(cell.NewFormat(submission.GetCellGeometry(parameters), attempt.Round{}))
	source, cells := rand.NewPCG(uint64(shape.sampleIndex), uint64(shape.attemptCount)), make([]byte, format.GetTableSize())
	addValue := func(projection int, value *cell.Cell) {
		target := cells[(projection*format.CellCount+format.GetCellIndex(cell.GetSlot(value), projection))*cell.Size:]
		subtle.XORBytes(target, target, value[:])
	}
	encodeValue := func(index int, slot cell.Slot) *cell.Cell {
		var a attempt.Attempt
		// The tag of a sparse value could equal that of a sum of values.
		for offset := 0; offset < len(a); offset += 8 {
			binary.BigEndian.PutUint64(a[offset:], source.Uint64())
		}
		binary.BigEndian.PutUint16(a[:], uint16(index))
		return new(format.Encode(&a, slot))
	}
	const fieldBits, allFields = 16, 0x0001_0001_0001_0001
	for index := range shape.attemptCount + shape.garbageCount {
		isJam, slot := index >= shape.attemptCount, cell.Slot(source.Uint64())
		if isJam && shape.jamKind == jamDisjoint {
			slot = cell.Slot(index%format.CellCount) * allFields
		}
		value := encodeValue(index, slot)
		value[cell.Size/2] ^= selectIf[byte](isJam && shape.jamKind != jamValid, 1)
		for projection := range format.ProjectionCount {
			if isJam && shape.jamKind == jamPartial {
				value = encodeValue(index, cell.Slot(source.Uint64()))
			}
			addValue(projection, value)
		}
	}
	// The slot of a forged attempt names cell 0 of the other projections, which gets garbage.
	for index := range format.ProjectionCount * format.CellCount * shape.cellPercent / 100 {
		projection, cellIndex := index%format.ProjectionCount, index/format.ProjectionCount
		value := encodeValue(shape.attemptCount+index, cell.Slot(cellIndex)<<(fieldBits*projection))
		value[cell.Size/2] ^= selectIf[byte](cellIndex == 0 || cellIndex%10*10 >= shape.forgedPercent, 1)
		addValue(projection, value)
	}
	result := format.Decode(cells)
	attempts := result.Attempts
	peeled := &peeledTable{
		isSaved: make([]bool, shape.attemptCount), state: admission.ClassifyTable(parameters, len(attempts), result.UndecodedCellCount),
		entryCount: min(len(attempts), admission.GetEntryLimit(parameters, len(attempts), result.UndecodedCellCount)),
	}
	for _, index := range rand.New(source).Perm(len(attempts))[:peeled.entryCount] {
		if number := int(binary.BigEndian.Uint16(attempts[index][:])); number < shape.attemptCount {
			peeled.isSaved[number] = true
		}
	}
	return peeled
}

// getDecoyAuthors runs at most 300 decoy sources: their total does not depend on the roster size.
var getDecoyAuthors = memoizeFunction(func(rosterSize int) [][]uint16 {
	authors, sourceCount := make([][]uint16, 20000+200**trialCount), min(rosterSize, 300)
	for index := range sourceCount {
		source := release.NewDecoySource(rand.New(rand.NewPCG(uint64(index), 0)))
		for round := range authors {
			for range source.DrawCount(sourceCount, 1) {
				authors[round] = append(authors[round], uint16((rosterSize-sourceCount)/2+index))
			}
		}
	}
	return authors
})
