package lockstep

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/ledger"
)

var seed = flag.Uint64("lockstep.seed", 0, "seed from which, with a test's name, its keys, entries and slots derive")

func deriveSeed(t *testing.T, labels ...any) ledger.Hash {
	return sha256.Sum256(fmt.Appendln(nil, *seed, t.Name(), labels))
}

// NewRandomSource returns a stream that depends only on -lockstep.seed, the name of t and labels.
// It is not safe for concurrent use.
func NewRandomSource(t *testing.T, labels ...any) *rand.ChaCha8 {
	return rand.NewChaCha8(deriveSeed(t, labels...))
}

// newNodeRandomSource returns the stream of one start of a node.
func (c *Cluster) newNodeRandomSource(self Peer) *rand.ChaCha8 {
	c.startCounts[self]++
	return NewRandomSource(c.t, self, c.startCounts[self])
}

// deriveLayout returns a layout with a reproducible ledger ID. Nothing listens on its addresses.
func deriveLayout(t *testing.T, options Options) (*devnet.Layout, error) {
	shape := devnet.Shape{SwarmMemberCount: options.MemberCount, ReplicaCount: 3, Parameters: options.Parameters}
	var addresses devnet.Addresses
	for group := range addresses.Servers {
		for index := range shape.ReplicaCount {
			address := fmt.Sprintf("replica-%d-%d.invalid:7000", group, index)
			addresses.Servers[group] = append(addresses.Servers[group], devnet.ServerAddresses{Advertised: address})
		}
	}
	return devnet.DeriveLayout(shape, addresses, deriveSeed(t, "layout"), time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC))
}
