package transport

import (
	cryptorand "crypto/rand"
	"math/rand/v2"
	"time"
)

// newSecureRandom returns a cryptographic generator for one goroutine. The top-level
// functions of math/rand/v2 may be predictable. Before Linux 6.11, crypto/rand makes a
// system call in which the Go scheduler can interrupt a flush.
func newSecureRandom() *rand.Rand {
	var seed [32]byte
	cryptorand.Read(seed[:])
	return rand.New(rand.NewChaCha8(seed))
}

// drawDuration returns a uniform duration in [0, limit).
func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit)))
}
