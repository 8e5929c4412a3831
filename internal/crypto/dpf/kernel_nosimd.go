//go:build !(goexperiment.simd && amd64)

package dpf

func listVectorKernels() []kernel {
	return nil
}
