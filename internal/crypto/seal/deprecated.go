package seal

import (
	"crypto/ed25519"

	"meridian.example/meridian/ledger"
)

// Request is being replaced by Parties and Draft.
type Request struct {
	LedgerID   ledger.Hash
	Author     uint32
	AuthorKey  ed25519.PrivateKey
	Recipients []ledger.PublicKey
	Seed       [32]byte
	Body       []byte
}

// EncryptRecord is being replaced by Parties.EncryptRecord.
func EncryptRecord(r Request, _ func()) ([]Entry, error) {
	return Parties{LedgerID: r.LedgerID, Author: r.Author, AuthorKey: r.AuthorKey, Recipients: r.Recipients}.EncryptRecord(Draft{Seed: r.Seed, Body: r.Body})
}
