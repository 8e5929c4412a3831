package seal

import (
	"bytes"
	"testing"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/must"
)

func FuzzOpenEntry(f *testing.F) {
	original := must.Get(EncryptRecord(newRequest([]byte("gate in"), 1), skipPause))[0]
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
		f.Add(openEntries(1, must.Get(EncryptRecord(newRequest(generateDocument(size), 1), skipPause)))[0].Plaintext[:])
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		fragments := openEntries(2, encryptPlaintext(t, func(recordTag []byte) []byte {
			plaintext := make([]byte, plaintextSize)
			copy(plaintext, input)
			copy(plaintext[recordTagOffset:], recordTag)
			return plaintext
		}))
		if record, err := AssembleRecord(fragments); err == nil && (len(record.Body) > client.MaxRecordSize || isAuthentic(fragments)) {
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
		record, err := AssembleRecord(openEntries(1, must.Get(EncryptRecord(newRequest(body, 1), skipPause))))
		if err != nil || !bytes.Equal(record.Body, body) {
			t.Fatalf("body of %d bytes is not restored: %v", len(body), err)
		}
	})
}
