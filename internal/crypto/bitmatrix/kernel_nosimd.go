//go:build !goexperiment.simd || !amd64

package bitmatrix

func listVectorKernels() []kernel { return nil }
