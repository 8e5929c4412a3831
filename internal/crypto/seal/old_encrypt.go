package seal

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/cloudflare/circl/dh/x25519"
	"golang.org/x/crypto/cryptobyte"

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
	Yield Yield
}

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
	encoding, encoded := encodeBody(draft.Body, p.Yield)
	return p.sealStream(draft.Seed, p.buildStream(draft.getTag(), encoding, encoded))
}

// sealStream returns the entries of a result of buildStream.
func (p Parties) sealStream(seed [32]byte, stream []byte) ([]Entry, error) {
	prepared, err := p.prepareEntries(entryLayer, seed, stream, (len(stream)+dataSize-1)/dataSize)
	if err != nil {
		return nil, err
	}
	return p.encryptStream(prepared, stream), nil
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

// preparedEntry has its keys and slots, and is not yet encrypted.
type preparedEntry struct {
	Entry
	keys    Keys
	binding ledger.Hash
}

// prepareEntries derives the keys of a message that content determines. Its slots hold the keys of layer l.
func (p Parties) prepareEntries(l layer, seed [32]byte, content []byte, entryCount int) ([]preparedEntry, error) {
	if count := len(p.Recipients); count < 1 || count > MaxRecipientCount {
		return nil, fmt.Errorf("record has %d recipients, expected 1 to %d", count, MaxRecipientCount)
	}
	secret, entries := p.deriveMessageSecret(seed, content), make([]preparedEntry, entryCount)
	for index := range entries {
		if err := entries[index].generateKeys(p, l, deriveEntrySeed(secret, index)); err != nil {
			return nil, err
		}
	}
	return entries, nil
}

func deriveEntrySeed(messageSecret [32]byte, index int) [32]byte {
	return computeMAC(messageSecret[:], "seal/entry-seed", []byte{byte(index)})
}

func (p Parties) deriveMessageSecret(seed [32]byte, content []byte) [32]byte {
	if p.AuthorSecret != [32]byte{} || p.Nonce != [32]byte{} {
		seed = computeMAC(seed[:], "seal/message-seed", p.AuthorSecret[:], p.Nonce[:])
	}
	// The secret covers every input of every payload. A repeated request therefore
	// reuses no key after a key rotation or a change of the compressor's output.
	authorKey := ledger.GetPublicKey(p.AuthorKey)
	inputs := [][]byte{p.LedgerID[:], authorKey[:], content}
	for _, recipient := range p.Recipients {
		inputs = append(inputs, recipient[:])
	}
	return computeMAC(seed[:], "seal/record-secret", inputs...)
}

// encryptStream signs, splits and encrypts a result of buildStream.
func (p Parties) encryptStream(prepared []preparedEntry, stream []byte) []Entry {
	var bindings []byte
	for index := range prepared {
		bindings = append(bindings, prepared[index].binding[:]...)
	}
	signature := ledger.Sign(p.AuthorKey, computeSignedDigest(bindings, stream))
	return encryptChain(prepared, formatVersion, slices.Concat(stream, signature[:]), dataSize, (*preparedEntry).encryptPlaintext)
}

// encryptChain passes encrypt each entry with its header, the next entry's ID and chunkSize bytes
// of data. The last entry gets the remainder.
func encryptChain(prepared []preparedEntry, version byte, data []byte, chunkSize int, encrypt func(*preparedEntry, []byte) Entry) []Entry {
	entries := make([]Entry, len(prepared))
	var nextID []byte
	for index := range slices.Backward(entries) {
		header := append([]byte{version, byte(index), byte(len(entries))}, prepared[0].binding[:recordTagSize]...)
		entries[index] = encrypt(&prepared[index], slices.Concat(header, nextID, data[index*chunkSize:]))
		id := entries[index].ID()
		nextID, data = id[:], data[:index*chunkSize]
	}
	return entries
}

// generateKeys derives the entry's keys from seed and writes its slots. Unused slots
// are random, and a random assignment hides the other recipients from each recipient.
func (e *preparedEntry) generateKeys(p Parties, l layer, seed [32]byte) error {
	e.Payload = make([]byte, ledger.MaxPayloadSize)
	slots := e.Payload[:slotsSize]
	var slotKey Key
	var permutationSeed [32]byte
	expandSeed(seed, e.KeySeed[:], slotKey[:], slots, permutationSeed[:])
	slotIndexes := rand.New(rand.NewChaCha8(permutationSeed)).Perm(slotCount)
	e.PublicKey = ledger.GetPublicKey(ed25519.NewKeyFromSeed(e.KeySeed[:]))
	if p.AuthorSecret != [32]byte{} {
		slotKey = l.deriveAuthorKey(p.AuthorSecret, p.LedgerID, e.PublicKey)
	}
	ephemeralKey := convertPrivateKey(e.KeySeed)
	for index, recipient := range p.Recipients {
		p.Yield.call()
		exchange := agreement{ledgerID: p.LedgerID, oneTimeKey: e.PublicKey, recipient: recipient}
		if !x25519.Shared(&exchange.sharedSecret, ephemeralKey, (*x25519.Key)(&recipient)) {
			return fmt.Errorf("recipient seal key %s has small order", recipient)
		}
		subtle.XORBytes(getSlot(slots, slotIndexes[index]), getSlot(exchange.deriveSlotMasks(slotsLabel), slotIndexes[index]), slotKey[:])
	}
	e.binding = ledger.ComputeSealBinding(p.LedgerID, e.PublicKey, slots)
	e.keys = l.deriveKeys(slotKey, e.binding)
	return nil
}

// encryptPlaintext completes the payload that generateKeys began.
func (e *preparedEntry) encryptPlaintext(plaintext []byte) Entry {
	ciphertext := e.Payload[slotsSize:macOffset]
	copy(ciphertext, plaintext)
	entryLayer.applyKeystream(e.keys.Entry, e.binding, ciphertext)
	mac := authenticateDigest(e.keys.Entry[:], computeCiphertextDigest(e.binding, ciphertext))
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
