package inbox

import (
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/gate"
	"meridian.example/meridian/ledger"
)

const (
	// maxScanCost bounds the blocks in memory; each block and each entry costs 1.
	maxScanCost = 2048
	// maxParallelBlockCount bounds the cores that a scan uses while it catches up.
	maxParallelBlockCount = 8
)

// openedBlock is a block and the member's entries in it.
type openedBlock struct {
	*ledger.Block
	// parts[i] is nil unless entry i belongs to a pack of version 3 of the member, and fragments[i] unless
	// it is decrypted in an earlier format.
	parts         []*seal.Part
	fragments     []*seal.Fragment
	publicIndexes []int
}

func (b *openedBlock) proveOwnEntries() ([]ledger.IncludedEntry, error) {
	var indexes []int
	for index, fragment := range b.fragments {
		if fragment != nil || b.parts[index] != nil || slices.Contains(b.publicIndexes, index) {
			indexes = append(indexes, index)
		}
	}
	if len(indexes) == 0 {
		return nil, nil
	}
	return b.ProveEntries(indexes)
}

// readBlocks returns blocks of one configuration from firstHeight on, also those before an error.
func (s *Scanner) readBlocks(firstHeight, lastHeight uint64) (blocks []*openedBlock, err error) {
	for height, cost := firstHeight, 0; height <= lastHeight && cost < maxScanCost; height++ {
		block, err := s.options.Ledger.ReadBlock(height)
		if err != nil {
			return blocks, fmt.Errorf("scan block %d: %w", height, err)
		}
		blocks, cost = append(blocks, &openedBlock{Block: block}), cost+1+len(block.Entries)
		if block.Change != nil {
			break
		}
	}
	return blocks, nil
}

// openBlocks trial-decrypts the result of readBlocks.
func (s *Scanner) openBlocks(firstHeight, lastHeight uint64) ([]*openedBlock, error) {
	blocks, err := s.readBlocks(firstHeight, lastHeight)
	if len(blocks) == 0 {
		return nil, err // Otherwise the next scan starts with the unreadable block and reports it.
	}
	ledgerID := s.options.Ledger.Tip().LedgerID
	var tasks errgroup.Group
	tasks.SetLimit(maxParallelBlockCount - 1)
	for _, block := range blocks[1:] {
		tasks.Go(func() error {
			s.openEntries(ledgerID, block)
			return nil
		})
	}
	s.openEntries(ledgerID, blocks[0]) // A current node has only this block, and starts no goroutine.
	if err := tasks.Wait(); err != nil || !s.isSent || s.options.FindOwnEntries == nil {
		return blocks, err
	}
	for _, block := range blocks {
		if err := s.addOutboxEntries(ledgerID, block); err != nil {
			return nil, fmt.Errorf("find the outbox's entries in block %d: %w", block.Header.Height, err)
		}
	}
	return blocks, nil
}

// openEntries tries the formats of earlier releases, which cost more, only in their blocks. Replicas give
// a candidate that such a release has locked a header of its version, and an upgraded outbox seals anew.
func (s *Scanner) openEntries(ledgerID ledger.Hash, block *openedBlock) {
	reader, opener := seal.Reader{LedgerID: ledgerID, Members: s.roster.GetConfiguration().Members, Yield: gate.Wait}, seal.Opener{LedgerID: ledgerID, Yield: gate.Wait}
	isOld := seal.MayHaveOldEntries(&block.Header)
	block.fragments = make([]*seal.Fragment, len(block.Entries))
	if s.isSent {
		secrets := append([][32]byte{s.options.Keyring.EntrySecret}, s.options.Keyring.RetiredEntrySecrets...)
		if block.parts = reader.OpenSent(secrets, block.Entries); isOld {
			block.fragments = opener.OpenOwnEntries(secrets, block.Entries)
		}
		return
	}
	exchanges := seal.ComputeExchanges(s.roster.ownKeys, block.Entries, gate.Wait)
	if block.parts = reader.OpenReceived(uint32(s.roster.ownIndex), exchanges, block.Entries); isOld {
		block.fragments = opener.OpenExchangedEntries(exchanges, block.Entries)
	}
}

func (s *Scanner) addOutboxEntries(ledgerID ledger.Hash, block *openedBlock) error {
	entries, err := s.options.FindOwnEntries(block.Block)
	for _, own := range entries {
		if own.IsPublic {
			block.publicIndexes = append(block.publicIndexes, own.Index)
		} else if block.fragments[own.Index] == nil && block.parts[own.Index] == nil && seal.MayHaveOldEntries(&block.Header) {
			block.fragments[own.Index] = s.openWithKeySeed(ledgerID, seal.Entry{Entry: block.Entries[own.Index], KeySeed: own.KeySeed})
		}
	}
	return err
}

// openWithKeySeed tries the seal keys of all members, because the outbox does not know the
// recipients of a record that was sealed without an author secret.
func (s *Scanner) openWithKeySeed(ledgerID ledger.Hash, entry seal.Entry) (fragment *seal.Fragment) {
	tryKeys := func(keys []ledger.PublicKey) bool {
		for _, key := range gate.All(keys) {
			fragment = seal.OpenWithKeySeed(ledgerID, entry, key)
			if fragment != nil {
				s.recentRecipients = slices.Insert(slices.DeleteFunc(s.recentRecipients, func(other ledger.PublicKey) bool { return other == key }), 0, key)
				return true
			}
		}
		return false
	}
	isOpened := tryKeys(s.recentRecipients)
	for index := 0; !isOpened && index < len(s.roster.GetConfiguration().Members); index++ {
		isOpened = tryKeys(s.roster.listSealKeys(index))
	}
	return fragment
}
