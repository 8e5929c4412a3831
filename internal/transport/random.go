package transport

import (
	cryptorand "crypto/rand"
	"encoding/binary"
	"math/rand/v2"
	"time"
)

// secureRandom draws the values that peers observe. It has no state of its own, so it is
// safe for concurrent use. The top-level functions of math/rand/v2 may be predictable.
var secureRandom = rand.New(secureSource{})

type secureSource struct{}

// Uint64 implements rand.Source.
func (secureSource) Uint64() uint64 {
	var value [8]byte
	cryptorand.Read(value[:])
	return binary.LittleEndian.Uint64(value[:])
}

// newFlushRandom returns a cryptographic generator for one goroutine. Before Linux 6.11,
// crypto/rand makes a system call in which the Go scheduler can interrupt a flush.
func newFlushRandom() *rand.Rand {
	var seed [32]byte
	cryptorand.Read(seed[:])
	return rand.New(rand.NewChaCha8(seed))
}

// drawDuration returns a uniform duration in [0, limit).
func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit)))
}
