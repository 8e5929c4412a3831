package protocol

import (
	"fmt"

	"meridian.example/meridian/internal/crypto/envelope"
	"meridian.example/meridian/ledger"
)

// Batch is the encrypted entries of a candidate that all groups have signed. It goes
// to members while the candidate is ordered, so that only keys follow the certificate.
type Batch struct {
	_     struct{} `cbor:",toarray"`
	Round uint64
	// Entries has envelope.EncryptedEntrySize bytes per ciphertext.
	Entries []byte
}

// BatchKeys turns the Batch of a decided candidate into the entries of its block.
type BatchKeys struct {
	_     struct{} `cbor:",toarray"`
	Round uint64
	// Keys has one cipher key per ciphertext. It is zero if the block drops the entry.
	Keys []byte
}

// NewBatch returns the Batch of candidate, whose ciphertexts have valid proofs.
func NewBatch(candidate *Candidate) *Batch {
	batch := &Batch{Round: candidate.Round, Entries: make([]byte, 0, len(candidate.Ciphertexts)*envelope.EncryptedEntrySize)}
	for _, ciphertext := range candidate.Ciphertexts {
		batch.Entries = envelope.AppendEncryptedEntry(batch.Entries, ciphertext)
	}
	return batch
}

// DecryptBatch applies the Keys of a BatchKeys to the Entries of a Batch. The caller
// must check the result against a certified header.
func DecryptBatch(encrypted, keys []byte) ([]ledger.Entry, error) {
	count := len(keys) / envelope.CipherKeySize
	if len(keys) != count*envelope.CipherKeySize || len(encrypted) != count*envelope.EncryptedEntrySize {
		return nil, fmt.Errorf("batch has %d bytes of entries and %d bytes of keys, expected %d and %d for each entry",
			len(encrypted), len(keys), envelope.EncryptedEntrySize, envelope.CipherKeySize)
	}
	var entries []ledger.Entry
	for index := range count {
		if key := [envelope.CipherKeySize]byte(keys[index*envelope.CipherKeySize:]); key != [envelope.CipherKeySize]byte{} {
			publicKey, payload := envelope.DecryptEntry(key, (*[envelope.EncryptedEntrySize]byte)(encrypted[index*envelope.EncryptedEntrySize:]))
			if payload == nil {
				return nil, fmt.Errorf("key %d of the batch does not decrypt its entry", index)
			}
			entries = append(entries, ledger.Entry{PublicKey: publicKey, Payload: payload})
		}
	}
	return entries, nil
}
