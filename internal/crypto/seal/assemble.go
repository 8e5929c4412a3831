package seal

import (
	"errors"
	"fmt"

	"meridian.example/meridian/ledger"
)

// OpenedPack is a complete, well-formed pack.
type OpenedPack struct {
	// Records is empty if the pack only fills a position.
	Records []OpenedRecord
	Outline Outline
}

// Outline is what a proof of any record of a pack needs. Storing it saves decompressing the pack again.
type Outline struct {
	_  struct{} `cbor:",toarray"`
	ID PackID
	// Leaves[i] and Salts[i] are those of record i.
	Leaves []ledger.Hash
	Salts  []IDSalt
}

// NewProver returns the prover of the pack's records.
func (o *Outline) NewProver() PackProver {
	tree := buildPaddedTree(Key(o.ID), o.Leaves)
	return func(recordIndex, entryIndex int) (*ledger.PackProof, error) {
		proof, err := tree.proveLeaf(recordIndex, o.ID.computeSalt(entryIndex))
		if err == nil {
			proof.Version = ledger.PackVersion
		}
		return proof, err
	}
}

// OpenPack decodes the pack of author that consists of entries, in order. keys[i] is the entry key of
// entries[i]. It checks no signature, and refuses the pack whole unless every record can be proved.
func OpenPack(ledgerID ledger.Hash, author uint32, entries []ledger.Entry, keys []Key, yield Yield) (*OpenedPack, error) {
	dataKeys := make([]Key, len(keys))
	for index, key := range keys {
		dataKeys[index] = key.DeriveDisclosureKeys().Data
	}
	return openPack(ledgerID, author, entries, dataKeys, func(tags []byte) []byte { return keys[0].deriveTagKey().applyCipher(entries[0].PublicKey, tags) }, yield)
}

// OpenDisclosedPack is OpenPack with the data keys of a disclosure. The records' Tag and RequestID are meaningless.
func OpenDisclosedPack(ledgerID ledger.Hash, author uint32, entries []ledger.Entry, dataKeys []Key) (*OpenedPack, error) {
	return openPack(ledgerID, author, entries, dataKeys, func(tags []byte) []byte { return tags }, nil)
}

func openPack(ledgerID ledger.Hash, author uint32, entries []ledger.Entry, dataKeys []Key, decryptTags func([]byte) []byte, yield Yield) (*OpenedPack, error) {
	id, data, err := joinData(entries, dataKeys)
	if err != nil {
		return nil, err
	}
	records, err := decodeContents(data, decryptTags, yield)
	if err != nil {
		return nil, err
	}
	leaves := make([]ledger.Hash, len(records))
	pack := &OpenedPack{Records: make([]OpenedRecord, len(records)), Outline: Outline{ID: id, Leaves: leaves, Salts: make([]IDSalt, len(records))}}
	for index, record := range records {
		yield.call()
		leaves[index], pack.Outline.Salts[index] = record.computeLeaf(ledgerID, author), record.GetSalt()
		pack.Records[index] = OpenedRecord{
			ID: ledger.ComputePackedID(leaves[index]), RequestID: record.ComputeRequestID(author),
			Tag: record.Tag, IDSalt: record.GetSalt(), Fields: record.Fields, Body: record.Body,
		}
	}
	root := buildPaddedTree(Key(id), leaves).getRoot()
	for index, entry := range entries {
		if ledger.Hash(entry.Payload) != ledger.ComputeEntryCommitment(root, id.computeSalt(index)) {
			return nil, fmt.Errorf("commitment of entry %d does not match the pack's records", index)
		}
	}
	return pack, nil
}

// joinData returns the data of all entries of one pack.
func joinData(entries []ledger.Entry, dataKeys []Key) (id PackID, data []byte, _ error) {
	if len(entries) == 0 || len(entries) > MaxPackEntryCount || len(dataKeys) != len(entries) {
		return id, nil, fmt.Errorf("pack has %d entries and %d keys, expected 1 to %d of each", len(entries), len(dataKeys), MaxPackEntryCount)
	}
	data = make([]byte, 0, len(entries)*EntryDataSize)
	for index, entry := range entries {
		if len(entry.Payload) != ledger.MaxPayloadSize {
			return id, nil, errors.New("pack has an entry that is too short to be sealed")
		}
		header, entryData := decryptData(entry, dataKeys[index])
		if index == 0 {
			id = header.PackID
		}
		if header != (Header{PackID: id, Index: index, Count: len(entries)}) {
			return id, nil, fmt.Errorf("entry %d does not decrypt to entry %d of a pack of %d", index, index, len(entries))
		}
		data = append(data, entryData...)
	}
	return id, data, nil
}
