package seal

import (
	"bytes"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/subtle"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"meridian.example/meridian/ledger"
)

// Fragment is a decrypted entry. Anybody can have written it: only the signature of
// a complete chain of fragments identifies an author.
type Fragment struct {
	_ struct{} `cbor:",toarray"`
	// ID is the ID of the entry.
	ID ledger.Hash
	// Binding commits to the entry's ledger, one-time key and slots.
	Binding   ledger.Hash
	Plaintext [plaintextSize]byte
}

// OpenEntry decrypts entry if it is sealed to one of keys. It costs one X25519
// operation for each key.
func OpenEntry(ledgerID ledger.Hash, keys []*ecdh.PrivateKey, entry ledger.Entry) (*Fragment, bool) {
	if len(entry.Payload) != ledger.MaxPayloadSize || len(keys) == 0 {
		return nil, false
	}
	ephemeralKey, err := decodeOneTimeKey(entry.PublicKey)
	if err != nil {
		return nil, false
	}
	slots, ciphertext := entry.Payload[:slotsSize], entry.Payload[slotsSize:macOffset]
	binding := computeBinding(ledgerID, entry.PublicKey, slots)
	digest := computeCiphertextDigest(binding, ciphertext)
	for _, key := range keys {
		sharedSecret, isValid := computeSharedSecret(key, ephemeralKey)
		if !isValid {
			return nil, false // The one-time key has small order.
		}
		entryKeys := deriveSlotMasks(sharedSecret[:], ledgerID, entry.PublicKey, ledger.PublicKey(key.PublicKey().Bytes()))
		subtle.XORBytes(entryKeys, entryKeys, slots)
		for entryKey := range slices.Chunk(entryKeys, entryKeySize) {
			// Unlike Poly1305 and GHASH, HMAC commits to its key: all recipients that
			// accept an entry obtain the same plaintext.
			if mac := authenticateDigest(entryKey, digest); !hmac.Equal(mac[:], entry.Payload[macOffset:]) {
				continue
			}
			fragment := &Fragment{ID: entry.ID(), Binding: binding, Plaintext: [plaintextSize]byte(ciphertext)}
			applyKeystream(entryKey, binding, fragment.Plaintext[:])
			if fragment.hasValidHeader() {
				return fragment, true
			}
		}
	}
	return nil, false
}

// hasValidHeader also ties the record tag to the first entry, so that a sender cannot
// make a recipient traverse one long chain from many first entries.
func (f *Fragment) hasValidHeader() bool {
	index, count := int(f.Plaintext[indexOffset]), int(f.Plaintext[countOffset])
	return f.Plaintext[versionOffset] == formatVersion && index < count && count <= MaxEntryCount &&
		(index > 0 || bytes.Equal(f.Plaintext[recordTagOffset:headerSize], f.Binding[:recordTagSize]))
}

// IsFirst reports whether the fragment begins a record.
func (f *Fragment) IsFirst() bool { return f.Plaintext[indexOffset] == 0 }

// IsLast reports whether the fragment ends a record.
func (f *Fragment) IsLast() bool { return f.Plaintext[indexOffset]+1 == f.Plaintext[countOffset] }

// ComputeLink returns the value by which the preceding fragment refers to f.
func (f *Fragment) ComputeLink() ledger.Hash {
	return ledger.ComputeHash("seal/link", f.Plaintext[:headerSize], f.ID[:])
}

// ComputeNextLink returns the link of the following fragment. f must not be the last.
func (f *Fragment) ComputeNextLink() ledger.Hash {
	next := Fragment{ID: ledger.Hash(f.Plaintext[headerSize:dataOffset]), Plaintext: f.Plaintext}
	next.Plaintext[indexOffset]++
	return next.ComputeLink()
}

// Record is an assembled record. It is authentic only if IsSignedBy accepts a key of
// the member that Author designates.
type Record struct {
	// EntryIDs lists the record's entries; the first is the ID of the record.
	EntryIDs []ledger.Hash
	// Author is the claimed index of the author in the roster.
	Author uint32
	Body   []byte
	// RequestID is equal for records that one author sealed from one seed and body,
	// even if a key or the compressor, and therefore every entry, differed.
	RequestID ledger.Hash

	digest    ledger.Hash
	signature ledger.Signature
}

// IsSignedBy reports whether key signed the record's author, body, one-time keys and
// slots.
func (r *Record) IsSignedBy(key ledger.PublicKey) bool {
	return key.Verify(r.digest, r.signature)
}

// AssembleRecord decodes a complete chain of fragments, given in record order.
func AssembleRecord(fragments []*Fragment) (*Record, error) {
	if len(fragments) == 0 || !fragments[0].IsFirst() || !fragments[len(fragments)-1].IsLast() {
		return nil, errors.New("fragments lack the first or the last entry of the record")
	}
	record := &Record{}
	var bindings []byte
	stream := make([]byte, 0, len(fragments)*plaintextSize)
	for index, fragment := range fragments {
		offset := headerSize
		if index+1 < len(fragments) {
			if offset = dataOffset; fragment.ComputeNextLink() != fragments[index+1].ComputeLink() {
				return nil, fmt.Errorf("fragment %d does not refer to fragment %d", index, index+1)
			}
		}
		stream = append(stream, fragment.Plaintext[offset:]...)
		bindings = append(bindings, fragment.Binding[:]...)
		record.EntryIDs = append(record.EntryIDs, fragment.ID)
	}
	record.digest = computeSignedDigest(bindings, stream[:len(stream)-ed25519.SignatureSize])
	if err := record.decodeStream(stream); err != nil {
		return nil, err
	}
	return record, nil
}

func (r *Record) decodeStream(stream []byte) (err error) {
	data, trailer := stream[:len(stream)-trailerSize], stream[len(stream)-trailerSize:]
	var encoding uint8
	var length uint32
	fields := cryptobyte.String(trailer)
	isComplete := fields.ReadUint32(&r.Author) && fields.Skip(requestTagSize) && fields.ReadUint8(&encoding) &&
		fields.ReadUint24(&length) && fields.CopyBytes(r.signature[:])
	if !isComplete || countEntries(int(length)) != len(r.EntryIDs) {
		return fmt.Errorf("record length %d does not match its %d entries", length, len(r.EntryIDs))
	}
	if slices.ContainsFunc(data[length:], func(value byte) bool { return value != 0 }) {
		return errors.New("record padding is not zero")
	}
	if r.Body, err = decodeBody(encoding, data[:length]); err != nil {
		return err
	}
	r.RequestID = ledger.ComputeHash("seal/request-id", trailer[:4+requestTagSize], r.Body)
	return nil
}
