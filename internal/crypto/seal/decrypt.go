package seal

import (
	"crypto/subtle"

	"meridian.example/meridian/ledger"
)

// Part is an entry of a pack that carries a valid signature of an active member.
type Part struct {
	Author    uint32
	AuthorKey ledger.PublicKey
	Header    Header
	// Key is the entry key.
	Key Key
	// Order is set for a recipient, and Note for the author, both only in the first entry of a pack.
	Order Order
	Note  Note
}

// Header locates an entry in its pack.
type Header struct {
	PackID       PackID
	Index, Count int
}

// ComputeLink returns a hash that identifies the entry index of p's pack. A co-recipient knows the
// pack ID, but cannot sign an entry with the same link.
func (p *Part) ComputeLink(index int) ledger.Hash {
	return ledger.ComputeHash("seal/3/link", encodeMemberIndex(p.Author), p.AuthorKey[:], p.Header.PackID[:], []byte{byte(index), byte(p.Header.Count)})
}

// Reader trial-decrypts the entries of one block.
type Reader struct {
	LedgerID ledger.Hash
	// Members is the roster of the configuration that certified the block.
	Members []ledger.Member
	Yield   Yield
}

// OpenReceived returns the part of each entry that is sealed to the member recipientIndex with the key
// of one of exchanges, and nil for the others. Most foreign entries cost one hash for each exchange.
func (r Reader) OpenReceived(recipientIndex uint32, exchanges []Exchange, entries []ledger.Entry) []*Part {
	parts := make([]*Part, len(entries))
	for index := range entries {
		for _, exchange := range exchanges {
			entry, sharedSecret := &entries[index], &exchange.SharedSecrets[index]
			if parts[index] == nil && len(entry.Payload) == ledger.MaxPayloadSize && *sharedSecret != [32]byte{} {
				parts[index] = r.trySlots(entry, deriveSlotMask(sharedSecret, &entry.PublicKey, &exchange.SealKey, recipientIndex))
			}
		}
	}
	return parts
}

func (r Reader) trySlots(entry *ledger.Entry, mask slotMask) *Part {
	for slotIndex := range MaxRecipientCount {
		slot := entry.Payload[slotsOffset+slotIndex*slotSize:]
		if slot[0] != mask.getViewTag() {
			continue
		}
		var key Key
		subtle.XORBytes(key[:], mask.getKeyMask(), slot[1:])
		if part, data := r.openEntry(entry, key); part != nil {
			if order := data[slotIndex*orderSize:][:orderSize]; part.Header.Index == 0 {
				subtle.XORBytes(order, order, mask.getOrderMask())
				part.Order = decodeOrder(order)
			}
			return part
		}
	}
	return nil
}

// OpenSent returns the part of each entry whose Author.Secret is one of secrets, and nil for the others.
// A foreign entry costs no curve arithmetic.
func (r Reader) OpenSent(secrets [][32]byte, entries []ledger.Entry) []*Part {
	parts := make([]*Part, len(entries))
	for index := range entries {
		for secretIndex := range secrets {
			entry := &entries[index]
			if parts[index] != nil || len(entry.Payload) != ledger.MaxPayloadSize {
				break
			}
			entryKey, noteKey := deriveAuthorKeys(&secrets[secretIndex], &entry.PublicKey)
			part, data := r.openEntry(entry, entryKey)
			if parts[index] = part; part != nil && part.Header.Index == 0 {
				encrypted, _ := splitData(data)
				part.Note = decodeNote(noteKey.applyCipher(entry.PublicKey, encrypted.note))
			}
		}
	}
	return parts
}

// ReadOrder returns the order that the author gave one recipient of a pack. first is the pack's first
// entry, with the result of RecoverKeySeed. isFound is false unless it is sealed to recipientIndex with sealKey.
func (r Reader) ReadOrder(first Entry, recipientIndex uint32, sealKey ledger.PublicKey) (order Order, isFound bool) {
	mask, err := deriveAuthorSlotMask(convertPrivateKey(first.KeySeed), first.PublicKey, Recipient{Index: recipientIndex, SealKey: sealKey})
	if err != nil || len(first.Payload) != ledger.MaxPayloadSize {
		return Order{}, false
	}
	if part := r.trySlots(&first.Entry, mask); part != nil && part.Header.Index == 0 {
		return part.Order, true
	}
	return Order{}, false
}

// openEntry returns a nil part unless key is the entry key of an authentic, well-formed entry. Only the
// signature tells a wrong key from the right one with certainty.
func (r Reader) openEntry(entry *ledger.Entry, key Key) (part *Part, data []byte) {
	keys := key.DeriveDisclosureKeys()
	author, authorKey, isSigned := r.VerifyAuthor(*entry, keys.Signature)
	if !isSigned {
		return nil, nil
	}
	header, data := decryptData(*entry, keys.Data)
	if header.Index >= header.Count || header.Count > MaxPackEntryCount {
		return nil, nil
	}
	return &Part{Author: author, AuthorKey: authorKey, Header: header, Key: key}, data
}

// VerifyAuthor returns the index and the key of the active member that signed entry.
func (r Reader) VerifyAuthor(entry ledger.Entry, signatureKey Key) (author uint32, authorKey ledger.PublicKey, isSigned bool) {
	if len(entry.Payload) != ledger.MaxPayloadSize {
		return 0, authorKey, false
	}
	trailer := signatureKey.applyCipher(entry.PublicKey, entry.Payload[authorOffset:])
	author = uint32(trailer[0])<<16 | uint32(trailer[1])<<8 | uint32(trailer[2])
	if int(author) >= len(r.Members) || r.Members[author].Revoked {
		return 0, authorKey, false
	}
	r.Yield.call()
	authorKey = r.Members[author].PublicKey
	return author, authorKey, authorKey.Verify(computeEntryDigest(r.LedgerID, entry, author), ledger.Signature(trailer[memberIndexSize:]))
}

// decryptData takes an entry of the full size.
func decryptData(entry ledger.Entry, dataKey Key) (Header, []byte) {
	plaintext := dataKey.applyCipher(entry.PublicKey, entry.Payload[ciphertextOffset:authorOffset])
	return Header{PackID: PackID(plaintext), Index: int(plaintext[len(PackID{})]), Count: int(plaintext[len(PackID{})+1])}, plaintext[entryHeaderSize:]
}
