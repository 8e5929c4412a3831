//go:build !goexperiment.simd || !amd64

package keystream

func applyVector(*[32]byte, int, []byte, []byte) bool { return false }
