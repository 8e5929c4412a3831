package transport

import (
	"bytes"
	"encoding/hex"
	"errors"
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"meridian.example/meridian/internal/node"
)

func TestFrameVector(t *testing.T) {
	expected, err := os.ReadFile("testdata/frame.hex")
	if err != nil {
		t.Fatal(err)
	}
	var actual strings.Builder
	_, err = writeFrame(hex.NewEncoder(&actual), node.Frame{Kind: 7, Prefix: []byte("ab"), Body: []byte("cde")})
	if err != nil || actual.String() != strings.TrimSpace(string(expected)) {
		t.Errorf("frame is %s with error %v, expected %s", &actual, err, expected)
	}
}

// recordSizes splits writes into records as crypto/tls does.
type recordSizes []int

func (r *recordSizes) Write(data []byte) (int, error) {
	for record := range slices.Chunk(data, maxRecordPayload) {
		*r = append(*r, len(record))
	}
	return len(data), nil
}

func TestRecordSizesIgnorePrefixSize(t *testing.T) {
	data := make([]byte, 40000)
	expected := recordSizes{16384, 16384, 7237}
	for _, prefixSize := range []int{0, 1, 16378, 16379, 16380, 32763, 39999, 40000} {
		var actual recordSizes
		_, err := writeFrame(&actual, node.Frame{Prefix: data[:prefixSize], Body: data[prefixSize:]})
		if err != nil || !slices.Equal(actual, expected) {
			t.Errorf("prefixSize %d: records are %v with error %v, expected %v", prefixSize, actual, err, expected)
		}
	}
}

func TestCertificatesHaveOneLength(t *testing.T) {
	var cache certificateCache
	lengths := make(map[int]bool)
	for index := range 300 {
		certificate, err := cache.getCertificate(deriveKey(index))
		if err != nil {
			t.Fatal(err)
		}
		lengths[len(certificate.Certificate[0])] = true
	}
	if len(lengths) != 1 {
		t.Errorf("lengths are %v, expected one", lengths)
	}
}

func FuzzReadFrame(f *testing.F) {
	f.Add([]byte{7, 0, 0, 0, 2, 1, 2, 1, 0, 0, 0, 0})
	f.Add([]byte{7, 255, 255, 255, 255})
	f.Add([]byte{7, 0, 0, 0, 2})
	f.Add([]byte{0, 0, 0, 0, 0})
	f.Fuzz(func(t *testing.T, data []byte) {
		getLimit := func(kind node.Kind) int { return int(kind) - 1 }
		reader := frameReader{source: iotest.HalfReader(bytes.NewReader(data)), getLimit: getLimit, expectBody: func(int) {}}
		var encoded bytes.Buffer
		for {
			kind, body, err := reader.readFrame()
			if err != nil {
				if errors.Is(err, io.EOF) != (encoded.Len() == len(data)) {
					t.Fatalf("error is %v after %d of %d bytes", err, encoded.Len(), len(data))
				}
				return
			}
			if len(body) > getLimit(kind) {
				t.Fatalf("kind %d has %d bytes, above its limit", kind, len(body))
			}
			start := encoded.Len()
			_, err = writeFrame(&encoded, node.Frame{Kind: kind, Body: body})
			encoded.Bytes()[start+1] |= data[start+1] & (publicFlag >> 24) // It has no effect on a short frame.
			if err != nil || !bytes.HasPrefix(data, encoded.Bytes()) {
				t.Fatalf("frames encode to %x with error %v, expected a prefix of the input", encoded.Bytes(), err)
			}
		}
	})
}

func FuzzScanRecord(f *testing.F) {
	f.Add([]byte{23, 3, 3, 0, 2, 1, 2, 23, 3, 3, 0, 0, 23, 3, 3, 1, 0, 5}, uint8(2))
	f.Fuzz(func(t *testing.T, data []byte, chunkSize uint8) {
		var expected, actual []int
		for offset := 0; offset+recordHeaderSize <= len(data); {
			if offset += recordHeaderSize + int(data[offset+3])<<8 + int(data[offset+4]); offset <= len(data) {
				expected = append(expected, offset)
			}
		}
		var scanner recordScanner
		for offset := 0; offset < len(data); {
			count := scanner.scanRecord(data[offset:min(len(data), offset+int(chunkSize)+1)])
			if count == 0 {
				t.Fatalf("no progress at offset %d", offset)
			}
			if offset += count; scanner.headerSize == 0 {
				actual = append(actual, offset)
			}
		}
		if !slices.Equal(actual, expected) {
			t.Fatalf("record boundaries are %v, expected %v", actual, expected)
		}
	})
}
