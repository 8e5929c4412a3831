//go:build !goexperiment.simd || !amd64

package gf128

func selectKernel() kernel { return portableKernel }
