// Package avx works around a fault of Go 1.26 with the simd experiment.
package avx

// ClearUpperBits executes VZEROUPPER. After an asynchronous preemption, the runtime restores the wide
// registers and leaves their upper bits in use. On Intel processors, crypto/sha256 is then over 100
// times slower on that thread until this call (journal/member-processor-time.md).
func ClearUpperBits() { clearUpperBits() }
