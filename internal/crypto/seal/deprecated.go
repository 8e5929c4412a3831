package seal

import (
	"crypto/ecdh"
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

// OpenEntry is being replaced by OpenEntries.
func OpenEntry(ledgerID ledger.Hash, keys []*ecdh.PrivateKey, entry ledger.Entry) (*Fragment, bool) {
	fragment := OpenEntries(ledgerID, keys, []ledger.Entry{entry})[0]
	return fragment, fragment != nil
}

// AssembledRecord is being replaced by Message.
type AssembledRecord struct {
	*Message
	Record
	EntryIDs []ledger.Hash
}

// AssembleRecord is being replaced by AssembleMessage.
func AssembleRecord(fragments []*Fragment) (*AssembledRecord, error) {
	message, err := AssembleMessage(ledger.Hash{}, fragments)
	if err != nil {
		return nil, err
	}
	records, _, err := message.DecodeRecords()
	if err != nil {
		return nil, err
	}
	result := &AssembledRecord{Message: message, Record: records[0]}
	for _, fragment := range fragments {
		result.EntryIDs = append(result.EntryIDs, fragment.ID)
	}
	return result, nil
}
