package seal

import (
	"bytes"
	"testing"

	"meridian.example/meridian/internal/must"
)

func FuzzOpenEntry(f *testing.F) {
	original := must.Get(newRequest([]byte("gate in"), 1).encrypt())[0]
	f.Add(original.PublicKey[:], original.Payload)
	f.Fuzz(func(t *testing.T, key, payload []byte) {
		var entry Entry
		copy(entry.PublicKey[:], key)
		entry.Payload = payload
		if isOpened, expected := len(openEntries(1, []Entry{entry})) > 0, entry.ID() == original.ID(); isOpened != expected {
			t.Fatalf("entry opened: %t, expected %t", isOpened, expected)
		}
	})
}

// FuzzAssembleRecord encrypts its input, as any sender can, to reach the decoders
// behind the MAC.
func FuzzAssembleRecord(f *testing.F) {
	for _, size := range []int{10, 3000} {
		f.Add(openEntries(1, must.Get(newRequest(generateDocument(size), 1).encrypt()))[0].Plaintext[:])
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		fragments := openEntries(2, encryptPlaintext(t, func(recordTag []byte) []byte {
			plaintext := make([]byte, plaintextSize)
			copy(plaintext, input)
			copy(plaintext[recordTagOffset:], recordTag)
			return plaintext
		}))
		if record, err := assembleRecord(fragments); err == nil && (len(record.Body) > MaxRecordSize || isAuthentic(fragments)) {
			t.Fatalf("accepted a forged or oversized record of %d bytes", len(record.Body))
		}
	})
}

func FuzzRoundTrip(f *testing.F) {
	f.Add(generateDocument(3000))
	f.Add(generateBytes(1, 1700))
	f.Fuzz(func(t *testing.T, body []byte) {
		if validateBodySize(len(body)) != nil {
			t.Skip()
		}
		record, err := assembleRecord(openEntries(1, must.Get(newRequest(body, 1).encrypt())))
		if err != nil || !bytes.Equal(record.Body, body) {
			t.Fatalf("body of %d bytes is not restored: %v", len(body), err)
		}
	})
}

func FuzzParseContents(f *testing.F) {
	drafts := generateDrafts(0, 3)
	f.Add(fitContents(drafts, 2, MaxEntryCount, nil).encode(drafts))
	f.Fuzz(func(t *testing.T, contents []byte) {
		records, _, _ := parseRecords(contents, len(IDKey{}), 4096, nil)
		size := 0
		for _, record := range records {
			size += len(record.Body)
			if len(record.Body) == 0 || size > 4096 {
				t.Fatalf("accepted a body of %d bytes, %d in total", len(record.Body), size)
			}
		}
	})
}
