package framing

import (
	"bytes"
	"encoding/hex"
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
)

var testFormat = Format{Kind: 'X', Version: 1, MaxPayloadSize: 1 << 16}

// encodeFrames numbers the payloads from 0. offsets includes the end of data.
func encodeFrames(payloads ...string) (data []byte, offsets []int64) {
	for sequence, payload := range payloads {
		offsets = append(offsets, int64(len(data)))
		data = testFormat.Append(data, uint64(sequence), []byte(payload))
	}
	return data, append(offsets, int64(len(data)))
}

func scanSequences(t *testing.T, data []byte) (sequences []uint64, result ScanResult, err error) {
	result, err = testFormat.Scan(bytes.NewReader(data), 0, int64(len(data)), func(r Frame) error {
		if !bytes.Equal(data[r.Offset:r.End()], testFormat.Append(nil, r.Sequence, r.Payload)) {
			t.Errorf("frame at offset %d differs from the file", r.Offset)
		}
		sequences = append(sequences, r.Sequence)
		return nil
	})
	return sequences, result, err
}

func TestFormatVersion1(t *testing.T) {
	golden, err := os.ReadFile("testdata/frame.hex")
	actual := hex.EncodeToString(testFormat.Append(nil, 0x0102030405060708, []byte("123456789")))
	if err != nil || actual != strings.TrimSpace(string(golden)) {
		t.Fatalf("frame is %s, expected %s; error %v", actual, golden, err)
	}
}

func TestEveryBitFlipLosesExactlyOneFrame(t *testing.T) {
	original, offsets := encodeFrames("first", "", "third")
	for index := range 3 {
		expectedSequences := slices.Delete([]uint64{0, 1, 2}, index, index+1)
		expected := ScanResult{offsets[3], []Range{{offsets[index], offsets[index+1]}}}
		if index == 2 {
			expected = ScanResult{End: offsets[2]}
		}
		for bitIndex := 8 * offsets[index]; bitIndex < 8*offsets[index+1]; bitIndex++ {
			data := slices.Clone(original)
			data[bitIndex/8] ^= 1 << (bitIndex % 8)
			sequences, result, err := scanSequences(t, data)
			if err != nil || !slices.Equal(sequences, expectedSequences) || result.End != expected.End || !slices.Equal(result.Damaged, expected.Damaged) {
				t.Fatalf("bit %d: sequences %v, result %v, error %v", bitIndex, sequences, result, err)
			}
			if _, err := testFormat.Decode(data[offsets[index]:]); !errors.Is(err, ErrCorrupt) || errors.Is(err, ErrTruncated) {
				t.Fatalf("bit %d: Decode returned %v", bitIndex, err)
			}
		}
	}
}

func TestTornTailIsNotSearched(t *testing.T) {
	embedded, _ := encodeFrames("embedded")
	data, offsets := encodeFrames("first", string(embedded)+"suffix")
	for size := offsets[1]; size < offsets[2]; size++ {
		if sequences, result, err := scanSequences(t, data[:size]); err != nil || len(sequences) != 1 || result.End != offsets[1] {
			t.Fatalf("size %d: sequences %v, result %v, error %v", size, sequences, result, err)
		}
		if _, err := testFormat.ReadAt(bytes.NewReader(data[:size]), offsets[1], nil); !errors.Is(err, ErrTruncated) {
			t.Fatalf("size %d: ReadAt returned %v", size, err)
		}
	}
}

func TestSearchCrossesWindowBoundary(t *testing.T) {
	for size := searchWindowSize - 3*HeaderSize; size < searchWindowSize+HeaderSize; size++ {
		data, offsets := encodeFrames(strings.Repeat("MRX\x01", size)[:size], "second")
		data[0]++
		var last Frame
		_, err := testFormat.Scan(bytes.NewReader(data), 0, offsets[2], func(r Frame) error {
			last = r
			return nil
		})
		if err != nil || last.Offset != offsets[1] || !last.IsResynchronized {
			t.Fatalf("payload size %d: last frame %v, error %v", size, last, err)
		}
	}
}

func TestOtherFormatsAreRefused(t *testing.T) {
	payload := make([]byte, testFormat.MaxPayloadSize+1)
	for _, data := range [][]byte{Format{'Y', 1, 0}.Append(nil, 0, nil), Format{'X', 1, len(payload)}.Append(nil, 0, payload)} {
		if _, err := testFormat.ParseHeader(data); !errors.Is(err, ErrCorrupt) {
			t.Errorf("header %x: error is %v, expected ErrCorrupt", data[:HeaderSize], err)
		}
	}
	if _, _, err := scanSequences(t, Format{'X', 2, 0}.Append(nil, 0, nil)); !errors.Is(err, ErrVersion) {
		t.Errorf("error is %v, expected ErrVersion", err)
	}
}

func FuzzScan(f *testing.F) {
	seed, _ := encodeFrames("first", "", "third")
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		sequences, result, err := scanSequences(t, data)
		if err != nil && !errors.Is(err, ErrVersion) || result.End > int64(len(data)) {
			t.Fatalf("result %v, error %v", result, err)
		}
		if first, err := testFormat.Decode(data); err == nil && sequences[0] != first.Sequence {
			t.Fatalf("first sequence is %d, expected %d", sequences[0], first.Sequence)
		}
	})
}
