package inboxtest

import (
	"fmt"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/must"
)

// NewRecords gives each body a random tag. The records share a compressed stream.
func (l *Ledger) NewRecords(bodies ...[]byte) (records []seal.Record) {
	for _, body := range bodies {
		records = append(records, seal.Record{Tag: seal.RequestTag(l.GenerateBytes(len(seal.RequestTag{}))), Body: body, Group: 1})
	}
	return records
}

// SealPack seals records with the keys that are now in force, and gives every recipient order.
func (l *Ledger) SealPack(author uint32, recipients []int, order seal.Order, records ...seal.Record) Message {
	members := l.Tip().Configuration.Members
	signer := seal.Author{LedgerID: l.Tip().LedgerID, Index: author, Key: l.GetSigningKey(members[author].PublicKey), Secret: l.Keyrings[author].EntrySecret}
	var addressees []seal.Recipient
	for _, index := range recipients {
		addressees = append(addressees, seal.Recipient{Index: uint32(index), SealKey: members[index].SealKey, Order: order})
	}
	contents := must.Get(seal.FitRecords(records, seal.MaxPackEntryCount, nil))
	if contents.RecordCount != len(records) {
		panic(fmt.Sprintf("a pack holds %d of %d records", contents.RecordCount, len(records)))
	}
	message := Message{Author: members[author].Name}
	for _, record := range records {
		message.IDs, message.Bodies = append(message.IDs, record.ComputeID(signer.LedgerID, author)), append(message.Bodies, record.Body)
	}
	for _, entry := range must.Get(signer.SealPack(contents, addressees, 0, [32]byte(l.GenerateBytes(32)))) {
		message.Entries = append(message.Entries, entry.Entry)
	}
	return message
}
