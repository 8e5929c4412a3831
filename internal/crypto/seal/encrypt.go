package seal

import (
	"crypto/ed25519"
	"crypto/subtle"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/cloudflare/circl/dh/x25519"

	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/ledger"
)

// Author seals packs.
type Author struct {
	LedgerID ledger.Hash
	// Index is the author's index in the roster, and Key its member key.
	Index uint32
	Key   ed25519.PrivateKey
	// Secret is the entry secret, from which all keys of a pack derive.
	Secret [32]byte
	Yield  Yield
}

// Recipient is one addressee of a pack.
type Recipient struct {
	// Index is the recipient's index in the roster.
	Index   uint32
	SealKey ledger.PublicKey
	Order   Order
}

// SealPack returns the entries of contents, for 1 to MaxRecipientCount distinct recipients. sequence
// becomes Note.Sequence. Equal arguments give equal entries, and packs that differ in any argument
// share no key, even with one nonce.
func (a Author) SealPack(contents Contents, recipients []Recipient, sequence uint64, nonce [32]byte) ([]Entry, error) {
	if err := validateRecipients(recipients); err != nil {
		return nil, err
	}
	if sequence > MaxSequence || contents.EntryCount == 0 {
		return nil, fmt.Errorf("pack has sequence %d and %d entries, expected a sequence of at most %d and a result of FitRecords", sequence, contents.EntryCount, uint64(MaxSequence))
	}
	leaves := make([]ledger.Hash, contents.RecordCount)
	for index, record := range contents.records {
		a.Yield.call()
		leaves[index] = record.computeLeaf(a.LedgerID, a.Index)
	}
	return a.sealData(contents.encode(newNote(sequence, recipients, contents.records)), leaves, recipients, nonce)
}

func validateRecipients(recipients []Recipient) error {
	if count := len(recipients); count < 1 || count > MaxRecipientCount {
		return fmt.Errorf("pack has %d recipients, expected 1 to %d", count, MaxRecipientCount)
	}
	for index, recipient := range recipients {
		if recipient.Index >= ledger.MaxMemberCount || slices.ContainsFunc(recipients[:index], func(other Recipient) bool { return other.Index == recipient.Index }) {
			return fmt.Errorf("recipient index %d is repeated or not below %d", recipient.Index, ledger.MaxMemberCount)
		}
		if err := recipient.Order.validate(); err != nil {
			return fmt.Errorf("recipient with index %d: %w", recipient.Index, err)
		}
	}
	return nil
}

// sealData overwrites data, a result of Contents.encode whose records have leaves.
func (a Author) sealData(data []byte, leaves []ledger.Hash, recipients []Recipient, nonce [32]byte) ([]Entry, error) {
	authorKey := ledger.GetPublicKey(a.Key)
	inputs := [][]byte{a.LedgerID[:], encodeMemberIndex(a.Index), authorKey[:], nonce[:], data}
	for _, recipient := range recipients {
		inputs = append(inputs, recipient.SealKey[:], recipient.Order.encode())
	}
	// The seed covers every input of every payload, so no key encrypts two plaintexts.
	random := rand.NewChaCha8(computeMAC(a.Secret[:], "seal/3/pack-seed", inputs...))
	var packID PackID
	must.Get(random.Read(packID[:]))
	root, entries := buildPaddedTree(Key(packID), leaves).getRoot(), make([]Entry, len(data)/EntryDataSize)
	for index := range entries {
		entry := a.newEntry(ledger.ComputeEntryCommitment(root, packID.computeSalt(index)))
		entryKey, noteKey := deriveAuthorKeys(&a.Secret, &entry.PublicKey)
		orders, err := a.writeSlots(entry, entryKey, recipients, random)
		if err != nil {
			return nil, err
		}
		if index == 0 {
			plain, _ := splitData(data)
			copy(data, orders)
			copy(plain.note, noteKey.applyCipher(entry.PublicKey, plain.note))
			copy(plain.tags, entryKey.deriveTagKey().applyCipher(entry.PublicKey, plain.tags))
		}
		a.writeCiphertext(entry, entryKey, slices.Concat(packID[:], []byte{byte(index), byte(len(entries))}, data[index*EntryDataSize:][:EntryDataSize]))
		entries[index] = entry
	}
	return entries, nil
}

// newEntry returns an entry that has only its commitment and its one-time key.
func (a Author) newEntry(commitment ledger.Hash) Entry {
	entry := Entry{KeySeed: deriveKeySeed(a.Secret, a.LedgerID, commitment)}
	entry.PublicKey, entry.Payload = ledger.GetPublicKey(ed25519.NewKeyFromSeed(entry.KeySeed[:])), make([]byte, ledger.MaxPayloadSize)
	copy(entry.Payload, commitment[:])
	return entry
}

// writeSlots gives each recipient a random slot, and returns their masked orders by slot. Unused slots
// and orders are random, so a recipient cannot tell how many others there are.
func (a Author) writeSlots(entry Entry, entryKey Key, recipients []Recipient, random *rand.ChaCha8) (orders []byte, _ error) {
	slots, orders := entry.Payload[slotsOffset:ciphertextOffset], make([]byte, contentsOffset)
	must.Get(random.Read(slots))
	must.Get(random.Read(orders))
	slotIndexes, ephemeralKey := rand.New(random).Perm(MaxRecipientCount), convertPrivateKey(entry.KeySeed)
	for index, recipient := range recipients {
		a.Yield.call()
		mask, err := deriveAuthorSlotMask(ephemeralKey, entry.PublicKey, recipient)
		if err != nil {
			return nil, err
		}
		slot := slots[slotIndexes[index]*slotSize:]
		slot[0] = mask.getViewTag()
		subtle.XORBytes(slot[1:], mask.getKeyMask(), entryKey[:])
		subtle.XORBytes(orders[slotIndexes[index]*orderSize:], mask.getOrderMask(), recipient.Order.encode())
	}
	return orders, nil
}

// deriveAuthorSlotMask is deriveSlotMask from the side of the one-time key.
func deriveAuthorSlotMask(ephemeralKey *x25519.Key, oneTimeKey ledger.PublicKey, recipient Recipient) (slotMask, error) {
	var sharedSecret [32]byte
	if !x25519.Shared((*x25519.Key)(&sharedSecret), ephemeralKey, (*x25519.Key)(&recipient.SealKey)) {
		return slotMask{}, fmt.Errorf("recipient seal key %s has small order", recipient.SealKey)
	}
	return deriveSlotMask(&sharedSecret, &oneTimeKey, &recipient.SealKey, recipient.Index), nil
}

// writeCiphertext encrypts plaintext and signs the entry.
func (a Author) writeCiphertext(entry Entry, entryKey Key, plaintext []byte) {
	keys := entryKey.DeriveDisclosureKeys()
	copy(entry.Payload[ciphertextOffset:], keys.Data.applyCipher(entry.PublicKey, plaintext))
	signature := ledger.Sign(a.Key, computeEntryDigest(a.LedgerID, entry.Entry, a.Index))
	copy(entry.Payload[authorOffset:], keys.Signature.applyCipher(entry.PublicKey, append(encodeMemberIndex(a.Index), signature[:]...)))
}

// RecoverKeySeed returns the seed of the one-time key of an entry that SealPack made with one of secrets.
func RecoverKeySeed(ledgerID ledger.Hash, secrets [][32]byte, entry ledger.Entry) (seed [32]byte, isOwn bool) {
	if len(entry.Payload) != ledger.MaxPayloadSize {
		return seed, false
	}
	for _, secret := range secrets {
		if seed = deriveKeySeed(secret, ledgerID, ledger.Hash(entry.Payload)); ledger.GetPublicKey(ed25519.NewKeyFromSeed(seed[:])) == entry.PublicKey {
			return seed, true
		}
	}
	return [32]byte{}, false
}
