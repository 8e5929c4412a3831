package worker

import (
	"crypto/ed25519"
	"crypto/rand"
	"slices"
	"testing"

	"meridian.example/meridian/internal/crypto/envelope"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/protocol"
	"meridian.example/meridian/internal/protocol/clock"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

func TestKeysAreSentOnlyIfTheyYieldTheWholeBlock(t *testing.T) {
	const round = 5
	fixture := ledgertest.New(ledgertest.Options{})
	context := envelope.Context{LedgerID: fixture.Genesis.LedgerID(), Round: round, Key: fixture.Genesis.Configuration.JointKey()}
	ciphertext := must.Get(envelope.Encrypt(context, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), []byte("payload"), rand.Reader))
	decryption := must.Get(envelope.NewBatch(context, [][]byte{ciphertext}))
	for group, key := range fixture.GroupKeys {
		must.Get(decryption.CreateShares(group, key))
	}
	plaintext := decryption.Decrypt()[0]
	entries, key, zeroKey := []ledger.Entry{{PublicKey: plaintext.PublicKey, Payload: plaintext.Payload}}, plaintext.CipherKey[:], make([]byte, envelope.CipherKeySize)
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
		batch := protocol.NewBatch(&protocol.Candidate{Round: round, Ciphertexts: [][]byte{ciphertext, ciphertext}})
		f := fanout{queue: []delivery{{block: &test.block}}, batches: []*earlyBatch{{Batch: batch, keys: &protocol.BatchKeys{Keys: test.keys}}}}
		f.matchBatches()
		clear(batch.Entries) // takeBatch runs at the release instant, and must not decrypt them.
		testutil.RequireEqual(t, name+": keys are sent", f.takeBatch(&test.block) != nil, test.expected)
		testutil.RequireEqual(t, name+": remaining batches", len(f.batches), 0)
	}
}

func TestBatchMatchesWithItsFirstValidKeysInEitherOrder(t *testing.T) {
	fixture := ledgertest.New(ledgertest.Options{})
	block := fixture.NewChain().AppendBlock()
	round := block.Header.Round
	addBlock := func(w *Worker) { w.AddBlock(block) }
	addKeys := func(w *Worker) { w.HandleBatchKeys(&protocol.BatchKeys{Round: round}) }
	for name, steps := range map[string][]func(*Worker){"keys first": {addKeys, addBlock}, "block first": {addBlock, addKeys}} {
		w := startWorker(fixture, clock.New(constantClock{fixture.Genesis.Configuration.RoundStart(round)}), nil)
		w.HandleBatch(&protocol.Batch{Round: round})
		batch := w.fanout.batches[0]
		for index, runStep := range steps {
			runStep(w)
			testutil.RequireEqual(t, name+": batch has a block", batch.block != nil, index == 1)
		}
		verifiedKeys := batch.keys
		addKeys(w)
		testutil.RequireEqual(t, name+": verified keys are kept", batch.keys == verifiedKeys, true)
	}
}
