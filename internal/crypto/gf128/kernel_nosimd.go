//go:build !goexperiment.simd || !amd64

package gf128

func addProducts(sums, left, right []Element) { addProductsPortable(sums, left, right) }

func sumProducts(left, right []Element) Element { return sumProductsPortable(left, right) }
