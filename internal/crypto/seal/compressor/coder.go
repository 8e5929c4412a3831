package compressor

// coder is a binary arithmetic coder without carries. It decodes if isDecoding, so that the model is
// written once for both directions.
type coder struct {
	isDecoding bool
	// low <= value <= high. value is used only for decoding.
	low, high, value uint32
	// data is the output so far, or the remaining input.
	data []byte
}

func newEncodingCoder() coder { return coder{high: 1<<32 - 1} }

func newDecodingCoder(input []byte) coder {
	c := coder{isDecoding: true, high: 1<<32 - 1, data: input}
	for range 4 {
		c.readByte()
	}
	return c
}

// readByte reads zeros after the end of the input.
func (c *coder) readByte() {
	if c.value <<= 8; len(c.data) > 0 {
		c.value, c.data = c.value|uint32(c.data[0]), c.data[1:]
	}
}

// codeBit encodes and returns bit, or ignores it and returns the decoded one.
func (c *coder) codeBit(probability, bit int32) int32 {
	middle := c.low + uint32(uint64(c.high-c.low)*uint64(probability)>>probabilityBitCount)
	if c.isDecoding {
		bit = 0
		if c.value <= middle {
			bit = 1
		}
	}
	if bit == 1 {
		c.high = middle
	} else {
		c.low = middle + 1
	}
	for ; (c.low^c.high)>>24 == 0; c.low, c.high = c.low<<8, c.high<<8|0xff {
		if c.isDecoding {
			c.readByte()
		} else {
			c.data = append(c.data, byte(c.low>>24))
		}
	}
	return bit
}

// getLastByte returns the byte that ends the output: followed by zeros, it is between low and high.
func (c *coder) getLastByte() byte { return byte(c.high >> 24) }
