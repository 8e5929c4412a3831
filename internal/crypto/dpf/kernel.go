package dpf

import (
	"bytes"
	"crypto/cipher"
	"slices"
)

// expansion describes the work of a kernel on n consecutive cells. For each cell
// j, with seeds s and t in pairs[j], the kernel computes
//
//	hashes[j] = AES(s, hashes[j]) ^ AES(t, hashes[j])
//	cells[j] ^= CTR(s, counter) ^ CTR(t, counter)
//
// Its branches and memory indices depend only on n.
type expansion struct {
	pairs   []byte          // n*pairSize bytes
	hashes  []byte          // n*blockSize bytes
	cells   []byte          // n*CellSize bytes, or nil to compute only hashes
	counter [blockSize]byte // the last byte is zero
	scratch [blockSize]byte // for arguments that would escape to the heap
}

// kernel is one implementation of the inner loops. All kernels give identical results.
type kernel struct {
	name   string
	expand func(*expansion)
	// addMasked XORs row i of rows into sum if masks[i] is 0xff, and not if it is 0, in constant
	// time. Each row has the size of sum, which is a multiple of quadrupleSize.
	addMasked func(sum, rows, masks []byte)
}

var (
	portableKernel = kernel{"portable", expandPortable, addMaskedPortable}
	// supportedKernels lists the kernels of this build and CPU, fastest first.
	supportedKernels = append(removeIncorrectKernels(listVectorKernels()), portableKernel)
)

// removeIncorrectKernels compares each kernel with the portable one on a fixed input.
// Feature flags are not sufficient: QEMU 7.2 reports VAES and miscomputes its upper lane.
func removeIncorrectKernels(kernels []kernel) []kernel {
	return slices.DeleteFunc(kernels, func(k kernel) bool {
		return !bytes.Equal(expandFixedInput(k), expandFixedInput(portableKernel))
	})
}

func expandFixedInput(k kernel) []byte {
	const cellCount = 5
	e := &expansion{
		pairs:  make([]byte, cellCount*pairSize),
		hashes: make([]byte, cellCount*blockSize),
		cells:  make([]byte, cellCount*CellSize),
	}
	stream := cipher.NewCTR(newCipher(zeroCounter[:]), zeroCounter[:])
	for _, input := range [][]byte{e.pairs, e.hashes, e.cells, e.counter[:blockSize-1]} {
		fillRandom(stream, input)
	}
	k.expand(e)
	k.addMasked(e.cells[:CellSize], e.cells[CellSize:], []byte{0xff, 0})
	return slices.Concat(e.hashes, e.cells)
}

// KernelName returns the name of the AES implementation in use: "avx512-vaes",
// "avx2-vaes" or "portable". The first two need a build with GOEXPERIMENT=simd.
func KernelName() string {
	return supportedKernels[0].name
}
