package main

import (
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"meridian.example/meridian/internal/crypto/seal"
	"meridian.example/meridian/internal/ledgertest"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/internal/storage/vfs"
	"meridian.example/meridian/internal/tools/devnet"
	"meridian.example/meridian/ledger"
)

const (
	// One entry in recordInterval is a record that member-1 seals to member-0.
	recordInterval = 100
	// batchLength is the number of blocks whose entries are generated concurrently.
	batchLength = 64
)

// generator holds the keys that certify blocks and sign records.
type generator struct {
	options
	signers    []ledger.ServerID
	signerKeys []ed25519.PrivateKey
	author     seal.Author
	recipient  seal.Recipient
}

func newGenerator(layout *devnet.Layout, o options) (*generator, error) {
	author, err := layout.DeriveMemberKeyring(1)
	if err != nil {
		return nil, err
	}
	configuration := layout.Genesis.Configuration
	g := &generator{
		options: o, recipient: seal.Recipient{SealKey: configuration.Members[0].SealKey},
		author: seal.Author{LedgerID: layout.Genesis.LedgerID(), Index: 1, Key: author.SigningKeys[0], Secret: author.EntrySecret},
	}
	for _, id := range slices.SortedFunc(slices.Values(configuration.ListReplicas()), ledger.ServerID.Compare) {
		if int(id.Index) >= configuration.Groups[id.Group].MajoritySize() {
			continue
		}
		keyring, err := layout.DeriveServerKeyring(id)
		if err != nil {
			return nil, err
		}
		g.signers, g.signerKeys = append(g.signers, id), append(g.signerKeys, keyring.SigningKeys[0])
	}
	return g, nil
}

// writeLedger creates a member's store, with its entry index, at path.
func writeLedger(layout *devnet.Layout, path string, o options) error {
	g, err := newGenerator(layout, o)
	if err != nil {
		return err
	}
	directory, err := vfs.OpenDirectory(path)
	if err != nil {
		return err
	}
	// This retention prunes nothing, and gives 32 segments. Only the last is copied for each node.
	blocks, err := store.Open(directory, store.Options{Genesis: layout.Genesis, IndexEntries: true, RetainBlocks: uint64(o.blockCount / 8), GetPruneLimit: func() uint64 { return 0 }})
	if err != nil {
		return errors.Join(err, directory.Close())
	}
	for first := 0; first < o.blockCount && err == nil; first += batchLength {
		err = g.appendBatch(blocks, first)
	}
	return errors.Join(err, blocks.Sync(), blocks.Close(), directory.Close())
}

func (g *generator) appendBatch(blocks *store.Store, firstBlockIndex int) error {
	batch := make([][]ledger.Entry, min(batchLength, g.blockCount-firstBlockIndex))
	var tasks errgroup.Group
	for offset := range batch {
		tasks.Go(func() (err error) {
			batch[offset], err = g.buildEntries(firstBlockIndex + offset)
			for g.hasFullBlocks && len(batch[offset]) < g.shape.Parameters.RoundCapacity {
				batch[offset] = append(batch[offset], newDecoy())
			}
			return err
		})
	}
	if err := tasks.Wait(); err != nil {
		return err
	}
	for _, entries := range batch {
		tip := blocks.Tip()
		if capacity := tip.Configuration.Parameters.RoundCapacity; len(entries) > capacity {
			return fmt.Errorf("a block needs %d entries, but holds %d: raise --blocks", len(entries), capacity)
		}
		block := ledgertest.BuildBlock(tip, tip.Round+1, entries, nil)
		tip.Height, tip.Round, tip.Hash = block.Header.Height, block.Header.Round, block.Header.Hash()
		for index, id := range g.signers {
			block.Certificate = append(block.Certificate, ledger.ReplicaSignature{Replica: id, Signature: ledger.Sign(g.signerKeys[index], tip.Hash)})
		}
		if err := blocks.Append(block, tip); err != nil {
			return err
		}
		if _, err := blocks.UpdateIndex(); err != nil {
			return err
		}
	}
	return nil
}

// newDecoy returns an entry that every member must try to open.
func newDecoy() ledger.Entry {
	entry := ledgertest.NewEntry(rand.Text())
	entry.Payload = make([]byte, ledger.MaxPayloadSize)
	rand.Read(entry.Payload)
	return entry
}

// buildEntries returns an equal share of all entries.
func (g *generator) buildEntries(blockIndex int) (entries []ledger.Entry, err error) {
	for index := blockIndex * g.entryCount / g.blockCount; index < (blockIndex+1)*g.entryCount/g.blockCount; index++ {
		body := fmt.Sprintf(`{"event":"discharge","container":"TSTU%07d"}`, index)
		if index%recordInterval != 0 {
			entries = append(entries, ledgertest.NewEntry(fmt.Sprintf("%-*s", ledger.MaxPayloadSize, body)))
			continue
		}
		if entries, err = g.appendRecords(entries, []seal.Record{newRecord([]byte(body))}); err != nil {
			return nil, err
		}
	}
	return g.appendEvents(entries, blockIndex)
}
