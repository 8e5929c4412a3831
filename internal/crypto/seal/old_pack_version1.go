package seal

import (
	"bytes"
	"crypto/subtle"
	"errors"
	"fmt"
	"slices"

	"meridian.example/meridian/ledger"
)

// The layout of a pack of version 1, which is only read. It is one message with encodingPack,
// and has one commitment, which covers the bindings of all its entries:
//
//	data = masked commitment || slots of the pack key || ChaCha20(contents without an ID key)
const (
	version1SlotsOffset    = commitmentSize
	version1ContentsOffset = version1SlotsOffset + slotsSize
)

// findVersion1PackKey returns the pack key if fragment begins a pack of version 1.
func findVersion1PackKey(fragment *Fragment, exchange *agreement, slot int) (key Key) {
	if fragment.IsFirst() {
		subtle.XORBytes(key[:], getSlot(exchange.deriveSlotMasks(version1SlotsLabel), slot), getSlot(fragment.getData()[version1SlotsOffset:], slot))
	}
	return key
}

func (m *Message) decodeVersion1Pack() ([]OpenedRecord, PackProver, error) {
	signed, first := m.streams[0], m.fragments[0]
	if len(signed.data) < version1ContentsOffset {
		return nil, nil, fmt.Errorf("pack has %d bytes, expected at least %d", len(signed.data), version1ContentsOffset)
	}
	contents := slices.Clone(signed.data[version1ContentsOffset:])
	packLayer.applyKeystream(first.Keys.Pack, first.Binding, contents)
	records, remainder, err := parseRecords(contents, 0, getExpansionLimit(len(m.fragments)), m.opener.Yield)
	if err != nil {
		return nil, nil, err
	}
	if len(remainder) > 0 {
		return nil, nil, fmt.Errorf("%d bytes follow the last record of the pack", len(remainder))
	}
	tree := &ledger.PackTree{Leaves: m.identifyRecords(records), Salt: computeCommitmentSalt(first.Keys.Pack)}
	if !bytes.HasPrefix(signed.data, computeMaskedCommitment(first.Keys, signed.bindings, len(records), ledger.ComputeEntriesRoot(tree.Leaves))) {
		return nil, nil, errors.New("pack's commitment does not match its records")
	}
	return records, func(recordIndex, _ int) (*ledger.PackProof, error) { return tree.ProveRecord(recordIndex) }, nil
}
