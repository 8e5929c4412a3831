package sim

import (
	"bytes"
	"crypto/subtle"
	"math/big"
	"slices"

	"meridian.example/meridian/internal/crypto/dpf"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

// fingerprintSize is in bytes. Its bits far outnumber the keys that a group holds of a round's decoys.
const fingerprintSize = 64

// combination is an XOR of tables: a linear fingerprint of it, and one bit for each of its terms.
type combination struct{ fingerprint, terms big.Int }

// basis holds independent combinations by the length of their fingerprints.
type basis map[int]*combination

// reduceTable is one step of Gaussian elimination. The fingerprint of the result is 0 if
// cells is the XOR of the result's terms.
func (b basis) reduceTable(cells []byte) *combination {
	var folded [fingerprintSize]byte
	for cell := range slices.Chunk(cells, len(dpf.Cell{})) {
		subtle.XORBytes(folded[:], folded[:], cell)
	}
	reduced := new(combination)
	reduced.fingerprint.SetBytes(folded[:])
	for pivot := b[reduced.fingerprint.BitLen()]; pivot != nil; pivot = b[reduced.fingerprint.BitLen()] {
		reduced.fingerprint.Xor(&reduced.fingerprint, &pivot.fingerprint)
		reduced.terms.Xor(&reduced.terms, &pivot.terms)
	}
	return reduced
}

// decomposeSum finds the accepted set and the decoy keys that add up to the sum of group, or
// returns nil. It reads no message of the selection, so it shares no mistake with it.
func (c *roundChecker) decomposeSum(group uint8, message *protocol.GroupSum) *groupSum {
	for _, accepted := range c.getRound(message.Round).listAcceptedSets() {
		round, tables := accepted[0].round, [][]byte{message.Cells}
		if len(message.Cells) != round.GetGeometry().TableSize() {
			continue
		}
		var decoys []func(*dpf.Accumulator, [2]int)
		for _, sent := range accepted {
			tables = append(tables, sent.writes[group])
			for index := range sent.shares[group].GetDecoyCount() {
				decoys = append(decoys, func(a *dpf.Accumulator, keyBits [2]int) { a.AddDecoy(sent.shares[group], index, keyBits) })
			}
		}
		keys, cells := basis{}, make([]byte, len(message.Cells))
		for index := range 2 * len(decoys) {
			c.fillTable(cells, round, func(a *dpf.Accumulator) { decoys[index/2](a, [2]int{1 - index%2, index % 2}) })
			key := keys.reduceTable(cells)
			key.terms.SetBit(&key.terms, index, 1)
			keys[key.fingerprint.BitLen()] = key
			delete(keys, 0)
		}
		sum, remainder := &groupSum{cells: message.Cells, accepted: accepted}, sumTables(tables...)
		terms := &keys.reduceTable(remainder).terms
		if bytes.Equal(remainder, c.buildTable(round, func(a *dpf.Accumulator) {
			for index, addDecoy := range decoys {
				sum.keyBits = append(sum.keyBits, [2]int{int(terms.Bit(2 * index)), int(terms.Bit(2*index + 1))})
				addDecoy(a, sum.keyBits[index])
			}
		})) {
			return sum
		}
	}
	return nil
}

// checkDecoys checks that the three sums hold whole decoys, and as many as fill the table.
func (c *roundChecker) checkDecoys(round uint64, sums [ledger.GroupCount]*groupSum) {
	if !slices.Equal(sums[0].accepted, sums[1].accepted) || !slices.Equal(sums[0].accepted, sums[2].accepted) {
		c.sim.reportViolation(PropertyTable, "the sums of one session of round %d cover different sets", round)
		return
	}
	// keyCounts[k] is the number of decoys of which the table holds k keys.
	var keyCounts [ledger.GroupCount + 1]int
	for index := range sums[0].keyBits {
		keyCount := 0
		for group, sum := range sums {
			keyCount += sum.keyBits[index][1] ^ sums[(group+1)%ledger.GroupCount].keyBits[index][0]
		}
		keyCounts[keyCount]++
	}
	if expected := countFreeSlots(sums[0].accepted); keyCounts[1]+keyCounts[2] > 0 || keyCounts[3] != expected {
		c.sim.reportViolation(PropertyPadding, "the table of round %d has %d whole and %d partial decoys, expected %d and 0", round, keyCounts[3], keyCounts[1]+keyCounts[2], expected)
	}
}
