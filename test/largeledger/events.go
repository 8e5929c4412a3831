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

func newDraft(body []byte) seal.Draft {
	draft := seal.Draft{Body: body}
	rand.Read(draft.Seed[:])
	return draft
}

// appendEvents appends the entries of an equal share of all events.
func (g *generator) appendEvents(entries []ledger.Entry, blockIndex int) (_ []ledger.Entry, err error) {
	var drafts []seal.Draft
	for index := blockIndex * g.eventCount / g.blockCount; index < (blockIndex+1)*g.eventCount/g.blockCount; index++ {
		drafts = append(drafts, newDraft(sealtest.GenerateEvent(index)))
	}
	for len(drafts) > 0 && err == nil {
		var pack seal.Pack
		if g.packSize == 1 {
			pack.Entries, err = g.parties.EncryptRecord(drafts[0])
		} else {
			pack, err = g.parties.EncryptPack(drafts[:min(len(drafts), g.packSize)])
		}
		for _, entry := range pack.Entries {
			entries = append(entries, entry.Entry)
		}
		drafts = drafts[max(1, len(pack.IDs)):]
	}
	return entries, err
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
