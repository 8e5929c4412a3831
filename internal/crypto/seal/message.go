package seal

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"meridian.example/meridian/ledger"
)

// Message is what one chain of entries holds: a single record or a pack. It is authentic
// only if IsSignedBy accepts a key of the member that Author designates.
type Message struct {
	// Author is the claimed index of the author in the roster.
	Author uint32

	ledgerID   ledger.Hash
	first      *Fragment
	entryCount int
	bindings   []byte
	tag        RequestTag
	encoding   uint8
	data       []byte
	digest     ledger.Hash
	signature  ledger.Signature
}

// Record is one record of a message.
type Record struct {
	// ID is the ID of the first entry for a single record, and ComputePackedID otherwise.
	ID        ledger.Hash
	RequestID ledger.Hash
	Tag       RequestTag
	Body      []byte
}

// AssembleMessage joins a complete chain of fragments, given in order. It decompresses nothing.
func AssembleMessage(ledgerID ledger.Hash, fragments []*Fragment) (*Message, error) {
	if index := slices.Index(fragments, nil); index >= 0 {
		return nil, fmt.Errorf("entry %d cannot be decrypted", index)
	}
	if len(fragments) == 0 || !fragments[0].IsFirst() || !fragments[len(fragments)-1].IsLast() {
		return nil, errors.New("the first or the last entry of the record is missing")
	}
	m := &Message{ledgerID: ledgerID, first: fragments[0], entryCount: len(fragments)}
	stream := make([]byte, 0, len(fragments)*plaintextSize)
	for index, fragment := range fragments {
		if index > 0 && fragments[index-1].ComputeNextLink() != fragment.ComputeLink() {
			return nil, fmt.Errorf("entry %d does not refer to entry %d", index-1, index)
		}
		stream = append(stream, fragment.getData()...)
		m.bindings = append(m.bindings, fragment.Binding[:]...)
	}
	m.digest = computeSignedDigest(m.bindings, stream[:len(stream)-ed25519.SignatureSize])
	if err := m.decodeStream(stream); err != nil {
		return nil, err
	}
	return m, nil
}

func (m *Message) decodeStream(stream []byte) error {
	data, fields := stream[:len(stream)-trailerSize], cryptobyte.String(stream[len(stream)-trailerSize:])
	var length uint32
	isComplete := fields.ReadUint32(&m.Author) && fields.CopyBytes(m.tag[:]) && fields.ReadUint8(&m.encoding) &&
		fields.ReadUint24(&length) && fields.CopyBytes(m.signature[:])
	if !isComplete || countEntries(int(length)) != m.entryCount {
		return fmt.Errorf("record length %d does not match its %d entries", length, m.entryCount)
	}
	if slices.ContainsFunc(data[length:], func(value byte) bool { return value != 0 }) {
		return errors.New("record padding is not zero")
	}
	m.data = data[:length]
	return nil
}

// IsSignedBy reports whether key signed the message's author, data, one-time keys and slots.
func (m *Message) IsSignedBy(key ledger.PublicKey) bool { return key.Verify(m.digest, m.signature) }

// IsPack reports whether the message is a pack.
func (m *Message) IsPack() bool { return m.encoding == encodingPack }

// DecodeRecords returns the records in order, and for a pack their Merkle tree. A pack needs
// Keys.Pack of its first fragment, and is refused whole unless every record can be proved.
func (m *Message) DecodeRecords() ([]Record, *ledger.PackTree, error) {
	if m.IsPack() {
		return m.decodePack()
	}
	body, err := decodeBody(m.encoding, m.data)
	if err != nil {
		return nil, nil, err
	}
	return []Record{{ID: m.first.ID, RequestID: ComputeRequestID(m.Author, m.tag, body), Tag: m.tag, Body: body}}, nil, nil
}
