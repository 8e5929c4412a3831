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

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/ledger"
)

// Request is a record to be sealed.
type Request struct {
	LedgerID ledger.Hash
	// Author is the author's index in the roster, and AuthorKey its member key.
	Author    uint32
	AuthorKey ed25519.PrivateKey
	// Recipients holds 1 to client.MaxRecipientCount X25519 seal keys.
	Recipients []ledger.PublicKey
	// Seed is secret and uniformly random, or a pseudorandom function of the request.
	// Equal requests give equal entries; requests that differ in any other field share
	// no key, even if their seeds are equal.
	Seed [32]byte
	Body []byte
}

// Entry is one entry of a sealed record.
type Entry struct {
	ledger.Entry
	// KeySeed is the seed of the entry's one-time key. It also decrypts the entry.
	KeySeed [32]byte

	entryKey [entryKeySize]byte
	binding  ledger.Hash
}

// EncryptRecord returns the entries of a record; the ID of the first is the ID of the
// record. It calls pause before each short slice of work.
func EncryptRecord(request Request, pause func()) ([]Entry, error) {
	if err := validateBodySize(len(request.Body)); err != nil {
		return nil, err
	}
	if count := len(request.Recipients); count < 1 || count > client.MaxRecipientCount {
		return nil, fmt.Errorf("record has %d recipients, expected 1 to %d", count, client.MaxRecipientCount)
	}
	encoding, encoded, err := encodeBody(request.Body, pause)
	if err != nil {
		return nil, fmt.Errorf("compress the record body: %w", err)
	}
	return sealStream(request, buildStream(request, encoding, encoded), pause)
}

// buildStream returns the padded data and the trailer without its signature.
func buildStream(request Request, encoding uint8, encoded []byte) []byte {
	padded := make([]byte, (countEntries(len(encoded))-1)*dataSize+lastDataSize)
	copy(padded, encoded)
	requestTag := computeMAC(request.Seed[:], "seal/request-tag")
	builder := cryptobyte.NewBuilder(padded)
	builder.AddUint32(request.Author)
	builder.AddBytes(requestTag[:requestTagSize])
	builder.AddUint8(encoding)
	builder.AddUint24(uint32(len(encoded)))
	return builder.BytesOrPanic()
}

// sealStream signs, splits and encrypts the result of buildStream.
func sealStream(request Request, stream []byte, pause func()) ([]Entry, error) {
	// The secret covers every input of every payload. A repeated request therefore
	// reuses no key after a key rotation or a change of the compressor's output.
	pause()
	authorKey := ledger.GetPublicKey(request.AuthorKey)
	inputs := [][]byte{request.LedgerID[:], authorKey[:], stream}
	for _, recipient := range request.Recipients {
		inputs = append(inputs, recipient[:])
	}
	secret := computeMAC(request.Seed[:], "seal/record-secret", inputs...)

	entries := make([]Entry, (len(stream)+dataSize-1)/dataSize)
	var bindings []byte
	for index := range entries {
		if err := entries[index].generateKeys(request, computeMAC(secret[:], "seal/entry-seed", []byte{byte(index)}), pause); err != nil {
			return nil, err
		}
		bindings = append(bindings, entries[index].binding[:]...)
	}
	pause()
	signature := ledger.Sign(request.AuthorKey, computeSignedDigest(bindings, stream))
	remainder := slices.Concat(stream, signature[:])

	var nextID []byte
	for index := range slices.Backward(entries) {
		pause()
		header := append([]byte{formatVersion, byte(index), byte(len(entries))}, entries[0].binding[:recordTagSize]...)
		entries[index].encryptPlaintext(slices.Concat(header, nextID, remainder[index*dataSize:]))
		id := entries[index].ID()
		nextID, remainder = id[:], remainder[:index*dataSize]
	}
	return entries, nil
}

// generateKeys derives the entry's keys from seed and writes its slots. Unused slots
// are random, and a random assignment hides the other recipients from each recipient.
func (e *Entry) generateKeys(request Request, seed [32]byte, pause func()) error {
	e.Payload = make([]byte, ledger.MaxPayloadSize)
	slots := e.Payload[:slotsSize]
	material := bytes.NewBuffer(must.Get(hkdf.Expand(sha256.New, seed[:], "", ed25519.SeedSize+entryKeySize+slotsSize+32)))
	for _, output := range [][]byte{e.KeySeed[:], e.entryKey[:], slots} {
		copy(output, material.Next(len(output)))
	}
	slotIndexes := rand.New(rand.NewChaCha8([32]byte(material.Bytes()))).Perm(slotCount)

	e.PublicKey = ledger.GetPublicKey(ed25519.NewKeyFromSeed(e.KeySeed[:]))
	ephemeralKey := convertPrivateKey(e.KeySeed)
	for index, recipient := range request.Recipients {
		pause()
		var sharedSecret x25519.Key
		if !x25519.Shared(&sharedSecret, ephemeralKey, (*x25519.Key)(&recipient)) {
			return fmt.Errorf("recipient seal key %s has small order", recipient)
		}
		masks := deriveSlotMasks(sharedSecret[:], request.LedgerID, e.PublicKey, recipient)
		subtle.XORBytes(getSlot(slots, slotIndexes[index]), getSlot(masks, slotIndexes[index]), e.entryKey[:])
	}
	e.binding = computeBinding(request.LedgerID, e.PublicKey, slots)
	return nil
}

// encryptPlaintext completes the payload that generateKeys began.
func (e *Entry) encryptPlaintext(plaintext []byte) {
	ciphertext := e.Payload[slotsSize:macOffset]
	copy(ciphertext, plaintext)
	applyKeystream(e.entryKey[:], e.binding, ciphertext)
	mac := authenticateDigest(e.entryKey[:], computeCiphertextDigest(e.binding, ciphertext))
	copy(e.Payload[macOffset:], mac[:])
}
