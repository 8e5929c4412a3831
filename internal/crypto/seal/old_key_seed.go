package seal

import (
	"crypto/ed25519"
	"iter"
	"slices"

	"meridian.example/meridian/ledger"
)

// FindKeySeed returns the Entry.KeySeed of saved, an entry of m, if one of candidates has sealed m with the
// Draft.Seed of its first record. It takes the compressed bytes from m, so it depends on no compressor.
func (m *Message) FindKeySeed(saved ledger.Entry, draftSeed [32]byte, candidates iter.Seq[Parties]) (keySeed [32]byte, isFound bool) {
	id := saved.ID()
	index := slices.IndexFunc(m.fragments, func(f *Fragment) bool { return f.ID == id })
	content, err := m.computeSeedContent()
	if index < 0 || err != nil {
		return keySeed, false
	}
	for p := range candidates {
		p.Yield.call()
		expandSeed(deriveEntrySeed(p.deriveMessageSecret(draftSeed, content), index), keySeed[:])
		if ledger.GetPublicKey(ed25519.NewKeyFromSeed(keySeed[:])) == saved.PublicKey {
			return keySeed, true
		}
	}
	return [32]byte{}, false
}

// computeSeedContent returns the content from which the author derived the message's secret.
func (m *Message) computeSeedContent() ([]byte, error) {
	first, signed := m.fragments[0], m.streams[0]
	if first.part != nil {
		contents := m.joinParts()
		records, padding, err := parseRecords(contents, len(IDKey{}), getExpansionLimit(len(m.fragments)), m.opener.Yield)
		if err != nil {
			return nil, err
		}
		digest := ledger.ComputeHash("seal/pack-contents", contents[:len(contents)-len(padding)], m.identifyRecords(records[:1])[0][:])
		return digest[:], nil
	}
	data := signed.data
	if m.IsPack() && len(data) >= version1ContentsOffset { // The commitment and the slots derive from the secret.
		data = slices.Concat(make([]byte, version1ContentsOffset), data[version1ContentsOffset:])
		packLayer.applyKeystream(first.Keys.Pack, first.Binding, data[version1ContentsOffset:])
	}
	return Parties{Author: m.Author}.buildStream(signed.tag, signed.encoding, data), nil
}

// joinParts returns the padded contents of a pack of version 2.
func (m *Message) joinParts() (contents []byte) {
	for _, fragment := range m.fragments {
		contents = append(contents, fragment.getData()...)
	}
	return contents
}
