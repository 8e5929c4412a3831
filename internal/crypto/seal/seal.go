package seal

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/cloudflare/circl/dh/x25519"
	"golang.org/x/crypto/cryptobyte"

	"meridian.example/meridian/internal/gate"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/ledger"
)

// Parties are the author and the recipients of a message. Equal parties and drafts give
// equal entries; messages that differ in any field share no key, even if their seeds are equal.
type Parties struct {
	LedgerID ledger.Hash
	// Author is the author's index in the roster, and AuthorKey its member key.
	Author    uint32
	AuthorKey ed25519.PrivateKey
	// AuthorSecret, unless zero, lets OpenOwnEntries recognize and decrypt the entries.
	AuthorSecret [32]byte
	// Recipients holds 1 to MaxRecipientCount X25519 seal keys.
	Recipients []ledger.PublicKey
	// Nonce changes every entry, but no request tag and no ID of a packed record.
	Nonce [32]byte
}

// Draft is a record to be sealed.
type Draft struct {
	// Seed is secret and uniformly random, or a pseudorandom function of the request.
	Seed [32]byte
	// Tag, unless zero, replaces ComputeRequestTag(Seed).
	Tag  RequestTag
	Body []byte
}

func (d Draft) getTag() RequestTag { return cmp.Or(d.Tag, ComputeRequestTag(d.Seed)) }

// Entry is one entry of a sealed message.
type Entry struct {
	ledger.Entry
	// KeySeed is the seed of the entry's one-time key. It also decrypts the entry.
	KeySeed [32]byte
}

// EncryptRecord returns the entries of a single record; the ID of the first is the ID of
// the record.
func (p Parties) EncryptRecord(draft Draft) ([]Entry, error) {
	if err := validateBodySize(len(draft.Body)); err != nil {
		return nil, err
	}
	encoding, encoded := encodeBody(draft.Body)
	message, err := p.prepareMessage(draft.Seed, p.buildStream(draft.getTag(), encoding, encoded))
	if err != nil {
		return nil, err
	}
	return message.encryptEntries(p.AuthorKey), nil
}

// buildStream returns the padded data and the trailer without its signature.
func (p Parties) buildStream(tag RequestTag, encoding uint8, data []byte) []byte {
	padded := make([]byte, (countEntries(len(data))-1)*dataSize+lastDataSize)
	copy(padded, data)
	builder := cryptobyte.NewBuilder(padded)
	builder.AddUint32(p.Author)
	builder.AddBytes(tag[:])
	builder.AddUint8(encoding)
	builder.AddUint24(uint32(len(data)))
	return builder.BytesOrPanic()
}

// preparedMessage has its keys and slots, and is not yet signed or encrypted.
type preparedMessage struct {
	stream   []byte
	entries  []preparedEntry
	bindings []byte
	// secret is the source of all random values.
	secret [32]byte
}

type preparedEntry struct {
	Entry
	key     Key
	binding ledger.Hash
	// Recipient i has agreements[i] and the slot slotIndexes[i].
	agreements  []agreement
	slotIndexes []int
}

// prepareMessage derives the keys for a result of buildStream.
func (p Parties) prepareMessage(seed [32]byte, stream []byte) (*preparedMessage, error) {
	if count := len(p.Recipients); count < 1 || count > MaxRecipientCount {
		return nil, fmt.Errorf("record has %d recipients, expected 1 to %d", count, MaxRecipientCount)
	}
	if p.AuthorSecret != [32]byte{} || p.Nonce != [32]byte{} {
		seed = computeMAC(seed[:], "seal/message-seed", p.AuthorSecret[:], p.Nonce[:])
	}
	// The secret covers every input of every payload. A repeated request therefore
	// reuses no key after a key rotation or a change of the compressor's output.
	authorKey := ledger.GetPublicKey(p.AuthorKey)
	inputs := [][]byte{p.LedgerID[:], authorKey[:], stream}
	for _, recipient := range p.Recipients {
		inputs = append(inputs, recipient[:])
	}
	m := &preparedMessage{
		stream: stream, entries: make([]preparedEntry, (len(stream)+dataSize-1)/dataSize),
		secret: computeMAC(seed[:], "seal/record-secret", inputs...),
	}
	for index := range m.entries {
		if err := m.entries[index].generateKeys(p, computeMAC(m.secret[:], "seal/entry-seed", []byte{byte(index)})); err != nil {
			return nil, err
		}
		m.bindings = append(m.bindings, m.entries[index].binding[:]...)
	}
	return m, nil
}

// encryptEntries signs, splits and encrypts the stream.
func (m *preparedMessage) encryptEntries(authorKey ed25519.PrivateKey) []Entry {
	signature := ledger.Sign(authorKey, computeSignedDigest(m.bindings, m.stream))
	remainder := slices.Concat(m.stream, signature[:])
	entries := make([]Entry, len(m.entries))
	var nextID []byte
	for index := range slices.Backward(entries) {
		header := append([]byte{formatVersion, byte(index), byte(len(entries))}, m.bindings[:recordTagSize]...)
		entries[index] = m.entries[index].encryptPlaintext(slices.Concat(header, nextID, remainder[index*dataSize:]))
		id := entries[index].ID()
		nextID, remainder = id[:], remainder[:index*dataSize]
	}
	return entries
}

// generateKeys derives the entry's keys from seed and writes its slots. Unused slots
// are random, and a random assignment hides the other recipients from each recipient.
func (e *preparedEntry) generateKeys(p Parties, seed [32]byte) error {
	e.Payload = make([]byte, ledger.MaxPayloadSize)
	slots := e.Payload[:slotsSize]
	var permutationSeed [32]byte
	expandSeed(seed, e.KeySeed[:], e.key[:], slots, permutationSeed[:])
	e.slotIndexes = rand.New(rand.NewChaCha8(permutationSeed)).Perm(slotCount)
	e.PublicKey = ledger.GetPublicKey(ed25519.NewKeyFromSeed(e.KeySeed[:]))
	if p.AuthorSecret != [32]byte{} {
		e.key = entryLayer.deriveAuthorKey(p.AuthorSecret, p.LedgerID, e.PublicKey)
	}
	ephemeralKey := convertPrivateKey(e.KeySeed)
	for _, recipient := range gate.All(p.Recipients) {
		exchange := agreement{ledgerID: p.LedgerID, oneTimeKey: e.PublicKey, recipient: recipient}
		if !x25519.Shared(&exchange.sharedSecret, ephemeralKey, (*x25519.Key)(&recipient)) {
			return fmt.Errorf("recipient seal key %s has small order", recipient)
		}
		e.agreements = append(e.agreements, exchange)
	}
	e.writeSlots(entryLayer, slots, e.key)
	e.binding = ledger.ComputeSealBinding(p.LedgerID, e.PublicKey, slots)
	return nil
}

// writeSlots puts the masked key into each recipient's slot.
func (e *preparedEntry) writeSlots(l layer, slots []byte, key Key) {
	for index := range e.agreements {
		slot := e.slotIndexes[index]
		subtle.XORBytes(getSlot(slots, slot), getSlot(l.deriveSlotMasks(&e.agreements[index]), slot), key[:])
	}
}

// encryptPlaintext completes the payload that generateKeys began.
func (e *preparedEntry) encryptPlaintext(plaintext []byte) Entry {
	ciphertext := e.Payload[slotsSize:macOffset]
	copy(ciphertext, plaintext)
	entryLayer.applyKeystream(e.key, e.binding, ciphertext)
	mac := authenticateDigest(e.key[:], computeCiphertextDigest(e.binding, ciphertext))
	copy(e.Payload[macOffset:], mac[:])
	return e.Entry
}

// expandSeed fills outputs, in order, with HKDF-Expand of seed.
func expandSeed(seed [32]byte, outputs ...[]byte) {
	material := bytes.NewBuffer(must.Get(hkdf.Expand(sha256.New, seed[:], "", len(slices.Concat(outputs...)))))
	for _, output := range outputs {
		copy(output, material.Next(len(output)))
	}
}
