package seal

import (
	"bytes"
	"compress/flate"
	"fmt"
	"io"
	"sync"

	"meridian.example/meridian/internal/gate"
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
func compressParts(parts [][]byte, maxSize int) (compressed []byte, partCount int) {
	var output bytes.Buffer
	compressor := compressors.Get().(*flate.Writer)
	defer compressors.Put(compressor)
	compressor.Reset(&output)
	for ; partCount < len(parts) && output.Len() <= maxSize; partCount++ {
		must.Get(gate.WrapWriter(compressor).Write(parts[partCount]))
	}
	must.Succeed(compressor.Close()) // A bytes.Buffer accepts every write.
	return output.Bytes(), partCount
}

// decompressData reverses compressParts. It fails as soon as the output exceeds maxSize bytes.
func decompressData(compressed []byte, maxSize int) ([]byte, error) {
	var output bytes.Buffer
	input := bytes.NewReader(compressed)
	_, err := io.Copy(gate.WrapWriter(&output), io.LimitReader(flate.NewReader(input), int64(maxSize)+1))
	switch {
	case err != nil:
		return nil, fmt.Errorf("decompress the data: %w", err)
	case output.Len() > maxSize:
		return nil, fmt.Errorf("decompressed data exceeds %d bytes", maxSize)
	case input.Len() > 0:
		return nil, fmt.Errorf("%d bytes follow the compressed data", input.Len())
	}
	return output.Bytes(), nil
}

// encodeBody compresses body if that saves an entry.
func encodeBody(body []byte) (encoding uint8, encoded []byte) {
	if entryCount := countEntries(len(body)); entryCount > 1 {
		if compressed, _ := compressParts([][]byte{body}, len(body)); countEntries(len(compressed)) < entryCount {
			return encodingDeflate, compressed
		}
	}
	return encodingIdentity, body
}

// decodeBody reverses encodeBody.
func decodeBody(encoding uint8, encoded []byte) (body []byte, err error) {
	switch encoding {
	case encodingIdentity:
		body = encoded
	case encodingDeflate:
		body, err = decompressData(encoded, MaxRecordSize)
	default:
		err = fmt.Errorf("record encoding %d is unknown", encoding)
	}
	if err != nil {
		return nil, err
	}
	return body, validateBodySize(len(body))
}

func validateBodySize(size int) error {
	if size < 1 || size > MaxRecordSize {
		return fmt.Errorf("record body has %d bytes, expected 1 to %d", size, MaxRecordSize)
	}
	return nil
}
