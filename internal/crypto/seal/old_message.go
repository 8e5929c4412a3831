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
// only if VerifyAuthor succeeds.
type Message struct {
	// Author is the claimed index of the author in the roster.
	Author uint32

	opener    Opener
	fragments []*Fragment
	// streams has an element for each entry of a pack of version 2, and otherwise one.
	streams []*signedStream
}

// signedStream is what one signature covers.
type signedStream struct {
	bindings  []byte
	data      []byte
	author    uint32
	tag       RequestTag
	encoding  uint8
	digest    ledger.Hash
	signature ledger.Signature
}

// OpenedRecord is one record of a message.
type OpenedRecord struct {
	// ID is the ID of the first entry for a single record, and ComputePackedID otherwise.
	ID        ledger.Hash
	RequestID ledger.Hash
	Tag       RequestTag
	// IDSalt is zero for a single record.
	IDSalt IDSalt
	Fields Fields
	Body   []byte
}

// PackProver returns the proof that a pack commits to its record recordIndex. If the pack
// IsProvedByOneEntry, the proof is for its entry entryIndex alone.
type PackProver func(recordIndex, entryIndex int) (*ledger.PackProof, error)

// AssembleMessage joins a complete chain of fragments, given in order. It decompresses nothing.
func (o Opener) AssembleMessage(fragments []*Fragment) (*Message, error) {
	if index := slices.Index(fragments, nil); index >= 0 {
		return nil, fmt.Errorf("entry %d cannot be decrypted", index)
	}
	if len(fragments) == 0 || !fragments[0].IsFirst() || !fragments[len(fragments)-1].IsLast() {
		return nil, errors.New("the first or the last entry of the record is missing")
	}
	for index, fragment := range fragments[1:] {
		if fragments[index].ComputeNextLink() != fragment.ComputeLink() {
			return nil, fmt.Errorf("entry %d does not refer to entry %d", index, index+1)
		}
	}
	streams, err := listSignedStreams(fragments)
	if err != nil {
		return nil, err
	}
	return &Message{Author: streams[0].author, opener: o, fragments: fragments, streams: streams}, nil
}

// listSignedStreams takes a linked chain, whose fragments therefore have one version.
func listSignedStreams(fragments []*Fragment) (streams []*signedStream, err error) {
	if fragments[0].part == nil {
		signed, err := parseSignedStream(fragments)
		return []*signedStream{signed}, err
	}
	for index, fragment := range fragments {
		streams = append(streams, fragment.signed)
		if streams[index].author != streams[0].author {
			return nil, fmt.Errorf("entry %d of the pack has author %d, expected %d", index, streams[index].author, streams[0].author)
		}
	}
	return streams, nil
}

// parseSignedStream joins the entry layers of a complete chain.
func parseSignedStream(fragments []*Fragment) (*signedStream, error) {
	s, stream := new(signedStream), make([]byte, 0, len(fragments)*plaintextSize)
	for _, fragment := range fragments {
		stream, s.bindings = append(stream, fragment.getData()...), append(s.bindings, fragment.Binding[:]...)
	}
	data, fields := stream[:len(stream)-trailerSize], cryptobyte.String(stream[len(stream)-trailerSize:])
	var length uint32
	isComplete := fields.ReadUint32(&s.author) && fields.CopyBytes(s.tag[:]) && fields.ReadUint8(&s.encoding) &&
		fields.ReadUint24(&length) && fields.CopyBytes(s.signature[:])
	if !isComplete || countEntries(int(length)) != len(fragments) {
		return nil, fmt.Errorf("record length %d does not match its %d entries", length, len(fragments))
	}
	if !isZero(data[length:]) {
		return nil, errors.New("record padding is not zero")
	}
	s.data, s.digest = data[:length], computeSignedDigest(s.bindings, stream[:len(stream)-ed25519.SignatureSize])
	return s, nil
}

func isZero(data []byte) bool {
	return !slices.ContainsFunc(data, func(value byte) bool { return value != 0 })
}

// isSignedBy reports whether key signed the message's author, data, one-time keys and slots.
func (m *Message) isSignedBy(key ledger.PublicKey) bool {
	for _, signed := range m.streams {
		m.opener.Yield.call()
		if !key.Verify(signed.digest, signed.signature) {
			return false
		}
	}
	return true
}

// IsPack reports whether the message is a pack.
func (m *Message) IsPack() bool { return m.streams[0].encoding == encodingPack }

// IsProvedByOneEntry reports whether any one entry proves the author and the records, as in a
// pack of version 2.
func (m *Message) IsProvedByOneEntry() bool { return len(m.streams) == len(m.fragments) }

// DecodeRecords returns the records in order, and for a pack their prover. A pack needs its
// fragments' Keys.Pack, and is refused whole unless every record can be proved.
func (m *Message) DecodeRecords() ([]OpenedRecord, PackProver, error) {
	if m.fragments[0].part != nil {
		return m.decodePack()
	}
	if m.IsPack() {
		return m.decodeVersion1Pack()
	}
	signed := m.streams[0]
	body, err := decodeBody(signed.encoding, signed.data, m.opener.Yield)
	if err != nil {
		return nil, nil, err
	}
	return []OpenedRecord{{ID: m.fragments[0].ID, RequestID: ComputeRequestID(m.Author, signed.tag, body), Tag: signed.tag, Body: body}}, nil, nil
}
