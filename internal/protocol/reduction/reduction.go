// Package reduction sums the tables of a group's workers, so that the aggregator's link carries about
// one table in a round, however many workers there are. It has no I/O and reads no clock.
//
// A contributor is a worker with an accepted share. If there are few, each sends the aggregator
// its whole table. Otherwise the table is cut into slices, and each slice has a reducer, which is
// an idle replica or a contributor:
//
//  1. The aggregator's [Collector] gives every contributor a route: the reducers and a mask key.
//  2. A contributor's [Node] masks its table, and sends each slice to its reducer.
//  3. A reducer's Node sends the aggregator the sum of its slice. If the parts stop arriving, it
//     sends the sum so far.
//  4. If sums stop arriving, the Collector asks the contributors for the parts that it lacks.
//
// Every message names the contributors whose parts it sums, and the Collector adds no part twice.
// Only the aggregator can remove the masks, so a reducer learns nothing about other workers' members.
// journal/table-reduction.md has the alternatives.
package reduction

import (
	"crypto/aes"
	"crypto/cipher"
	"time"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/ledger"
)

const (
	// maxDirectCount is the most contributors that send whole tables. Slices take two tables' link time
	// and one more message delay.
	maxDirectCount = 3
	// maxReplicaTableCount is the most tables' worth of slices that an idle replica receives.
	maxReplicaTableCount = 9
	// maxRequestedTableCount is the size of the parts, in tables, at which one batch of requests ends.
	maxRequestedTableCount = 2
)

// getFlushTimeout returns how long a reducer waits for the next part. The aggregator waits twice as long.
func getFlushTimeout(parameters ledger.Parameters) time.Duration {
	return parameters.RoundDuration / 10
}

// getSlice returns the slice of table with index, of sliceCount.
func getSlice(table []byte, index, sliceCount int) []byte {
	return table[len(table)*index/sliceCount : len(table)*(index+1)/sliceCount]
}

// toggleMask adds the keystream of key to table, or removes it.
func toggleMask(table []byte, key *protocol.MaskKey) {
	cipher.NewCTR(must.Get(aes.NewCipher(key[:])), make([]byte, aes.BlockSize)).XORKeyStream(table, table)
}
