package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/crypto/seal/sealtest"
	"meridian.example/meridian/internal/member/private/inbox"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/ledger"
)

func newRecord(body []byte) seal.Record {
	record := seal.Record{Body: body, Group: 1}
	rand.Read(record.Tag[:])
	return record
}

// appendEvents appends the entries of an equal share of all events.
func (g *generator) appendEvents(entries []ledger.Entry, blockIndex int) ([]ledger.Entry, error) {
	var records []seal.Record
	for index := blockIndex * g.eventCount / g.blockCount; index < (blockIndex+1)*g.eventCount/g.blockCount; index++ {
		records = append(records, newRecord(sealtest.GenerateEvent(index)))
	}
	return g.appendRecords(entries, records)
}

// appendRecords appends packs of up to g.packSize records, without positions.
func (g *generator) appendRecords(entries []ledger.Entry, records []seal.Record) ([]ledger.Entry, error) {
	for len(records) > 0 {
		contents, err := seal.FitRecords(records[:min(len(records), g.packSize)], seal.MaxPackEntryCount, nil)
		if err != nil {
			return nil, err
		}
		sealed, err := g.author.SealPack(contents, []seal.Recipient{g.recipient}, 0, [32]byte{})
		if err != nil {
			return nil, err
		}
		for _, entry := range sealed {
			entries = append(entries, entry.Entry)
		}
		records = records[contents.RecordCount:]
	}
	return entries, nil
}

// fillArchives scans the events into the archives of their recipient and their author, so that
// those nodes answer as soon as they start.
func fillArchives(layout *devnet.Layout, directory string) error {
	var tasks errgroup.Group
	for member := range 2 {
		tasks.Go(func() error { return useArchives(layout, directory, member, scanAllBlocks) })
	}
	return tasks.Wait()
}

func scanAllBlocks(received, sent *inbox.Scanner) (err error) {
	for _, scanner := range []*inbox.Scanner{received, sent} {
		for hasMore := err == nil; hasMore; {
			hasMore, err = scanner.ScanBlocks()
		}
	}
	return err
}

// useArchives calls use with the archives of a stopped member of the cluster in directory.
func useArchives(layout *devnet.Layout, directory string, member int, use func(received, sent *inbox.Scanner) error) (err error) {
	keyring, err := layout.DeriveMemberKeyring(member)
	if err != nil {
		return err
	}
	root, err := vfs.OpenDirectory(devnet.GetNodeFiles(filepath.Join(directory, fmt.Sprintf("member-%d", member))).DataDirectory)
	if err != nil {
		return err
	}
	closers := []io.Closer{root}
	defer func() {
		for _, closer := range slices.Backward(closers) {
			err = errors.Join(err, closer.Close())
		}
	}()
	ledgerFS, ledgerErr := root.Sub("ledger")
	receivedFS, receivedErr := root.Sub("inbox")
	sentFS, sentErr := root.Sub("sent")
	if err := errors.Join(ledgerErr, receivedErr, sentErr); err != nil {
		return err
	}
	blocks, err := store.Open(ledgerFS, store.Options{Genesis: layout.Genesis, IndexEntries: true})
	if err != nil {
		return err
	}
	closers = append(closers, blocks)
	received, err := inbox.OpenReceived(inbox.Options{FS: receivedFS, Ledger: blocks, Genesis: layout.Genesis, Keyring: keyring})
	if err != nil {
		return err
	}
	closers = append(closers, received)
	sent, err := inbox.OpenSent(inbox.Options{FS: sentFS, Ledger: blocks, Genesis: layout.Genesis, Keyring: keyring})
	if err != nil {
		return err
	}
	closers = append(closers, sent)
	return use(received, sent)
}
