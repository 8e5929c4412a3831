package seal

import (
	"bytes"
	"compress/flate"
	"fmt"
	"io"
	"slices"
	"sync"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/must"
)

// The encodings of a body.
const (
	encodingIdentity uint8 = 0
	encodingDeflate  uint8 = 1
)

// compressionSliceSize is the number of bytes compressed between calls of pause.
const compressionSliceSize = 4 << 10

// compressors recycles DEFLATE writers, whose tables are far larger than a record.
var compressors = sync.Pool{New: func() any { return must.Get(flate.NewWriter(nil, flate.DefaultCompression)) }}

// encodeBody compresses body if that saves an entry.
func encodeBody(body []byte, pause func()) (encoding uint8, encoded []byte, err error) {
	if countEntries(len(body)) == 1 {
		return encodingIdentity, body, nil
	}
	var output bytes.Buffer
	compressor := compressors.Get().(*flate.Writer)
	defer compressors.Put(compressor)
	compressor.Reset(&output)
	for slice := range slices.Chunk(body, compressionSliceSize) {
		pause()
		if _, err := compressor.Write(slice); err != nil {
			return 0, nil, err
		}
	}
	if err := compressor.Close(); err != nil {
		return 0, nil, err
	}
	if countEntries(output.Len()) < countEntries(len(body)) {
		return encodingDeflate, output.Bytes(), nil
	}
	return encodingIdentity, body, nil
}

// decodeBody reverses encodeBody. It stops decompressing at the size limit.
func decodeBody(encoding uint8, encoded []byte) (body []byte, err error) {
	switch encoding {
	case encodingIdentity:
		body = encoded
	case encodingDeflate:
		input := bytes.NewReader(encoded)
		if body, err = io.ReadAll(io.LimitReader(flate.NewReader(input), client.MaxRecordSize+1)); err != nil {
			return nil, fmt.Errorf("decompress the record body: %w", err)
		}
		if input.Len() > 0 && len(body) <= client.MaxRecordSize {
			return nil, fmt.Errorf("%d bytes follow the compressed record body", input.Len())
		}
	default:
		return nil, fmt.Errorf("record encoding %d is unknown", encoding)
	}
	return body, validateBodySize(len(body))
}

func validateBodySize(size int) error {
	if size < 1 || size > client.MaxRecordSize {
		return fmt.Errorf("record body has %d bytes, expected 1 to %d", size, client.MaxRecordSize)
	}
	return nil
}
