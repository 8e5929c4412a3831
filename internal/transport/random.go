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

// drawDuration returns a uniform duration in [0, limit).
func drawDuration(limit time.Duration) time.Duration {
	return time.Duration(secureRandom.Int64N(int64(limit)))
}
