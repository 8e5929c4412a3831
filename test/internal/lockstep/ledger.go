package lockstep

import (
	"bytes"
	"fmt"
	"slices"

	"meridian.example/meridian/internal/crypto/cell"
	"meridian.example/meridian/internal/member/private/writer"
	"meridian.example/meridian/internal/member/public"
	"meridian.example/meridian/internal/must"
	"meridian.example/meridian/internal/storage/store"
	"meridian.example/meridian/ledger"
)

// maxDrainRoundCount bounds the rounds that CheckLedger waits for queued entries.
const maxDrainRoundCount = 30

// Entry is an entry that the test has submitted.
type Entry struct {
	Author  int
	ID      ledger.Hash
	Payload []byte
}

// SubmitEntries gives author entryCount random entries with distinct ordering keys.
func (c *Cluster) SubmitEntries(author, entryCount int) []Entry {
	entries, submissions := make([]Entry, entryCount), make([]writer.SubmissionInput, entryCount)
	for index := range entries {
		payload := make([]byte, ledger.MaxPayloadSize)
		must.Get(c.Random.Read(payload))
		entries[index], submissions[index] = Entry{Author: author, Payload: payload}, writer.SubmissionInput{IsPublic: true, Body: payload, OrderingKey: fmt.Sprintf("%x", c.Random.Uint64())}
	}
	statuses, err := c.Members[author].Writer().Submit(submissions)
	c.Require(err)
	for index, status := range statuses {
		entries[index].ID = status.ID
	}
	c.entries = append(c.entries, entries...)
	return entries
}

// SubmitEntry gives author one random entry.
func (c *Cluster) SubmitEntry(author int) Entry { return c.SubmitEntries(author, 1)[0] }

// GetStatus returns what the author's node reports about entry.
func (c *Cluster) GetStatus(entry Entry) writer.Status {
	status, err := c.Members[entry.Author].Writer().GetStatus(entry.ID)
	c.Require(err)
	return status
}

// GetFormat returns the format of the table of round.
func (c *Cluster) GetFormat(round uint64) *cell.Format {
	return c.GetSubmissionRound(round).GetFormat()
}

// HasAlarm reports whether the member shows an alarm of the given kind.
func (m *Member) HasAlarm(kind string) bool {
	return slices.ContainsFunc(m.GetHealth().Alarms, func(alarm public.Alarm) bool { return alarm.Kind == kind })
}

// listStores returns the ledger copies of all nodes, the longest first.
func (c *Cluster) listStores() (stores []*store.Store) {
	for _, id := range c.ListServers() {
		stores = append(stores, c.Servers[id].Options.Storage.Blocks)
	}
	for _, m := range c.Members {
		if !m.isStopped {
			stores = append(stores, m.Store())
		}
	}
	slices.SortStableFunc(stores, func(a, b *store.Store) int { return int(b.Tip().Height) - int(a.Tip().Height) })
	return stores
}

// ReadLatestBlock returns the highest block that any node stores.
func (c *Cluster) ReadLatestBlock() *ledger.Block {
	longest := c.listStores()[0]
	block, err := longest.ReadBlock(longest.Tip().Height)
	c.Require(err)
	return block
}

// CheckLedger runs rounds until every submitted entry is saved, and returns the
// chain. It checks that the chain verifies from the genesis, that every node stores
// a prefix of it, that no ID is repeated, and that each entry is where its author
// reports it.
func (c *Cluster) CheckLedger() (chain []*ledger.Block) {
	c.t.Helper()
	c.RunUntil(maxDrainRoundCount, "all entries are saved", func() bool {
		return !slices.ContainsFunc(c.entries, func(entry Entry) bool { return c.GetStatus(entry).State != writer.StateSaved })
	})
	stores, tip := c.listStores(), c.Genesis.Tip()
	hashes, isSaved := []ledger.Hash{tip.Hash}, map[ledger.Hash]bool{}
	for tip.Height < stores[0].Tip().Height {
		block, err := stores[0].ReadBlock(tip.Height + 1)
		c.Require(err)
		tip, err = tip.Extend(block)
		c.Require(err)
		chain, hashes = append(chain, block), append(hashes, tip.Hash)
		for _, id := range block.Summarize().EntryIDs {
			if isSaved[id] {
				c.t.Errorf("block %d repeats entry %s", tip.Height, id)
			}
			isSaved[id] = true
		}
	}
	for _, other := range stores {
		if actual := other.Tip(); actual.Hash != hashes[actual.Height] {
			c.t.Errorf("the chain has forked: height %d has hashes %s and %s", actual.Height, actual.Hash, hashes[actual.Height])
		}
	}
	for _, entry := range c.entries {
		location := c.GetStatus(entry).Location
		if saved := chain[location.Height-1].Entries[location.Index]; saved.ID() != entry.ID || !bytes.Equal(saved.Payload, entry.Payload) {
			c.t.Errorf("location %+v holds entry %s, expected %s", location, saved.ID(), entry.ID)
		}
	}
	return chain
}
