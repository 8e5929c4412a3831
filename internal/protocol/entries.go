package protocol

import "meridian.example/meridian/internal/crypto/attempt"

// EncryptedEntries are those of a candidate that all groups have signed. They go to
// members while the candidate is ordered, so that only keys follow the certificate.
type EncryptedEntries struct {
	_     struct{} `cbor:",toarray"`
	Round uint64
	// Entries has attempt.EncryptedPayloadSize bytes per ciphertext.
	Entries []byte
}

// EntryKeys turns the EncryptedEntries of a decided candidate into the entries of its block.
type EntryKeys struct {
	_     struct{} `cbor:",toarray"`
	Round uint64
	// Keys has delivery.EntryKeySize bytes per ciphertext. They are zero if the block drops the entry.
	Keys []byte
}

// NewEncryptedEntries returns the entries of candidate, whose ciphertexts have the size of an attempt.
func NewEncryptedEntries(candidate *Candidate) *EncryptedEntries {
	encrypted := &EncryptedEntries{Round: candidate.Round, Entries: make([]byte, 0, len(candidate.Ciphertexts)*attempt.EncryptedPayloadSize)}
	for _, ciphertext := range candidate.Ciphertexts {
		encrypted.Entries = append(encrypted.Entries, (*attempt.Attempt)(ciphertext).GetEncryptedPayload()[:]...)
	}
	return encrypted
}
