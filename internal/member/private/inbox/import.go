package inbox

import (
	"errors"
	"fmt"
	"slices"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/member/private/archive"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/ledger"
)

// importer copies an inbox of version 1 into the archive, with its order, cursors and incomplete
// records, and adds the proofs of the entries that the ledger copy still has. It repeats no trial
// decryption, and needs no key. The archive's height stays 0 until it is complete, so nothing is
// pruned meanwhile. An interrupted import starts again, and the archive drops what it has.
type importer struct {
	options Options
	source  version1Inbox
	// offset is that of the next node of the trie, and deliveryIndex that of the next record.
	offset, deliveryIndex int64
}

// version1FileNames is in the order of removal.
var version1FileNames = []string{version1StateName, version1SequenceName, version1TrieName}

// findVersion1Inbox returns nil if options.FS has no file of version 1.
func findVersion1Inbox(options Options) (found *importer, err error) {
	names, err := options.FS.List()
	if slices.ContainsFunc(names, func(name string) bool { return slices.Contains(version1FileNames, name) }) {
		found = &importer{options: options, source: version1Inbox{options.FS}}
	}
	return found, err
}

// advanceImport imports the next records, or removes a part of the imported files.
func (s *Scanner) advanceImport() (hasMore bool, err error) {
	if s.GetCoverage().FirstHeight > 0 {
		return true, s.removeVersion1Files()
	}
	tip := s.options.Ledger.Tip()
	state, err := s.importer.source.readState(tip.LedgerID)
	if err == nil && tip.Height < state.Height {
		return false, nil // The ledger copy is being fetched again, and may supply proofs.
	}
	next := *s.importer
	if err == nil {
		_, err = s.Update(func(transaction *archive.Transaction) error { return next.importNodes(transaction, state) })
	}
	if errors.Is(err, archive.ErrDamaged) && s.canRebuild(archive.Coverage{FirstHeight: state.FirstHeight, Height: state.Height}, s.getPrunedHeight()) {
		return true, s.abandonImport()
	}
	if err != nil {
		return false, fmt.Errorf("import the inbox of format version 1: %w", err)
	}
	s.importer = &next
	return true, nil
}

// abandonImport starts an ordinary scan from the first block instead.
func (s *Scanner) abandonImport() error {
	s.importer.offset, s.importer.deliveryIndex = 0, 0
	if err := s.Reset(); err != nil {
		return err
	}
	_, err := s.Update(s.scanNextBlocks)
	return err
}

func (s *Scanner) removeVersion1Files() error {
	for _, name := range version1FileNames {
		if isRemoved, err := vfs.RemoveIncrementally(s.options.FS, name); !isRemoved {
			return err
		}
	}
	if err := s.options.FS.Sync(); err != nil {
		return err
	}
	s.importer = nil
	return nil
}

// importNodes imports nodes until the transaction is full. After the last it sets the coverage.
func (i *importer) importNodes(transaction *archive.Transaction, state version1State) error {
	timeline := ledger.NewTimeline(i.options.Genesis, i.options.Ledger.GetTransitions(state.Height))
	for i.offset < state.Trie.End {
		if transaction.IsFull() {
			return nil
		}
		if err := i.importNode(transaction, state, timeline); err != nil {
			return err
		}
	}
	if i.deliveryIndex != state.RecordCount {
		return newVersion1Error(version1TrieName, i.offset)
	}
	transaction.Coverage = archive.Coverage{FirstHeight: max(state.FirstHeight, 1), Height: state.Height}
	gaps := &transaction.Coverage.Gaps
	gaps[archive.GapInitial].Extend(archive.Gap{FirstHeight: 1, LastHeight: max(state.FirstHeight, 1) - 1})
	if state.MissedHeight > 0 {
		gaps[archive.GapPruned] = archive.Gap{FirstHeight: state.MissedHeight, LastHeight: state.Height} // Version 1 did not store its end.
	}
	return nil
}

func (i *importer) importNode(transaction *archive.Transaction, state version1State, timeline ledger.Timeline) error {
	node, next, err := i.source.readNode(i.offset)
	delivery := version1Delivery{Height: state.Height}
	if err == nil && i.deliveryIndex < state.RecordCount {
		delivery, err = i.source.readDelivery(i.deliveryIndex)
	}
	if err != nil {
		return err
	}
	if delivery.DescriptorPointer == i.offset+1 {
		err = i.importRecord(transaction, delivery, timeline)
		i.deliveryIndex++
	} else if fragment := node.decodeFragment(); fragment != nil {
		err = i.importFragment(transaction, fragment, delivery.Height)
	}
	i.offset = next
	return err
}

// importFragment adds an entry that was saved at or below maxHeight.
func (i *importer) importFragment(transaction *archive.Transaction, fragment *seal.Fragment, maxHeight uint64) error {
	block, index, err := i.findBlock(fragment.ID, maxHeight)
	if err != nil {
		return err
	}
	var opened *seal.Fragment
	if block != nil {
		opened = seal.Opener{LedgerID: i.options.Ledger.Tip().LedgerID}.OpenEntries(i.options.Keyring.SealKeys, block.Entries[index:][:1])[0]
	}
	if opened == nil {
		_, err := transaction.AddUnprovedFragment(fragment)
		return err
	}
	entries, err := block.ProveEntries([]int{index})
	if err == nil {
		_, err = transaction.AddFragment(block, entries[0], opened)
	}
	return err
}

// findBlock returns a retained block up to maxHeight that holds the entry id, or nil.
func (i *importer) findBlock(id ledger.Hash, maxHeight uint64) (block *ledger.Block, index int, err error) {
	location, isFound, err := i.options.Ledger.FindEntry(id)
	// The first block is the right one, unless the entry was saved again after its record.
	for height := min(location.Height, maxHeight); isFound && height >= max(i.options.Ledger.FirstHeight(), 1); height-- {
		block, err := i.options.Ledger.ReadBlock(height)
		if err != nil {
			return nil, 0, err
		}
		if index := slices.IndexFunc(block.Entries, func(entry ledger.Entry) bool { return entry.ID() == id }); index >= 0 {
			return block, index, nil
		}
	}
	return nil, 0, err
}

func (i *importer) importRecord(transaction *archive.Transaction, delivery version1Delivery, timeline ledger.Timeline) error {
	descriptor, id, err := i.source.readDescriptor(i.offset)
	if err != nil {
		return err
	}
	chain, err := transaction.FindChain(id)
	if err != nil {
		return err
	}
	if chain.Message == nil {
		return newVersion1Error(version1TrieName, i.offset)
	}
	return transaction.AddRecords(chain, archive.Arrival{
		Author: descriptor.Author, IsAuthorKeyRetired: descriptor.IsAuthorKeyRetired,
		Cursor: archive.Cursor{Height: delivery.Height, Index: delivery.Index}, Round: descriptor.Round, Time: timeline.GetTime(descriptor.Round),
	})
}
