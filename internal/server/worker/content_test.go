package worker

import (
	"crypto/ed25519"
	"crypto/rand"
	"slices"
	"testing"

	"meridian.example/meridian/internal/crypto/attempt"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/delivery"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestKeysAreSentOnlyIfTheyYieldTheWholeBlock(t *testing.T) {
	const round = 5
	chain := ledgertest.New(ledgertest.Options{}).NewChain()
	encrypted := must.Get(attempt.NewEncrypter(chain.NewAttemptContext(round)).Encrypt(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), []byte("payload"), rand.Reader))
	ciphertext, plaintext := encrypted[:], chain.DecryptPlaintexts(round, []attempt.Attempt{encrypted})[0]
	entries := []ledger.Entry{{PublicKey: plaintext.PublicKey, Payload: plaintext.Payload}}
	key, zeroKey := slices.Concat(plaintext.CipherKey[:], plaintext.PublicKey[:]), make([]byte, delivery.EntryKeySize)
	header := ledger.Header{Round: round}
	for name, test := range map[string]struct {
		block    ledger.Block
		keys     []byte
		expected bool
	}{
		"dropped duplicate": {ledger.Block{Header: header, Entries: entries}, slices.Concat(key, zeroKey), true},
		"surplus key":       {ledger.Block{Header: header, Entries: entries}, slices.Concat(key, key), false},
		"wrong key":         {ledger.Block{Header: header, Entries: entries}, slices.Concat(key[1:], key[:1], zeroKey), false},
		"no keys":           {ledger.Block{Header: header, Entries: entries}, nil, false},
		"later round":       {ledger.Block{Header: ledger.Header{Round: round + 1}, Entries: entries}, slices.Concat(key, zeroKey), false},
		"change":            {ledger.Block{Header: header, Entries: entries, Change: new(ledger.Change)}, slices.Concat(key, zeroKey), false},
	} {
		encrypted := protocol.NewEncryptedEntries(&protocol.Candidate{Round: round, Ciphertexts: [][]byte{ciphertext, ciphertext}})
		f := fanout{contents: []*earlyContent{{EncryptedEntries: encrypted, keys: &protocol.EntryKeys{Keys: test.keys}}}}
		testutil.RequireEqual(t, name+": keys are sent", f.takeContent(&test.block) != nil, test.expected)
		testutil.RequireEqual(t, name+": remaining contents", len(f.contents), 0)
	}
}
