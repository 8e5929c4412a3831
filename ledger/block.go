package ledger

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
)

// Block is the result of one round that was not void.
type Block struct {
	Header Header `json:"header"`
	// Certificate is outside the block hash: copies of a block may have different signers.
	Certificate Certificate `json:"certificate"`
	Entries     []Entry     `json:"entries,omitempty"`
	Change      *Change     `json:"change,omitempty"`
}

// MaxBlockSize returns the largest encoded size of a block of capacity entries
// that has no change. A change adds at most MaxChangeSize.
func MaxBlockSize(capacity int) int {
	return HeaderSize + maxCertificateSize + 2*countSize + capacity*(entryOverhead+MaxPayloadSize)
}

// Summarize returns the block's summary, which shares its certificate.
func (b *Block) Summarize() *Summary {
	summary := &Summary{Header: b.Header, Certificate: b.Certificate}
	if len(b.Entries) > 0 {
		summary.EntryIDs = computeEntryIDs(b.Entries)
	}
	return summary
}

// StripEntries returns a shallow copy without entries, as a checkpoint holds it.
func (b *Block) StripEntries() *Block {
	return &Block{Header: b.Header, Certificate: b.Certificate, Change: b.Change}
}

// VerifyBody checks the entries and the change against the header. It does not
// authenticate the header.
func (b *Block) VerifyBody() error {
	if _, err := b.computeEntriesSize(); err != nil {
		return err
	}
	return cmp.Or(checkEntries(&b.Header, len(b.Entries), ComputeEntriesRoot(computeEntryIDs(b.Entries))), b.checkChangeHash())
}

func checkEntries(h *Header, count int, root Hash) error {
	if uint64(count) != uint64(h.EntryCount) {
		return fmt.Errorf("block %d has %d entries, but its entry_count is %d", h.Height, count, h.EntryCount)
	}
	if root != h.EntriesRoot {
		return fmt.Errorf("entries of block %d have root %s, but its entries_root is %s", h.Height, root, h.EntriesRoot)
	}
	return nil
}

func (b *Block) checkChangeHash() error {
	if hash := b.Change.Hash(); hash != b.Header.ChangeHash {
		return fmt.Errorf("change of block %d has hash %s, but its change_hash is %s", b.Header.Height, hash, b.Header.ChangeHash)
	}
	return nil
}

// computeEntriesSize checks the entries' limits and returns their encoded size.
func (b *Block) computeEntriesSize() (int, error) {
	size := 0
	for index := range b.Entries {
		payloadSize := len(b.Entries[index].Payload)
		if err := checkPayloadSize(payloadSize); err != nil {
			return 0, fmt.Errorf("entry %d of block %d: %w", index, b.Header.Height, err)
		}
		size += entryOverhead + payloadSize
	}
	return size, checkRange("entry count", len(b.Entries), 0, MaxRoundCapacity)
}

// AppendBinary implements [encoding.BinaryAppender]. The certificate may be empty.
func (b *Block) AppendBinary(buffer []byte) ([]byte, error) {
	entriesSize, err := b.computeEntriesSize()
	if err = cmp.Or(err, b.Certificate.checkLength()); err != nil {
		return nil, err
	}
	var change []byte
	if b.Change != nil {
		if change, err = b.Change.MarshalBinary(); err != nil {
			return nil, err
		}
	}
	buffer = slices.Grow(buffer, HeaderSize+3*countSize+len(b.Certificate)*replicaSignatureSize+entriesSize+len(change))
	buffer = appendCertificate(appendHeader(buffer, &b.Header), b.Certificate)
	buffer = appendList(buffer, b.Entries, appendEntry)
	return append(appendCount(buffer, len(change)), change...), nil
}

// MarshalBinary implements [encoding.BinaryMarshaler].
func (b *Block) MarshalBinary() ([]byte, error) { return b.AppendBinary(nil) }

// UnmarshalBinary implements [encoding.BinaryUnmarshaler]. All payloads share
// one copy of data.
func (b *Block) UnmarshalBinary(data []byte) error { return b.decodeBinary(data, bytes.Clone) }

// UnmarshalBinaryNoCopy is like UnmarshalBinary, but the payloads are slices of data.
func (b *Block) UnmarshalBinaryNoCopy(data []byte) error { return b.decodeBinary(data, slices.Clip) }

func (b *Block) decodeBinary(data []byte, prepareInput func([]byte) []byte) error {
	if err := checkRange("block size", len(data), HeaderSize, MaxBlockSize(MaxRoundCapacity)+MaxChangeSize); err != nil {
		return err
	}
	d := &decoder{input: prepareInput(data)}
	return finishDecoding(d, "block", b, d.readBlock())
}

func (d *decoder) readBlock() Block {
	b := Block{
		Header:      d.readHeader(),
		Certificate: d.readCertificate(),
		Entries:     readList(d, "entry count", MaxRoundCapacity, d.readEntry),
	}
	if size := d.readCount("change size", MaxChangeSize); size > 0 {
		b.Change = new(Change)
		if err := b.Change.UnmarshalBinary(d.readBytes(size)); err != nil {
			d.setError("%w", err)
		}
	}
	return b
}
