package protocol

import "meridian.example/meridian/internal/crypto/envelope"

// EncryptedEntries are those of a candidate that all groups have signed. They go to
// members while the candidate is ordered, so that only keys follow the certificate.
type EncryptedEntries struct {
	_     struct{} `cbor:",toarray"`
	Round uint64
	// Entries has envelope.EncryptedEntrySize bytes per ciphertext.
	Entries []byte
}

// EntryKeys turns the EncryptedEntries of a decided candidate into the entries of its block.
type EntryKeys struct {
	_     struct{} `cbor:",toarray"`
	Round uint64
	// Keys has one cipher key per ciphertext. It is zero if the block drops the entry.
	Keys []byte
}

// NewEncryptedEntries returns the entries of candidate, whose ciphertexts have valid proofs.
func NewEncryptedEntries(candidate *Candidate) *EncryptedEntries {
	encrypted := &EncryptedEntries{Round: candidate.Round, Entries: make([]byte, 0, len(candidate.Ciphertexts)*envelope.EncryptedEntrySize)}
	for _, ciphertext := range candidate.Ciphertexts {
		encrypted.Entries = envelope.AppendEncryptedEntry(encrypted.Entries, ciphertext)
	}
	return encrypted
}
