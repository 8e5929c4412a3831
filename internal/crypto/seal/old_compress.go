package seal

import (
	"bytes"
	"compress/flate"
	"fmt"
	"io"
	"sync"

	"meridian.example/meridian/internal/must"
)

// The encodings of a message's data.
const (
	encodingIdentity uint8 = 0
	encodingDeflate  uint8 = 1
	encodingPack     uint8 = 2
)

// compressors recycles DEFLATE writers, whose tables are far larger than a record.
var compressors = sync.Pool{New: func() any { return must.Get(flate.NewWriter(nil, flate.DefaultCompression)) }}

// compressParts returns raw DEFLATE of the first partCount parts. It omits parts only
// once the output exceeds maxSize bytes.
func compressParts(parts [][]byte, maxSize int, yield Yield) (compressed []byte, partCount int) {
	var output bytes.Buffer
	compressor := compressors.Get().(*flate.Writer)
	defer compressors.Put(compressor)
	compressor.Reset(&output)
	for ; partCount < len(parts) && output.Len() <= maxSize; partCount++ {
		must.Get(yieldingWriter{compressor, yield}.Write(parts[partCount]))
	}
	must.Succeed(compressor.Close()) // A bytes.Buffer accepts every write.
	return output.Bytes(), partCount
}

// decompressPrefix reverses compressParts, and returns the bytes of data that follow the DEFLATE
// stream. It fails as soon as the output exceeds maxSize bytes.
func decompressPrefix(data []byte, maxSize int, yield Yield) (expanded, remainder []byte, err error) {
	var output bytes.Buffer
	input := bytes.NewBuffer(data)
	if _, err := io.Copy(yieldingWriter{&output, yield}, io.LimitReader(flate.NewReader(input), int64(maxSize)+1)); err != nil {
		return nil, nil, fmt.Errorf("decompress the data: %w", err)
	}
	if output.Len() > maxSize {
		return nil, nil, fmt.Errorf("decompressed data exceeds %d bytes", maxSize)
	}
	return output.Bytes(), input.Bytes(), nil
}

// encodeBody compresses body if that saves an entry.
func encodeBody(body []byte, yield Yield) (encoding uint8, encoded []byte) {
	if entryCount := countEntries(len(body)); entryCount > 1 {
		if compressed, _ := compressParts([][]byte{body}, len(body), yield); countEntries(len(compressed)) < entryCount {
			return encodingDeflate, compressed
		}
	}
	return encodingIdentity, body
}

// decodeBody reverses encodeBody.
func decodeBody(encoding uint8, encoded []byte, yield Yield) (body []byte, err error) {
	var remainder []byte
	switch encoding {
	case encodingIdentity:
		body = encoded
	case encodingDeflate:
		body, remainder, err = decompressPrefix(encoded, MaxRecordSize, yield)
	default:
		err = fmt.Errorf("record encoding %d is unknown", encoding)
	}
	if err != nil {
		return nil, err
	}
	if len(remainder) > 0 {
		return nil, fmt.Errorf("%d bytes follow the compressed data", len(remainder))
	}
	return body, validateBodySize(len(body))
}

func validateBodySize(size int) error {
	if size < 1 || size > MaxRecordSize {
		return fmt.Errorf("record body has %d bytes, expected 1 to %d", size, MaxRecordSize)
	}
	return nil
}
