package inbox

import (
	"bytes"
	"crypto/ecdh"
	"fmt"
	"math/rand/v2"
	"testing"

	"meridian.example/meridian/client"
	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// ownIndex is the member whose inbox is tested.
const ownIndex = 1

// testLedger is a chain of which the blocks below firstHeight are pruned.
type testLedger struct {
	t           testing.TB
	chain       *ledgertest.Chain
	firstHeight uint64
	keyring     config.Keyring
	random      *rand.ChaCha8
}

type sentRecord struct {
	author  uint32
	body    []byte
	entries []ledger.Entry
}

func newTestLedger(t testing.TB) *testLedger {
	chain := ledgertest.New(ledgertest.Options{}).NewChain()
	keyring := config.Keyring{SealKeys: []*ecdh.PrivateKey{chain.Members[ownIndex].SealKey}}
	return &testLedger{t, chain, 1, keyring, rand.NewChaCha8([32]byte{})}
}

func (l *testLedger) Tip() ledger.Tip     { return l.chain.Tip }
func (l *testLedger) FirstHeight() uint64 { return l.firstHeight }

func (l *testLedger) GetTransitions(height uint64) []*ledger.Block {
	return l.chain.GetTransitions(height)
}

func (l *testLedger) ReadBlock(height uint64) (*ledger.Block, error) {
	if height < l.firstHeight {
		return nil, store.ErrPruned
	}
	return l.chain.Blocks[height-1], nil
}

// newRequest returns a request with a random body, under the keys now in force.
func (l *testLedger) newRequest(author uint32, recipient, size int) seal.Request {
	members := l.chain.Tip.Configuration.Members
	request := seal.Request{
		LedgerID: l.chain.Tip.LedgerID, Author: author, AuthorKey: l.chain.GetSigningKey(members[author].PublicKey),
		Recipients: []ledger.PublicKey{members[recipient].SealKey}, Body: make([]byte, size),
	}
	_, _ = l.random.Read(request.Body)
	_, _ = l.random.Read(request.Seed[:])
	return request
}

func (l *testLedger) sealRequest(request seal.Request) sentRecord {
	entries, err := seal.EncryptRecord(request, func() {})
	testutil.RequireSuccess(l.t, err)
	sent := sentRecord{author: request.Author, body: request.Body}
	for _, entry := range entries {
		sent.entries = append(sent.entries, entry.Entry)
	}
	return sent
}

func (l *testLedger) sealRecord(author uint32, size int) sentRecord {
	return l.sealRequest(l.newRequest(author, ownIndex, size))
}

func (l *testLedger) saveRecord(author uint32, size int) sentRecord {
	sent := l.sealRecord(author, size)
	l.chain.AppendBlock(sent.entries...)
	return sent
}

// rotateKeys replaces the keys of a member and returns its new seal key.
func (l *testLedger) rotateKeys(index, rotationCount int) *ecdh.PrivateKey {
	member, keys := l.chain.NewMember(fmt.Sprintf("member-%d", index), rotationCount)
	l.chain.AppendChange(&ledger.Change{Rotate: []ledger.Member{member}})
	return keys.SealKey
}

func (l *testLedger) getOptions(disk vfs.FS) Options {
	return Options{FS: disk, Ledger: l, Genesis: l.chain.Genesis, Keyring: &l.keyring, Pause: func() {}}
}

// openInbox returns an inbox that has scanned the whole chain.
func (l *testLedger) openInbox(disk vfs.FS) *Inbox {
	l.t.Helper()
	b, err := Open(l.getOptions(disk))
	testutil.RequireSuccess(l.t, err)
	testutil.RequireSuccess(l.t, scanAllBlocks(b))
	return b
}

func scanAllBlocks(b *Inbox) (err error) {
	for hasMore := true; hasMore; {
		hasMore, err = b.ScanBlocks()
	}
	return err
}

func readAllRecords(b *Inbox) (records []client.Record, err error) {
	for after := (Cursor{}); ; {
		page, err := b.ReadPage(after, 3, 4000)
		if err != nil || len(page.Records) == 0 {
			return records, err
		}
		records = append(records, page.Records...)
		if after, err = ParseCursor(page.Cursor); err != nil {
			return nil, err
		}
	}
}

// requireRecords checks that the inbox holds exactly the expected records, in order.
func requireRecords(t testing.TB, b *Inbox, expected ...sentRecord) []client.Record {
	t.Helper()
	records, err := readAllRecords(b)
	testutil.RequireSuccess(t, err)
	if len(records) != len(expected) {
		t.Fatalf("inbox has %d records, expected %d", len(records), len(expected))
	}
	for index, record := range records {
		sent := expected[index]
		if record.ID != sent.entries[0].ID() || record.Author != fmt.Sprintf("member-%d", sent.author) || !bytes.Equal(record.Body, sent.body) {
			t.Fatalf("record %d (%s by %s) differs from the sent record", index, record.ID, record.Author)
		}
	}
	return records
}
