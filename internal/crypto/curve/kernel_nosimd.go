//go:build !goexperiment.simd || !amd64

package curve

func selectKernel() kernel { return portableKernel }
