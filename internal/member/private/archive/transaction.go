package archive

import (
	"slices"
	"time"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/ledger"
)

// OwnEntry is an entry of a block that the outbox knows as this member's.
type OwnEntry struct {
	Index    int
	IsPublic bool
	// KeySeed is the seed of the entry's one-time key.
	KeySeed [32]byte
}

// Arrival describes the completion of a message. Arrivals must be added in ledger order.
type Arrival struct {
	Author             string
	IsAuthorKeyRetired bool
	// Cursor has no PackIndex.
	Cursor Cursor
	Round  uint64
	Time   time.Time
}

// Chain is a complete and well-formed sequence of entries. Its author is not yet verified.
type Chain struct {
	*seal.Message

	stored storedMessage
}

// Transaction adds entries and records to an archive. It is valid during one Update, and
// must not be used after one of its methods has failed.
type Transaction struct {
	// Coverage is committed with the records. The caller modifies it.
	Coverage Coverage
	// The caller sets OwnName and History for the shares that an inbox verifies. It takes none of the member's own
	// records from them. History has the transitions before the block that is being added.
	OwnName string
	History *ledger.History

	base     *snapshot
	logSize  int64
	features features
	// newOffsets indexes the items of this transaction.
	newOffsets map[ledger.Hash]int64
	// The latest header item is that of headerHeight.
	headerHeight uint64
	headerOffset int64
	// holds is the item at holdsOffset, except that its MaxDelay may exceed storedMaxDelay. changedRuns
	// holds the runs that the current block has loaded, by author.
	holds          storedHolds
	holdsOffset    int64
	storedMaxDelay time.Duration
	changedRuns    map[uint32]*storedRun
	// The remaining fields describe the items since FinishBlock. unusedOffsets holds the entries
	// that belong to no message, and the messages that are held.
	unusedOffsets []int64
	lastRecordID  ledger.Hash
}

func newTransaction(a *Archive) *Transaction {
	base := a.current.Load()
	return &Transaction{
		Coverage: a.state.Coverage, base: base, logSize: a.state.LogSize, newOffsets: map[ledger.Hash]int64{},
		features: a.state.Features, holds: base.holds, holdsOffset: a.state.HoldsOffset, storedMaxDelay: base.holds.MaxDelay, changedRuns: map[uint32]*storedRun{},
	}
}

// FinishBlock extends the coverage to the block of header, whose entries have been added.
// followsGap means that one of its records may have begun in an unscanned block. The result is
// zero if the block has completed no record.
func (t *Transaction) FinishBlock(header *ledger.Header, followsGap bool) (lastRecordID ledger.Hash) {
	t.Coverage.Height, t.Coverage.Hash = header.Height, header.Hash()
	if followsGap {
		block := incompleteBlock{Height: header.Height, Round: header.Round}
		for _, offset := range t.unusedOffsets {
			block.OffsetSum += offset
		}
		t.Coverage.addIncompleteBlock(block)
	}
	lastRecordID, t.unusedOffsets, t.lastRecordID = t.lastRecordID, nil, ledger.Hash{}
	return lastRecordID
}

// IsFull reports that the transaction should be committed, to bound its memory and the delay
// of its records.
func (t *Transaction) IsFull() bool {
	const maxSize = 4 << 20
	return t.logSize-t.base.state.LogSize >= maxSize
}

func (t *Transaction) appendItem(value item) (offset int64, err error) {
	offset = t.logSize
	for _, key := range value.listKeys() {
		t.newOffsets[key] = offset
	}
	switch {
	case value.Entry != nil:
		t.unusedOffsets = append(t.unusedOffsets, offset)
	case value.Message != nil:
		t.Coverage.completeEntries(value.Message)
		t.unusedOffsets = slices.DeleteFunc(t.unusedOffsets, func(entryOffset int64) bool { return slices.Contains(value.Message.EntryOffsets, entryOffset) })
	case value.Record != nil:
		t.lastRecordID = value.Record.ID
	}
	t.logSize, err = t.base.log.writeItem(offset, value)
	return offset, err
}

func (t *Transaction) findItem(key ledger.Hash) (*item, int64, error) {
	offset, isNew := t.newOffsets[key]
	if !isNew {
		return t.base.findItem(key)
	}
	value, _, err := t.base.log.readItem(offset)
	return value, offset, err
}

// appendHeader appends the header of block unless that is the latest.
func (t *Transaction) appendHeader(block *ledger.Block) error {
	if t.headerHeight == block.Header.Height {
		return nil
	}
	encoded, err := (&ledger.Checkpoint{Header: block.Header, Certificate: block.Certificate}).MarshalBinary()
	if err == nil {
		t.headerHeight = block.Header.Height
		t.headerOffset, err = t.appendItem(item{Header: encoded})
	}
	return err
}

// buildEntry returns the stored form of an entry of block, and appends the block's header.
func (t *Transaction) buildEntry(block *ledger.Block, entry ledger.IncludedEntry) (*storedEntry, error) {
	if err := t.appendHeader(block); err != nil {
		return nil, err
	}
	return &storedEntry{
		ID: entry.ID(), PublicKey: entry.PublicKey, Payload: entry.Payload, Proof: entry.Proof, HeaderOffset: t.headerOffset,
		Location: storedLocation{Height: entry.Height, Round: block.Header.Round, Index: entry.Index},
	}, nil
}

// AddFragment stores a decrypted entry of block, unless it is known. It returns the chains
// that the entry completes, of which at most one is authentic.
func (t *Transaction) AddFragment(block *ledger.Block, entry ledger.IncludedEntry, fragment *seal.Fragment) ([]Chain, error) {
	stored, err := t.buildEntry(block, entry)
	if err != nil {
		return nil, err
	}
	stored.EntryKey, stored.PackKey = fragment.Keys.Entry, fragment.Keys.Pack
	return t.linkEntry(stored, fragment)
}

// AddUnprovedFragment is AddFragment for an entry whose block is no longer available.
func (t *Transaction) AddUnprovedFragment(fragment *seal.Fragment) ([]Chain, error) {
	return t.linkEntry(&storedEntry{ID: fragment.ID, Unproved: &storedFragment{Binding: fragment.Binding, Plaintext: fragment.Plaintext}}, fragment)
}

func (t *Transaction) linkEntry(stored *storedEntry, fragment *seal.Fragment) (chains []Chain, err error) {
	if known, _, err := t.findItem(computeEntryKey(stored.ID)); err != nil || known.Entry != nil {
		return nil, err
	}
	stored.Link = fragment.ComputeLink()
	offset, err := t.appendItem(item{Entry: stored})
	if err != nil {
		return nil, err
	}
	prefixes := [][]int64{nil}
	if !fragment.IsFirst() {
		prefixes, err = t.listWaitingChains(stored.Link)
	}
	for _, prefix := range prefixes {
		chain, err := t.extendChain(append(prefix, offset), fragment)
		if err != nil {
			return nil, err
		}
		if chain.Message != nil {
			chains = append(chains, chain)
		}
	}
	return chains, err
}

func (t *Transaction) listWaitingChains(link ledger.Hash) ([][]int64, error) {
	value, _, err := t.findItem(computeWaiterKey(link))
	if err != nil || value.Waiter == nil {
		return nil, err
	}
	return value.Waiter.Chains, nil
}

// FindChain returns the chain that starts with the entry firstID. Its Message is nil unless
// it is complete.
func (t *Transaction) FindChain(firstID ledger.Hash) (Chain, error) {
	first, offset, err := t.findItem(computeEntryKey(firstID))
	if err != nil || first.Entry == nil {
		return Chain{}, err
	}
	return t.extendChain([]int64{offset}, first.Entry.openFragment(t.base.state.LedgerID))
}

// extendChain follows the links from last, the fragment at the end of offsets, until the
// message is complete or an entry is missing.
func (t *Transaction) extendChain(offsets []int64, last *seal.Fragment) (Chain, error) {
	ledgerID := t.base.state.LedgerID
	for !last.IsLast() {
		link := last.ComputeNextLink()
		next, offset, err := t.findItem(computeEntryKey(last.GetNextID()))
		if err != nil {
			return Chain{}, err
		}
		if next.Entry == nil {
			return Chain{}, t.addWaitingChain(link, offsets)
		}
		if next.Entry.Link != link {
			return Chain{}, nil
		}
		offsets, last = append(offsets, offset), next.Entry.openFragment(ledgerID)
	}
	entries, err := t.base.log.readEntries(offsets)
	if err != nil {
		return Chain{}, err
	}
	// A malformed message is the sender's error, and is ignored.
	message, _ := assembleMessage(ledgerID, entries)
	return Chain{message, newStoredMessage(offsets, entries)}, nil
}

func (t *Transaction) addWaitingChain(link ledger.Hash, offsets []int64) error {
	// Only the holder of the first entry's one-time key can cheaply add chains, by using that
	// key and its slots again. The limit therefore affects no honest author.
	const maxChainCount = 8
	chains, err := t.listWaitingChains(link)
	if err == nil && len(chains) < maxChainCount {
		_, err = t.appendItem(item{Waiter: &storedWaiter{Link: link, Chains: append(chains, offsets)}})
	}
	return err
}

func newStoredMessage(offsets []int64, entries []*storedEntry) storedMessage {
	message := storedMessage{EntryOffsets: slices.Clone(offsets)}
	for _, entry := range entries {
		message.EntryIDs, message.Locations = append(message.EntryIDs, entry.ID), append(message.Locations, entry.Location)
	}
	return message
}

// AddRecords archives the records of an authentic chain, except those that repeat an archived
// request. A malformed record or pack is the sender's error, and is ignored.
func (t *Transaction) AddRecords(chain Chain, arrival Arrival) error {
	if records, _, err := chain.DecodeRecords(); err == nil {
		return t.appendRecords(chain.stored, arrival, storedRecord{IsPacked: chain.IsPack()}, records)
	}
	return nil
}

// AddPublicEntry archives an entry of block as a record whose body is its payload.
func (t *Transaction) AddPublicEntry(block *ledger.Block, entry ledger.IncludedEntry, arrival Arrival) error {
	stored, err := t.buildEntry(block, entry)
	if err != nil {
		return err
	}
	offset, err := t.appendItem(item{Entry: stored})
	if err != nil {
		return err
	}
	return t.appendRecords(newStoredMessage([]int64{offset}, []*storedEntry{stored}), arrival, storedRecord{IsPublic: true},
		[]seal.OpenedRecord{{ID: stored.ID, RequestID: stored.ID, Body: entry.Payload}})
}

func (t *Transaction) appendRecords(message storedMessage, arrival Arrival, stored storedRecord, records []seal.OpenedRecord) (err error) {
	stored.Author, stored.IsAuthorKeyRetired = arrival.Author, arrival.IsAuthorKeyRetired
	stored.Cursor, stored.Round, stored.UnixNanoseconds = arrival.Cursor, arrival.Round, arrival.Time.UnixNano()
	stored.MessageOffset, err = t.appendItem(item{Message: &message})
	for index := 0; index < len(records) && err == nil; index++ {
		stored.ID, stored.RequestID, stored.Body, stored.Cursor.PackIndex = records[index].ID, records[index].RequestID, records[index].Body, uint32(index)
		err = t.appendRecord(&stored)
	}
	return err
}

func (t *Transaction) appendRecord(stored *storedRecord) error {
	original, offset, err := t.findItem(stored.RequestID)
	if err == nil && original.Record == nil && stored.IsPacked {
		// A dishonest author can give two requests one ID.
		original, offset, err = t.findItem(stored.ID)
	}
	switch {
	case err != nil:
	case original.Record == nil || original.Record.Details.Shared != nil: // A sharer must not pre-empt the author's copy.
		if err = t.chainLinks(stored); err == nil {
			_, err = t.appendItem(item{Record: stored, Details: stored.Details})
		}
	case original.Record.ID != stored.ID:
		_, err = t.appendItem(item{Alias: &storedAlias{ID: stored.ID, RecordOffset: offset}})
	}
	return err
}
