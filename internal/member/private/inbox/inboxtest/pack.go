package inboxtest

import (
	"fmt"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/ledger"
)

// NewRecords gives each body a random tag. The records share a compressed stream.
func (l *Ledger) NewRecords(bodies ...[]byte) (records []seal.Record) {
	for _, body := range bodies {
		records = append(records, seal.Record{Tag: seal.RequestTag(l.GenerateBytes(len(seal.RequestTag{}))), Body: body, Group: 1})
	}
	return records
}

// GetAuthor returns a member with the keys that are now in force.
func (l *Ledger) GetAuthor(index uint32) seal.Author {
	return seal.Author{LedgerID: l.Tip().LedgerID, Index: index, Key: l.GetSigningKey(l.Tip().Configuration.Members[index].PublicKey), Secret: l.Keyrings[index].EntrySecret}
}

// SealPack seals records with the keys that are now in force, and gives every recipient order.
func (l *Ledger) SealPack(author uint32, recipients []int, order seal.Order, records ...seal.Record) Message {
	return l.SealPackAs(l.GetAuthor(author), recipients, order, records...)
}

// SealPackAs is SealPack with any keys.
func (l *Ledger) SealPackAs(signer seal.Author, recipients []int, order seal.Order, records ...seal.Record) Message {
	members := l.Tip().Configuration.Members
	var addressees []seal.Recipient
	for _, index := range recipients {
		addressees = append(addressees, seal.Recipient{Index: uint32(index), SealKey: members[index].SealKey, Order: order})
	}
	contents := must.Get(seal.FitRecords(records, seal.MaxPackEntryCount, nil))
	if contents.RecordCount != len(records) {
		panic(fmt.Sprintf("a pack holds %d of %d records", contents.RecordCount, len(records)))
	}
	message := Message{Author: fmt.Sprintf("member-%d", signer.Index)}
	for _, record := range records {
		message.IDs, message.Bodies = append(message.IDs, record.ComputeID(signer.LedgerID, signer.Index)), append(message.Bodies, record.Body)
	}
	for _, entry := range must.Get(signer.SealPack(contents, addressees, 0, [32]byte(l.GenerateBytes(32)))) {
		message.Entries = append(message.Entries, entry.Entry)
	}
	return message
}

// GetParties returns the parties of a record in the format of the first release, with the keys that are now in force.
func (l *Ledger) GetParties(author uint32, recipient int) seal.Parties {
	signer := l.GetAuthor(author)
	return seal.Parties{
		LedgerID: signer.LedgerID, Author: author, AuthorKey: signer.Key, AuthorSecret: signer.Secret,
		Recipients: []ledger.PublicKey{l.Tip().Configuration.Members[recipient].SealKey},
	}
}

// NewDraft gives body a random seed.
func (l *Ledger) NewDraft(body []byte) seal.Draft {
	return seal.Draft{Seed: [32]byte(l.GenerateBytes(32)), Body: body}
}

// SealDraft seals a record in the format of the first release.
func SealDraft(parties seal.Parties, draft seal.Draft) Message {
	message := Message{Author: fmt.Sprintf("member-%d", parties.Author), Bodies: [][]byte{draft.Body}}
	for _, entry := range must.Get(parties.EncryptRecord(draft)) {
		message.Entries = append(message.Entries, entry.Entry)
	}
	message.IDs = []ledger.Hash{message.Entries[0].ID()}
	return message
}

// SealOldRecord is SealDraft for a new draft.
func (l *Ledger) SealOldRecord(author uint32, recipient int, body []byte) Message {
	return SealDraft(l.GetParties(author, recipient), l.NewDraft(body))
}
