// Package inboxtest builds ledgers with sealed records, and the archives that members fill from them.
package inboxtest

import (
	"crypto/ecdh"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"meridian.example/meridian/internal/config"
	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/member/private/inbox"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/testutil"
	"meridian.example/meridian/ledger"
)

// Ledger is a chain as an inbox.Ledger, with the key files of its members.
type Ledger struct {
	*ledgertest.Chain
	// The blocks up to PrunedHeight are unreadable.
	PrunedHeight           uint64
	MajorityRotationHeight uint64
	IsComparisonNeeded     bool
	Keyrings               []*config.Keyring
	Random                 *rand.ChaCha8
}

// Message is a sealed record or pack.
type Message struct {
	Author  string
	IDs     []ledger.Hash
	Bodies  [][]byte
	Entries []ledger.Entry
}

// NewLedger returns an empty ledger of four members.
func NewLedger() *Ledger {
	l := &Ledger{Chain: ledgertest.New(ledgertest.Options{}).NewChain(), Random: rand.NewChaCha8([32]byte{})}
	for _, keys := range l.Members {
		l.Keyrings = append(l.Keyrings, &config.Keyring{SealKeys: []*ecdh.PrivateKey{keys.SealKey}, EntrySecret: keys.EntrySecret})
	}
	return l
}

// Tip implements inbox.Ledger.
func (l *Ledger) Tip() ledger.Tip { return l.Chain.Tip }

// FirstHeight implements inbox.Ledger.
func (l *Ledger) FirstHeight() uint64 { return l.PrunedHeight + 1 }

// ReadBlock implements inbox.Ledger.
func (l *Ledger) ReadBlock(height uint64) (*ledger.Block, error) {
	if height <= l.PrunedHeight {
		return nil, store.ErrPruned
	}
	return l.Blocks[height-1], nil
}

// ComparePrunedHash implements inbox.Ledger, like a copy that starts after PrunedHeight.
func (l *Ledger) ComparePrunedHash(uint64, ledger.Hash) (isEqual, isKnown bool, _ error) {
	return false, false, nil
}

// GetMajorityRotationHeight implements inbox.Ledger.
func (l *Ledger) GetMajorityRotationHeight() uint64 { return l.MajorityRotationHeight }

// NeedsComparison implements inbox.Ledger.
func (l *Ledger) NeedsComparison(uint64) bool { return l.IsComparisonNeeded }

// FindEntry implements inbox.Ledger.
func (l *Ledger) FindEntry(id ledger.Hash) (store.Location, bool, error) {
	for _, block := range slices.Backward(l.Blocks[l.PrunedHeight:]) {
		if index := slices.IndexFunc(block.Entries, func(entry ledger.Entry) bool { return entry.ID() == id }); index >= 0 {
			return store.Location{Height: block.Header.Height, Round: block.Header.Round, Index: index}, true, nil
		}
	}
	return store.Location{}, false, nil
}

// GenerateBytes returns size random bytes.
func (l *Ledger) GenerateBytes(size int) []byte {
	data := make([]byte, size)
	must.Get(l.Random.Read(data))
	return data
}

// SealMessage seals bodies in one pack without a position.
func (l *Ledger) SealMessage(author uint32, recipient int, bodies ...[]byte) Message {
	return l.SealPack(author, []int{recipient}, seal.Order{}, l.NewRecords(bodies...)...)
}

// SaveMessage appends a block with the result of SealMessage.
func (l *Ledger) SaveMessage(author uint32, recipient int, bodies ...[]byte) Message {
	message := l.SealMessage(author, recipient, bodies...)
	l.AppendBlock(message.Entries...)
	return message
}

// RotateKeys appends a block with entries that gives a member its rotationCount-th new keys, and
// adds those to its keyring.
func (l *Ledger) RotateKeys(index, rotationCount int, entries ...ledger.Entry) {
	member, keys := l.NewMember(fmt.Sprintf("member-%d", index), rotationCount)
	l.AppendChange(&ledger.Change{Rotate: []ledger.Member{member}}, entries...)
	keyring := l.Keyrings[index]
	keyring.SealKeys = append(keyring.SealKeys, keys.SealKey)
	keyring.RetiredEntrySecrets, keyring.EntrySecret = append(keyring.RetiredEntrySecrets, keyring.EntrySecret), [32]byte(l.GenerateBytes(32))
}

// GetOptions returns the options of an archive of member on disk.
func (l *Ledger) GetOptions(member int, disk vfs.FS) inbox.Options {
	return inbox.Options{FS: disk, Ledger: l, Genesis: l.Genesis, Keyring: l.Keyrings[member]}
}

// ScanReceived returns the received records of member, after a scan of the whole chain.
func (l *Ledger) ScanReceived(t testing.TB, member int, disk vfs.FS) *inbox.Scanner {
	t.Helper()
	return OpenAndScan(t, inbox.OpenReceived, l.GetOptions(member, disk))
}

// ScanSent is ScanReceived for the sent records.
func (l *Ledger) ScanSent(t testing.TB, member int, disk vfs.FS) *inbox.Scanner {
	t.Helper()
	return OpenAndScan(t, inbox.OpenSent, l.GetOptions(member, disk))
}

// OpenAndScan returns the result of open after a successful ScanAllBlocks.
func OpenAndScan(t testing.TB, open func(inbox.Options) (*inbox.Scanner, error), options inbox.Options) *inbox.Scanner {
	t.Helper()
	scanner, err := open(options)
	testutil.RequireSuccess(t, err)
	testutil.RequireSuccess(t, ScanAllBlocks(scanner))
	return scanner
}

// ScanAllBlocks scans until no work is left or a scan fails.
func ScanAllBlocks(scanner *inbox.Scanner) (err error) {
	for hasMore := true; hasMore; {
		hasMore, err = scanner.ScanBlocks()
	}
	return err
}
