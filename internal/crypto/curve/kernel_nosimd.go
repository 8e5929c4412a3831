//go:build !goexperiment.simd || !amd64

package curve

func listVectorKernels() []kernel { return nil }
