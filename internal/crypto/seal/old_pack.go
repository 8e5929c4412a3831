package seal

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"meridian.example/meridian/ledger"
)

// The layout of an entry of a pack. In the entry layer, it is a complete message of one entry
// with encodingPack. Its data field and request tag hold a commitment and the pack layer:
//
//	data || request tag = masked commitment || ChaCha20(part)
//	part                = header || ID of the next entry || contents   (every entry but the last)
//	part                = header || contents || zeros                  (the last entry)
//
// Each entry is signed and commits to all records, so a receipt or a disclosure needs only one,
// and shows neither the other entries nor their number. The commitment is masked with the entry
// layer's keystream, so that it appears in the payload as it is, and a receipt needs no key.
const (
	packVersion = 2

	commitmentSize   = len(ledger.Hash{})
	partSize         = lastDataSize - commitmentSize + requestTagSize
	partDataSize     = partSize - dataOffset
	lastPartDataSize = partSize - headerSize
)

// computeCommitmentSalt keeps somebody who knows the root from recognizing an entry's commitment.
func computeCommitmentSalt(packKey Key) ledger.Hash { return computeMAC(packKey[:], "seal/pack-salt") }

// computeMaskedCommitment returns the data that keys encrypt to the commitment to root, in the
// first of the entries with bindings.
func computeMaskedCommitment(keys Keys, bindings []byte, leafCount int, root ledger.Hash) []byte {
	commitment := ledger.ComputePackCommitment(bindings, leafCount, root, computeCommitmentSalt(keys.Pack))
	offset := getDataOffset(len(bindings) == len(ledger.Hash{}))
	text := slices.Concat(make([]byte, offset), commitment[:])
	entryLayer.applyKeystream(keys.Entry, ledger.Hash(bindings), text)
	return text[offset:]
}

func (m *Message) decodePack() ([]OpenedRecord, PackProver, error) {
	records, padding, err := parseRecords(m.joinParts(), len(IDKey{}), getExpansionLimit(len(m.fragments)), m.opener.Yield)
	if err != nil {
		return nil, nil, err
	}
	if !isZero(padding) {
		return nil, nil, errors.New("pack padding is not zero")
	}
	tree := buildPaddedTree(m.fragments[0].Keys.Pack, m.identifyRecords(records))
	for index, fragment := range m.fragments {
		if !bytes.HasPrefix(m.streams[index].data, computeMaskedCommitment(fragment.Keys, fragment.Binding[:], ledger.MaxPackRecordCount, tree.getRoot())) {
			return nil, nil, fmt.Errorf("commitment of entry %d does not match the pack's records", index)
		}
	}
	return records, func(recordIndex, entryIndex int) (*ledger.PackProof, error) {
		return tree.proveLeaf(recordIndex, computeCommitmentSalt(m.fragments[entryIndex].Keys.Pack))
	}, nil
}

// identifyRecords sets the IDs of the records of a pack, and returns their leaves.
func (m *Message) identifyRecords(records []OpenedRecord) []ledger.Hash {
	leaves := make([]ledger.Hash, len(records))
	for index := range records {
		m.opener.Yield.call()
		record := &records[index]
		record.RequestID = ComputeRequestID(m.Author, record.Tag, record.Body)
		leaves[index] = computeLeaf(m.opener.LedgerID, m.Author, record.IDSalt, record.Body)
		record.ID = ledger.ComputePackedID(leaves[index])
	}
	return leaves
}
