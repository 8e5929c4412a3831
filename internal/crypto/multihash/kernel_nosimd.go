//go:build !goexperiment.simd || !amd64

package multihash

func sumVector[Digest ~[32]byte]([]Digest, func([]byte, int) []byte) int { return 0 }
